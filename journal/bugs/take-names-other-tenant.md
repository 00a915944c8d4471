# `take` named another tenant's transaction

**Found by** an independent tester (a model), on real processes. Through a gateway, a certificate with a prefix got the holder's name in `locked` and `lock_timeout`.

**Cause.** Each call of the Rust client hid the name by itself, and `take` did not.

**Fix.** `Session::run` does it, which every result passes. The four other places are deleted. `take` now also learns the name of a holder that it may see.

**Test.** The end of `a_waiter_learns_a_holders_name_from_any_shard_unless_its_certificate_forbids`.
