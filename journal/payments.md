# Payments against PostgreSQL

## The problem

The aims were 5 times PostgreSQL's checkouts, twice its payments with the receipt locked, and 1.2 times without, each at no worse a p99. **All three are missed.**

Runs are on 14 cores of an idle machine, [set up as before](race.md#method). Cells give commits a second, and the p99 in ms. Every audit passed.

## Where a payment's time goes

The hottest account is in 2.7% of payments. A throw-away build on a6a905b timed those transactions that had waited for a row, and had others waiting behind them. Means of two runs of 3 s, in ms:

| | `payment`, 48 clients | `--lock-receipt`, 64 |
|---|---|---|
| From the grant to the application's commit | 0.08, 0.15 | 0.13, 0.14 |
| The ledger row's prewrite | 1.09, 0.99 | None |
| The commit, whose entry has the next grant | 1.11, 1.14 | 1.35, 1.38 |
| One WAL sync | 0.40, 0.39 | 0.37, 0.43 |

I expected to find wrong primaries, whose verdict would first have to reach the hot row's shard. But the row was on the primary in 99% of them. So there is no spare hop.
The row can change hands every 2.3 or 1.5 ms, which allows about 16,000 or 25,000 payments a second. Twice PostgreSQL's rate needs the row held for about 1 ms.

A round is about one and a half syncs, since a write first waits for the sync that is under way. The rest is a chain of wake-ups. Even with one client a sync takes 0.34-0.39 ms, with three nodes on the one disk.

## What was tried

Two runs of 3 s each.

| | `payment`, 48 | `--lock-receipt`, 64 | `checkout`, 900 |
|---|---|---|---|
| No change | 12,658 / 11.8, 13,438 / 7.7 | 21,964 / 7.3, 20,676 / 7.2 | 66,195 / 19, 73,860 / 19 |
| The next record is written during a sync | 11,314 / 9.0, 10,865 / 11.5 | | |
| And two syncs at once | 10,465 / 10.3, 10,835 / 9.9 | | |
| Three | 10,747 / 10.9, 12,142 / 8.6 | 20,324 / 6.4, 19,385 / 7.4 | 80,326 / 19, 62,291 / 20 |
| One reactor, not two | 10,832 / 9.6, 10,689 / 13.1 | | |
| Four | 11,162 / 9.0, 10,598 / 10.3 | | 59,593 / 26, 53,837 / 26 |
| Reactors always poll for 300 µs | 14,056 / 8.1, 14,387 / 8.4 | 22,567 / 6.0, 26,743 / 5.8 | 70,882 / 19, 72,881 / 19 |
| That, and three syncs at once | 11,236 / 8.7, 11,456 / 9.8 | | |
| One coordinator, not four | 12,356 / 10.2, 12,838 / 9.3 | | |
| Two; six for `checkout` | 12,847 / 8.0, 13,119 / 7.6 | | 64,191 / 19, 67,930 / 19 |

Overlapping syncs lose, probably because the disk takes their flushes in turn. They would also have needed a new way to tell a torn record from damage.

Only polling gained. A node polls while its reactors work less than three quarters of a core, so I tried two cores. Another machine, with runs of 4 s in turn:

| | 3e98de2 | Polling up to two cores | PostgreSQL |
|---|---|---|---|
| `payment`, 60 and 48 clients | 13,462 / 17, 14,491 / 17, 13,925 / 17 | 14,431 / 20, 14,880 / 18, 13,523 / 19 | 15,617 / 12, 14,592 / 12, 13,784 / 12 |
| `--lock-receipt`, 76 | 21,052 / 12, 20,605 / 15, 20,693 / 14 | 21,038 / 14, 21,092 / 14, 21,781 / 12 | |
| `checkout`, 640 and 128 | 53,711 / 24, 54,459 / 18, 53,647 / 19 | 54,338 / 23, 54,114 / 18, 50,867 / 20 | 13,352 / 17, 15,468 / 15, 14,017 / 16 |
| `checkout`, 420 and 96 | | 56,117 / 11, 46,675 / 13, 45,766 / 15 | 13,510 / 12, 14,380 / 12, 14,539 / 12 |
| The nodes' µs for each transaction of a sale night at 5,000 a second | 1,708, 1,674, 1,687 | 2,295, 2,507, 2,316 | |

That is 4% more payments, within the noise, for 37% more CPU under a light load. It is not kept.

On the first machine, `checkout` with 640 clients did 62,694 / 15.4 and 65,876 / 14.1, against PostgreSQL's 15,080 / 14.8 and 15,444 / 14.5. That is 4.2 times. With 1,400 it did 78,390 / 25 and 74,860 / 26, against 15,168 / 25 and 15,202 / 28 with 192.
PostgreSQL gains nothing from so many clients: with 96 it did 14,977 / 11 and 17,103 / 10. Its payments were 13,363 / 5 and 13,591 / 5 with 32 clients, 12,417 / 17 and 16,422 / 12 with 48, and 14,772 / 55 and 18,395 / 43 with 64.
With the receipt locked and 96 clients, ours were 23,470 / 34 and 23,894 / 36.

## Not built

| Idea | Why not |
|---|---|
| Grant the row before its last holder's commit is durable | The next holder would read a value that an election can take back. |
| Carry the unlocked ledger row in the commit | Its shard has promised nothing, so another transaction could write the key, or a reader pass it. |
| Send the prewrite and the commit side by side | A prototype gained 17-36%, but the primary's record would no longer decide alone. |
