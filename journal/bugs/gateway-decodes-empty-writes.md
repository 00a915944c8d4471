# One message took a gateway far past its memory

**Found by** reading. A message of 8 million empty writes, 16 MB, took a gateway with `--memory-mib 16` to 1.3 GB before it was refused.

**Cause.** A request was counted only once it had been decoded.

**Fix.** The gateway counts the writes and keys in the bytes, and decodes only what would fit.

**Tests.** `test_writes_that_would_not_fit_are_not_decoded` and `writes_and_keys_are_counted_before_they_are_decoded`.

**Cost.** One more pass over each request's fields.
