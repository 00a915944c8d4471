# A gateway named another tenant's holder

**Found by** an independent check of limited certificates, in a `Locked` error.

**Cause.** Nodes hide names by the certificate that they see, which is the gateway's.

**Fix.** The client hides the name by the limits that it runs under.

**Test.** `a_gateway_hides_the_name_of_a_holder_under_other_prefixes`.

**Cost.** None.
