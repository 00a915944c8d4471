# After a repair a Python consumer could not acknowledge

**Found by** an independent check of the clients, in 11 of 12 consumers whose connections broke during a repair while they had commits at hand. None skipped a commit.

**Cause.** Such a name takes no acknowledgement until a stream has said where it is, and a stream opened again only once those commits had been read.

**Fix.** An acknowledgement that fails as unavailable drops the stream, and the next one opens it again.

**Wrong first try.** I also threw away the commits at hand. That was needless, and could have raced with a thread that was taking one.

**Test.** `test_an_acknowledgement_that_is_repeated_opens_the_stream_again`, in which a stand-in refuses as the meta group does.

**Cost.** The first attempt after the repair still fails, with a transient error.
