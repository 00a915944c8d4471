# `--retain` deleted the last sound base

**Found by** two independent testers, both models, who read 0.4.0's code.

**Cause.** Of a bucket's parts, a continuous backup checks only that they are there. So it deleted the older bases for one with damaged bytes.

**Fix.** Before it drops a base, it has the nodes read every byte of the one that replaces it, and ends if that is damaged.

A reader without a manifest also looked only at the oldest generation, which may be half deleted. It now goes on to the later ones.

**Cost.** Each base is read back once.

**Why the tests missed it.** None combined damage with `--retain`.

**Tests.** `the_last_sound_base_is_not_deleted_for_a_damaged_one` and `a_damaged_manifest_costs_no_later_moment_although_the_oldest_generation_is_half_deleted`.
