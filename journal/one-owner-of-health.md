# One owner of health

[one-ranking.md](one-ranking.md) has since replaced the rules here for moving a leader.

## The problem

Stalled, slow and congested leaders each had a detector, and each fix had added a timer that held a change off. Together those could veto every successor:
a congested leader stayed for 2.5 s if both followers' disks had just stalled.

The detector for slow nodes also fired when nothing was wrong. On virtual machines at 5,000 transactions a second for each shard, a leader stepped down as slow with no fault, which cost 4,454 refusals.
Another did so 1.5 s after a failover, for the backlog that it had inherited. It went by the longest hold-up in each 250 ms. A host that takes 20 ms now and then gives that, and so does a long round on shared cores.

## The design

`node/health` has a reactor's vitals, the node's penalty, and `successor`, a pure function. The penalty replaces the timers for convalescence, resting, a second loss, a suspect link, and the doubling stay after congestion.
The timers that only pace transfers stay with those, as do the bandwidth trial and the 0.6 s in which a deposed leader does not stand.

| Option for the processor | Verdict |
|---|---|
| A larger margin | Not built. A node that stands still for 50 ms of each 100 is sick, and one that does for 40 ms of each 250 is not. |
| The share of time lost | Not enough. A busy reactor on shared cores loses as much, and its successor would too. |
| The share lost in stalls that are long for the work between them | Built, at 30%. |
| The kernel's count of waiting for a core, to tell the host from the node's own threads | Not built. Other processes on the machine would pass for its own load. |

Round trips now count less the reactor's own queue, and less their spread, since distance is steady and a queue is not. No leader is slow in its first 5 s.

## Measured

One run each of `scripts/sick-node`, on a busy machine. The second row is that script with other slices.

| One of six nodes stands still for | Before | Now |
|---|---|---|
| 50 ms of each 100 | Its leaders left after about 1 s, in [earlier runs](sick-nodes.md) | The p99 was usual again after 3 s |
| 40 ms of each 250 | 2 changes of leader. The p99 went back to about 15 ms | None. The p99 stayed at about 50 ms |

So the price is that a mildly noisy host keeps its leader, and its noise. On the same virtual machines, whose hosts took 5 to 30%, two nights of five minutes in all had no change of leader without a fault.

| Seeds | Elections before | After the first version |
|---|---|---|
| 1,500 `sick` | 17,094 | 16,113 |
| 1,500 `stormy` | 27,897 | 27,840 |

Two known issues ended. Without convalescence, followers whose disks have just stalled replace a congested leader on time. And a follower that lacks even its leader's first entry waits for a complaint to last 25 ms, not 100.

## What I got wrong

- I ranked followers only by the penalty beyond what is forgiven. One that had just been cut off then came first, was refused as too doubtful, and hid a sound one.
- Work excused hold-ups without limit. In one of those nights a shard fell behind for 8 s, and its leader's host took half its time in the next. I cannot show that this was the cause, but such a leader would have stayed for good. All lost time now counts while calls wait for 0.1 s.
- A node that had often been congested waited for seconds from each complaint. That was a veto again: in `sick` seed 508500 it kept a leader that had never served. The wait now counts from that leader's election, and only if its first entry has arrived.

## New seeds

Of 10,000 `sick` seeds from 500000, seven failed, and of as many `stormy` ones, eight. Eleven of those were final audits that met lost ranges or a lingering refusal, and not matters of health. The others, and one found elsewhere:

| `sick` seed | Cause | Change |
|---|---|---|
| 508500 | The veto above | |
| 506894 | A queue drained for 0.4 s between two complaints, so the second had to last anew | Complaints within 0.6 s are one run |
| 8000285, and probably 508885 | A link lost all but the smallest packets, and answers to read rounds kept its leader in office | Those no longer count as hearing a follower |
| 504868 | Two of three nodes were sick, and the answer to a resume took 3 s of a 2 s lease | None. P5 does not cover such a round trip, but the check excuses it only under noise |

## Small entries kept a leader

In `sick` seeds 601816 and 602790, a lost large packet jammed the connections that answer a leader's heartbeats. Its small entries still committed now and then, so it stayed, while inspections of its shard went unanswered for 0.3 s. I did not trace what those waited for.

Counting only answers to heartbeats would depose such a leader, but on a full link that drops packets it might depose one sound leader after another. So after 0.3 s without them it transfers the group, and only to
a follower that has had no outage for a minute. On links of 10 Mbit/s with a queue of 20 ms, `scripts/saturate` had no change of leader in six runs. With a queue of 200 ms it had 11 before and 10 after, in one run each.
The same 1,500 `sick` seeds had 18,543 elections before and 18,386 after.

## Left as it is

- [Starved nodes](bugs/starved-nodes.md) and [very slow disks](bugs/handoff-on-slow-disks.md) are still known issues. Neither is about the choice of a leader, and another system might be on time in both tests.
  The first needs a shorter grace, which would put live leases at risk. The second needs votes synced side by side, which would break the rule that nothing leaves before its write, and would still not fit the worst case.
- A congested leader stays [while no follower could be elected](bugs/congested-rebuild.md). With one replica sick and another wiped, that shard has no sound majority.
