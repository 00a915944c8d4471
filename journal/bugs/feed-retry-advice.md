# The manual's retry of a watch skipped a commit

**Found by** an independent tester, which is a model, by reading. The manual said to loop over a watch again after `unavailable`. If the handler's own call had raised that, Python's next loop acknowledged the commit and went on.
In TypeScript the watch was closed by then, and the next loop ended at once.

**Cause.** The advice held only for an error of the watch itself, but an `except` around the loop takes both.

**Fix.** The manual now shows a loop that opens the name anew, which is right for both errors in both clients.

The clients are unchanged. Python's iterator cannot tell an exception from a `break` or from `islice`. If each new loop began with the last commit, those would get it twice.

**Cost.** None.

**Why the tests missed it.** They looped again only after the watch's own errors.

**Test.** `test_the_manuals_consumer_gets_a_commit_again_if_its_handler_was_unavailable` runs the manual's code.
