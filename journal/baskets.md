# Locking the first free group, and unlocking

## The problem

A ticketing back end sold four adjacent seats by trying one block after another. 200 buyers made 98 lock calls each, and took 5.3 s.
`skip_locked` cannot help, since the seats that it takes need not be together. And a seat that a buyer took out of the basket stayed held.

## Who chooses the group

| Design | Why, or why not |
|---|---|
| The coordinator peeks, and then locks a block that was free | Needs nothing of the shard. But a crowd all sees the same block, so each round seats one buyer |
| The shard chooses among the groups of one request | Chosen. Requests are served in turn, so each buyer gets the next block |

A request names each key once, and its groups by position. It takes up to 4,096 keys, which bounds the rows that a shard reads in one step. The shard looks
at a group from its end, and at locks before rows, so one taken seat rules out four blocks. The grant does not name the group: the coordinator finds it from the keys, so a
repeated request is answered from the locks, as for `skip_locked`, and nothing new is logged.

A group that spans shards is sent to each as a group of one, and given back if any has nothing. An ordinary lock call would not do, since a primary that refuses a
first request ends that identity. Two buyers can each get half, and both pass on. That costs a better seat and no wrong sale, and a tag avoids it.

## Measured

`examples/adjacent_seats`, release builds, three nodes with two cores each. The machine was shared, at a load of 40 for the first column and 90 for the second, so the
processor times say more than the rest. Five runs each.

| Buyers, seats | First version | With each key kept once |
|---|---|---|
| 200, 1,000 | 238–287 ms | 52–83 ms |
| The client's processor time for each of those calls | 1.7 ms | 0.55 ms |
| 200, 100 | 44–80 ms | 18–32 ms |
| 20, 20,000 | 396–790 ms | 76–131 ms |
| 1,000, 4,000 | 7.7–8.7 s | 1.4–1.7 s |

I expected the shard to be the limit. It was the client: it copied all 4,000 keys of the overlapping blocks, and hashed each several times on its one driver thread. Now
the caller's task keeps each key once, in one buffer, and the driver works on numbers. Python had the same fault, at 25 ms for a call, and now encodes each key once, at 5 ms.
So 200 buyers in one Python process still take a second. gRPC repeats a key in each group, because positions would let a small message stand for a huge call.

The work is buyers times seats, as the last row shows. A crowd of thousands should offer one section at a time.

## What an unlock must keep

The transaction has read the row under its lock, and P3 still covers that.

- The row goes into the read set, so the start timestamp cannot move past its sale. To forget the read would spare some conflicts, and break the promise.
- The start timestamp may have moved through other shards while the lock was held. So the release carries it, and the shard logs it as a rollback logs its floor. Otherwise
  the next commit could land inside the snapshot. No seed of 150 showed that, and the first story did not either: it takes a shard that hears from nobody, and a commit already on its way.
- A hold saves no value for a row that it has written. So a resumer reads such a row before it forgets the write.

## A resumer's unlock

A hold that is given back must be as it was detached, and must still be able to commit.

| Design | Why, or why not |
|---|---|
| Free the hold's key at once | The resumer dies, and the old handle commits a seat that has been sold |
| The coordinator releases the key after its detach | It may die first. And a late release could take the key from the next resumer |
| The shard notes the key beside the resumer's locks, and takes it from the hold with the verdict that it has detached | Chosen. The note is in checkpoints, in the memory budget and in splits as a lock is |

A key that is unlocked and locked again needs nothing more, since the hold then inherits the new lock. I had written a step for that, and a planted bug showed that it did nothing.

A reservation cannot be unlocked. It would need the same for the hold's shares, and `add` can give the amount back at the commit.

## What the checkout pays

Nothing. A release, which it does not send, has one more byte.
