# `lease_lost` turned false again for a seat that was sold

**Found by** an independent check of the clients, after a cut or a pause that outlasted the history window. It was also false for up to 2 s past `max_hold`. Reading found two more ways, below.

**Cause.** The coordinator took any answered heartbeat for a renewal of all its transactions.

- A primary said nothing of a transaction whose verdict it had collected.
- `max_hold` was left to the primary to report.
- A sign of life counted once it was sent, though the answer was to an earlier heartbeat.
- An opening can count from a whole interval before it was sent, and only half was allowed for.

**Fix.** A heartbeat remembers whom it listed, and up to which sign of life, and its answer renews only those that it does not name. The primary names those without a record. Such a one is lost if it was open when the heartbeat left. Otherwise the heartbeat may have overtaken its opening, and merely renews nothing. `max_hold` bounds the proof, and a resumer is told what is left of it.

An operator's `abort` still shows only with the next heartbeat's answer. No check can exclude it, since it may come between the check and the charge.

**Test.** `crates/coordinator/tests/proven_lease.rs`, `a_heartbeat_is_told_that_a_transaction_has_no_record`, `test_an_answer_does_not_hide_that_the_lease_is_lost` and `test_the_lease_is_lost_before_max_hold_frees_the_seat`.

**Cost.** A lease that was never renewed is in doubt half an interval sooner. An unanswered heartbeat keeps 32 bytes for each transaction.
