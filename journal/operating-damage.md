# The operator's side of damage

## The problem

The stores now find damage and mend it from peers. An operator still needs to know three things: whether everything is sound
right now, for instance before emptying a disk; what is gone, when no replica has it; and how to go on without it.
The old answer to all three was a backup with `--skip`, restored to a new cluster.

## Choices

**Who drives a scrub.** The meta group could log a pass and collect the results, which would survive the command. But the pass is most
wanted when something is wrong, and `status` already works without a leader by asking each node. So the command asks each replica, polls, and
keeps the only state: which start of which node has agreed. A restart forgets the pass, and is asked again.

**When it gives up.** One timeout does not fit: a rebuild of 33 GB shows no progress for 12 minutes, and a dead node should not cost that long.
So each unfinished replica is either expected to finish by itself, and gets `--wait`, or is not, and gets 5 s. The first version counted a
replica that refused the command as expected, and waited half an hour on a build without a scrubber.

**What `abandon-range` takes.** Typing two keys invites a range that is wider than meant, and lost verdicts have no keys to type. So it takes the
shard, and gives up only what the leader listed when it began. `--key` picks one range.

**What alerts.** Mending takes about 10 ms for a block, so a scrape hardly ever sees the gauge of damaged ranges above zero. The alert on a failing disk
therefore uses a counter, and also fires for one that is first seen above zero, as after damage that was found at a start.

**Damage in `chaos`.** Random bytes on all three replicas of a small shard often hit the same row, and then a loss is right and the audit
cannot judge it. So `chaos` damages two replicas of each shard, after a scrub has shown the third sound. The tests of `cli_damage.rs`
cover three, by finding chosen rows' bytes in the files.

**Read errors.** A device mapper target or FUSE needs privileges, and a link to an unreadable file fails every read of it. A preloaded library
fails only the reads that touch one offset of one inode, as a bad sector does.

## What the real processes found

The first run of the test with three damaged replicas returned 1,232 rows of 1,200. A scan that met a hole kept the rows that it had read, and
went on from the key in the store's error, which could be the start of its stretch. The simulator's store reports the exact key, and the store's own tests
did not page, so neither had seen it. The sale night's audit showed the same as wrong balances.

After that fix, the sale night at 400 transactions a second passed its audit on three nodes and on four, while every few seconds two replicas of each shard had bytes flipped,
pages zeroed, and files cut or deleted, and nodes were killed and drained. A `scrub` of 400 MB with its mending mostly took 1 to 3 s, and at worst 11, on a busy machine and a debug build.

A backup that met a lost range said only that the shard "did not answer with rows". It names the row now.
