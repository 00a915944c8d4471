# Behind nginx with its size limit, a move can miss its gateway (open for one that is stopping)

**How it shows.** Transactions that share a stream which has sent 1 MiB all lose their locks, and fail with an error. Nothing is committed wrongly. It needs `client_max_body_size` left on, which [the manual's configuration](../../docs/proxies.md#nginx) turns off.

**Cause.** A `Multiplex` [goes on in a new stream](../proxies.md) before the limit, which must reach the same gateway. nginx picks the gateway.

## Many gateways

A client tried 32 times. With random picks all missed in 1 move of 10,000 among four gateways, and 1 of 70 among eight. In strict turns they always did among over 32.

Now each gateway's refusal has a name of its own in it, and a client tries 32 times for each name that it has seen. All then miss in at most about 1 move of 4 billion, however many equal gateways there are. These figures are computed, not measured.
The further tries end after 4 s, since writes wait meanwhile. At 1 ms a try that is enough for over a hundred gateways, and at 70 ms it adds only 25 tries.

**Test.** The conformance case `a_large_transaction_finds_its_gateway_among_many`, which fails with a gateway that gives no name.

## A gateway that is stopping

It has closed its port, so no try reaches it. The same holds for one that nginx's configuration no longer lists. The cure is for gateways to pass such a stream to each other, and they know nothing of each other.

| Other idea, on paper | Why not |
|---|---|
| Put the gateway's address into the stream's name, and let any gateway pass it on | A gateway would dial wherever a client says, and behind nginx the gateways share no secret to sign it with. One that is stopping has closed its port. |
| A stopping gateway keeps its port open for moves | nginx would go on sending it new work. A client repeats a refused first call only twice, so with two gateways one call in eight would fail throughout a rolling restart. |
| Open spare streams beforehand | Each is good for 900 KiB, and nobody knows how many will be needed. Each also takes one of nginx's 768 connections. |
| After a miss, hold the large writer until the others in its stream have ended | It saves those behind the limit, and times out writers behind every proxy that has none. |
| Learn whether there is a limit, by sending 1 MiB on a spare stream | That makes the last one safe, for about 40 lines in each of two clients. The large writer still fails. It is the best that a client can do alone. |

**Test.** `test_a_large_transaction_passes_nginxs_size_limit_although_new_streams_reach_another_gateway` is expected to fail.
