# The simulator's judge of P5 overflowed

**Found by** the `sick` seed 3600872, which passes on later code. The cause was found by reading, and that seed was not replayed.

**Cause.** A resume that has not succeeded is recorded as succeeding at `NEVER`, the largest time. The judge added a lease to that if the resumer had an identity all the same, and its coordinator was ever silent.

**Fix.** The sum saturates. Such a resumer is judged like a transaction that still waits for its first lock. The other uses of that time only compare it.

**Test.** `a_resumer_that_falls_silent_before_its_answer_is_judged`, which overflows without the fix.
