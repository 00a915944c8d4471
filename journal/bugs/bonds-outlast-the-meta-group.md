# A shard with a majority freed no locks, because of a bond

**Found by** the simulator's seeds, and listed again by independent testers. [An earlier entry](../cancelling-at-the-holder.md) has the terms: B gives receipts to A and ignores C, and M is the meta group.

## The holder has booted

**Cause.** B took no cancellation from a later boot of A, which might be a copy beside the old process. So only M could end the bond, even if M had been up long after that boot.

**Fix.** After a boot a replica has M log it, and keeps the answer in its record. It shows that to whoever cancels a bond. A use of the old process's receipts after that entry learns of the boot and drops them. A use before it is in the answer, which fences B off.

| Rule | Otherwise |
|---|---|
| The logged boot's count is higher, and not just different | A giver that heard the old process first would keep trusting it |
| B's map has not leapt since A asked | A repair of M may have lost the entry, and B may have given receipts since |
| A lost disk is logged only once a peer has heard it, and it has waited 0.5 s | Every move would log one, and so would a start on the wrong folder that nobody saw |

**Failed attempt.** At first a replica decided to log its boot at its next heartbeat. One whose peers were both up had rejoined by then, and logged nothing.

**Cost.** One small entry of M for each replica that boots. The message and the field need format 7, so this works only after `finalize`.

**Tests.** `a_bond_ends_although_its_holder_has_booted_if_the_meta_group_knows_that`, `a_holder_keeps_the_meta_groups_word_of_its_boot` and `a_holder_that_has_started_elsewhere_ends_a_bond_once_the_meta_group_knows_of_that`.

## The holder and the meta group both fail

**Cause.** If A fails first, B cancels with M 0.2 s later. If M failed first, B kept its bond for the whole outage, and A's failure at any time in it left nobody to ask.

**Failed attempt.** A replica gave no receipts unless M's leader had greeted it within 2 s. Its bond then lapsed, and ended at the holder. That left only a failure of A less than about 2.3 s after M's, or 0.5 s before it.

With C dead, a power cut of B more than a second or two into an outage of M then waited for C or an operator. In 0.4.0 it waited only for M.
No design has both: the earlier proof also holds if M is away in run Y until B has booted. I chose that side because B and C are a majority that has caught up, which P4 covers.
But one cut link to M's leader had the same cost, so this [was undone](receipts-behind-a-cut-link.md).

## What is open

A fails at any time in an outage of M, or up to 0.5 s before it. The proof covers the case that they fail together, and any way to notice takes some time.

| Not built | Why |
|---|---|
| Ask M with every heartbeat while bound, which would make it 0.5 s | With a zone down every shard is bound, for hours. Each election of M would also drop all bonds |
| Two named replicas of M must both allow a use, and either can cancel | It helps if one of them outlives M's majority. But each needs state outside M's log that no old disk can bring back |

`a_replica_that_returns_frees_locks_although_the_meta_group_and_a_second_replica_have_failed` and `a_replica_that_returns_frees_locks_if_the_meta_group_failed_well_before_a_second_replica` are expected to fail.
