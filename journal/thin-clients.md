# Scans and watches in the gateway

## The problem

Python and TypeScript each had their own copy of a watch's resumption, its handling of stalls, and a scan's hiding of later writes. Most bugs of the two clients were in such logic, and Go and Java would have made it four copies.

## Watches

A client kept `cursor`, `acknowledged`, `quiet_since`, `heard`, a last commit, an id, whether it owed an acknowledgement, and five counters for stalls. It now keeps the gateway's token and the cursor of the last commit that was handled.

| Option | Why it was or was not chosen |
|---|---|
| The gateway repeats a stale call by itself | Unsafe. A gateway that was cut off cannot tell that its caller has gone on elsewhere, and its repeat undoes a replay. That is the bug that the fence was built for. A time limit does not help, since the request can be late on its way. |
| One stream in both directions, with pings as the proof and acknowledgements on it | The stream must then always be read, which needs credits in every client. A busy application still needs a timer, to notice a dead gateway. And a proxy's size limit counts all that a stream has ever sent. Not built. |
| A token with each commit | The simplest client, but a token is larger than a small commit. |
| **A token with each message, which the gateway sends back for confirmation** | Chosen. The gateway decides what is stale, counts the tries and gives up. The client only sends the token again, which proves that it still waits. |

So the repeat could not move entirely: a few lines of it stay in each client.

My first token had only the last commit's cursor. That loses the quiet stretch before a commit that is in hand: an outbox that had been quiet all night would acknowledge a cursor of the evening. So the token has the last two stretches, and a client takes a message only once it has handed out all earlier commits.

The calls are new, `Subscribe` and `Advance`. With new fields in the old ones, a gateway of 0.4 would have ignored the token, and begun again at `since`. Now it says that it must be upgraded.

Stalls moved too. The gateway knows the client's timeout and its number of addresses, and says when to move and when to tell the application. It sends away a client with one address as well, which [a balancer needs](bugs/balancer-keeps-cut-off-watch.md).

**Cost.** An answer of `Advance` does not change the watch's token. So after another run has opened the name, each call takes two tries until the stream has heard of that, within 10 s, and a close in that time leaves its last commits to come again.
With one address and a slow link to the nodes, a large answer is now asked for again after one timeout, and then after two and four. In the suite's case a row that needs 7 s, with a timeout of 3 s, took about 30 s.

## Scans

An iterator is made without a round trip, and must show the writes up to then. So its opening is a mark among the buffered writes. A gateway of 0.4 takes that for a write with an empty key, and ends the transaction.

| Option | Why it was or was not chosen |
|---|---|
| Number all writes, and scan as of a number | Every checkout would pay for an undo log. |
| The coordinator merges an earlier write set | No extra reads. But a hold's footprint records which rows of a range were the reader's own writes, and that would need a second case. Not built. |
| **The gateway reads a row that is still to come before it applies a write to it** | Chosen: what the clients did, once, and one hop nearer. Writes wait for the next call, so a commit reads nothing. |

Moving it showed a bug of both clients: [such a read lifted a resumer's guard](bugs/open-scan-lifts-guard.md).

**Cost.** The earlier rows are in the gateway's memory, and no longer in the application's. If that is full, or the read fails, the scan fails and the transaction goes on.

## Lines

Without generated code and tests, just before and after this change.

| | Python | TypeScript |
|---|---|---|
| Watch | 462 → 367 | 460 → 396 |
| Scan, and the transaction's part in it | 585 → 541 | 570 → 487 |
| Whole package | 3,851 → 3,697 | 2,936 → 2,789 |

The guess was 250 fewer in each. What is left of a watch is mostly the language's own: cancellation, closing, dropped objects and event loops.
[Connections of their own](bugs/unread-watch-ends-leases.md) then added about 25 lines to each. The gateway grew by about 700, with its tests.

## Speed

Both versions of each client against one gateway, alternately, three times. A development build, three nodes and eight shards, on 32 cores under a load average of 120 to 150, so only large differences mean anything.
Each figure is the range of the three runs' medians in ms, and in brackets the client's processor time in its middle run. Values have 100 bytes, and the row counts were checked.

| | Python before | after | TypeScript before | after |
|---|---|---|---|---|
| Scan 10 rows | 2.2–3.4 (1.7) | 1.8–2.5 (1.4) | 1.2–1.9 (1.2) | 1.3–1.5 (1.0) |
| Scan 100,000 | 467–602 (222) | 590–705 (234) | 611–664 (298) | 501–671 (256) |
| Scan 20,000, and write a row ahead for each | 470–588 (245) | 399–490 (155) | 440–576 (312) | 306–353 (106) |
| Open and close a watch | 4.6–5.0 (2.6) | 4.4–10.0 (3.0) | 5.1–8.6 (3.6) | 7.7–11.4 (3.8) |
| The same with a name | 5.1–9.6 (2.7) | 10.0–12.2 (4.4) | 6.0–10.7 (4.4) | 12.0–16.6 (5.2) |
| A put, until a watch has it | 43.7–44.3 (4.8) | 43.4–45.3 (4.2) | 43.5–43.7 (2.5) | 43.7–44.6 (2.3) |
| Catch up on 10,000 commits | 122–196 (83) | 110–139 (83) | 103–149 (77) | 107–139 (84) |
| Catch up on 10 commits of 10,000 rows | 756–1,013 (388) | 791–977 (377) | 640–842 (184) | 676–901 (209) |

Writing ahead is cheaper, and a named watch takes about 5 ms longer to open and close. Python's large scan was slower in all three pairs with about the same processor time, and TypeScript's was not. I did not trace either.
