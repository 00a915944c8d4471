# Handing the lead back

## The problem

On [the fleet](fleet.md#at-full-size), elections and refusals went on for 38 s after a third of the storage came back, and some
handovers timed out.

A follower counted as caught up within 256 entries of the log's end, and 2,000 of applying. But the slower the network, the more
each entry holds: at 150 entries a second those are 1.7 and 13 s of work. A handover gives its successor 150 ms. After that the
leader resigns, and it tried again every 5 s.

## The choice

| Option | Verdict |
|---|---|
| Smaller counts | No count fits both 150 and 5,000 entries a second. |
| The follower judges its own lag | It knows only the commits that have reached it. |
| More time for a handover | Nobody serves meanwhile. |
| The leader times how long its commits take to be applied there | Chosen. It covers the link, the disk and the applying, for one more number in each answer to a beat. |

The limit is 100 ms plus two commits, so that a cluster that is slow all over still balances. A node also hands over one group each
100 ms, and a group whose lead comes straight back waits longer each time. Handovers out of need are as they were.

My first version let that longer wait hold up a moving replica too, for up to 40 s. Seed 680 found it, after 21,000 others had not.

## Measured

Three nodes and 12 shards under `sale-night --rate 1500`, on shared cores. A proxy delayed what the first node's peers sent it by
3 ms, and held each connection to 2.4 MB/s, about twice its usual load. That node was stopped for 10 s. Old and new ran side by side.

| Build | Handovers that timed out | Of 43 seconds after the return, those with a p99 over 100 ms | Last change of leader |
|---|---|---|---|
| `81059a0` | 7, 6, 6 | 11, 11, 9 | After 30, 56, 58 s |
| `e6ce576` | 0, 0, 0 | 0, 0, 0 | After 26, 28, 31 s |

The fleet has not been run again. There the two thirds that were left also led half as many shards again as usual, which may have caused
refusals too, and that lasts until the lead is back.

## Left as it is

A leader that hears the answers to its beats, but no acknowledgement of entries, keeps the lead and commits nothing. A story can do
that by holding one lane. A real connection that delivers nothing is replaced after 1 s, and one that is only slow now keeps its node
from getting the lead. Resigning after slow commits would bring elections to every overloaded cluster.
