# `available` counted a basket that had lapsed behind a cut

**Found by** an independent tester, which is a model. Three answers in one run with cuts were too low, and it did not trace them. The simulator shows this way to such an answer. The tester's record was not replayed, so it may have met another.

**How it showed.** A hold reserved 4 of 10 and lapsed, while the counter's shard was cut off from its primary and no caller was there to relay the question. Eight seconds later `available` said 6. A `take` of 10 in its place succeeds.

**Cause.** A take that is short waits a moment while its own coordinator asks the primary, and so does a listing of held keys. `available` answered at once.

**Fix.** It waits as a take does.

**Cost.** None without a cut. In one, an answer may take 0.25 s.

**Test.** The story `available_counts_no_basket_that_has_lapsed_behind_a_cut`. The seeds' judge takes any reservation that was rolled back for a cause.

## Past 1,024 reservations

The first fix looked only at a counter's first 1,024 reservations, since pages poll it. A lapsed one beyond those still counted, once.

To walk them all, as a refused `take` does, would cost each poll a walk of perhaps 150,000 baskets during every failover. So for a large counter `available` walks the questions that are being relayed instead, if those are fewer, and looks each up among the reservations.
It waits for 1,024 at a time, for the same 0.25 s in all. A question is relayed only once it has been repeated, so a basket that has just lapsed may count for half a second longer than in a small counter.

The test is `available_counts_no_lapsed_basket_behind_a_cut_however_many_others_there_are`.
