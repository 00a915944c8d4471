# The TypeScript client

## The problem

Back ends in Node had to speak the gateway's gRPC themselves, and so had to get pings, lost commits and holds right by hand.
The client was also a test of `docs/gateway.md`: can one be written from that page?

Nearly. The page did not say that a cancelled commit needs `Finish`, that a client's own pause is no silence of the gateway, that
an oversized write must be stopped in the client to spare the transaction, or that the client must read `revoked.pem`. Its advice
to send `options` alone also broke `resume`, which counts only in a first message. All are there now.

## Choices

None of these alternatives was built, so they have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| gRPC | `@grpc/grpc-js`, with messages from `ts-proto` as `bigint`s, generated at each build | Node's `http2` directly would save CPU, but framing and name resolution would be ours to keep. Loading the `.proto` at run time gives no `bigint`. |
| A transaction's life | A function, which commits when it returns | An object from `begin()` can be dropped, and its pings would then be answered until the garbage collector came. Node 20 has no `await using`. |
| Overlapping calls | Refused | A queue would let `Promise.all` work, but a `lockIf` that lacks its `await` could fail while the commit behind it went ahead. |
| A signal during a commit | Break the stream, and ask `Finish` | Rejecting at once would leave the caller unsure whether the seat was sold. |
| Timeouts | One ticker that counts at most 100 ms for each turn of the loop | After a blocked loop, `setTimeout` and gRPC's deadlines fire before the socket is read, and a healthy gateway would be blamed. |
| Suspended time | Forward steps of the wall clock are added to the monotonic one | `os.uptime()` counts it, but reads a file. |
| Revocation | Issuer and serial number, checked in `checkServerIdentity` | Node's `crl` option wants a list from every authority, and in a change of authority the new one has none. |
| A failed connection | Always replaced | Telling silence from other failures, as Python does, saves a dial but keeps gRPC's back-off. |

`KeepAlive` was left out at first, since only Python seemed to need it, for the GIL. But slow links and cuts that lose packets are the same in any language, so it now has Python's session.

## What was measured

`examples/rate.ts` with 128 buyers made 2,458 and 3,205 checkouts a second in two runs of 8 s, at 438 and 379 µs of the process's CPU
each. The cluster was a debug build, and the machine's load was 85 on 32 cores, so the rate says little. The profile is flat: the
collector has 8%, and the stack trace that `grpc-js` takes for each stream 4%. That was a checkout of one row, before [`Multiplex`](multiplex.md).

For 42 s, 64 buyers ran checkouts and holds on skewed keys, three in ten under a signal of up to 60 ms, while two gateways were killed,
paused and stopped in turn. All 10,596 that succeeded were stored and watched once, none of the 1,310 that were cancelled was, and no lock was left.

Ten bugs were planted in the client by a script, and the first tests missed three. Two hid behind the speed of loopback: the answer or the `ended` came
in the same turn of the loop as the wrong conclusion. Those tests now hold the gateway's messages back in a proxy. The third, a rerun after a
detach, had no test.
