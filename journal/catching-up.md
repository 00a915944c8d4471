# Snapshots under load

## The design

The log decides every write, and no write depends on what the store holds. So a snapshot needs no frozen
view of the store: the leader takes its checkpoint, scans the rows while writes go on, and the receiver's
replay makes them exact. That kept the store's interface to a scan and a write, and memory to one chunk.

## The target is missed

A shard's p99 should stay under twice its usual value during a catch-up. I ran `sale-night` at 5,000 a
second with `--cold-gb 1 --no-cuts --hot-buyers 0`, on 3 nodes and 12 shards sharing 14 cores with the load.
After 10 s I killed one node, wiped it and started it again. Other work ran on the rest of the machine. The
figures are the range of each second's checkout p99.

| Data on | Throttle | Before, ms | While copying, ms | 1.8 GB took |
|---|---|---|---|---|
| A shared disk | 48 MiB/s | 23-66 | 32-196 | 28 s |
| tmpfs | 48 MiB/s | 8-12 | 15-115 | 27 s |
| tmpfs, with timers added | 48 MiB/s | 4-13 | 21-259, and 3,293 refusals | 28 s |
| A shared disk, an earlier build | 1 MiB/s | 23-36 | 20-397, and 830 refusals | Not finished |

Two more runs of the earlier build, at full throttle, gave 23-42 and then 58-393 ms, and 24-89 and then
28-381 ms. That build waited 0.3 s for an election after the kill, which gives its highest figures.

No run had a violation. The last row shows that part of the rise comes from the missing replica, and from the
machine, and not from copying.

The timers showed two causes of our own:

- The scan runs in the sender's loop. Its chunks took 4.8 s of the 28, and 102 of them took over 5 ms, the
  longest 34 ms. Moving it to another thread needs a store that can be read from two, and was not built.
- One survivor sent 8 of the 13 snapshots. The first map always put the same follower second, so that node
  took over all the failed node's shards. The followers now take turns. The runs above are from before that.

The loop's longest round was 36 ms, so these two do not explain the worst seconds. What does is not known.
