# Keeping the WAL's syncs short

Three changes came with [value files](value-files.md).

| Change | Why |
|---|---|
| Flushes have threads of their own, and share only the manifest with compactions | With the WAL on tmpfs, the memtables' backlog was the only cause of refusals: a flush stood behind a step of 32 MiB in its own store, or in any two others. Collection makes steps longer still. |
| Tables stand back after a slow sync | A sync waits for whatever was written before it. "Slow" is three times the disk's usual, or a disk that is always slow would never flush. |
| At most one sync a millisecond | A sync costs about the same whatever it carries. [An earlier try](disk-path.md#syncs-that-wait-behind-tables) was left out because it delayed a quiet node, so the gap now grows with the log's rate, from nothing at 48 MB/s to a millisecond at 80. |

Compaction used to go before flushing once a part had 96 runs. Now each run beyond that counts as backlog, so the node refuses new work instead of stopping its flushes.

## What each gains

One build with switches, on the machine of [value-files.md](value-files.md). The gap then began at 8 MB/s. Each figure is one run.

| | With the gap | Without |
|---|---|---|
| `sale-night --rate 30000`: the WAL's thread, µs for each transaction | 19, 22, 23 | 29 |
| The same: written, KB | 8.5, 8.6 | 8.9 |
| `checkout --clients 512`, 3 s on 14 cores: commits a second | 48,700 | 44,600 |
| `payment --clients 64`, likewise | 15,700, 16,200 | 16,600 |

So I moved its start to 24 MB/s, which by estimate is above that `payment`. [Later nights](night-tail.md#at-30000) moved it to 48.

Standing back showed no gain: at 60,000 a second the p99 was 55 ms with it, and 56 without it and without the hash index. The flush threads were not measured by themselves.

A later run at 60,000, of 2fede19, lost 1,156 s to its host and refused 380,000. It says nothing about the store.
