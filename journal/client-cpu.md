# A client's processor time

## The problem

A sale-night transaction cost its coordinator about 200 µs at 1,500 a second, and 470-960 µs on the fleet, where each has 50 to 750. The aim was 100 µs at 3,750, which is 75,000 among twenty.
It made 110 allocations, so those were the suspect. That guess was wrong.

## Method

The machine was busy, so builds ran side by side: one sale night on tmpfs, with a different build in each coordinator process. They share the nodes and the noise, so compare only within a row or a table.
Times are of 5 s, with the workload's own work, and without cuts or the hot sale. Counts are callgrind's, over about 1,600 transactions each. They include start-up, and vary by about 2% with the mix that is drawn.

## Where the time goes

| Transactions a second | Wake-ups for each | µs for each | The kernel's share |
|---|---|---|---|
| 50 | 7.0 | 525 | 41% |
| 1,500 | 1.5 | 150 | 43% |
| 3,750, with nodes so busy that answers come in batches | 0.24 | 91 | 19-31% |

That is about 70 µs, and 60 more for each wake-up. Half of a wake-up's cost is in user space, which presumably starts with cold caches. No function of ours has 2% of a profile.

The floor, from unit costs: a transaction sends 5.1 messages and reads 3.8. Coding them and keeping its state might take 15,000 instructions, or 10 µs at the pace measured here.
At 3,750 a second, one wake-up each millisecond with a write and a read on three connections is another 16 µs. So the floor is near 25 µs, and we are at more than three times that.
Getting there would take a second coordinator for the common case, beside the general one. I did not build it: the protocol's rules would then be written twice.

## Instructions

Each row adds to the one above.

| Change | Instructions | `malloc` calls | `memcpy` calls |
|---|---|---|---|
| None | 102,800 | 96 | 347 |
| **The driver:** keys without `format!`, which also made 12 reallocations | 97,500 | 93 | 324 |
| The router's open calls boxed in their tree | 94,900 | 99 | 292 |
| Frames encoded without `postcard::to_io` | 94,000 | 98 | 249 |
| The engine looks at its sockets only after an event, an alarm or 0.5 ms | 91,000 | 96 | 247 |
| Keys and values copied into blocks that they share. **Not kept** | 92,500 | 82 | 248 |
| A transaction's calls and shards kept inline, and no boxed iterator | 91,300 | 73 | 244 |

Time followed only in part. At 3,750 a second the first three together took 90.7 µs to 87.2. At 1,500 they took 141.2 to 139.0, and the engine's change to 131.8. At 2,500 the driver's change alone took 115.9 to 114.6.
The shared blocks gave 96.0 and 96.1 against 97.4 and 96.1, and let a short key keep a kilobyte alive, so they went. The inline lists then gave 96.0 and 93.5.

## Wake-ups

A coordinator can stop listening to its sockets, and read them at each tick of the runtime's timer. That adds half a millisecond to a round trip.

| Transactions a second | Listening: µs; wake-ups | Always by the timer | By the rule below |
|---|---|---|---|
| 1,500, with quick nodes | 132; 1.41 | 108; 0.46 | 129; 1.41 |
| 2,500, with slow nodes | 114; 0.38 | | 102; 0.24 |
| 3,750, with saturated nodes | 88; 0.25 | 84; 0.12 | |

Doing so always would nearly halve a hot row's rate, since its round is under a millisecond. So a coordinator does it only while it gets 2,000 answers a second, and most take over 3.5 ms.
The tick rounds each time up, so a lower bound could keep the coordinator batching after the cause had gone. The price is up to a millisecond on a quick read among many slow writes.

The first rule had no upper bound. In `checkout --clients 640` on tmpfs, where each of four coordinators gets over 30,000 answers a second, batching gave 33,400, 34,900 and 29,700 commits a second against 34,300, 36,100 and 32,800.
It saved at most 6 µs there, so it now ends at 25,000 answers a second. That bound is a guess between this load and the sale night's 15,000.

The engine's epoll must leave the runtime's meanwhile. Otherwise each packet still wakes the thread, though no task waits for it.

## At 75,000 a second

On an idle machine with 32 cores, with a million accounts, the hot sale and no cuts, three nights of 12 s used 107, 111 and 122 µs. A build without these changes had used 127 on another such machine. **So the aim of 100 is missed.**

## Light loads

Everything together took 189 and 195 µs to 183 and 184 at 750 a second, and gained nothing at 50: 828 and 828 against 827 and 863, on a busier machine. That is 4% of a core.
Of its seven wake-ups, over three are answers, which come one by one, and about two are the workload's own timers. One is the deputy's look every 20 ms, which has 9% of the time.
A `timerfd` that each turn puts off would save that one, but only on Linux, so it was not built.
