# A Python watch failed at a refused gateway, although another worked

**Found by** a model that took the retries out of the tests. The conformance case let a client's `watch` fail once.

**How it showed.** The nodes refused the first of two gateways, whose certificate was revoked. Python's `watch` raised `Forbidden`, where TypeScript's went on to the second.

**Cause.** Of the errors that last, a watch tried another gateway only after `Unavailable`. The protocol names `forbidden` and `incompatible` too.

**Fix.** It tries each gateway once after any of them, as `outcome` does.

**Cost.** A watch that its own certificate does not allow fails 50 ms later for each further gateway.

**Test.** `tls.it_leaves_a_gateway_that_the_nodes_refuse`.
