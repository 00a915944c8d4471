# When a node refuses new transactions

The node now has [another controller](overload.md).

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

## Fourth try: coordinators refuse by themselves (95cab77, 4a5c604)

A refusal still cost a node a read, a decoding, a turn in a shard and a write, and there were three for each admission. Ways to
spare it those:

| Design | Why, or why not |
|---|---|
| Replies carry the node's share | Exact, but a new wire format, and a coordinator that refuses all hears nothing |
| Each coordinator keeps a window of calls | With 400 coordinators and 60 nodes the right window is less than one call |
| A coordinator infers the share from refusals | Chosen. Lots are ordered, so one refusal shows that all lower lots would be refused |

What it has learnt fades in 0.6 s (a second before 3ccee10), so a few are always sent to find out. With a shard that refuses 75%,
under 5% of the refusals still come from the shard (`tests/gate.rs`). That also answers the third try's doubt: it takes about
thirteen refusals a second to keep a coordinator informed.

The node's controller had to change too. The old share was linear in the wait, so at a fifth admitted a change of 2.4 ms doubled
it. That is why "the same share" had behaved like "all or none". The new one works on the admitted share in proportion to itself.

### How short a queue to aim at

I hoped that a short enough queue would make admitted locks quick, and so bring back the p99 counted by end. One run each, on
tmpfs, two clusters at a time. "By end" is seconds 5 to 10 after the burst, and the usual p99 was 8-25 ms.

| 80,000 arrivals, the store of 81059a0, a first draft of the controller | Completed each second | p99 by end, ms |
|---|---|---|
| The third try | 14,036 | 66-121 |
| Aim 3 ms, with coordinators that learn nothing | 16,654 | 41-55 |
| Aim 8 ms | 21,864 | 69-83 |
| Aim 3 ms | 15,675 | 58-88 |
| Aim 1 ms, four settings of the other constants | 17,143-19,000 | 28-77 |
| Aim 0.4 ms | 14,676 | 31-59 |

The peak was 19,700-20,000, at 26,000 arrivals. A second sweep at 100,000, on a machine whose processors waited for their host
for 27-71 s in each run, also tried counting the round's own length as waiting:

| Aim | Completed each second | p99 by end, ms |
|---|---|---|
| 1.5 ms (95cab77), starting from 70% and from 30% | 13,925, 18,491 | 32-79, 37-49 |
| 3 ms | 18,244 | 39-51 |
| 4 ms with the round | 18,603 | 22-39 |
| 2 ms with the round | 14,347 | 15-27 |
| 1.2 ms with the round | 9,919 | 16-32 |

Whether the coordinators' part pays is not shown by the two rows at 3 ms: single runs differ by more than that, as merges fall in
or out of the burst. The p99 by end can be had, for half to two thirds of the peak. Even with no queue before the loop, a lock crosses five
rounds of nodes that are all busy, and flushes take a whole core for a second or two at a time. And a short aim is fragile: each
such flush, or a stolen processor, closes the valve. I chose the rate, and an aim of 6 ms.

On cores that other work shared (a load of 30 on 14), at 100,000 arrivals: the third try (5f44bec) completed 3,338 a second and its refusals took
up to 10 s. 4a5c604 completed 5,012 and 7,813, and its refusals' p99 was under 0.5 s at the start and mostly under 0.1 s later.

## On a real disk, on machines with nothing else (dc63dbc, 655c3f7)

`scripts/overload 0-2 3-15 RATE` on 32-core AMD EPYC virtual machines, one for each build, with three runs in each row. Those below
80,000 ended 2 s after the burst. In the runs marked \*, the machine's processors waited for their host for 46 s, over both together.
No run lost a lease or failed its audit.

| Arrivals | Build | Completed each second, after the burst's first 2 s | Refused | Peak memory of a node, MiB |
|---|---|---|---|---|
| 16,000 | 655c3f7 | 14,756, 14,778, 14,016\* | Nothing, nothing, in 2 seconds\* | 430-445 |
| 20,000 | dc63dbc | 15,362, 18,055, 17,795 | In 3, 1 and 5 seconds | 419-429 |
| 26,000 | dc63dbc | 20,085, 21,550, 20,782 | In 5 or 6 seconds | 444-452 |
| 34,000 | dc63dbc | 21,953, 21,658, 20,886 | Nearly throughout | 449-458 |
| 80,000 | dc63dbc | 21,248, 20,266, 20,225 | Throughout | 448-486 |
| 100,000 | dc63dbc | 21,182, 23,105, 24,126 | Throughout | 455-485 |
| 100,000 | 655c3f7 | 19,939, 24,023, 23,269\* | Throughout | 459-467 |

The rest of this section is about the nine runs at 80,000 and 100,000.

**The rate.** They kept 91-110% of 21,953, the best run at a lower load. At 26,000 the nodes held 24,000 for about four seconds, and against
that they kept 83% or more. In every run, and in all six at 26,000 and 34,000, the rate fell by a quarter or more in the burst's last two or
three seconds, to as little as 12,000. I suspect flushes, since it comes after about the same number of writes, but took no profile.

**Refusals.** Their p99 was 120-730 ms in each of the burst's first two seconds. A node admits everything for the first 300 ms of a
backlog, and the first refusals wait behind that. In the other eight it was 56 ms in the median second and 379 ms in the worst. Mild
overload is no quicker: one second at 26,000 had 896 ms.

**Recovery.** Under 1% was refused from 1-2 s after the burst, and nothing from 3 s. The usual p99 was 8-16 ms. These are the seconds from 2 s
after the burst, in the runs of dc63dbc:

```text
 80,000  by beginning:  12  12  12  11 11 12 12 10 10 11 10 12 14 14  9
                        15  15  13  13 14 18 20 18 16 19 80 82 85 10 10
                        11  11  12  12 12 11 12 14 14 12 10 11 11 10  9
         by end:       104  90  87  78 67 66 65 53 53 45 12 11 11 16 13
                       157 153 148 148 91 79 90 75 56 50 33 30 96 83 58
                       121  85  70  70 63 66 62 58 54 53 30 11 11 11 12
100,000  by beginning:  14  14  14  15 15 17 16 15 15 15 15 16 16 15 12
                        14  15  17  21 22 19 20 17 17 15 15 16 17 15 13
                        17  18  17  14 14 14 13 13 13 17 17 19 25 31 23
         by end:       114 100  90  75 65 60 55 50 47 52 31 15 16 16 15
                        79  88  97  80 61 71 60 55 54 47 26 30 27 16 16
                       108 109  95  80 69 74 66 59 62 55 50 36 33 14 33
```

By beginning, the p99 was 11-26 ms two seconds after the burst and 11-21 ms after five, so that count now meets the target. At 100,000 it
stays at about one and a half times the usual to the end of the run. One run had three seconds of 80-85 ms, from 12 s after the burst,
and I do not know why. By end it was 70-148 ms after five seconds and raised for 12-15 s. That is still a miss, for the reason
given under the third try, and I changed nothing.

## A saturated network (95cab77)

`scripts/saturate` limits real links between network namespaces. At 2.5 to 4 times their capacity the old build did not just get
slow. Calls were sent again after 0.5 s, a node that took 150 ms to answer a probe was suspected, all its calls were sent again
through a relay, and every replica was probed 5 to 25 times a second. It was still stuck when the run ended, 10 s after the burst.

Only the coordinator sees every queue, including the one between leader and follower, so it times its calls' first answers.
The kernel's round trip of each socket would leave the disk out, but misses that queue, and anything behind a proxy. What failed:

- **The quickest answer of each tick as the measure**, as in CoDel. Some calls pass the queue, probably reads of an idle shard.
  With the oldest call at 3 s it read 13 ms, opened, and calls timed out. The mean over answered and waiting calls is steady.
- **Waiting for 250 ms and then 250 more.** Locks are small and commits follow 1.2 s later, so by then 8 s of work was admitted.
- **Refusing alone.** With 400 coordinators, each with too few calls to notice soon, one run fell to 22 commits a second and stayed
  there, with 44 elections, at a machine load of 80. Each sent about 250 probes a second. Copies, probes and searches now wait for twice the measured
  delay, and one congested node lowers the bar for the others. The same run then kept 3,873 a second, at a load of 14.
- **Letting the last estimate decay at half speed.** After a queue of 4 s it refused everything for 7 s more. The model in
  `tests/gate.rs` found that.
- **Counting calls as the crowd.** In seed 72000021 of the `customer` shape a coordinator of four workers, whose scans ask 60 shards,
  refused after the faults around it had ended. It now counts transactions. The simulator's coordinators have at most four, so
  no seed reaches this code now: the model and the namespaces are its only tests.

| Commits a second in the burst; leases lost; leaders deposed | 5f44bec | 4a5c604 |
|---|---|---|
| `nodes 40 200 13000` | 719, 17, 46; 0, 1, 5; 0, 83, 42 | 3,417, 3,411, 3,390; none; none |
| `clients 20 200 8000` | 494, 483, 452; none; none | 1,762, 1,779, 1,755; none; none |

Each old run was beside one of 95cab77, which gave 2,414, 2,777 and 3,228, and 1,775-1,793. All shared their cores with other work.

Left: the first half second admits everything, so at ten times the capacity those transactions take up to 8 s. With 400 coordinators
at 16,000 arrivals only 1,703 a second completed, against 3,873 at 10,000, and I did not find out why. A coordinator's share takes 3-4 s
to grow back, since it must be slower than the holds. Scaling it by the offered rate would end that at once, and is not built.

## A bound that the length of a frame does not give

Two things let a small request take a great deal of memory:

- One byte on the wire can be an empty key, which takes 32 in memory, so a legal frame could decode to 500 MB. The
  decoder now counts its steps as well as its bytes.
- 2,000 reads of one 1 MiB value are 40 KB. They waited together for a timestamp, and were then all answered in one
  call. Pausing a client that does not read its replies came too late for that. The test
  `clients_that_never_read_their_replies_take_bounded_memory` found it, and a shard now refuses further reads once
  its answers in one round hold 32 MiB.
