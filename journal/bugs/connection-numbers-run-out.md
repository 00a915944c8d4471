# A node exited after 4.28 billion connections

**Found by** an independent tester (a model), by reading 0.5.0.

**Cause.** A caller's number has 32 bits beside the node's start, and none was used twice, so that a late reply could not reach another client. The node exited before they ran out.

**Fix.** The numbers start over, and pass over those of open connections. No reply is as late as four billion connections. For the 10 s that a hello may take after that, a full node may close a newer stranger before an older one.

**Test.** `numbers_start_over_within_their_set_and_pass_over_those_that_are_in_use`.
