# Serializable runs that read a hot counter use up their attempts (open)

**Found by** the author of [prelocks](locks-of-a-retry.md), and by an independent tester (a model). 0.4.0 did not have it.

**How it shows.** Sixteen serializable buyers each read a counter and add to it. 119 of 400 runs fail as `conflict` after ten attempts. No answer is wrong.

**Cause.** Such work passes only if nobody changes the counter meanwhile. 0.4.0 locked the counter for it, which stopped all sales for 30 s behind a basket. Now the run only pauses.

| Not taken | Why |
|---|---|
| A weak prelock | Each rival's first attempt takes it away. The test shows that |
| A firm one after two conflicts | That is the worse bug again, one conflict later |
| A firm one that a reservation refuses | Plain buyers would still wait for the whole work |

What should work is for a transaction that has read a counter to say so when it asks for its share, and to wait behind weak prelocks, while plain buyers pass. The prelock's holder would then keep it beside its own share. That was not built.

**Meanwhile.** Let `take` enforce the limit without a read, or `lock` the counter.

**Test.** `a_serializable_buyers_retry_gets_through_beside_others_who_read_the_counter` is expected to fail.
