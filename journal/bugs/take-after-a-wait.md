# A `take` that had stood in line missed an acknowledged restock

**Found by** reading for the mistake of [the webhook's return](take-after-a-holds-commit.md), and shown in the simulator. A counter had two tickets, and a restock of five whose verdict had not reached it. Two takes of two stood in line behind a lock call, which gave up. The second failed as `insufficient`.

**Cause.** The wait for credits came only as a request arrived, when the counter had enough for each.

**Fix.** If such a request is short at its turn, and commits in doubt may cover it, the leader serves it afresh.

**Cost.** It loses its place if another lock call has come meanwhile.

**Why the tests missed it.** Nothing judged `insufficient`.

**Test.** The story `a_take_that_stood_in_line_counts_an_unheard_credit`, and the planted bug `take_in_line_misses_a_credit`.
