# One Python process's commits were out of order

**Found by** an independent tester of the core, with two clients on two gateways, and with one client whose gateway was stopping.

**Cause.** The last commit was remembered only inside a gateway.

**Fix.** Python sends the highest commit that its process has been told of. A gateway that has answered none as high first takes a timestamp from the oracle, which is above it. So the gateway need not trust the number.

**Test.** `test_commits_through_two_gateways_are_in_order`.

**Cost.** Such a commit takes one more round trip, and fails as unavailable while the meta group is down. A process that uses two clusters pays that for each commit to the one with the lower timestamps.
