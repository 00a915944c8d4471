# A gateway of 0.4 detached without the published rows

**Found by** an independent tester, which is a model. `detach` succeeded, the seat showed as free, and `find_hold` gave nothing, so the webhook refunded a basket that was still held.

**Cause.** Protobuf ignores a field that it does not know.

**Fix.** With the rows, clients send a mark that closes a scan which was never opened. Since 0.5.0 that does nothing. An older gateway takes it for the deletion of an empty key, and ends the transaction before it detaches. Clients report `incompatible`.

A confirmation in the answer was the other option. But 0.5.0 publishes and would not confirm, and a `FindHold` afterwards cannot tell dropped rows from a basket that has been bought.

**Cost.** Ten bytes.

**Why the tests missed it.** They run only the gateway of their own build.

**Test.** `published.a_gateway_that_would_drop_the_rows_does_not_detach`, whose proxy hides the two fields.
