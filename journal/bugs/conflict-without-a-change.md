# A call fails as `conflict`, although no row has changed (partly fixed)

**Found by** an independent check of recorded histories, by a model, in 24 of 91 runs of 0.4.0. It could not explain eleven cases. No data is lost, and `run` tries again.

| Cause | State |
|---|---|
| A hold's last resumer unlocks a key and commits. The hold still has the lock, so the key counts as a guard | Fixed: the key is released before the hold's verdict. The first such fix [lost guard keys in a split](guard-key-lost-in-a-split.md) |
| An attempt asks for a row for which a later attempt of its own run waits | Fixed: it is told who is in its way |
| A reverse scan was compared in the wrong order | [Fixed earlier](reverse-scan-pins.md) |
| A call gives a key back, the release is lost, and the transaction commits. The shard takes the key for a guard. So it does for a late copy of a lock request, or if it hears of a hold's commit before its resumer's | Open |
| A serializable commit meets a rival's prewrite, and the rival never commits | Open |

The eleven cases were not traced one by one. The fourth cause fits them, since it needs a fault and no client's record shows it, and the simulator reproduces it.
Fourteen more recorded runs of a later build, six of them storms of cuts and lost packets, had no unexplained case.

**The lost release.** Only a transaction whose snapshot cannot move is refused. A commit could wait for its releases, but would then depend on a shard that it does not write. Or its verdict could list the keys that it holds, which every path of a verdict would have to carry. Neither was built.

**The rival's prewrite.** Two commits that meet each other's prewrites cannot both wait, and a prewrite cannot be taken back. So one fails before the other has its verdict, and that one may still die.
A commit gives way by its rank, without knowing whether its rival waits for it, and otherwise after a second. That gave 5 of 9,283 conflicts of commits in two recorded runs. A cure needs a request that withdraws prewrites, and is safe against their late copies. That was not built.

**Why the tests missed it.** The simulator's judge accepts any conflict of a pinned transaction, and judges none of a commit.

**Tests.** The story `a_late_copy_takes_no_row_for_which_its_repeat_waits`.
`a_key_that_the_last_resumer_unlocks_is_no_guard_key` is a story, and a test of splits.
`a_key_whose_release_was_lost_is_no_guard_key` and `a_serializable_commit_passes_a_rival_that_never_commits` are expected to fail.
