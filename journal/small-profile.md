# The smallest client

## The problem

Python's and TypeScript's links to a gateway have over 1,000 lines each, and the protocol's page did not say which parts a promise needs. Each new language would have copied them all.

## What is needed

A stand-in of about 50 lines, which the [Go client](go-and-java.md) has since made needless, replaced Python's `Multiplex`, `KeepAlive` and detours with one `Transact` stream for each transaction. Its first run of the conformance suite failed 25 of 227 cases.

| Cases | Why | Outcome |
|---|---|---|
| 14 of `attempts` | They made a first call begin again by sticking its only connection, which only a detour notices before the timeout | Such a client now gets a second address and a shorter timeout, and passes them |
| 6 | They test `KeepAlive` itself: one echo for many, a stuck connection, a reply that takes longer than the timeout | Optional, as `keep_alive` |
| 1 | A busy event loop | Optional, as `event_loop`. A client with threads has none. |
| 4 | The stand-in's own bugs, and grpcio, which drops a stream's last message when a write crosses its end | One still failed now and then, with `rolled_back` for `expired`. So CI ran only a few cases with it. |

## What `Multiplex` gains

The runs took turns on 32 cores with a load of about 90, so only the ratios mean much. Every commit was counted afterwards.

| Checkouts a second | A stream each | `Multiplex` |
|---|---|---|
| asyncio, 128 buyers | 465, 563, 609 | 1,278, 1,208, 2,026 |
| 64 threads | 346, 312, 471 | 675, 804, 734 |

The process's own time for a checkout fell from 1.3–1.8 ms to 0.4–0.5 with asyncio. Node was not measured again: it [gained 2.0 to 2.7 times](multiplex.md). So both packages keep it.
Go and Java were not measured. Their clients should begin without it.

## What was not removed

- **Skipping an empty commit.** Any transaction may send `commit`, so a new client needs no rule for that. Python and TypeScript still skip it, since it would add a round trip to every `get`.
- **Python's look at gRPC's private diagnostics,** which [spares open transactions](bugs/python-tls-probe-in-cuts.md) when the first revocation list arrives. No design of the link replaces it, since only TLS can say who the peer is.
  The public `grpcio-channelz` calls the same functions, but parses their output strictly and does not cap the version of `grpcio`: its 1.66.2 failed on 1.86.1 with an unknown field. Its latest release needs protobuf 7, and the package supports 5.

`resume_turn` and retry state without a run are gone. No package of 0.4.1 sends the first, and no gateway of 0.4.1 makes the second.
