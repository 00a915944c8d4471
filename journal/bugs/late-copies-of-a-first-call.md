# A late copy of a first call got in the way of its repeat

**Found by** the authors of [attempts](../attempts.md) and [thin clients](../thin-clients.md), who left both cases open.

**How it showed.** A stuck gateway sends a transaction's first call after the client has repeated it elsewhere.

- The repeat stands in line for two seats, of which one is free. The copy takes that one, and the repeat waits for the copy's whole lease.
- The repeat of a resume has lost its lease, and the copy takes the next turn. The application's rollback then fails as `already_resumed`.

**Cause.** Only the later attempt looked for the earlier one, and only as its request arrived.

**Fix.** A shard refuses a lock request for whose rows a later attempt of its run stands in line. It refuses a resume that is older than the hold's last one of the same run.
Waiters were indexed by run already, and a hold already kept its last nonce, so no format changes.

**Cost.** One lookup among the shard's waiting attempts, for each request that has a nonce.

**Why the tests missed it.** Each story sent the attempts in order, or the copy while its repeat was alive.

**Tests.** The stories `a_late_copy_takes_no_row_for_which_its_repeat_waits` and `a_late_copy_of_a_resume_does_not_stop_a_rollback`.
