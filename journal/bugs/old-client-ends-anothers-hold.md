# A client of 0.3.0 could end another resumer's hold

**Found by** an independent tester, which is a model. Ann's gateway died, and Bob resumed the hold and took the payment. Her `rollback` then resumed it again and ended it.

**Cause.** That client names its turn in `resume_turn`. 0.4.1 refused the option, and 0.5.0 deleted the refusal as unused, so it was ignored.

**Fix.** It is refused again.

**Cost.** None.

**Why the tests missed it.** The refusal had none.

**Test.** `test_a_rollback_of_0_3_is_refused_and_ends_no_hold`.
