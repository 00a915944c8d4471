# A lock was reported as held after another buyer had the seat

**Found by** two independent testers, which are models. A NAT forgot Ann's connection and reset the gateway's next ping. Bob bought the seat, and Ann's `lease_lost` stayed false for the rest of her lease, in all four clients.

**Cause.** The gateway took every broken stream for the application's end, although it had promised that application most of a lease. It also freed the locks before it said `ended`, after a bad write or for lack of memory.

**Fix.** It keeps them until the application gives them up, has heard that they are lost, or would count as silent. [The design](../lease-signal.md) has the options.

**Cost.** A killed application's locks last until its lease ends.

**Why the tests missed it.** The suite's proxy broke both sides of a connection, or neither.

**Tests.** `signals.a_reset_that_only_the_gateway_sees_frees_no_lock_unnoticed` and `a_gateway_that_ends_a_transaction_frees_its_locks_once_the_holder_knows`. The other cases of that group check that a cancellation and `close` still free the locks at once.
