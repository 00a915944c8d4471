# A node that is down for long while it is drained loses its last copies

**Found by** the `stormy` seed 164009546. Its operator drained a node that had been paused for longer than `--dead-after`.

**How it shows.** The other replicas have lost a row that only this node can read. The move ends without it, and it deletes its store when it returns.

**Cause.** Dead and drained together are the operator's word that a machine is gone for good. Nothing tells that from an ordinary drain during which the node fails.

**No fix was built.** Counting only a drain that comes after the death would not have saved the seed. A sure fix needs a separate word for "gone", in the map and the runbooks.
`remove-node` cannot be that word as it is, since it is refused while the node has replicas.

**Test.** `a_node_that_is_down_for_long_while_it_is_drained_still_gives_its_last_copy` is expected to fail.
