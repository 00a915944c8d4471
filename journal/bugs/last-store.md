# One flipped bit on the last disk kept every shard down

**Found by** an independent check of the operator's tools. Two disks were lost, and one of 300 rows was damaged on the third. No `accept-risk` ended the repair, `status` blamed the network,
and the log advised a backup, which needs a serving cluster.

**Cause.** The leader [kept its store](latent-damage.md), but every snapshot failed. An empty replica takes no log without one, so the shard had no majority, and the repair of every other group waited for it.

**Fix.** If all the other voters answer and need a snapshot, such a leader tells those without a store where their logs begin. They then vote and acknowledge, and the shard serves. `status` names the damage, the log names
the row, and `backup --skip` saves all the others.

**Wrong guess.** I meant to advise overwriting the damaged row. But a write reads the row's last version too.

**Left.** At first the rows [stayed on one disk](damaged-store-copies.md). A replica with an old store keeps it, and so takes no log: if both others have one, one of them must be emptied. `status` advised a backup of that shard, which
does not serve, and now says what to do, as `a_damaged_store_beside_two_old_ones_needs_an_empty_folder` shows.

**Tests.** `last_store` in the simulator's `raft_nodes`, and `status_and_the_log_lead_to_a_backup_of_all_but_the_damaged_row`.

**Cost.** None without damage.

**A second check** followed that cure on a damaged table of one shard in four. `--skip` then took only keys, and so left out 884 sound rows of other shards among 1,201. It now takes the shard too, as
`a_backup_skips_rows_only_on_the_shard_that_is_named` shows.
