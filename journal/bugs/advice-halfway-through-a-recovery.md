# Halfway through a recovery, `status` advised the wrong `accept-risk`

**Found by** a tester (a model), who typed each command just as `status` gave it.

| How it showed | Cause | Fix |
|---|---|---|
| One disk was empty, one machine had rebooted, and the third was gone. After `accept-risk` on the first, `status` advised `--intact` on the second, which always failed. This was new since 0.4.0 | An empty replica that had begun a recovery stopped calling itself empty, so `status` counted a good disk that its peer did not | One function decides both what a replica says and what its peers count |
| Every group had two good disks. After the first `--intact`, `status` advised a plain `accept-risk`, which rolled back all holds and helped nothing. 0.4.0 has it too | The shard waited only for the meta group, and any replica without a leader got that advice | While the meta group waits for an operator, such a shard's advice is to see to that first |
| The advice to recover the meta group unsafely also reached a shard that needed only `--intact` | It had no `--shard` | It has one in that case |

Letting `--intact` join the recovery in the first case was not chosen, since that word would then give up the silent disk.

**Cost.** None.

**Why the tests missed it.** They looked at the advice only before the first command.

**Tests.** `an_empty_disk_is_still_called_so_once_it_has_begun_an_unsafe_recovery` and `no_advice_makes_an_unsafe_recovery_of_a_shard_with_two_good_disks`.
