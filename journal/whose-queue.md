# Whose queue is it?

A leader's window took every long round trip for a queue that its own calls had made, and so [latched](bugs/late-follower-latches-the-window.md) on a follower that was only late.
It has to tell the two apart, and a full link must stay protected.

All figures are from the simulator unless they say otherwise.

- **Late:** 24 scenes. One follower is left, with eight shapes of delay: steps to 70 and 250 ms, a spike, jitter, a saw, a ramp and two waves. Each ran with near coordinators, with ones 150 ms away, and with a load that rises as the delay begins.
- **Full:** links of 0.7 to 1 MB/s at two to three times what they carry, with 1 shard or 12, and three or four seeds each.

## What was tried

| Design | Late | Full |
|---|---|---|
| Freeze the floor. When round trips have been steady for a second, take them as usual, and grow until they rise | None refused, while the follower could be replaced | **8 of 12 runs with one shard collapsed** to no commits |
| The same, growing half as fast, with less room once the queue is its own | One scene refused | Still collapsed |
| Shrink to the least for 0.4 s and two round trips, and take what is left as usual | Six scenes refused | Collapsed: it judged while the queue was still draining |
| Wait until the round trip stops falling, and require that the shard's calls have fallen by a third | Three scenes refused | One shard as before. **Twelve lost up to 85%** |
| **Count all groups' entries on the link, and hold the floor until round trips grow** | None refused | One shard as before. Twelve carry as much, with slower answers for up to 4 s more in one seed of three |

I had expected growing to be the safe experiment, since it holds nobody back. It is the dangerous one. Commits follow their locks late, so the queue shows a second after the window has grown, and past about 0.6 s of queue a shard does not recover while the load lasts.
Shrinking costs a full link almost nothing. A link that narrowed to a third of the load even did better with dips: its slowest answers fell under a second after 8 s instead of 10 or more, and it had no election.

With twelve shards each leader saw its neighbours' queue stay, took it for lateness, and raised it for the next. Hence the other groups' entries.

## Details that each came from a failure

- The window used to stand still between 30 and 60 ms of queue. One that was already at its least then stayed there, since a dip changed nothing. It now grows slowly.
- A successor has no earlier load to compare a dip with, and stayed latched. Giving no successor an unproven window collapsed a hot row on a narrow link. So only a last follower goes without.
- On a hot row's narrow link, a successor took the repeats and heartbeats that follow an election for lateness, in 2 seeds of 180. It now waits 4 s before its first dip.
- The rule for starved followers stays. Without it one such scene refused 142, and another committed 2,316 where it must commit 3,000.
- There is no dip while the load is within an eighth of the usual, so a window that holds nobody back costs nothing.

## On real processes

One run each, on three cores of a machine with a load of 70 to 130.

| | Before | After |
|---|---|---|
| The tester's scene | 89-93% refused, by the tester's count | None |
| `scripts/saturate nodes 15 200 5000`, commits a second | 1,091 | 1,102 |

## Open

- A round trip that grew to 0.4 s still cost refusals. [That was the coordinator's own window](coordinators-as-witnesses.md), and is fixed.
- A round trip over 0.5 s longer than usual is never taken for lateness.
- Only the same reactor's groups count as neighbours. With a reactor for each shard, a full link that several share may be taken for lateness until entries back up in the sockets. The simulated scenes had one reactor.
- A window that is inherited at its least, or whose shard never carried more, has nothing to compare with.
