# A Python transaction's first lock call outlasted its timeout and its wait

**Found by** reading, and then shown with proxies. A first call stood in line when both gateways fell silent, and failed only after one and a half times `timeout`.
If its gateway died instead, the call began its whole `wait` again at the next.

**Cause.** The gateways shared the timeout only for taking a stream. One that had taken it could be silent for all of it, and the others still had their half.

**Fix.** While another gateway is left to try, one that has taken a first call may be silent for half of `timeout`, and the others share the rest. The time until its last word is taken off the call's wait.

**Tests.** `test_a_first_lock_call_that_waits_in_line_fails_at_its_timeout_however_many_gateways_fall_silent` and `test_a_first_lock_call_goes_on_at_another_gateway_with_what_is_left_of_its_wait`.

**Cost.** With several gateways, such a call gives up its place in line after half of `timeout` in silence, where it took all of it. With the defaults its lease has ended by then.
A client with several gateways and a `timeout` under 4 s asks for more pings.
