# A refused `resume` named a key beyond the certificate's prefixes

**Found by** an independent check of the operator's tools, by reading. It took an unlimited client that had added the key to a tenant's hold.

**Cause.** The hold's keys were judged like the caller's own, and that error names the key.

**Fix.** The error names no key.

**Test.** `a_resume_brings_a_limited_application_nothing_beyond_its_limits`.

**Cost.** None.
