# A node sends a limited resumer keys beyond its prefixes

**Found by** reading. An unlimited client resumes a tenant's hold, writes a key outside the tenant's prefixes, and detaches it again. If the tenant then resumes it straight at a node, the reply has that key and its new value.
The library refuses the hold and [names no key](refused-resume-named-a-key.md), but the bytes have reached the tenant's process. A gateway does not pass them on.

**Cause.** A node checks whose hold it is, and does not read the saved state. Only the resumer's coordinator checks the keys in it.

**Open.** No fix has been tried. Until there is one, add no key to a hold that the holder of its next handle may not see.

**Test.** `a_node_sends_a_limited_resumer_no_key_beyond_its_limits` is expected to fail.
