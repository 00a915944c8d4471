# Python calls that hung on a healthy gateway

**Found by** an independent check of the clients: `resume(None)`, and `outcome` with an infinite timeout.

**Cause.** Protobuf leaves out a field that is `None`, so the request had no call. In the same way `skip_locked` without a limit became a waiting `lock`. gRPC takes an infinite deadline for one that has passed.

**Fix.** Both arguments are checked, and the timeout is capped at three years.

**Test.** `test_misuse_is_named` and `test_a_client_without_a_time_limit_gets_outcomes`.

**Cost.** None.
