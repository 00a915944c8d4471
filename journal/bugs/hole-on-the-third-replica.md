# Open: a hole ends up on all three replicas although only two were damaged

**Found by** `the_promises_hold_while_files_are_damaged`, which failed once.

**How it shows.** `leasehold chaos --secs 10 --seed 11 --tasks 3 --faults rot-two --spare-coordinators` flips bytes in two replicas of each shard, and kills a node. `scrub` then finds one row's range lost on all three. The audit's reads were right.

It repeated in 1 of 42 runs of a debug build. Release builds passed 24 runs each, both before and after the latest changes to mending.

**Cause.** Not known. No fix has been tried, and no test shows it reliably.
