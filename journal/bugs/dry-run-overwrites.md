# `restore --dry-run` restored

**Found by** an independent tester, a model, on 0.4.0. `restore BACKUP --dry-run --overwrite`, or with `--shard`, exited with 0 and had freed sold seats.

**Cause.** `--dry-run` was declared to require `--prefix`, and only the code for a prefix looked at it. clap waives a required flag when one that conflicts with that is given. For the same reason `backup --skip` ignored `--keep`, `--retain` and `--base-every`.

**Fix.** The flags become one `Mode` before anything is opened, and any other combination is refused. A dry run gets a `ReadOnly` cluster, which has no call that writes, and a check gets no cluster. It costs nothing.

**Why the tests missed it.** They gave only the combinations that the manual shows.

**Tests.** In `cli_restore_exact`, `every_combination_of_restores_flags_is_obeyed_or_refused` runs all 128, and `no_flag_of_backup_or_delete_is_ignored` the others. An empty `--prefix` was refused already, and a dry run's lines already kept ttls and binary values through `import`. Both now have tests there.
