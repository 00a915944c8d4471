# The manual's nginx turned a rolling restart into an outage

**Found by** an independent tester, which is a model. Two gateways were restarted in turn, and calls failed for 6 to 7 s although both were up.

**Cause.** By default, nginx shuns an upstream server for 10 s after one refused connection.

**Fix.** The configuration has `max_fails=0`. nginx then keeps trying a machine that is dead, so it also has `grpc_connect_timeout 1s`, in place of 60 s.
A short `fail_timeout` would delay fewer streams beside a dead machine, but a quick restart would still fail calls.

**Test.** The suite's `proxies.nginx_uses_a_gateway_as_soon_as_that_is_back`. No test has a dead machine.
