# Followers at the front, and a router that does not storm

## The problem

On the full fleet sixty leaders were full while 120 followers idled, and a bulk load by 400 clients put two shards through about a
hundred elections. A fleet of 25 machines shows the first in a minute: 12 storage machines of 4 cores with one node each and 4 shards, 3 for the meta group,
and 10 for 400 coordinators. Its network is a tunnel on the same cores, so packets are dear. At 10,000 transactions a second a leader's machine
had 29,000-37,000 packets a second and used two cores, of which the node had 0.6. A follower's had 1,300-3,900. At 20,000, `8952d13` refused 7-14%.

## The storm, in the simulator

The cause of the elections was only a guess, so I first gave the simulator a limit on each machine's packets and bytes: one queue for all its connections,
which drops nothing. 200 coordinators lock and write a row at one shard. *Questions* are probes, checks and echoes.

| Load | The old router | Now |
|---|---|---|
| 1,000 a second, and 6,000 packets a second where it would use 12,700 | Carried, the slowest in 94-152 ms | Carried through followers, the slowest in 28-30 ms |
| The same, and 3,000 packets | 15 commits a second, 2,300 questions and 1,200 repeats a second. Nothing committed in the 2 s after the limit was lifted | 20-80 commits a second, and back within 2 s of that. Still a collapse: see the end |
| 4,000-5,000 a second on a link that carries about 1,400 | 536, 652, 2,198, 276 and 0 a second, in spans of 2 s | 1,100-1,600 in most seconds of eight seeds, 770 in the worst, and normal 2 s afterwards |
| 400 commits of 300 KB at once, on 100 MB/s | 24 commit in 10 s, beside 56,000 questions and 6,400 repeats | All commit in 3.6 s, which is the link's rate, with 1,300 questions and no repeat |

So the guess was right: once a queue passed 100 ms every coordinator added to it, and it never drained.

## What replaces the timers

The old router had a resend timer with three lengths, a probe for quiet nodes, a probe behind late calls, an echo with two timers, a search with four paces,
doubts about relays, a rotation of nodes for timestamps with its own suspects, and a `lag` that stretched all of those.

| Design | Why, or why not |
|---|---|
| Keep the resends, with a budget | A budget small enough to be safe leaves thousands of waiters unsent after a reset |
| Never repeat on a living connection | A relayed call can be lost between the nodes, and a leader past a bound drops calls |
| Number the batches between follower and leader | It finds only that one loss, and not the last batch's |
| Repeat a call once a later probe has overtaken it | No state at the leader, but it repeats every waiter, and every large commit that waits for a slow disk |
| The leader remembers the ids of its open calls, and a *check* asks which it lacks | Chosen. The same message is the probe, the test for a black hole, the search and the barrier of a move |

The rule for a way is a race: change only if the leader has answered by another way and not by this one. A slow leader is as slow by every way, so it loses nobody.
The rival must lead by 50 ms, since a leader that wakes reads its peers before its clients.

The old router found a paused leader's successor by polling. Followers already announce it to every connection, so a coordinator's first check now also opens one to each of them.

What failed:

- I stretched the patience by the time that the last check had taken, so that a long queue would get fewer. A pause of 3 s then blinded a coordinator for 6, which a story
  caught. With a cap of 1 s a clock's jump still broke the 2 s of the service check. It had gained little, and went.
- A removed node relayed checks to a leader that no longer listened to it, and so never told its newer map. A node without a replica now refuses a check.

## How much may be on the way

A window of bytes for each coordinator does not work for large calls: with 400 of them it would be far less than one call, and the first wave would come before any word.
So a call of 64 KiB asks first. A read cannot, since a scan with no limit is usually small. The leader answers it if there is room, and otherwise says how much to reserve.

Small calls have a window only while the link has a queue, which the leader sees in its round trips to both followers. A window that is always there would
have put a ramp and a queue on the main path.

| Controller | On the full link |
|---|---|
| None: the coordinators' old backlog rule | 500-2,000 commits a second, and calls of 4 s |
| Shrink by an eighth, grow by a quarter | Collapsed at the first leader transfer: the successor had no window, and took its queue for the usual round trip |
| The successor inherits both | Collapsed in five seeds of eight |
| Cut at once to what the link carried in 60 ms | In one of eight. Coordinators had moved to a follower, whose link filled while the leader's looked free |
| The round trips of followers that relay count too | In none of eight |

Sending coordinators to followers during a bulk load took it from 3.6 s to 10: a follower spares a link packets, but no bytes. The link's queue no longer moves anybody while large calls are on their way.

The coordinators' backlog rule stays, for a queue on a coordinator's own link, which no node can see.

## Who goes to a follower

The leader decides, since only it can compare all three replicas. It gives each follower a number of lots, and a coordinator's lot is fixed, so a change moves only the difference.
The signal is the admission controller's: how long calls wait for the reactor, or for the link if that is longer. Above 2 ms it moves up to a quarter of the coordinators in 100 ms,
and it takes them back over half a minute. That wait is mostly under a millisecond, with spikes, so the share saws rather than settles.

The fleet, at 20,000 a second, in runs of 20 s. Times are the checkout's p50 / p99 in ms. Some machines lost a third of their time to their hosts during the first three rows.

| | Result | A leader's packets a second |
|---|---|---|
| A draft of the new router, with nobody moved | p50 78, and 7% refused | 37,000-43,000 |
| The same, with everybody moved | 42 / 205 | 8,000-13,000 |
| The same, moving as needed | 41 / 139 | 18,000-39,000 |
| `3a673ff` or a little later, everybody moved | 40 / 102 | 6,000-12,000 |
| The same, as needed | 29 / 59 | 11,000-44,000 |
| The same, everybody moved, and followers answer after their own sync | 30 / 56 | 7,000-13,000 |

So the router alone gains no capacity, and the followers all of it. Answering early was a throw-away patch that did not wait for the leader's sync, so it bounds the gain: 10 ms, in
one run, for those who are moved. That is worth building, but it needs proven voters and stable membership in the follower's test, and I did not.

## The figures

The code of `4174946`, or for the rows marked \* that of a quarter of an hour earlier, with defaults. Every run is listed. All passed their audits and lost no lease.

| Run | `8952d13` | Now |
|---|---|---|
| 10,000 a second | 26 / 50, 17 / 31, 24 / 61 | 18 / 36 |
| 20,000 | 14%, 7% and 4% refused | 29 / 59\*, 31 / 65, 33 / 80, none refused |
| 25,000 for 60 s | | 43 / 87, 42 / 125, 42 / 116, none refused |
| 10,000, a leader killed | None refused, worst second's p99 208 | None refused, worst second's p99 117\* |
| Paused for 0.5 s\*, and for 6 s | 0.5 s: none refused, 563 | None refused, 604 and 502. Checkouts begun a second after the pause began are under twice the usual p99 |
| A leader loses half its time whenever it is busy, for 60 s\* | | 25 / 65, none refused, one change of leader |
| 20,000, and a follower does so for 12 s | | 42 / 130, none refused |
| 400 clients load 4 million rows\* | | 8.3 s with no election. Ten clients take 7.5 s |
| Every storage link at 40 Mbit/s, and 20,000 a second for 14 s | | 3,000-4,000 commits a second for 5 s, then 4,600-5,800. Refusals end 2 s after it |
| Packets for each transaction, at a shard's three machines | 13-17 at 10,000 | 14.5 at 10,000, 10.5-10.7 at 20,000, 9.9 at 25,000 |

Packets fall only as far as coordinators are moved, and at 10,000 few are. Most of the rest are calls and answers, one packet each, which no replica can combine.

On the full link, refusing only while a call had waited 0.2 s admitted in bursts: a checkout's commit comes a payment after its lock, and the p50 of those admitted was 3-10 s.
Refusing while any call waits, for a while after that, brought the end of refusals from 4 s after the overload to 2.

## Shared machines: followers cost

With three nodes on each machine, 12 shards and 30,000 a second, every machine has a leader. A follower's reactor is idle there, but its machine is not, and I had assumed that its queue delay would show that.

| | p50 / p99 |
|---|---|
| The skeleton, `lean`, at nine tenths of the load | 20 / 33 |
| `8952d13`, earlier on the same fleet | 42 / 106, 44 / 99 |
| Moving as needed | 53 / 107, 60 / 211, 66 / 246, 62 / 274, 72 / 344 |
| In turn with the next two rows, on the earlier build: as needed | 59 / 197, 58 / 151 |
| Nobody moved | 37 / 134, 41 / 150 |
| Moving only above a wait of 10 ms | 51 / 176 |

None refused. Moving coordinators costs 20 ms there, since it only adds work to machines that all have a leader's. Even with nobody moved the p50 is twice the skeleton's, and the aim was 1.3 times.
A storage machine had 13 packets for each transaction.

So a follower now gets nobody if its host is meant to lead another shard. On this fleet that should equal the row in which nobody is moved, and it changes nothing on the other. [It does](fleet-3.md#the-rehearsals).

## Where it still fails

At 15 packets a second for each coordinator, one call each and the budget of checks are more than the machine carries. The fleet has 100. Heartbeats are outside the budget, as P5 needs,
and go to all three replicas once a round trip takes a second.

On a link of 40 Mbit/s a bulk load still deposes leaders, about three times each. One call of a megabyte, copied to two followers, takes that link for longer than the election timeout, and one call always fits.
Beginning with 1 MiB of room instead of 8 did not cure that. Calls would have to be cut to the link.
[congested-links.md](congested-links.md) has since taken up this case and the next.

A leader whose own link has a long queue stays in office for seconds, and adds its delay to a handoff. With its sending throttled to a few Mbit/s, rows were handed on 2.1 and 3.5 s after their hold's end.
