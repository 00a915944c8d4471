# A pruned list blocked every later revocation and renewal

**Found by** an independent tester (a model), on real processes. An authority dropped an expired entry and revoked a stolen certificate. Running nodes refused the list, and the renewed certificate beside it.

**Cause.** A reload demanded every serial number of the old list.

**Fix.** The process [keeps the union](../revocation-by-lookup.md), takes the files, and logs that the list has shrunk.

**Tests.** `a_list_that_has_dropped_an_entry_holds_up_no_revocation_and_no_renewal`. Two older tests expected the refusal. They now ask a running node whom it admits after each such list.
