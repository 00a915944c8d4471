# Serializable transactions

## The problem

"At most four tickets a buyer" needed an agreed key that every writer locks. One writer that forgets it oversells.

## Options

These were compared by reading the protocol. Only the last was built.

| Option | What stands against it |
|---|---|
| Read everything again at the commit, as a refresh does | Wrong. Two transactions both read again before either writes, and both pass |
| Check at the commit timestamp, and retry if that moves | A commit lands above its shard's `max_read_ts`, which every read and every poll of the feed raises. On a busy shard it would always have moved |
| Fix the commit timestamp first | Readers and the feed would have to wait for a coordinator, which they never do today |
| Shared locks on keys and ranges | Every grant would look through the ranges. And one basket in a seat map would block each such scan for as long as it is held |
| **Prewrite all rows, then check versions and intents** | More rounds, and the serial order is not always that of the commit timestamps |

## Why it is serializable

Give each such transaction the moment at which its last prewrite was acknowledged, and any other its commit timestamp. If T1 read a row that T2 overwrites, T1's check found
neither T2's intent nor its commit. So a serializable T2 prewrote later, and any other commits above the check's timestamp. Every other dependency goes through a commit.
So all of them point forward in time. Both checkers look for a cycle, and do not assume the order of timestamps.

The check compares versions, so the coordinator needs only keys and ranges, which it already keeps. A row that is only locked passes.

Two that meet each other's intents would both fail, again and again. A hash of their ids decides which gives up at once. The other waits for up to 1 s, and no longer, since the rival
may be in line for one of its locks and no shard sees that cycle.

## Holds

A hold promises that nobody can make its commit fail, so it cannot also be serializable. Carrying the basket's reads to the webhook would refuse paid holds for good.
So `detach` is refused, and a resumer may be serializable for its own reads.
