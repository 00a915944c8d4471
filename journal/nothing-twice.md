# Nothing twice, and only what the link has to spare

A node that returned [filled its links with copies](bugs/catching-up-fills-the-link.md), and its old entries crowded out the follower that commits needed.

## Finding a loss

A leader took an entry for lost if the follower had acknowledged nothing between two heartbeats. But heartbeats have their own connection, so any queue of 50 ms looked like a loss.

| Option | Why or why not |
|---|---|
| A longer timer | A tester's trial healed in 7 s with it. A longer queue brings the copies back |
| Repeat once the transport has had an echo of a later message | Not built. An echo says only that the entries are no longer on their way. They may be waiting for the follower's disk, and a link that is relayed has no echoes |
| **An empty append behind the entries** | The follower's answer says whether it has them, on any way. It costs a round trip more for a probe that was really lost |

That replaces the rewind, the repeated probes and their shortening, and Raft's own handling of heartbeats' answers.

At first the leader sent one after each answered heartbeat while the follower lacked anything, which under load is always. But any later append finds a loss as well.
So it now asks only when nothing was sent or acknowledged between two heartbeats, or the follower has just returned. A last entry that is lost is found 50 ms later than before. That gained no checkouts, and [made an overload worse](bugs/overload-changes-leaders.md), so it was undone.
The empty appends had also carried the commit index. Without them a follower 40 ms away never passed its probation in one seed, so a follower's distance now counts towards the lag that it may have.

## The same rule for all that is large

Only small messages are repeated by timers. A large one is repeated once the receiver has answered or echoed a later message on the same way.

| What | Was repeated | Now |
|---|---|---|
| A snapshot's chunk | After 200 ms, and the rest of its window after it | An empty chunk of an unknown transfer follows. Any release refuses that, and names its number, so no format changes. An echo would not do, since heartbeats share the echo of bulk |
| Carried values | With each answer to each copy of a question, to every replica | To the leader alone while its link answers, and not again before an echo. The node does this, since the shard does not know when its answer leaves. A verdict is left out with its values, because one without them means that they were delivered |
| A probe's entries | When an earlier empty append was answered, and when a snapshot ended | They count as on their way, and an empty append follows |
| A reader's question for a promise | Every 100 ms, in every way | Not while the primary's node is behind, as with a question for a verdict |

With work delayed by 0.7 s and no verdict brought by a coordinator, the values of 47 commits were sent 69 times instead of 941. The judge below missed those copies, probably because it excuses a link that is gone round. So that test counts them.

The simulator judges every run for this (`sim/src/world/repeats.rs`). It found both cases of the probe within 16 seeds. It does not see an append that is cut into pieces. `sick` seeds now also draw a return over a narrow link.

The other timers were read and left. A coordinator repeats a call only on its leader's word or by another way, and its checks have a budget. A read index rides on heartbeats. A request to the oracle is tiny, and its repeat looks for a new leader.

## One window for each peer

All groups' old entries and snapshots for a peer share one window in bytes. It is what arrives in the usual time of a message plus 15 ms. The hard part is the usual time.
These were tried on a model of one link of 50 MB/s, which delays messages in order by 60 to 100 ms, or by 0 to 100.

| The usual time | MB/s | Why |
|---|---|---|
| The link's quickest round trip in 5 to 10 s. Halve at 30 ms more | Not in the model. It had been seen to take twice as long as 0.5.0 | The first design. It also timed heartbeats, which pass the queue of a connection |
| The quickest of its own messages, plus the largest recent fall between rounds | 0.4 | A window that has just shrunk explains any fall, so it never learns |
| The same, with a mean of falls, and a round's patience | 0.3 to 46 | It depends on a factor, and on luck |
| **The slowest but one of five rounds at a quarter of the window,** every 5 s | 39 to 47 | What stays then is not its own queue |
| The slowest of those five | Its worst runs are half as long | Beside other traffic the median queue is 62 ms instead of 38, which could refuse buyers |

The price is that other traffic's queue counts as usual too. With small writes that fill two thirds of the link, the median queue is 32 to 38 ms. With writes of 400 kB it is 0.1 s.

A follower used to get as many entries as were logged anew, whatever the window. That floor is gone. While one of three nodes leads nothing, the others' links carry half as much again as usual, so the floor alone could fill them.
Instead the shard that lacks least goes first. It is soon whole, and the returned node takes its lead, which makes room for the next.
In one simulated run that order took the slowest transaction from 402 ms to 253, and the node was whole after 4 s either way. What the floor's removal gains by itself was not measured.

A simulated node that lacks 100 MB is whole after 1 s. With its messages delayed by 60 to 100 ms it takes 3 s, by 0 to 60 ms 6 s, and by 0 to 100 ms 4 s. With a pause's quickest round as the usual time it took 13, 11 and over 39 s.

A rate that adapts would have reused the throttle. It was not built, since a rate goes on filling a queue until the news arrives, and a window stops by itself.

## Figures

Simulated, with one follower returning. None had a refusal or an election. Each figure is of the empty append and the first window together.

| Each node's link | Load | Away | Caught up within | Slowest transaction meanwhile |
|---|---|---|---|---|
| 7.5 MB/s | 150 of 10 kB a second | 15 s | 9 s | 1.1 s |
| 7.5 MB/s | 190 of 10 kB | 15 s | 21 s | 1.0 s |
| 7.5 MB/s, six shards on three nodes | 150 of 10 kB | 15 s | 6 s | 0.1 s |
| 2 MB/s | 40 of 10 kB | 30 s | 21 s | 0.3 s |
| 30 MB/s | 15 of 400 kB | 15 s | 18 s | 0.2 s |
| 40 MB/s | 150 of 50 kB | 60 s | Nearly, in 24 s | 0.4 s |

On real processes, on a machine with a load of 80, the tester's first scene was healthy after 7 s and 85 MB. Before, it was still behind after 61 s and 733 MB.

## Left

- A receiver whose store is behind drops chunks, which are then sent again.
- Questions for a verdict are still repeated every 0.5 s, and given to couriers, when the delay is a link's and not a node's. A courier's answer has the values too.
- By the code, old entries that are on their way when a snapshot ends can be sent again. No run has shown it.
- A mend's request for a piece is still repeated by a timer, which doubles.
- Each reactor has its own window. They see the same queue, so they yield together.
- The throttle's quarter rate under load stays, since it spares the processor and not the link. So does the bound of 16 messages, for a follower that is needed and so has no window.
