# The manual's proxies failed calls and watches

**Found by** an independent tester (a model), on real processes of 0.5.0. None of these lost a lock or a commit.

| How it showed | Cause | Fix |
|---|---|---|
| Behind HAProxy's `http` mode, stopping one of two gateways failed 24 of the next 150 checkouts | HAProxy takes 6 s to notice, and tried no other gateway | `option redispatch 1` in the manual |
| Behind nginx, 1 to 3% of a busy TypeScript client's checkouts failed as `Stream refused by server` | nginx sends GOAWAY after 1,000 requests, and a client with one address did not repeat a first call | A first call whose stream breaks unanswered gets two more tries |
| Behind nginx, Go's 1,500 reads a second fell to 200 after 20 s, with 34,000 sockets in `TIME_WAIT` | nginx dialled for each stream | `keepalive` in the manual. nginx uses a connection again only if the request ended before the response, so clients close their side, and the gateway waits a second for that |
| Of 200 watches that opened together, up to 100 waited 10 s or failed, and in Python some failed for good | A crowded connection was used until the next was up, past the proxy's 100 streams. Python counted streams late, and closed a connection with all its watches when one timed out | At 96 streams a watch waits for the next connection, for up to a timeout. A connection is not silent while its other watches hear |
| The HTTP/2 configurations had no TLS | | The manual has one for each proxy |

`keepalive` first kept 256 connections for a minute. Another tester (a model) found that nginx then gave those to a dead machine to new streams: 124 of 300 checkouts waited 10 s and failed. It now keeps 64 for a second, so only streams of the first second after a death can get one.

grpc-js repeats a refused stream by itself only once, and only while `grpc.enable_retries` is on and all that was written fits in its retry buffer (`retrying-call.ts`). A `Multiplex` soon passes that, and a proxy's 503 is never repeated. So the repeat is the client's own, under a higher `attempt`.

**Why the tests missed it.** No case stopped a gateway behind HAProxy or passed 1,000 requests, watches were opened one by one, and on loopback Linux reuses ports.

**Tests.** In the conformance group `proxies`: `haproxy_fails_no_call_until_it_notices_that_a_gateway_has_stopped`, `a_call_that_crosses_the_end_of_nginxs_connection_is_repeated`, `a_first_call_whose_connection_breaks_is_repeated_at_the_only_address`,
`calls_share_their_connections_from_nginx_to_a_gateway`, `watches_that_open_together_spread_over_connections` and `the_manuals_configurations_work_with_tls`.
