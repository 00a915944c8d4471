# An import wrote into an unfinished restore, which then undid it

**Found by** an independent tester, a model, on 0.5.0. 0.4.1 has it too.

**How it shows.** A restore is interrupted. `import` says that the cluster has rows, and advises `--overwrite`. With that it loads 20 sales and exits with 0. The restore's repeat makes all 20 seats free again.

**Cause.** A closed shard checked packed rows only if they named a restore. Those of any other loader skipped the place where ordinary writes are refused.

**Fix.** Packed rows that name no restore are refused as `damaged`, like any write, and rolled back so that no late copy lands. That covers `import`, the Rust `Loader`, and a `restore --overwrite` or `--prefix` that was already under way. `import` also names the unfinished restore before it reads its file.

**Cost.** One call to the meta group before an import. `import` is also refused while only some shards of an unfinished restore have been reopened.

**Why the tests missed it.** Their buyers used only ordinary writes, and three tests used this very hole to put rows into a half-restored cluster.

**Tests.** `nor_is_an_import`, at every step of a restore; `an_import_names_an_unfinished_restore_and_no_bulk_write_passes_its_shards`; the planted bug `import_passes_a_closed_shard`.
