# Upgrading from the real 0.4.1

**Question:** does 0.5.0 need no stop? CI upgrades this build to a made-up later format, and the simulator's two builds are the same code. Neither runs the last release.
So its program (e618036d), packages and tests were run against 4b92809c, on one machine at a load of 60 to 130 on 32 cores.

| Run | Result |
|---|---|
| 0.4.1's `chaos --upgrade-to`, 45 s, seeds 501 to 503 on 3, 4 and 5 nodes. Each goes forward, back and forward, and finalizes while nodes are killed | Two passed. Seed 502 had four `wrong_count`: see below |
| The new `chaos --upgrade-to`, given 0.4.1 | Refused, rightly: a cluster that the new build founds has format 8. The way back is part of the runs above |
| A story of six stages, with and without TLS: old, new nodes, all new, back, finalized, and killed | Passed |
| 0.4.1's conformance suite against the new gateway: its Python client with threads and with asyncio, and its TypeScript client | 214 (2 skipped), 216 and 216 passed |
| Its TypeScript tests | 16 passed |
| Its Python tests | 166 of 167 passed. The other demands that the gateway's `.proto` be the same as the package's |
| Its Python examples with the new package | 7 passed. Its Rust and TypeScript examples are unchanged, and CI has them |
| Its Rust client's tests, against new nodes before `finalize` | All 95 passed. After `finalize` it is refused, as the manual says |

`chaos --upgrade-to` hands the run to the new build, so the new checker judges it. In the story, 0.4.1's coordinators record a load through all three rounds of restarts, and 0.4.1's `check` judges that.
Each stage saves handles, tokens, a cursor, a named snapshot and a backup through 0.4.1's Python package, and every later stage uses them. A named consumer and two continuous backups, one encrypted, run throughout.
Eight restores equal their sources, three of them by 0.4.1 from what the new build wrote before `finalize`. Afterwards 0.4.1 is refused as a client, and refuses a folder.

CI opens a folder of every release: `server_old_data` has disk formats 1 to 4 and 6 to 8, and there was no 5. It restores backups from 0.2.0 on.

## The checker did not know of `finalize`

In seed 502 a basket took 4, gave 2 back and detached. That was answered 0.2 ms before the nodes logged format 8, so the hold kept all 4, as the manual says. `available` then began to work, and rightly counted 4. The checker demanded 2.

A `reserve` step now says whether its client had heard of `finalize`. Only then must the basket shrink. A run without an upgrade is judged exactly as before.

## A busy client never heard of `finalize`

My first guess for seed 502 was a stale map. That was wrong, but it led to a test. An idle shell heard of format 8 at once. One that made 60 short baskets a second still gave out handles of format 7 ten seconds after `finalize`.
A coordinator learns the map's epoch only from a probe, a wrong leader or a check, and it probes only while it renews a lease. So a healthy gateway with short transactions could go on for days without the fixes that need format 8, such as that of the late `detach`.

| Option | Why, or why not |
|---|---|
| Put the epoch in every reply | The replies that matter are in format 7, which is frozen |
| Fetch the map before each `detach`, as `available` does | A round trip for each basket until `finalize`, and each later gate would need the same |
| Nodes hang up on their clients at `finalize` | Hundreds dial at once, in the middle of a sale |
| **Probe every 2 s while the map's format is not the newest** | Chosen. It shares a packet with a call, and costs a finalized cluster nothing |

With it, the same shell gave handles of format 8 within 1 s of `finalize`'s return.
