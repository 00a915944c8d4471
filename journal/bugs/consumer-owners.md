# A read-only certificate moved another program's consumer

**Found by** an independent check of the operator's tools. Somebody watched under the outbox's name while that was away, and the outbox then got none of ten orders, with no error.

**Cause.** Only the range was checked against the certificate. A name belonged to whoever could read that.

**Fix.** A name also belongs to the limits of the certificate that first used it. A node fills those in for a limited client, and a gateway for its applications. Other certificates are refused.

**Not chosen.** A renewed certificate has another name, so that cannot be the owner. With separate names for each owner, a consumer whose limits change would begin at the present in silence.

**Test.** `a_consumers_name_belongs_to_certificates_with_the_same_limits`.

**Cost.** A consumer that moves to other limits takes a new name, and starts from its latest cursor. The manual first said to drop the name and use the last commit's cursor, which another check found too old on a quiet prefix. Certificates with the same limits can still move each other's consumers.

## What is open

A certificate has a name, a key, a role and limits. The manual renews one by issuing another with a new name and key, and promises that its consumers go on. So a renewal differs in nothing from a second program's certificate with
the same limits, and no rule at the nodes can admit one and refuse the other. Telling them apart needs something new in the certificate, which the operator carries over at a renewal.
An extra prefix that only one program has already does that. The test is `a_certificate_with_equal_limits_cannot_move_anothers_consumer`, which is expected to fail.
