# The baseline

`54c571b`, "Baseline: sale night runs end to end", is the first commit at which the demo, the sale night with and without a
killed node, and a restart of every node after SIGKILL had all been seen to pass. Later versions are measured against it
([race.md](race.md)), so the flags and JSON fields of `leasehold bench` stay as they are there. It has no
`Cargo.lock`, and builds only after `cargo update -p sfa --precise 1.0.0`.

It is not plain Percolator. Locks in parallel, the primary's shard committed in one entry, and no commit timestamp from the
oracle were designed in from the start, because each changes the messages. So the ratio to the baseline shows only the
tuning that came after, and there is no measurement of what those three are worth.

Its first figures, `bench sale-night --rate 2000 --secs 60` a few commits earlier (`afbb6f4`), come from a machine at a
load of 50 to 100, and say more about that machine than about the store:

| | Plain | A node killed at 20 s and restarted |
|---|---|---|
| Violations | 0 | 0 |
| Worst time from a cut to the next grant | 5,093 ms | 5,031 ms |
| Refused as overloaded | 12,843 | 36,239 |
| Commits a second | 1,669 | |
| Checkout p99 in the calmest 15 s | 23-34 ms | |

The refusals were the first lesson: admission counted a busy loop as an overloaded one ([node-loop.md](node-loop.md)).
