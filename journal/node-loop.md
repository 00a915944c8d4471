# A node's loop, and what to take off it

The first node was one thread that did everything but sync the log. This entry is about what limited it, and which
work moved to other threads.

Unless it says otherwise, a figure is from an otherwise idle 32-core virtual machine, with 3 nodes and 12 shards, and
is **one run** of 3 s (closed loops, on 14 cores with the driver) or two spans of 5 s (sale night). I had little time
on a quiet machine, and chose many variants over many repeats. Two runs of one variant differed by up to 8%, and once
by more, so only larger differences mean anything. The closed loops were audited. The sale nights of the second
series were cut short before their audit.

## What a wake-up costs here

A 200-byte ping-pong over loopback, on a busy machine:

| The receiver | The write costs the sender | One hop |
|---|---|---|
| sleeps in `epoll_wait` | 22-38 µs | 49-85 µs |
| polls | 9-12 µs | 10-17 µs |

A read costs 2-3 µs, and an empty poll 0.2 µs. So I expected sockets to be the limit, and writes far more than reads.

## What the profile said

That was right only for many small coordinators. With four busy ones, all three loops were saturated at about 30,000
checkouts a second, and three quarters of their time was in user space: lock tables, row lookups, allocation and
applying entries, spread thin and mostly waiting for memory. No function had more than 10%. On a sale night with
4 million accounts, 63% of the loop was the work of the shards that it led.

## Options

Commit 8d5d6a1 had the first two behind variables, and db08168 and b335115 the rest. 392ce0f kept the winners.

**Couriers**: two threads make the `write` calls to clients, when a round has answers for more than two. Reads stay
on the loop, since they are cheap. **Spinning**: the loop polls before it sleeps, while most of its recent waits were
short.

| Checkouts or payments a second (p99 ms) | Neither | Spin 100 µs | Couriers | Both |
|---|---|---|---|---|
| checkout, 512 clients, 4 coordinators | 26,600 (47) | 32,800 (23) | 33,600 (24) | 32,800 (21) |
| checkout, 64 clients | 12,900 (7.6) | 13,400 (7.3) | 12,500 (8.1) | 13,300 (7.4) |
| checkout, 400 coordinators with one client each | 13,000 (53) | 13,600 (59) | 16,600 (37) | 17,000 (38) |
| payment, 64 clients | 11,300 (47) | 13,800 (37) | 13,000 (40) | 14,000 (37) |
| checkout, one client: median in ms | 2.2 | 1.9 | 2.4 | 1.9 |

The 26,600 was the first run on that machine, and is probably low for that reason. Couriers pay where nothing batches,
which is the real fleet's shape. Spinning pays where the length of a round is the limit.

**Followers' apply on its own thread** is in [background-apply.md](background-apply.md). Here it took the checkout
from 36,900 to 53,200 a second at the same 99 µs of processor time.

**Shards side by side**: the leaders gather a round's input, and four threads work it off (`replica/share.rs`). The
loop is one of the four, so a helper that wakes late costs little.

| | One thread | Side by side | And spinning 200 µs |
|---|---|---|---|
| checkout, 768 clients: rate, server µs each | 53,200, 99 | 49,000, 152 | 55,300, 136 |
| payment, 64 clients: rate | 16,700 (19,400 spinning) | | 20,100 |
| sale night at 20,000/s: p99 ms | 37, 22 | 23, 22; just after loading 51, 43 | 27, 36 |
| sale night at 30,000/s: p99 ms | 3,227 refused | 49, 74 | 70, 46 |

It gains nothing below saturation, and costs up to half as much processor time again. I kept it because it is the only
option that carried the main job at 30,000 a second. It forked when the other threads could take 24 requests. At 80 the
checkout cost 118 µs, so the threshold is now 48, a value between the two that I did not measure by itself. On a
machine with far more runnable threads than cores, a helper that loses its core holds up the round: I saw rounds of
10-30 ms at a load of 87.

## What did not help

- **Shorter rounds** (200-500 µs for clients, not 2 ms) with **a second step** between peers and clients, so that
  acknowledgements leave sooner: checkout 51,900 against 55,300, payment 17,600 against 19,400. More rounds are more
  packets and more syncs.
- **Spinning for 1 ms**: payment 17,800, at 358 µs against 212.
- **Another allocator.** mimalloc's `malloc` is 8-10% of the loop, and I guessed that jemalloc's reuse of the last
  freed block would miss the cache less. Run at the same moment on a busy machine, twice: mimalloc 158 and 147 µs,
  jemalloc 155 and 158, jemalloc with huge pages 149 and 157, mimalloc 2 195 and 160. Never returning memory to the
  system made no difference that I could see through the noise.

## TLS

Checkout with 768 clients, alternating: 51,500 and 47,800 a second without, 46,400 and 47,000 with. The p99 went from
24 ms to 25-27 ms.

## What limited it then

The sale night's p99 was 22-40 ms at 20,000 a second, against a goal of 20, and 46-74 ms at 30,000, against 50. I suspected row
lookups, bare TCP acknowledgements and the leader's second apply. None of them was the cause. [shifts.md](shifts.md) has what was,
and why the fork and join and mimalloc have gone.
