# Followers that are 0.2 s late still cost refusals

**Found by** an independent tester (a model), on real processes, after [the window's fix](../whose-queue.md). With all nodes up and round trips that stepped from 2 to 200 ms, 2–23% were refused as `client_link`, in five runs of five. None was at 70 or 150 ms. 0.5.0 refused about 90%. A last follower that was 250 ms late cost refusals in three runs of four.

**Cause.** A coordinator took answers that had become a second slower for a queue on its own link, and closed its window. The leader's dips, and its relaying through the late followers, made them slower still.

**Fix.** The leader [learns from its coordinators](../coordinators-as-witnesses.md) that its link is clear. It then marks the answers that have waited in it, and relays through no late follower.

**Tests.** `a_shard_refuses_nobody_while_its_only_follower_becomes_very_late`, and the three that follow it. The case with both followers has none: in the simulator their leader is replaced, and nobody was refused before the fix either.

The same tester saw catching up take 18–26 s under 60–100 ms of jitter, and once over 40 s, where 0.5.0 took 10–17 s. [The window for each peer](../nothing-twice.md) now learns jitter, which has been timed only in the simulator.

## At 0.4 s and more

Another independent tester (a model) ran 96a49ba8 on three nodes with one shard, one zone cut off, and links with no limit. At 1,000 transactions a second, 32–65% were refused as `majority` in five runs of five, from 8 to 12 s after the delay began.
In the simulator it took over a second.

A trace of the window, on [a quiet machine](../load-on-a-quiet-machine.md), showed four causes.

| Cause | Fix |
|---|---|
| The log's limit took any wait of a second for a follower that cannot carry the log | It counts what is beyond the round trip |
| No dip took 0.5 s or more for lateness, so the window dipped for half of the time | It does if the coordinators show that the leader's link is clear |
| The burst after a dip made a large append, which went in pieces of 64 KiB, one for each round trip. All else waited behind it, and made the next one large | A piece has room for what small appends have lately carried in two round trips |
| Entries that waited behind those pieces made the window forget the lateness, and dip again | On a clear link the log's limit alone sees to such a backlog |

**Tests.** `a_shard_refuses_nobody_although_its_only_follower_stays_over_a_second_late` and `nor_if_its_log_is_a_megabyte_a_second`.

## Open

With the first three fixes, at 3,000 a second and 400 ms, real processes refused nobody under CUBIC, where f0fe3d23 refused 73%. At 700 ms they refused nobody either. Each is one run.
Under BBR both still refused nearly all, and entries took over 3 s to cross a link that carried 0.2 MB a second. I infer that BBR keeps its window for the old round trip of 2 ms, which it remembers for 10 s.
The store does not choose TCP's algorithm.
