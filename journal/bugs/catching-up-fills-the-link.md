# A node that returned filled its links, and might never catch up

**Partly open. Found by** an independent tester (a model), on real processes of 0.5.0.

A node had missed 60 MB, and the load needed a quarter of its link of 100 Mbit/s. After 61 s it had been sent 733 MB of a log of 244 MB, and was still behind.
On links of 60 Mbit/s that the load filled to two thirds, one restart refused up to 144,000 transactions, and handoffs took up to 45 s. 0.4.1 does both.

**Cause.** The first was confirmed with a patch, and the others by counting bytes.

1. If a follower has acknowledged nothing between two heartbeats, its leader sends the whole window again (`node/src/raft/followers.rs`). The windows' own queue is enough for that.
2. Catching up is paced by `--copy-rate-mib`, never by the link (`raft/catch_up.rs`). It takes most of the link from the follower that commits wait for.
3. A probe with a large entry is queued again with every heartbeat (`transport/pieces.rs`).
4. Each repeated question about a committed transaction is answered with its values again (`shard/src/status.rs`).

No seed showed it, since nothing judged copies, and none drew a return over a narrow link. They now do both.

**Fix.** [An entry is repeated only when the follower says that it lacks it](../nothing-twice.md), and one window for each peer gives old entries what the link has to spare. That ends causes 1 to 3. Carried values go to the leader alone, and not again while they are on their way, which ends cause 4 but for couriers.
The first scene is healthy after 7 s and 85 MB. The second passes in the simulator.

**Cost.** A probe that is really lost takes a round trip more. Where the load leaves a link no room, a follower that nobody waits for does not gain.

**Tests.** All of `sim/tests/catching_up.rs`.

## Open

The second scene has not been seen to pass on real processes. With causes 1 to 3 fixed, one run on a machine with a load of 90 to 110 refused 77,215, and the first 3 handoffs of 12 were late, by up to 8 s.
With cause 4 fixed too, three runs on 8 cores with a load of 20 to 36 could not carry the load even before the node returned, and nor could one without that fix. So it needs a quiet machine.
An independent tester (a model) had one run of 96a49ba8 that carried the load, on that machine and without a control. It refused 121,130 after the return, and 8 handoffs of 12 were late, the slowest after 23 s.

On [a quiet machine](../load-on-a-quiet-machine.md) 2 runs of 19 had one late handoff each, after 7.6 and 9.1 s with a lease of 5 s. Three more had one of 7.0 to 7.3 s. Eleven refused 4,000 to 26,000 transactions.
Counted by kind, catching up still took 3.0 to 4.1 MB of a link's 7.5 MB a second, which is a little more than the load leaves. Errands to clients took up to 0.7 more, once the links were late.

**Failed attempt.** The links drop packets, so the follower that commits need queues in its own socket, where the window for old entries does not see it. [A window that also times those entries](../patches/backfill-times-the-commits.patch) refused in five runs of six, against three of eight without it.

What is left to try is to keep carried values out of errands while the direct link still answers.
