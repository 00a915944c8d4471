# Python passed over a gateway that had once refused it

**Found by** an independent check of the clients. Two gateways were restarted in turn, and each client's next call failed although one was up. It came with [an earlier fix](python-stays-on-bad-gateway.md).

**Cause.** The client leaves a gateway that has not answered for half of `timeout`. A refused connection never stopped that clock. So when the gateway's turn came again it was taken for silent, and the call went back to the stopped one.

**Fix.** The clock is reset when a gateway's turn begins, whatever had started it.

**Test.** `test_it_moves_on_to_a_gateway_that_refused_it_long_ago`.

**Cost.** None known.

**A second cause** showed when each gateway was stopped as soon as the other was ready: up to 70 transactions failed in 50 s. gRPC was still waiting, for up to a second, before it dialled the one that had refused it.
Such a connection is now made anew when its turn begins: `it_dials_a_gateway_that_has_just_refused_it_when_the_other_does`.
