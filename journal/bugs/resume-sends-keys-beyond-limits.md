# A node sent a limited resumer keys beyond its prefixes

**Found by** reading. An unlimited client resumed a tenant's hold, wrote a key outside the tenant's prefixes, and detached it again. If the tenant then resumed it straight at a node, the reply had that key and its new value.
The library refused the hold and [named no key](refused-resume-named-a-key.md), but the bytes had reached the tenant's process.

**Cause.** A node checked whose hold it was, and did not read the saved state. Only the resumer's coordinator checked the keys in it.

**Fix.** The server writes the certificate's prefixes into each `Resume`. The primary then goes through the saved keys and ranges, and refuses before it opens a resumer or sends a part.
The coordinator's own check stays, since a gateway calls with its own certificate.

Refusing every hold that an unlimited client has detached would have been shorter, but a backend could then no longer extend a tenant's hold. Decoding the state with the coordinator's types
would have let a tenant make a node build maps from 128 MiB of its own bytes.

**Test.** `a_node_sends_a_limited_resumer_no_key_beyond_its_limits` and `a_node_finds_every_saved_key_wherever_the_parts_end`.

**Cost.** For a certificate with prefixes, the primary reads a hold's keys once for each MiB that it sends. Others pay one byte.
