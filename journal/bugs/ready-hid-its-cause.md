# `/ready` said "catching up" for a node that could not connect

**Found by** a test that failed on a busy machine, and then in 25 of 33 runs on two crowded cores.

**Cause.** A node that hears its leader but cannot connect to it never catches up. If it was behind when it stopped, `/ready` named the lag, which sounds as if it will pass. The test's node was behind only when the machine was slow.

**Fix.** The missing connection is named first.

**Test.** `a_node_that_hears_its_leaders_but_cannot_answer_them_is_not_ready` now leaves its node behind on purpose. It failed without the fix, and passed 36 of 36 runs on the crowded cores with it.
