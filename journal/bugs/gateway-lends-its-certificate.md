# A gateway lent its certificate to callers that had none

**Found by** an independent tester (a model). With `LEASEHOLD_TLS` set and no `--tls`, a gateway reached a TLS cluster and listened in plain text. Any local user could then read and write. Beyond loopback it also took `--insecure`.

**Cause.** The gateway's own flag had no variable, but the client inside it falls back on one.

**Fix.** The variable stands for `--tls` on both sides, as the manual says.

**Why the tests missed it.** They give `--tls`, and local clusters clear the variable.

**Test.** `a_gateway_that_has_its_certificate_from_the_environment_demands_one_of_its_callers`.
