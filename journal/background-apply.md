# Followers apply on another thread

## The problem

Under `bench checkout` each node's loop was fully busy while other cores idled. Applying entries and writing
their rows was 22% of a node's samples, and two thirds of that is for groups which it only follows.

## The choice

At each 10 ms tick a follower lends its whole state, machine and store, to a job with the entries that have
committed. A lock around the state would have let a long job block the loop. Sending single entries to a
thread would have cost a wake-up each, which here is dearer than applying one. The driver runs jobs whenever
it likes, so the simulator runs them late and out of order.

`leasehold bench checkout --clients 512 --secs 6` at c90774d, 14 cores, alternating. Builds shared the disk,
which is why the pairs differ so much.

| Applied | Commits a second | p99, ms | Server CPU, µs |
|---|---|---|---|
| In the loop | 22,463, 12,761, 17,586 | 118, 117, 81 | 173, 231, 164 |
| On a thread | 25,872, 16,121, 19,745 | 65, 85, 110 | 171, 191, 205 |

The thread won each pair by 12 to 26%. The p99 and the CPU are within the noise.

## The bug

The first version lent entries at the tick, before the round's input had reached the cache. A deposed leader
that got its successor's entries and their commit index in one round applied its own replaced entry: a commit
that never happened. The simulator found it in one seed of 6,000, before any server had the option on.
