# A gateway exited if it started while the nodes were down

**Found by** an independent check.

**Cause.** It connected once, before it served anything.

**Fix.** It serves health and metrics at once, refuses calls as unavailable, and dials until a node answers. A lasting refusal still ends it.

**Test.** `test_a_gateway_that_starts_while_the_nodes_are_down_waits_and_is_not_ready`.

**Cost.** With wrong endpoints it waits too, and logs why.
