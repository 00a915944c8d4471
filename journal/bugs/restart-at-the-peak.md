# A restart of every node at the peak refuses for half a minute

**Open.** Found on [the fleet](../fleet-9.md#what-stands-in-the-way), and by playing other seeds of `a_large_fleet_comes_back_from_a_restart_at_its_peak`.

| What shows | Cause | Test |
|---|---|---|
| On 183 nodes, 127 of 360 shards served only after 5 s, and the last after 15 | A leader applies its log at a quarter of its followers' pace, behind the calls that wait for it | None yet |
| Seed 1 commits 332 in seconds 14 and 15, where seeds 2 to 6 commit 1,504 to 1,830 | Not traced. Leaders change 55 times, until two nodes lead five shards each. With [0.5.0's way of sending notes](../one-batch-of-notes.md#figures) none of seven seeds did so, so this may be new. It no longer shows since [d5776ef5 was undone](overload-changes-leaders.md) | `it_also_comes_back_if_its_leaders_pile_up` |
| In seed 5 a leader sends one entry again 26 ms after its first copy, which is still on its way | Not traced. It costs only bytes | `no_entry_is_sent_twice_after_a_restart_at_the_peak` |

The next thing to try is to apply the log before reading calls that cannot be served yet, and to drop those whose clients have given up.
