# A recovery that lost a split's plan never ended, or left clients behind

**Found by** reasoning about [the design](../splits.md). Tests in the simulator then showed both cases.

## The disk had the entry, and not the map

**How it showed.** A node came back, and got a split's entry a moment before the map that plans it. Both other disks were lost just then. The recovery waited for ever for a child that no map listed.

**Cause.** Entries and maps travel apart.

**Fix.** A node drops an append or the start of a snapshot that has a split which its map does not list. Raft sends it again, by when the peer has offered its map.
It reads entries for this only if their sender shows a newer map, or if they were relayed.

The other option was to plan the split again from the parent's slots. That needs a new message, and a node would have to keep a child that no map lists. It was not built.

**Cost.** A replica that no map reaches gets no further than the split. A disk that 0.4.0 has already left so is not helped, unless it has heard a peer's map since: `an_unsafe_recovery_ends_although_an_earlier_release_has_left_its_disk_a_splits_entry_and_no_map` is expected to fail.

**Test.** `an_unsafe_recovery_ends_although_its_disk_was_sent_a_splits_entry_and_not_its_map`. Its first form waited until the disk had the entry, which no longer happens. It now gives that 4 s.

## The client had the plan

**How it showed.** A client that had heard of a split took no map from a recovery that had lost it. If it knew of the birth, every shard refused its calls until it was restarted.

**Cause.** A coordinator's layout could only rise.

**Fix.** Before it takes a newer map, a coordinator forgets the splits that this lacks or has otherwise, with their routes and calls. If one of them was born, it also ends all its transactions,
as the parent's recovery has. A commit that was sent ends as unknown. A feed goes back to the lower layout after its next failed call.

**What stays.** A client that is cut off from the recovery until the same shard has been split again in the same way sees no difference, and takes the child for born too early.
By reading, the parent refuses its calls until the birth, so it gets no wrong answer. `a_birth_that_an_unsafe_recovery_has_lost_is_forgotten_although_the_same_split_is_planned_anew` is expected to fail.
Forgetting a birth whenever the epoch leaps was considered, and not built. A recovery of the meta group alone, just after a birth that survives, gives the very same two maps. The client would then end all its transactions, which such a recovery must not do.

**Tests.** `the_map_of_an_unsafe_recovery_that_has_lost_a_plan_is_taken` and `after_an_unsafe_recovery_has_lost_a_birth_its_transactions_fail_and_the_next_go_to_the_parent`.

**Why the tests missed them.** Both need the loss of two disks of the meta group, and a third that has missed the plan.
