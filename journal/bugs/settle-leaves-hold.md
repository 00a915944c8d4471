# A recovery job refunded a hold that was still there

**Found by** an independent check of the clients. A job in the style of 0.2.0 settled a dead resumer's token, was told `ROLLED_BACK`, and refunded the card. The repeated webhook then bought the seat.

**Cause.** A resumer now only borrows its hold, and its token names its own commit. The upgrade steps did not say so for `settle` and `outcome`, and the example still refunded at once.

**Fix.** The example, the manual and the upgrade steps have the job resume the handle again, and refund only if that fails as rolled back or expired.

The old meaning was not brought back. Every client settles after a broken commit, so a gateway's death would again end a paid hold. And "committed" for a hold that another resumer has committed
would be false of this one's own writes.

**Test.** `test_unknown_commit`, whose example now has a resumer.

**Cost.** Such a job must save the handle beside the token.
