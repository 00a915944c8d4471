# One gateway with a revoked certificate spoiled a Python client's whole list

**Found by** reading, and confirmed by the tests below before the fix.

**Causes.** A call raised the error of the last gateway that it tried. If that one was revoked while the others only restarted, the error was not transient: `run` gave up, and a lost commit was not asked after for `timeout`.
And a client with no `revoked.pem` never left a gateway that the nodes refused, since it took `forbidden` for a verdict on its own certificate. Every call failed.

**Fix.** An error of a gateway's setup is lasting only if the latest failure of every gateway was one. Calls that run together move each other on, so one call's own attempts could not tell.
After `forbidden` or `incompatible` the next call takes the next gateway, and `outcome` and `settle` ask them all.

**Tests.** `test_a_revoked_gateway_does_not_make_an_outage_of_the_others_look_lasting` and `test_it_leaves_a_gateway_that_the_nodes_refuse`.

**Cost.** A call beyond the client's own limits changes its gateway too. The call that meets a refused gateway still fails as `Forbidden`.
