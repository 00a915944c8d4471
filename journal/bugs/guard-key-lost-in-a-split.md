# A basket that committed during a split lost its guard key

**Found by** an independent tester, which is a model. No release has it.

**How it showed.** A resumer unlocked a seat, and committed while a shard with a million locks was being divided. The next holder of its guard key read the confirmed ticket as absent, and sold another.

**Cause.** Two fixes, each right by itself. [One](conflict-without-a-change.md) logged a release of the unlocked keys before the hold's verdict, and named the locks by number.
[The other](split-never-ends.md) renumbers a hold's locks in format 7, before the first effect on the hold or its resumer. A verdict does not wait for the division, so its release had the old numbers and hit the guard key.

**Fix.** At first the release was undone. It is back, and names the locks by the numbers that the division will give them (`locks_once_divided`). That needs no format.
Skipping it during a division would have been as safe, but would have left the needless `conflict` there.

**Cost.** The commit of a resumer that has unlocked keys goes through its hold's locks once more, as its detach would.

**Other effects that name locks by number**, checked by reading:

| Effect | Why it is right |
|---|---|
| A grant, a prewrite, a coordinator's release, a commit at the primary | The request waits until its transaction is divided |
| The values of votes | What has prepared for a detach never commits by itself, and nothing else is renumbered |
| The number from which a verdict's step clears | It may be too high, even past the end. Later steps clear what it leaves |

**Why the tests missed it.** Neither fix's tests had the other's case. It takes an unlock, a guard key behind a moved key, and a verdict within the division.

**Test.** `a_hold_keeps_its_guard_key_if_its_verdict_overtakes_a_division`. `a_key_that_the_last_resumer_unlocks_is_no_guard_key` checks the exact guards in 120 cases, in both formats.
