# A hot row after a burst, on a starved machine (open)

**Found by** an independent tester's [burst](waiting-lines.md#a-burst-that-never-drained), run again on a busy machine. While a line stood, the row did 486 commits a second where the test wants 600.

**That figure is the machine's.** A second cluster on the same cores at the same time, whose row had a steady line of 32, is the control. With a load average over 100, for the 42 s from 2 s after the burst:

| Line | Commits a second |
|---|---|
| 5,300 to 5,900 | 282 |
| 32 | 309 |

**But a slower machine shows a real collapse.** With the control at 50 to 230 commits a second, which is less than the 300 that were asked for, three runs of four made about one commit every 3 s for half a minute or more.
The same happened in four runs of eight at a lower priority, where three nodes' shard threads had a quarter of a core in all. In those runs waiters also lost their leases. Answers were not audited.

**Cause,** not established. In the runs that stay down, leaders keep moving because their nodes look slow, and each move has tens of thousands of waiters ask again. Calls fail as `Overloaded` or
`Unavailable`, and `run` repeats each up to ten times, so the burst stays in the system. Runs with few such moves recovered 10 to 20 s after the burst.

**Tried.** A holder's commit waits in its coordinator behind newcomers' calls for the leader's window. Letting it go first left two runs of five collapsed. Letting all calls of admitted transactions go first
left one of three. Neither can be told from no change, so neither is in.

Keeping the lead does not cure it. With three nodes on one core beside 12 or 24 busy loops, the row made under 3 commits a second for 15, 21 and 21 s. With no transfers for slowness at all it did so for 12, 12 and 21 s.
In each run that ended as the burst's transactions gave up. So the moves are not the cause.

## Behind a narrow link

**Test.** `a_hot_row_goes_on_after_a_burst_and_a_change_of_leader` is expected to fail. It shows a collapse on machines that carry 300 kB/s, whose cause may not be that on starved cores.

**Cause.** Work for the paused leader is overdue, so the others pad each small message to it to 9 kB, as a test for a link that loses large packets. That fills their own links, on which work is then overdue too.
The new leader hears no majority, and thousands of waiters' heartbeats go to every replica. The shard had no leader in the 200 s that followed, although the waiters gave up after 30 s. The simulator's queue has no bound, and this was not tried on real links.
At 600 kB/s and more the row recovered within 8 s.

| Tried | At 300 kB/s | At 400 kB/s |
|---|---|---|
| No padding, which leaves a leader that loses large packets in office | Goes on | Recovers |
| Padding of 1,500 bytes, which tests no jumbo frame | Stays down | Recovers |
| Padding one small message in 40 ms | Stays down | Down after 8 s |
| One in 0.2 s, or in 1 s | Recovers | Down after 8 s |

None is in. Rarer padding only moves the collapse, and lets a small message pass the test on a new connection.
