# Who gets a free seat while somebody waits for it

## The problem

A buyer wants seats 1 and 2, and 2 is held. What happens to seat 1 meanwhile? First come, first served says that it is hers.
But then a buyer of 0 and 1 waits for her, a buyer of the seats before that waits for him, and each link of the chain might
cost a whole payment.

## Options

| | Starvation | Chains | Work for each release |
|---|---|---|---|
| Take the keys in order, and hold them while waiting | None | Yes, and each partial grant is a log write | Constant |
| Stand in every line, and keep every key for the head of its line (`19ed210`) | None | Yes | Constant |
| Stand in every line, and keep a key only once it has been released (chosen) | None: overtaken at most once for each key | Only through released keys | Constant |
| Hold nothing, and search the line for somebody who can take everything | Wide requests can starve | None | Grows with the line |

## Measured

The second and third, alternately, on a machine that other work kept busy:

| `bench on-sale`, last answer in ms | Seven runs | Median |
|---|---|---|
| Every key kept | 219, 384, 161, 169, 266, 615, 164 | 219 |
| Only released keys kept | 239, 328, 228, 249, 180, 168, 162 | 228 |

| `bench sale-night --rate 0 --secs 15` | Hot seats a second | Release to grant, p99 |
|---|---|---|
| Every key kept | 59, 60 | 2.6 s, 2.1 s |
| Only released keys kept | 60, 79 | 2.6 s, 2.8 s |

I expected several waves of 100 ms from the chains, and so a clear loss for the simpler rule. That was wrong. With 3,000 buyers
for 300 seats the first few hundred take nearly everything before any line forms, and a sale turns away every waiter that
overlaps it, which cuts the chains. The two cannot be told apart on this evidence. The chosen rule stays because it leaves no
seat idle that nobody has been waiting for, at the price of one flag.

## Why a released seat can take seconds to reach its next buyer

At the hot sale the time from a release to the next grant had a p99 of 2-3 s, even with nothing else running. Either the
measurement was wrong, or the seat really stood idle: it is kept for the head of its line while she waits for its neighbour.
Nine times in ten the neighbour is sold, so she is turned away after keeping everybody behind her waiting for a whole payment.

a2a46b0 settles it. There a released key goes to the first in line who can use it at once, and is kept for the head only after she
has been passed over at that key a given number of times. Any finite number rules out starvation. Three seeds of
`bench sale-night --rate 0 --secs 120 --no-cuts`, the four rules side by side on a busy machine with the data in memory, 600-770 handoffs a run:

| The key is kept | Hot seats a second | Release to grant: p50, ms | p90, ms | p99, ms |
|---|---|---|---|---|
| Always (chosen at first) | 74, 72, 69 | 31, 20, 28 | 1,558, 1,532, 1,666 | 2,548, 2,482, 2,570 |
| After one pass | 77, 77, 79 | 5, 7, 8 | 510, 308, 248 | 1,839, 1,671, 1,858 |
| After three | 81, 79, 79 | 5, 5, 6 | 16, 19, 22 | 42, 45, 76 |
| Never | 79, 77, 77 | 4, 6, 7 | 19, 30, 30 | 62, 89, 196 |

So the measurement is right, and the rule is the cause. I had expected one pass to remove the tail. It does not; my guess is that many heads have
already been passed once by the very holder who now releases, who took the seat while it was free.

The faster rules were removed all the same (8d84b2a). Each lets a later buyer buy a seat that an earlier one is still
waiting for, and that is what first come, first served forbids. No rule can do without: while her neighbour's holder may yet
decline, the head may yet succeed, and a lock cannot be lent to somebody else and taken back. They also search the line at
each release, where the chosen rule looks at one waiter. The price of the order is about a tenth of the hot seats a second, and this tail.

## Bounded passing, after all

The faster rule was to be judged by seats sold, the time to sell out, and how parties of four fare. Strict order was our
own rule: none of the promises needs it, and a free seat could already go to a newcomer.

This build is smaller than a2a46b0. A head that is tried and still blocked stops keeping its rows, which puts them in the state that a row
that was free all along is in anyway. Those in their lines who are no longer blocked are tried in order. So the deadlock detector needs no new
case. A first sketch searched only the front of each line. That strands a waiter further back, whom the detector then sees as unblocked, so
a head with more than 4,096 behind it keeps its rows instead. Counters are not passed, since new shares could then starve a lock.

`bench sale-night --rate 0 --secs 120 --no-cuts --coordinators 4`, three seeds, the rules side by side with the data in memory. The machine's
load average was about 200 during the first two seeds, which shows in their times.

| A waiter gives way | Seats a second | Blocks sold out in 120 s | Orders of four for each 100 single ones | Release to grant: p50, ms | p99, ms |
|---|---|---|---|---|---|
| Never | 64, 59, 73 | 26, 24, 30 | 15.3, 15.8, 14.2 | 241, 357, 73 | 2,431, 2,390, 2,669 |
| Once | 67, 59, 76 | 27, 24, 31 | 15.1, 14.6, 14.7 | 85, 124, 14 | 1,210, 1,400, 827 |
| **Three times (chosen)** | 64, 64, 74 | 26, 26, 30 | 14.6, 14.9, 14.2 | 76, 121, 11 | 467, 764, 247 |
| 250 times | 66, 64, 79 | 27, 26, 32 | 14.8, 15.5, 14.6 | 90, 123, 12 | 754, 964, 280 |

`bench on-sale` had its last answer after 158, 167, 189, 197 and 222 ms without passing, and 161, 166, 182, 185 and 162 with three.

Three passes remove the idle seat. They sell 3% more, and a block sells out in 4.4 s against 4.5, both within the spread of the seeds. That is less
than the tenth of the earlier runs. I feared that parties of four would lose much. They placed 1,237 orders against 1,230, while single buyers
placed 8,497 against 8,172: a party whose neighbour is held is turned away nine times in ten anyway.

## A burst that never drained

A row that could do 1,200 payments a second got 10,000 a second for 5 s. It then did 3 to 350 a second for a minute. Each of the 45,000 waiters cost something all the time:

| Cost | Why it was there | Now |
|---|---|---|
| It repeated its request every second | The grant may have been lost | The router asks the leader which calls it lacks, in one message for all. The leader forgets other calls after a few seconds, but not one in line |
| It locked its account again twice a second, which is a log write | Word that the account was wanted may have been lost, as at an election | The search for cycles passes that word on. It is repeated once for each line, not for each waiter |
| Its account's shard watched it | It had been there for a lease | Heartbeats name it |
| The shard went through all waiters twice a second | To choose searches to repeat | It goes through the lines |

Giving the account back after half a second would also have ended the second. But then each handoff of the hot row needs another durable round to take it again, which halves the row's rate.

The line was also longer than anybody's wait: 33,000 of those waiters stood for 30 s and then timed out. Now a newcomer is refused at once if the line's pace says that it cannot reach the head in time.
The pace is the best of four samples of at least 16 handoffs and half a second, so a stall refuses nobody. Waiters that one sale would turn away do not count, which leaves the hot sale as it was.

## `skip_locked` without a tag

It asked for only as many keys as it still lacked, so that it never took a key and gave it back. Over 100,000 sold keys that was 25,000 rounds and 34 s, against 0.8 s within one tag, where the shard counts for itself.

Taking more and giving the rest back would make other buyers skip free seats. Instead, once it has passed over two, it asks all shards which of the next are free, four times as many as so far, and takes nothing. It then tries those as before.
The answer lists all that are free. With only the first few, a crowd would all go for the same seats, and the losers would pay for another look.
