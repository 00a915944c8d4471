# A Python transaction's first call did not outlast a short cut

**Found by** an independent check of the clients. With one gateway and a timeout of 10 s, a first call that began with a cut of 7.5 s failed as "has fallen silent".

**Cause.** TCP resent it after about 12.6 s. The gateway knew nothing of the stream, so it sent [no pings](python-call-in-a-cut.md) either.

**Fix.** Once such a stream's connection has been silent for 2 s, the client dials four times a second. If the gateway answers there, and still not on the old connection, the transaction begins again on a new one, within the same `timeout`.
Moving without that proof would repeat work at a gateway that is only slow.

**Test.** `test_a_first_call_that_is_stuck_begins_again_once_a_new_connection_works`.

**Cost.** Those dials, while a gateway is silent.

**A gap in that fix,** found by another check of the clients. Other streams' pings made the connection look well, although the call itself waited for TCP. Now it also begins again if their echoes do not arrive.
The test is `test_a_first_call_begins_again_though_other_streams_get_their_pings`. Of 53 runs of the original script with a cut of 3.8 s, 52 passed. One, on an overloaded machine, never ended and left no output.
