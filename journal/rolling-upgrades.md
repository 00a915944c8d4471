# Rolling upgrades

Every release up to 0.4.0 needed all nodes, gateways and clients to stop. Three numbers described the bytes (wire 6, folder 5, log 3), and postcard
goes by position, so one new field made two builds strangers.

## Which format does a writer use?

The first design was etcd's. Two hellos agree on the highest common format for their connection, and everything that is stored or passed on unread is encoded in the cluster's.
It was not built, because reading the code showed what it would cost:

- Nodes and clients both encode messages before the other side's hello has come. They would have to queue them unencoded, and a node's first message would wait a round trip.
- Every encoder of records, checkpoints, pieces, envelopes, saved holds and jobs would need the cluster's format passed in. Some run on other threads, or in a client with an old map.
- A value decoded from a new connection might not fit an old one, so every relay needs an error path.
- The map's checksum would depend on who computes it.

What was built has no choice of format at all. Bytes name their format, and a value is written in the oldest that holds it. The encoder tries the old one, and starts again if a
`Since` field or a `New` variant objects. Encoding is then a function of the value alone. The hellos only check that each side knows the format that the other needs, and
the cluster's format only gates who may make a new value. Connections stay open through `finalize`.

The price is that a message with a new value is encoded partly twice, for one release. An advisory field cannot be sent early, even between two new builds.
And a missing gate writes the new format, where the other design would have given an error. The simulator looks for that.

A frame's length needs 25 of its 32 bits, so the format takes the rest, and a frame of format 6 has the bytes that it had before.

## Values with no header

A shard's entry is built one effect at a time, and cannot start again. Verdicts in rows, change records, carried values and the rows of a backup have no header at all.
At first only effects could be of a later format. A new reason for a rollback would have panicked where it is stored.

| Option | Cost |
|---|---|
| A format byte before each value | A byte for every key of every commit, and a migration of all released rows |
| A flag of its own in each place, once it is needed | Nothing now, and six chances to get it wrong later |
| A tag only before a value that the first format cannot hold | A comparison of two bytes for each value read |

The third was built. The tag is `fe 00`, a varint with a needless zero, which postcard never writes, and then the format. No stored byte changed.
Checkpoints use it too. They used to take the highest format of any entry so far, which a value nested in the checkout's own codec would not have raised.

## The release after next

Reading the code as if the oldest format were 7 showed two faults that no test could reach. A hello's header would have named format 7, and been refused as a stranger's.
And the two builds would have hashed different bytes for one map, so no delta would have applied. The hash now uses the tagged form, which depends on the value alone.
A hello is written in its sender's newest format, and read in the newest that both know, so a new field at its end needs no reader of its own.

A third program that knows only format 7 then rolled in and out under load. It showed one more fault: it stamped an empty folder with format 7, and the next build on that folder
spread the format to the cluster. A folder that has been in no cluster now takes the oldest format of the build that opens it.

## How a node learns the format

The map alone is not enough. A shard's leader can have the new map, and send a follower an entry of the new format, before the follower's map has changed. The old build would then
still open that folder. Dropping such messages until the map comes would stall the follower for 200 ms or more. So every message between nodes has the format, in one byte,
and the folder is renamed by the thread that next writes the WAL or a manifest. That byte is all that a checkout's messages gain.

The entry that finalizes is itself in the old format. It may never commit, and then every node must still be able to go back.

## Samples

The samples are drawn through `Deserialize`, so nobody has to remember to add a variant. Bytes alone missed two fields of one type changing places, so each line has the names too.

The first run found a fault. A backup job named its S3 settings by their position in an enum of `object_store`, which showed as 50 lines of that library's variants.
A new version of it could have turned one setting into another between two builds. They now go by name.

Tables, WAL segments and backups have random salts and ids, so they are kept as an archive that must open.

## The second program in CI

| Build of `next-format`, with the dependencies already built | Processor time |
|---|---|
| As the other tests, at opt-level 1 | 678 s |
| This project's crates at opt-level 0 | 168 s |

The three tests on real processes took 47 s with the first and 37 s with the second, on a busy machine, since they mostly wait. The simulator suffers: 20 seeds take 64 s unoptimised, so CI runs four.
One program with a switch at run time would cost no build. But its old side would know the new types, which is the very thing to be tested.

## Wrong guesses

- `chaos` first left it to `finalize` to wait for the old coordinators. One was cut off behind a proxy, had closed its connections, and was not seen. So nodes now remember an old client whose connections
  have timed out, for the longest lease.
- That memory was not enough, since an upgrade restarts every node. An independent check paused an old holder through the restarts, and `finalize` shut it out with 168 s of its lease left.
  Logging each holder's format would cost every checkout a byte. Instead the command lists the locks, and waits for any holder that was last heard before the latest restart.
- The old program cannot conduct the run, because its own clients would hold `finalize` up. It hands over to the new one.
- The simulator first compared each decoded message with the original. Prefetched rows are never sent, so it now compares the bytes.

## Results

Under 5,000 payments a second over TLS, nine restarts (forward, back, forward) and a `finalize` refused no transaction and lost no lease. Eight `chaos` runs of 40 s had no violation.

Of 400 `upgrading` seeds, 286 reached `finalize`, and one failed P4. Ten seconds after the command, its shard waited for a meta group without a majority, which is the
[known cost of receipts](receipts-while-running.md#what-it-costs). The shape restarts nodes more often than the others do.

Later a node was also made to go back between the command's checks and its entry. Of 1,500 such seeds 1,149 reached `finalize`, and 263 shut a node out.
One failed P4 before any `finalize`, again with no majority in the meta group. The fault model allows that wait, and the check now knows it. Then 2,000 seeds passed.

Under callgrind, `shard_cost --rate 10000` takes 4,321 million instructions with all of this and 4,292 million without, or 0.7% more. Most of the difference is in functions that were inlined differently.

The simulated disk refuses bytes of a later format than its folder's. That made the test of garbled messages fail: a follower stored any entry that a leader sent. It now refuses one of a later format.

Between its restart and `finalize`, a build with two formats measures each call once more, to see which format it needs. That has not been timed.
