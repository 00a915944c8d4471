# The order of a lock call, and the choice of primary

## The problem

`payment` locks two accounts drawn from a Zipf distribution, and its hottest row is in 2.7% of the
transactions. In a closed loop most clients end up in that row's line: p50 was 4 ms and p99 over 500 ms,
while the cluster used under 6 of its 14 cores. So the rate is `1 / (0.027 x hold)`, where the hold runs
from one grant of the hot row to the next. Every durable round inside the hold counts, and nothing outside
it does.

With plain key order the hold has up to four rounds: the grant, the other account's lock, the prewrites,
and, if the hot row is not on the primary, the commit before the verdict can reach it. The least is two:
the grant, which shares an entry with the previous commit, and the prewrites.

## Options

All four are in commit 47276ef, chosen by `LEASEHOLD_TRIAL`, and were removed in 2a5d020.

| Name | Primary | Keys on higher shards while waiting |
|---|---|---|
| `order` | Lowest shard | Not asked for until the lower ones are granted |
| `lowest` | Lowest shard | Taken in parallel, kept until wanted |
| `brief` | The hottest key's shard | Taken in parallel, given back when wanted or after 150 ms |
| `kept` | The hottest key's shard | Taken in parallel, kept until wanted |

`taskset -c 0-13 leasehold bench payment --secs 6 --clients 256`, on an otherwise idle 32-core EPYC VM,
3 nodes and 12 shards, a new seed each run, the four taking turns. No run had a violation or a refusal.

| Design | Commits a second, three runs | p99, ms |
|---|---|---|
| `order` | 9,856, 10,211, 9,599 | 822, 514, 865 |
| `lowest` | 12,626, 10,887, 11,505 | 651, 718, 532 |
| `brief` | 15,111, 14,251, 14,302 | 701, 689, 696 |
| `kept` | 15,190, 14,372, 15,392 | 606, 516, 529 |

`kept` stays. Parallel locks are worth about 17% over plain order, and the hot primary about 30% more.

## Wrong guesses

- I expected `kept` to beat `brief` by about a fifth: the line is longer than 150 ms, so under `brief`
  half of the hot row's holders need a third round. The rates overlap, and only the p99 is clearly
  better. My guess, not measured: rounds get slower as the rate rises, which takes back part of any gain.
- The 150 ms limit was there because the notice that a key is wanted can be lost. `kept` asks for the key
  again every 500 ms instead, and the new grant says whether anyone waits.
- Ties for the primary first went to the lowest shard, which gives shard 0 twice its share of records. A
  hash of the transaction's number fixed that but made the primary unpredictable, and a scripted story
  failed. The key named first was predictable, but two rivals that name the same keys in opposite orders
  then queue at different shards. Ties now go to the greatest key.

## What limits it now

At 15,200 commits a second the hold is 2.4 ms: two rounds of about 1.2 ms under that load. Twice
PostgreSQL needs about 1.3 ms. That takes faster rounds, or one round. These would give one, and I built
neither:

- Sending the commit beside the prewrites. Then the primary's record alone no longer decides (P2).
- Carrying the other shards' values in the primary's entry. Readers could no longer ignore a lock without
  a value, verdicts would have to keep those values, and the ledger row, which is not locked, would
  still need a round at its own shard.
