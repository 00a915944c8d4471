# The metrics named other tenants' transactions and consumers

**Found by** an independent tester (a model), with a certificate for one prefix. `status` hid those names.

**Cause.** The metrics had a filter of their own, which knew only of tags.

**Fix.** They are made from the status that `Permissions` has redacted, and that code must list every field.

**Test.** `the_metrics_name_no_other_tenants_consumer`.
