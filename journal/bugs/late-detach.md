# A detach succeeded for a hold that had run out

**How it showed.** The nodes' answers stalled for 3 s once a detach had been sent. `detach` with a ttl of 2 s gave a handle whose resume failed as `expired`, in 18 of 20 tries. An application would have charged the card first.

| Cause | Fix |
|---|---|
| [The first fix](lease-on-a-clock-that-is-behind.md#the-ttl-of-a-detach) compared two readings of the shard's clock. An answer has the reading from when it was sent, so its own delay showed only if a later answer overtook it | The coordinator's clock counts too. It only decides whether to ask. The shard still times the restart, so a wrong clock gains nothing |
| The answer to the restart, or to an `extend`, can be as late | It is asked again if its answer took over a second, and over half of the time that it promises |
| A resumer's gateway died after it had passed the detach on. `Finish` at another gateway gave the handle without looking at the hold | `Finish` starts the ttl again, or fails. A hold that has since been committed or detached again under that handle still gives it |
| When a resumer's restart found the hold gone, the error was `detached`, which says that a handle can resume it | The detach keeps its own error, `unavailable` |

**Not chosen.** Repeating a restart after every answer that took a second would refuse all detaches on a slow link or disk. A ttl in `Finish` would have left out the clients that exist, so the shard uses the one that the detach prepared.

**Left.** Nobody can vouch for the last leg, from a gateway to its application. Before `finalize` no ttl starts again, and only `Finish` looks whether the hold is there.

**A wrong guess.** The first story paused the coordinator, and passed without the fix, since later answers had overtaken the first by the time it woke. It now delivers only the first.

**Tests.** The story `p5_a_detach_whose_answer_is_held_up_starts_its_ttl_again`, and `a_detach_that_is_finished_late_starts_its_ttl_again_or_fails`.
