# An earlier resumer's `rollback()` ended a later one's hold

**Found by** an independent check of the clients. The first resumer was cut off, a second gave the hold back to be repeated, and the first then rolled back.

**Cause.** A Python resumer whose stream has ended resumes afresh to end the hold, which passed over the primary's check of whose turn it is.

**Fix.** That resume names the resumer's own turn, and the primary refuses it if another has had the hold since.

**Test.** `test_a_resumer_cannot_end_a_hold_that_another_has_resumed_since`.

## A false `AlreadyResumed`

**Found by** an independent check of the clients. A sole resumer's stream broke, so `rollback()` resumed again, and that answer was lost. Every `rollback()` then raised `AlreadyResumed`, and the hold stayed.

**Cause.** In the first fix Python compared the numbers of its turns. Each resume that runs takes a turn, heard or not, and Python allowed for one.
For the same reason an earlier resumer's refused `rollback()`, which took a turn, made a later one's fail.

**Fix.** The primary counts how many turns in a row have had the latest nonce. A resume with `resume_turn` is refused, and takes no turn, unless that turn is among them. Python compares nothing.

**Considered, and not built.**

- Allowing a turn for each unanswered resume. One that never arrived, followed by another's turn, gives the same number, so a paid seat could be refunded.
- No new turn for a repeat. Other shards order resumers by their turns.
- Comparing only the latest nonce. A late copy of the first resume would hide another's turn.

**Tests.** `test_a_sole_resumer_ends_its_hold_though_the_answer_to_a_resume_is_lost`, `test_an_earlier_resumers_rollback_does_not_keep_a_later_one_from_ending_the_hold`,
the story `p5_a_repeat_of_a_turn_is_refused_once_another_has_had_the_hold`, and `a_checkpoint_keeps_whose_turns_at_a_hold_were_repeats`.

**Cost.** A field in the nodes' `Resume` and one in the gateway's `Options`. A checkpoint gains an item for a hold whose resume was repeated, and earlier ones read as before.
A gateway that does not know the field ignores it, so gateways must be upgraded before Python.

## The same answer after its own detach

**Found by** looking for the same mistake elsewhere. A resumer's detach took effect unheard. Its `rollback` then failed as `AlreadyResumed`, in Rust, at the gateway and in Python.

**Cause.** A detach ends the turn and spends the handle, which looked like another's resume.

**Fix.** When the primary says that its turn is over, a coordinator asks for its own verdict. Python tries `next_handle`. Each then fails as `Detached`, as after a detach that was answered.

**Tests.** The story `p5_a_resumer_is_not_told_that_its_own_detach_was_a_rival`, and `test_a_resumers_rollback_raises_detached_if_its_unanswered_detach_took_effect`.

**Cost.** One more round trip in a rollback that is refused.
