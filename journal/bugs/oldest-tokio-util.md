# The client did not build with its oldest dependencies

**Found by** CI. The fix for slow dials used `AbortOnDropHandle`, which came with `tokio-util` 0.7.12, and the manifest allowed 0.7.0.

**Fix.** The lower bound is 0.7.12. `crates/client/check-dependencies` is the test.

**Cost.** None.
