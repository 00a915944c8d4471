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

## What neither fixes

A released seat is kept for the head of its line even while she waits for its neighbour, up to her 3 s. That is the likely cause
of the p99 from a release to the next grant, against a median of a few milliseconds. Only the fourth option removes it, and it
gives up first come, first served.
