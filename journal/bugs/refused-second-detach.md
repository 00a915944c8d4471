# A resumer's failed detach left its locks on the hold

**Found by** an independent check of the clients. A resumer locked another seat, took ten tickets, and had its `detach` refused on another shard. The hold was given back with that seat and those tickets, for the rest of its time.

**Cause.** Each shard gave the resumer's rows to the hold as soon as it was asked to prepare, and no rollback took them back.

**Fix.** A resumer prepares under its own name. A shard gives the hold its locks, shares and reserved memory in the step that carries out the verdict "detached". One mistaken rollback would then cost a paid hold its rows, so for a resumer that has prepared:

- A coordinator's own rollback is not believed, and the shard asks the primary.
- The next resumer waits for the verdict, if it gets to a shard first.
- A verdict that has been collected counts as "detached".

A first fix prepared twice, the first time on trial. That cured refusals, but not a resumer that died or was cancelled between the second round and the verdict.

**Test.** `a_resumer_that_dies_as_it_detaches_leaves_the_hold_as_it_was`, and the stories `p4_a_refused_detach_gives_the_hold_back_as_it_was` and `p5_a_second_detach_keeps_its_rows_whoever_brings_the_verdict`.

**Cost.** After a failed detach, the resumer's rows on other shards are free 50 ms and a round trip later. All its locks on a shard move in one step, however many they are: for 100,000, the most there can be, that took a leader 0.15 s and applying it 0.08 s, in one run on a very busy machine.
