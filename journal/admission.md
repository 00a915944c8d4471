# When a node refuses new transactions

An overloaded node must turn new transactions away, so that it can finish and renew the ones that it has. But a refusal
counts as slower than any answer, so a node that is only busy must refuse none. The node's own bounds (unsynced log,
unflushed rows) do not see a loop that is short of processor time: that backlog sits in the sockets.

## First try: time since the loop was last idle (afbb6f4)

A round gives clients 2 ms. I counted the time since a round had last served every client that was ready, refused past
150 ms, and then past 6 ms until a second had been calm.

It confused being busy with being behind. With many connections a round rarely ends with nobody ready, although nobody
waits long. On virtual machines whose loop was 57% busy it refused 8-12% of the transactions. On a starved host it
refused half or more of a mere 2,000 a second. And one hiccup left the strict limit in force, which each later refusal
renewed.

## Second try: how long calls have waited (b764550)

Each connection remembers when the loop first saw its unread bytes. A round's wait is the mean over its clients' turns.
The node starts to refuse once that has been over 30 ms in every round for 300 ms, and then refuses in each round whose
wait is over 15 ms, until 300 ms have been calm. No round counts for more than 10 ms, so a pause alone starts nothing.

Measured with all three nodes confined to three cores, on a machine whose other cores and disk were busy, one run each:

```sh
leasehold bench sale-night --rate 5000 --burst-at 2 --burst-secs 10 --burst-rate 60000 --secs 20 \
    --no-cuts --hot-buyers 0 --accounts 1000000 --endpoints ...
```

| Offered during the burst | Completed each second | Leases lost | Elections | Peak memory of a node |
|---|---|---|---|---|
| 15,000, just past capacity | 8,800-12,100 | 0 | 0 | 750 MiB |
| 60,000 | 9,400-14,700 | 0 | 0 | 860 MiB |

Refusals ended within a second of the burst. Latency took longer: the p99 was 37-52 ms before the larger burst, about
200 ms for the three seconds after that one, and 67-74 ms after seven. So by latency the goal of 5 s was missed. The
checkouts admitted in the burst were still committing then, and I suspect that compaction was catching up on the same
three cores.

The rate under the larger burst flatters a little. A seat map needs one node to admit it and a checkout often two, so
the mix that gets through is probably lighter than the one offered.

## Third try: all nodes refuse the same share (a97f83e)

The second try switched between refusing all and none, and each node did so by itself. A first lock asks two nodes at once.
If each refuses three in four, both grant 6% and just one grants 37%, and those are logged and rolled back for nothing. Now a
node refuses a share that grows with the recent wait, from none at 10 ms to all at 22, and a hash of the transaction's id
decides who is in it. I considered letting coordinators refuse by themselves after a refusal, and did not build it: with 400
of them each sees too little of any one shard.

`scripts/overload` at 80,000 arrivals. Each pair ran side by side on one machine and disk, with the cores swapped in the second.
"All or none" is the same build with the share jumping at a wait of 15 ms.

| | Completed each second, after the burst's first 2 s | A refusal's p50, ms |
|---|---|---|
| The same share | 13,421, 12,413, 12,802 | 19, 18, 17 |
| All or none | 13,246, 11,770, 11,612 | 15, 15, 15 |

That is 1-10%, far less than the arithmetic suggested. Perhaps the nodes had mostly switched together. One earlier pair, with the
share starting at 6 ms, completed 10% more checkouts and payments. I moved the start to 10 ms because a node that keeps up with
waits of 8 ms would otherwise refuse a little for ever after one burst, which was the first try's mistake. In two of the three
pairs the p99 some 10 s after the burst was higher with the share, and I do not know whether that is chance.

The peak on that machine was 15,397 at 20,000 arrivals and 17,359 at 26,000, so 72-77% of it was kept: a miss. On another it was
17,093 of 18,265. At 26,000 the refusals of the one second that I printed took 150-200 ms. A mild overload seems to build a long
queue before the node starts to refuse, and I did not look into that.

### Is it the store or the counting that is slow to recover?

Both. The series now has the p99 of the checkouts that *began* in each second too. Seconds after a burst, from the second one:

```text
70,000 arrivals, second try   by end:        228 117 101  92  80  57  57  57  53  54  62  50  49  16  13
                              by beginning:  115  11   9   9  10  10   9   9  10  11  12  12  12  12  11
80,000 arrivals, f20b4dd      by end:         78  89 103  87  76  90  62  61  61  57  55  54  45  22  16
                              by beginning:   51  56  62  62  63  51  15  15  16  17  17  18  19  17  14
the same, stores SCHED_IDLE   by end:        107  76  72 108  73  59  56  58  56  53  53  50  42  15  14
                              by beginning:   53  63  61  63  26  10   9   9   9   9   9  10  11  12  11
```

By its end a checkout shows the burst for 14 s, whatever the store does afterwards. 3% hold for 6-15 s, the burst admitted several
times the usual number, and their locks were slow. That measure stays as it is, and by it the target cannot be met unless locks
are quick during the overload itself.

By its beginning, the store was back within 2-3 s in the first runs, but took 7 s in the last, and on a disk shared with a
second cluster it had not settled after 14 s. So the target is missed by either count. Flushes and merges took 17% of the three
cores during the burst, and even the first flush before it shows as 40 ms. With those threads in `SCHED_IDLE` (set from outside,
one run) the burst completed 21,000 a second and the store was back after 6 s, for 170 MiB more on each node. That only puts
the work off, and a busy neighbour could then starve the flushes for good, so I left the priority as it is.

## A bound that the length of a frame does not give

Two things let a small request take a great deal of memory:

- One byte on the wire can be an empty key, which takes 32 in memory, so a legal frame could decode to 500 MB. The
  decoder now counts its steps as well as its bytes.
- 2,000 reads of one 1 MiB value are 40 KB. They waited together for a timestamp, and were then all answered in one
  call. Pausing a client that does not read its replies came too late for that. The test
  `clients_that_never_read_their_replies_take_bounded_memory` found it, and a shard now refuses further reads once
  its answers in one round hold 32 MiB.
