# Python's `lease_lost` was false while another buyer had the seat

**Found by** an independent check of the clients: right after a pause of 8 s, after a call that outlasted a cut, and after a rollback on a broken stream.

**Cause.** "Held" was the default, and travelled as an undated boolean. Pings that had waited in the socket were believed as new, and those sent during a call always said that all was well.

**Fix.** Each ping and answer says how long the lease lasts from one of the application's own messages, and Python counts from when it sent that. `lease_lost` is true after that moment, and once the transaction has ended.

**Test.** `test_pings_that_come_late_prove_nothing` and `test_the_lease_is_lost_once_the_transaction_has_ended`.

**Cost.** The gateway looks the lease up for each answer, which grows by about 10 bytes.
