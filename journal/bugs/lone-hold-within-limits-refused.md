# A lone hold within the limits is refused for want of memory

**Found by** an independent tester (a model), on real processes.

**How it shows.** On an idle node with 1 GiB, a detach of 15,000 keys of 4 KiB fails with "this client's transactions have their share of a node's memory for locks". The error is transient, though no repeat can succeed. A hold of 10,000 such keys detaches once, but not again. Values of that size pass, and so does everything with `--memory-mib 4096`.

**Cause.** The least budget of 640 MiB fits the largest transaction that commits. A hold is charged four times for a written key: as a lock, in its reservation, and twice in its saved state. The leader's copy doubles that, and a request needs another 1.25 times the share to be free. For 64 MiB of keys that is 832 MiB. A second detach has two saved states at once, and needs 1,248 MiB.

## Open

No fix was built. These were weighed, by arithmetic:

| Option | Why not |
|---|---|
| Raise the least budget | It would exceed the memory of the nodes that it is for |
| Save each key once | A change of format, and a second detach still needs 832 MiB |
| Waive the share for a transaction that is alone | One client could fill the node, and a second detach still needs 768 MiB |

A whole fix also needs the leader to share the saved state with its applied copy, and to be charged for it once.

**Test.** `a_lone_hold_of_long_keys_fits_a_node_of_the_least_size`, which is expected to fail.
