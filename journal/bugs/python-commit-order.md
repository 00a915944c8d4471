# One Python process's commits were out of order

**Found by** an independent check of the core, with two clients on two gateways, and with one client whose gateway was stopping.

**Cause.** The last commit was remembered only inside a gateway.

**Fix.** Python sends the highest commit that its process has been told of. A gateway that has answered none as high first takes a timestamp from the oracle, which is above it. So the gateway need not trust the number. If none comes in 50 ms it goes ahead: commits that are so far apart are ordered by the primary.

A first version waited for the oracle without limit, so an open commit failed while the meta group was down. Passing on a node's proof of the timestamp would need no oracle, but an application could forge one.

**Test.** `test_commits_through_two_gateways_are_in_order`, and `a_commit_after_another_gateways_goes_ahead_without_the_oracle_once_the_two_are_apart`.

**Cost.** Such a commit takes one more round trip. In an outage of the meta group of over 2 s, commits through different gateways are in no promised order. A process that uses two clusters pays that for each commit to the one with the lower timestamps.
