# An example got no answer after a restore (cause not proven)

**Found by** the test that opens a released build's data, once, on a machine whose one disk several builds and clusters shared. The rows were whole. Then `box_office` ended with `Unavailable("no answer within 10000 ms")`. The nodes' logs were not kept.

**What the error says.** `run` would have tried ten times, so this was almost surely the example's first `timestamp()`. Any dial that fails is named in the error, and none is, so the nodes were running. Each of these faults was
then put on a restored cluster:

| Fault | The example |
|---|---|
| No sync returns on one node, for each of the three | Passes |
| No sync returns on any node | Fails with exactly that error, and passes 3 s after the stall |
| Two nodes paused | Fails, and names them |
| All nodes paused | Fails to connect |

The oracle logs a bound every half second, so it stops within a second of a majority's disks. A stall of the shared disk fits, and the store is right to refuse then. Nothing recorded the disk at the time.

**Read and cleared.** The restore's jump sets the oracle's clock and its bound in one entry. It needs no shard, and only a repair makes the oracle wait.

**Not repeated** by four runs of the whole test, by eleven restores with three rounds of the examples after each, at load averages of 70 to 240, or by 158 runs of the example in the 13 minutes after one restore.
A probe saw no sync take a second meanwhile.

**Fix and test.** None.
