# The map lists every recovery

The cluster is now [always renamed](bugs/recovery-keeps-the-name.md), which this entry rejected.

**Problem.** Two disks that an unsafe recovery gave up are a majority, and cannot tell the recovery from a cut. Three fixes each taught somebody else to stop them: [other nodes' memory of terms](bugs/given-up-disks-serve.md), [the shards' fences](bugs/given-up-disks-and-late-nodes.md) and [far later timestamps](bugs/given-up-oracle-advanced.md).
Each acted only after the old leader had begun to serve, and each left a window. Wall clocks [decided between two recoveries](bugs/recoveries-out-of-order.md). Four tests were expected to fail.

**Choice.** Refuse first, and ask no clock. As with etcd's new cluster identity after a restore, whoever has missed a recovery is a stranger.

| Rule | Without it | Planted bug |
|---|---|---|
| A recovered group serves only once its leader's map lists the recovery | A sale is made that no other node can know of | `recovered_shard_serves_unlisted` |
| Nodes whose lists differ exchange only maps | The old leader gets a timestamp, and serves | `node_works_with_a_stranger` |
| A node refuses a call under another list | A client that knows is served by the old disks | `node_serves_a_stranger` |
| A client takes a reply under another list for a refusal | It reads the old disks at a new timestamp | `client_believes_a_stranger` |
| A map is taken only if it has the taker's recoveries of the meta group | The later clock wins | `rival_map_is_adopted` |
| A log below a listed unsafe recovery does not lead | The old disks serve once they have the map | `outdated_log_leads` |
| A replica above one, by another recovery, is silent | A recovery that was cut off undoes a later one | `unlisted_recovery_wins` |
| An unsafe recovery of the meta group renames the cluster | A restarted client cannot know | `recovery_never_renames`, `client_follows_a_new_name` |

An exhaustive model of one recovery and one client found a wrong answer without the first, second, third or last rule. It missed the fourth, since it answered a call in the step that admitted it.
A real node can admit a call, adopt the map, and then answer with a timestamp from after the sale.

**Cost.** Until a recovery the hash is zero. It then takes no byte in a frame that format 7 can hold, and one otherwise. Afterwards it takes up to ten in each call, reply and message. While a new map spreads, messages between nodes that have it and nodes that do not are dropped.
A client's first call after a recovery is refused, and takes three more round trips. None of this was timed.

## Options

| Option | Why not |
|---|---|
| The name in `Hello` | Connections that are open during the recovery would need to be cut. A client that takes no map under another name never has the right hash, so one mechanism covers both, and the simulator runs it. Operators' tools repeat the node's hash, and so need no name. |
| Let a running client follow the new name | Its settings would lack the name at its next start, long afterwards. It could also hold a timestamp of the old disks when it follows. |
| Mark an outdated replica as bad | One reboot then stops the shard. It keeps its vote, and only may not lead. |
| Always rename | The commonest case is a lost disk on a machine that is still up, and then no client needs to change. |
| Skip the name if the replacement found any marker | A replacement that is emptied twice finds its own. So a current replica of the meta group leaves a note beside the marker, and only that counts. |
| Count a rebooted good disk as accounted for | It may be an old copy, whose true machine can still return. |

## What failed, and wrong guesses

- **A prototype left 2 of 56 cut-off recoveries without a leader.** It judged a replica by its term alone. For a moment the good replica has heard of a recovery by gossip, and has not yet entered its term. It passed the check, and spread that `risked`.
  The meta group then listed a term above every replica's, so all were outdated, and the shard waited for an entry that its leader's term could never reach.
  Now such a replica counts as above the entry, and a leader that is below its `risked` moves up to it.
- **Moving every replica up at once** worked too, but restarted election timers in every recovery. A test whose two groups must copy their stores together then lost the meta group's only copy. Only a leader needs it.
- **The first version compared the new list with `io.map`,** which the first reactor has already replaced by then. The tests that were expected to fail went on failing, and showed it.
- **A client took over 50 ms to go on after a recovery,** since its search had been refused too. Two stories showed that. It now searches again as soon as it has the map.
- **Gossip could carry any `risked`,** which had been harmless until it became a term. The test with garbled messages found the overflow.
- **The first seeds of the shape `returning` held the lost disks to the cluster's verdicts.** In seed 43 the two, alone with their own oracle, expired a transaction that had committed. No client was told, and they cannot know better.
  So what such a disk applies is not compared until it has the list. All that clients hear is still judged.

Over 334 moments at which a first recovery was cut off, 3 ms apart, on three nodes and on six, nothing was lost and every group had a leader. The test keeps 26 of them.

## What is left

- A client that was never given the name, and hears only nodes that missed the recovery, is served. To those nodes the good one may only have died.
- The name is kept on the word of markers. That is wrong if the node had moved to another machine and the replacement runs on the first, if the lost entries moved the meta group to nodes that no survivor knows of,
  or if an old disk rejoins by a receipt that the other holds. Each needs both lost disks to return as well, and ends in the case above.
- Recoveries from before `finalize` are not listed, so the old mechanisms stay for them: `note_term`, `note_fences` and `has_leapt`. Nodes can therefore still remember the term of a recovery that was cut off. A later one with a wrong clock then needs `accept-risk` twice.
