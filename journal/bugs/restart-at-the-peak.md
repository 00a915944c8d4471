# A restart of every node at the peak refuses for half a minute

**Partly open.** Found on [the fleet](../fleet-9.md#what-stands-in-the-way), and by playing other seeds of `a_large_fleet_comes_back_from_a_restart_at_its_peak`.

| What shows | Cause | Test |
|---|---|---|
| On 183 nodes, 127 of 360 shards served only after 5 s, and the last after 15 | A leader applies its log at a quarter of its followers' pace, behind the calls that wait for it | `a_leader_replays_its_log_in_fewer_rounds_while_calls_fill_them` |
| Seed 1 commits 332 in seconds 14 and 15, where seeds 2 to 6 commit 1,504 to 1,830 | Not traced. Leaders change 55 times, until two nodes lead five shards each. With [0.5.0's way of sending notes](../one-batch-of-notes.md#figures) none of seven seeds did so, so this may be new. | `it_also_comes_back_if_its_leaders_pile_up` |
| In seed 5 a leader sends one entry again 26 ms after its first copy, which is still on its way | Not traced. It costs only bytes | `no_entry_is_sent_twice_after_a_restart_at_the_peak` |

**Fix of the first.** A replica applied 64 KiB in a round, however long the round's calls had taken. A leader that has yet to serve now applies 1 KiB more for each call that it has had to read, up to 1,000.
Reading no calls at all would keep heartbeats out too, and a larger fixed amount would hold up a reactor that starts many leaders at once.

**Still open.** I took the second for fixed when seed 1 came back after [d5776ef5 was undone](overload-changes-leaders.md). That was only the draw: with the fix above, 3 of seeds 0 to 11 commit under 1,000 in those two seconds, and 3 send an entry twice. So their tests now try seeds until one fails.
That fix has not run on many machines. And a leader that begins to serve still works through calls whose clients have given up.

An entry is sent twice in other scenes too. At ce838bc9 that was the only failure of 1,600 new seeds: `small` 91000263, `rebooting` 92000121 and `upgrading` 92000056, each within about a millisecond of the first copy.
