# Holds that end together delay everybody's handoffs

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

350,000 holds of one shard ran out at one time, as when a presale closes. Rivals that were already waiting got their seats up to 4.4 s after the `ttl`, and an unrelated dead holder's row came free 5 s after its lease.
With 800,000 on 12 shards, handoffs took up to 15 s, and published rows stayed for 11 s. 100,000 on a shard were on time.

**Cause.** A shard expires a small step in each round, oldest first, whoever waits (`shard/src/lease.rs`, `sweep_step`). In the test a waiter is served after 158 entries instead of 2.

**A possible fix.** Expire first the holders that somebody waits for, and pace the rest behind calls.

**Test.** `a_hold_that_somebody_waits_for_ends_before_the_crowd_that_ends_with_it`.
