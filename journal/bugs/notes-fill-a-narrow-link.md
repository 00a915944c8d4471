# Open: forwarded heartbeats keep a narrow link full

**Found by** running `a_hot_row_goes_on_after_a_burst_and_a_change_of_leader` on other seeds. It has been seen only in the simulator, whose queues have no bound.

**How it showed at first.** Thousands wait for one row, on machines that carry 300 kB/s, and the leader pauses for a second. In 8 of 240 seeds the row then makes too few commits for 4 to 8 s.
At 250 kB/s, 7 of 30 seeds make none for 12 s, and one of those none for 28 s.

**Cause.** While commits are late, a coordinator sends each heartbeat to all three replicas. Each forwards it to both others, and a follower passes what it gets on to the leader.
So a list of a thousand transactions crosses the replicas' links up to ten times, which keeps the commits late. In the worst seed at 300 kB/s those copies were half of all bytes. The test's own seed has none.

| Tried at 300 kB/s | Seeds of 130 that fail |
|---|---|
| Nothing | 7 |
| No trials of links, smaller and rarer trials, or no padding | About 8 each |
| Sending no heartbeat back to the leader that forwarded it | About 6 |
| Passing a peer's heartbeats on only after an election | 5 |
| That, and forwarding only to the leader | 3 |
| Forwarding nothing | 0 |

None is in. Only the last cures it, and the last three give up what keeps a live lease when a link or a follower fails.

**Also tried.** [Pacing a row's newcomers](../starved-hot-row.md#tried-and-not-kept-pacing-a-rows-newcomers) passed 70 seeds of 70 at 250 kB/s, and 13 of 14 at 200 kB/s. It leaves the cause, and made a starved client worse.

**Narrowed.** With [a gate for the row](../starved-hot-row.md#a-gate-for-the-row), fewer wait for it. All 30 seeds pass at 250 kB/s, and all 16 at 200. At 150 kB/s, 3 of 16 fail. The cause is as it was.

**Narrowed again.** Replicas now [hold their notes back](../one-batch-of-notes.md) while a link is late. At 150 kB/s 1 seed of 8 still fails.
There the coordinators' own heartbeats take half of each link, since one that says what was noted lists each transaction twice. Padding for doubted links takes another quarter. A shorter form for that proof is the next thing to try.

**Tests.** `a_hot_row_on_narrower_links_goes_on_eight_seconds_after_a_change_of_leader` passes. `so_does_one_on_links_of_150_kb_a_second` is expected to fail.
