# A revoked certificate still wrote

**Found by** an independent tester (a model), on real processes. With an authority of one's own, the node took the list up, and the certificate went on writing. The list's distribution point differed from the certificate's, or was a directory name, or an intermediate authority had issued the certificate.

**Cause.** rustls found the list not authoritative for that certificate, and an unknown status was allowed, for authorities without a list. The tests used only lists without a scope.

**Fix.** [Revocation is a lookup](../revocation-by-lookup.md).

**Test.** `a_listed_certificate_is_refused_whatever_form_its_list_has`.

**A second tester broke the fix.** During a change to an authority of the same name, the old list no longer verified and passed for an intermediate's. Its counted serial numbers then shut out the new authority's for good. A list with a trusted name but another signature is now refused. The test is `the_list_of_an_authority_that_has_been_replaced_shuts_out_nobody_of_its_namesake`.
