# I/O threads and one ranking on the small fleet

**The questions.** One machine cannot answer them, since its packets cost almost nothing and no host takes its time.

1. What rate do twelve machines of 4 cores hold with none refused, now that every machine leads and sockets have threads? 0.4.1 holds 40,000 a second, and the goal is 80,000.
2. Is the customer's own shape, with one shard for three machines, no worse than with 0.4.1? Do followers' buckets still pay there?
3. Is anybody refused at 30,000 a second while a zone is cut off? 0.4.1 refused 46,000.

**No goal was met on these machines.** The new builds held 40,000 a second in one run of six, and 0.4.1 in one of two. With zones cut off they refused 66,000 to 94,000, and 0.4.1 refused 242,000. Every audit passed, and no lease was lost.

## Method

Twelve storage machines of 4 cores were in three zones, with TLS and `--memory-mib 6144`. Twenty more had 400 coordinators. Nights had `--accounts 3000000 --hot-buyers 200 --warm-up 6`, and lasted 15 s unless noted. The builds were not profile-guided. It took 83 core-hours.

The hosts were very busy, and the machines that they starved changed from minute to minute. *Steal* is in cores of four, on the median and the worst storage machine. The median coordinators' machine lost 0.4 to 1.1. So single runs compare poorly.
Pairs of times are the checkout's p50 / p99 in ms. Every run is listed, in its order.

| Build | Shards | Rate | Refused | Times, or the p50 | Steal |
|---|---|---|---|---|---|
| b0f0e7e9: threads and the ranking | 24 | 40,000 | None | 139 / 424 | 0.5, 1.9 |
| | 24 | 60,000 | 108,125 | 230 | 0.5, 1.7 |
| | 12 | 40,000 | 4 | 174 / 1,223 | 0.8, 2.1 |
| | 12 | 60,000 | 154,664 | 408 | 0.5, 2.2 |
| | 12 | 30,000 for 115 s, with each zone cut off for 18 s | 65,777 | 153 | 0.5, 1.4 |
| 0.4.1 | 4 | 30,000 | None | 90 / 245 | 0.4, 1.6 |
| | 4 | 40,000 | None | 178 / 733 | 0.4, 2.0 |
| b0f0e7e9 | 4 | 30,000 | None | 120 / 614 | 0.9, 1.8 |
| | 4 | 40,000 | 215,405 | 759 | 1.2, 2.1 |
| The same without followers' buckets | 4 | 35,000 | 46,506 | 373 | 0.2, 1.6 |
| 0.4.1 | 4 | 35,000 | 22,811 | 217 | 0.8, 1.6 |
| b0f0e7e9 | 4 | 35,000 | 17,043 | 334 | 0.6, 2.1 |
| 87655841: also the new overload rules | 24 | 40,000 | 14,496, in one second | 202 | 0.4, 1.4 |
| | 24 | 50,000 | 74,599 | 220 | 0.5, 1.6 |
| | 24 | 30,000 for 110 s, with the zones | 94,164 | 136 | 0.3, 1.5 |
| 0.4.1 | 4 | 40,000 | 213,418 | 794 | 0.4, 2.6 |
| | 4 | 30,000 for 110 s, with the zones | 242,170 | 161 | 0.4, 1.7 |
| 87655841, with `perf` on the reactors for 6 s | 12 | 40,000 for 30 s | 86,653 | 167 | 0.8, 2.5 |
| 041d07cb: also a ranking that does not go back to a queue | 24 | 40,000 | 28,367 | 211 | 0.8, 2.4 |
| | 24 | 30,000 for 110 s, with the zones | 82,833 | 167 | 0.6, 1.9 |

## What limits it

**The reactor is still full.** On the busiest machines it had a whole core at 40,000 a second, while the two I/O threads had 20-30% each, the network's tunnel 1.2 cores, and a quarter of the machine was idle.
One such reactor's profile was flat: 61% in our code, with no function above 2%, 9% in `memmove`, and 27% in the kernel. Waking other threads was 7%, and sending to peers 3%. A full reactor is not yet its limit, since spare time becomes more rounds, so this needs a rising rate to confirm.

**Too few machines lead.** With 24 shards, four or five of the twelve led nothing at 40,000 a second. Some had lost two cores, but others only 0.2 to 0.5. The rest then carried three shards each. A follower that is a little slower than its peers could still carry one.

**Machines count about 28 TCP segments for each transaction,** in and out together, and the leaders' 120,000 to 230,000 a second. [On one machine](fewer-packets.md) a transaction has 12 packets, counted once each. I did not reconcile the two.

**Refusals now come in bursts.** With 041d07cb nearly all were in the first 7 s of each cut, and most in its third and fourth. 0.4.1 refused for 20 s on end. I did not trace which rule refuses. With b0f0e7e9, 16,571 came in the second after a transfer of the meta group, which 041d07cb no longer makes for that reason.

**Buckets stay.** Without them four shards refused twice as many as with them, although the machines had the least steal of the three runs.

I expected the prototype's 60,000 a second. It was measured on another day, and was not run again.
