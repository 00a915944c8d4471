# A hot row after a burst, on a starved machine

The first two sections are the first look, with its wrong guesses. [The causes](#the-causes) follow, and then [what is left](#what-is-left).

**Found by** an independent check's [burst](waiting-lines.md#a-burst-that-never-drained), run again on a busy machine. While a line stood, the row did 486 commits a second where the test wants 600.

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

**Test.** `a_hot_row_goes_on_after_a_burst_and_a_change_of_leader` showed a collapse on machines that carry 300 kB/s, whose cause may not be that on starved cores.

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

## The causes

Three nodes shared one core with 12 busy loops. I logged each grant of the row, and each message of the coordinators. The holder heard of its grant within 0.2 s, and its commit
then sat in its own coordinator for 0.2 to over 1 s. Starved nodes have slow round trips, so the leader had granted a window, and the commit stood behind newcomers. Letting it pass had not helped before, because three other loops kept the nodes starved:

| Loop | Evidence | Now |
|---|---|---|
| A newcomer that waited for the hot shard's window had already locked its account. Its refusal undid that: two log entries for nothing | 15,000 grants and 18,000 undos in 3 s, for about one commit | It waits at a gate before it sends anything |
| `run` brought each refused payment back nine times in a second | 27,000 refusals in 3 s | A retry budget |
| Each retry went through the row's whole line, in search of its earlier attempt | The top of the nodes' profile, about 15% | An index by run |

With the gate alone, and the commit going first, the row made 20-35 commits a second from 12 s after the burst, against about one. Before the burst it made 65. With all three it made 53-140, against 185 before the burst. I did not time the last two by themselves.
On a machine with a load of 160, and no priority, one run still fell to 19 a second for a while. The next, at a like load, kept 370-570 and worked its line off. I did not trace the former.

In the simulator I counted bytes by kind of message. Padding was a fifth of them. Two thirds were heartbeats, which listed 9,000 transactions that had never left their coordinators.
Each cure uncovered the next loop. The figures are runs that passed the test's check, of ten seeds each at 300 and 400 kB/s:

| Change | Passed |
|---|---|
| None | 0 of 20, and none recovered in 8 s |
| The gate. One padded message in 0.5 s on a connection. A heartbeat gives each proof once. A peer that has just come back gets large appends in pieces | 11 of 20, and 4 stayed down or nearly |
| Raft's probes carry 4 kB. The old leader woke, answered many heartbeats, and each answer drew up to 500 kB, directly and through a helper | 19 of 20, and all recovered |
| A first call that has become too old for a lease behind a full window is refused. It used to start over at the back, and be too old again | 19 of 20 seeds at 300 kB/s, against 17 just before. All recovered |

The remaining seed recovers 5 s after the pause, where the test wants commits within 4 s.

Later two more bytes in each heartbeat and its answer made the test's own seed fail. The shorter probes had left their cause: the old leader woke, answered 22 heartbeats at once, and drew 22 equal probes.
Those 78 kB filled the new leader's link for 0.3 s, which set off padding and the followers' trials for 2 s. A follower now gets one probe for each heartbeat that is sent.
Before, 5 of 40 seeds failed the check, and the test's made 84 commits. Now 1 of 80 fails, for [another cause](bugs/notes-fill-a-narrow-link.md), and the test's makes 300.

**A wrong turn.** I first had the sender pad one message, and the receiver count paddings. While the way back was jammed too, nothing told the sender that a connection was new, and small heartbeats kept a leader in office for 3.6 s.
One `sick` seed in 1,500 found that. Only the driver knows its connections, so it now drops the needless padding.

## What a long wait queue costs

The original burst still failed, at 130-252 commits a second. I expected a cost that grows with the wait queue, and one pair of runs in turn seemed to show it: 922 a second with 32 waiters, and 367 with 7,000.
That was the machine, whose speed changes threefold within a minute. Only clusters that run side by side can be compared. These four had high priority on 14 cores:

| Waiters | Newcomers | Commits a second |
|---|---|---|
| 32 | One for each commit | 682 |
| 8,300 to 6,100 | 300 a second | 670 |
| 13,000 to 8,700 | None | 716 |
| 13,100 to 11,500 | 4,700 a second, all refused | 269 |

A handoff took 1.5 ms. Of that, 1.1 ms was its one log entry, with a sync of 0.67 ms, and the rest was the client's turn. So length costs little, and refusals cost much.

| Cost | Evidence | Now |
|---|---|---|
| A refused payment locked its account, undid that, and logged a rollback at the hot shard | Four calls for each refusal | For a second after a refusal, a first call for that key asks its primary before any other shard. The refusal needs no rollback |
| Each tick of a coordinator went through all its open calls, twice | The top of the client's own profile. The client took 16-17% of a core with 12,000 waiters | [Waiters are kept apart](../crates/coordinator/src/router/waiters.rs). The client takes 11% with 17,000 |
| `run` printed each error, in search of a transient one | In the same profile. Not timed alone | Only if a call has failed with one |

In the simulator, a second with 4,000 refusals took 14,404 messages and 4,765 log entries, and slowed the row from 311 commits to 256. It now takes 4,600 and 433, and the row keeps its 311.
On real nodes, in one pair side by side, the row made 550 commits a second in the middle of the burst against 413, and 796 afterwards against 731. The new build's queue was half as long again, since its better pace admits more.

| Not taken | Why |
|---|---|
| Short turns on the core for reactors, as the WAL's thread has | 356 commits a second at 0.2 ms, 370 at 1 ms, and 373 as it is |
| Refusing in the coordinator, without asking | It saves one message, but would call a key held whose queue one sale has just ended |
| Telling the next waiter before the commit is durable | Only that takes the sync out of a handoff. But the application would see a value that may be lost |

### What is left

At high priority on 7 cores the original burst passed three times of three, with 636-720 commits a second at the worst. The old build was also above 600 there, in a shorter run.
At ordinary priority, with a load of 70 on 32 cores, it failed at 161. A control with 32 waiters fell to 176 in the same run, and a bare `fdatasync` took up to 2.5 ms. One log round for each handoff cannot make 600 on such a machine.

One collapse is real. In one of three such runs the client got a fifth of a core, which is too little for 10,000 payments a second. The row made five commits in 6 s, and 46,000 payments were open at once. The old build, beside it, stood still for 3 s.
Afterwards the row kept the control's rate with 29,000 waiting, but many of those could only time out. I did not trace it. My guess is that the holder's grant and commit wait in the client behind the newcomers, and that
the queue then makes too few handoffs to have a pace, and so takes everybody. `a_line_that_barely_moves_refuses_newcomers` shows that second half. A pace from fewer handoffs would also refuse people for a stall. So only half-seconds with a handoff count:
after four of those, a queue that still lacks its 16 is taken to have made 16 in that time, whatever its earlier pace. That is never slower than the truth. The first half is open.

With only the client at a lower priority, the old build's row fell below 10 commits a second in six bursts of six, and the new one's in two of six. In one of those two, 49,000 stayed in line. The old build kept at most 12,000.

The simulator shows a like collapse in `a_hot_row_goes_on_through_a_burst_that_saturates_its_client`, which was expected to fail. A client that can handle 4,000 packets a second is given 4,000 payments a second.
In the burst's first three seconds the row made 21, 1 and 0 commits, against 300 a second with no limit. That client has one queue for all its messages, and the real one lets heartbeats pass, so the causes may differ.
There, each handoff takes one trip through that queue, which grows by the newcomers' refusals. The coordinator begins to refuse only after 2.4 s, when its answers take over a second. The row is back at 240 commits a second
from 4.5 s, and falls again at 6.5 s, once the admitted share has grown to all. Any queue that this throttle tolerates is too long for a hot row, so the cure seemed to be a bound on each key's unanswered first calls. That was [tried later](#tried-and-not-kept-pacing-a-rows-newcomers).

The same burst, once each on later builds: at ordinary priority and a load near 400 the row fell to 120 commits a second, and 7,300 still waited at the end. At high priority, with the rule for a crawling queue, it kept 781 and worked its queue off.

Two more runs at ordinary priority failed. At a load of 160 the row made only 207 commits a second before the burst. At 60 it made 200 to 740 during and after it, and fell to 63 only as 12,000 waiters timed out together. That dip was not traced.

### Tried, and not kept: pacing a row's newcomers

I built the bound on each key's unanswered first calls. Once one had been unanswered for some time, a coordinator kept only eight on their way. The others waited in it, in order, within their `lock_wait`, and none was refused there.

| Pacing began | In the simulator | On real nodes, with a starved client, beside the old build |
|---|---|---|
| After 50 ms | The saturated client's row kept 150 commits a second. But at 300 kB/s no gate refused the burst, and 2 seeds of 8 collapsed after a change of leader | Each client on its own busy core: 321 and 390 commits in the worst 3 s, against 86 and 190. On one core together, both stood still |
| After 0.15 s, and not while the leader grants a window | The test passed. So did 32 seeds of 32 at 300 kB/s, and 70 of 70 at 250 kB/s | In four pairs of five the row crawled for 12 s, against 6 s |

So it passes the simulator's test and lengthens the real collapse. That test limits packets, and a real client also runs out of time for newcomers that send nothing.
My guess, not traced, is that pacing hides the pile of calls from the throttle. That refuses for free, whereas each paced newcomer costs a round trip. A next attempt should refuse at the row's gate, and be judged on real processes.
In the simulator the row also stalled for up to 2 s whenever thousands of waiters timed out together, since each sends a last try and a rollback.

### A gate for the row

That next attempt is in (`router/hot_rows.rs`). Once more than eight first calls for a contended row are unanswered, one of them for 0.15 s, only eight stay on their way. The others wait at a gate, which refuses by the usual tolerance.
It ends as soon as the row is found free or sold, and leaves out calls that wait for under 4 s, which the row's queue turns away soon enough. `a_hot_row_goes_on_through_a_burst_that_saturates_its_client` now passes.

On real nodes it helps less. Two clients ran side by side, each on a core with busy loops, through a burst of 10,000 payments a second for 5 s:

| The client's share of a core | Commits in the worst 3 s: before, and with the gate | Payments still open 14 s after the burst |
|---|---|---|
| A half | 6 and 74; 716 and 728 | 14,348 and 4,918; 9,535 and 10,034 |
| An eighth | 0 and 0; 0 and 0; 0 and 1 | 50,561 and 6,998; 49,842 and 19,163; 3,831 and 5,968 |

So it no longer lengthens the collapse, but a client that is this starved still has one. With an eighth of a core it could not carry the 300 a second before the burst either.
My guess, not traced, is that the holder's task then waits in the application's own runtime, behind tens of thousands of new ones. No gate in the coordinator can reorder that.

The original burst, once, at a load of about 90: the row made 272 commits a second before the burst, and no fewer than 213 during and after it. So it does not collapse there, and cannot make 600 either.

Once more, with [work refused as it comes](refused-as-it-comes.md), at a load of 60 to 90: the row made 195 to 343 commits a second for the 45 s after the burst, with 6,000 in line. Before the burst it made 296 of the 300 that were asked, with nine waiting.
So a handoff took about 3.5 ms, against 1.5 at high priority, and the line neither collapsed nor drained. What stands in the way is the handoff's chain of wake-ups and its sync, and no rule of overload. Only a grant before the commit is durable would shorten that.
At a load of 140, with [the changes for late answers](late-is-not-lost.md), it kept at least 197 a second, and its line fell from 9,900 to 6,100. That is the same miss.
