# A resumer's block ended well after its `detach` had failed

**Found by** an independent check of the clients, which broke the connection and caught the error inside the block. Nothing was committed.

**Cause.** Looking for the handle that works marked the transaction as finished, so leaving the block did not commit.

**Fix.** It keeps its failure, which the block's end raises.

**Test.** `test_a_block_does_not_end_well_after_its_detach_failed`.

**Cost.** None.
