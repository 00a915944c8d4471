# Two conformance cases passed by trying again

**Found by** an independent tester, a model, reading the tests' history.

**Cause.** `a_call_that_stood_in_line_says_how_long_and_for_whom` could not see when the gateway had heard of a call's place in line, so it passed if any of three waits was reported.
`it_leaves_a_gateway_that_the_nodes_refuse` repeated a read until it was refused, which would hide a node that serves a request after a revocation.

**Fix.** The first now has one shard and one gateway thread. Once the node lists the waiter, a write through that gateway is answered behind the waiter's place. The wait that follows must be reported in full, at the first try.
The wait that times out is a case of its own, which needs only one answer within its 10 s. The second case demands the refusal at its first read.

**Cost.** None.
