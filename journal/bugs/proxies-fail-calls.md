# The manual's proxies fail calls and watches

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

None of these loses a lock or a commit.

1. Behind HAProxy's `http` mode, stopping one of two gateways failed 24 of the next 150 checkouts.
2. Behind nginx, 1 to 3% of a busy TypeScript client's checkouts failed as `Stream refused by server`.
3. Behind nginx, Go's 1,500 reads a second fell to 200 after 20 s, with 34,000 sockets in `TIME_WAIT`.
4. Of 200 watches that Python or TypeScript opened together, up to 100 waited 10 s or failed. After a restart of the gateways some of Python's failed again and again.

**Cause.** The first three were confirmed.

1. HAProxy takes 6 s to notice, and tries no other gateway without `option redispatch 1`.
2. nginx ends a connection after 1,000 requests, and a client with one address does not repeat a first call that crosses that.
3. Go and Java open a stream for each transaction, and nginx dials for each stream.
4. A client whose connection is crowded begins to dial, and meanwhile goes on using it, past the proxy's limit.

**A possible fix.** Add that option. Repeat an unanswered first call once. Keep nginx's connections alive, or advise a TCP balancer. Have a watch wait for the new connection.

**Tests.** In `known_issues`: `haproxy_fails_no_call_until_it_notices_that_a_gateway_has_stopped`, `a_call_that_crosses_the_end_of_nginxs_connection_is_repeated`,
`calls_share_their_connections_from_nginx_to_a_gateway` and `watches_that_open_together_spread_over_connections`.
