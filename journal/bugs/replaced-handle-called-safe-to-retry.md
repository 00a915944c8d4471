# A replaced handle's error was called safe to retry

**Found by** a model, as a lead.

**How it showed.** In Rust, `is_retry_safe()` was true for `HandleReplaced`. That promises that the transaction has not committed, but a replaced handle gets this error also after its hold has committed under a later one.

**Cause.** The method lists the errors that leave the outcome open, and this one was missing.

**Fix.** It is false. The other clients have only `transient`, which was false already.

**Test.** The test of replaced handles in `cli/tests/client_holds.rs` asks for it after such a commit.
