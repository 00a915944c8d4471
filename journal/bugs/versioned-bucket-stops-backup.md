# A bucket with versioning stopped a continuous backup

**Found by** an independent tester, a model, on 0.4.1. The manifest was replaced after every sync, so a service that allows 10,000 versions of an object refused it within three hours.

**Cause.** The manifest had three jobs. It lists the bases, it stops a writer whose successor has deleted its journal, and it shows that a journal has lost its end. Only the last needs a write after each sync.

**Fix.** In S3 each sync still reads the manifest, and one that has commits adds a *mark*, `changes/ends/ENTRY-TIMESTAMP`. A journal that ends before a mark is damaged.
The manifest is replaced at a writer's first sync, when the bases or the generation change, and every 50,000 entries, which bounds what a restart reads before it goes on. A folder has no versions, and is written as before.

| Option | Versions a day, with a daily base | Why not |
|---|---|---|
| Every sync, as in 0.4.1 | 86,400 | |
| Only syncs that have commits | Up to 86,400 | A busy cluster gains nothing |
| Once a minute | 1,440 | It stops after a week, and a lost minute goes unnoticed |
| Only when the bases change | 3 | A journal that has lost hours passes `--check` |
| Numbered manifests | None | Earlier releases could not read the backup |
| **Marks** | 4, so 10,000 last for over six years | |

The figures are calculated. A busy second costs the same requests as before, and leaves one more object of one byte. An idle second costs one write less. 0.4.1 ignores the marks, and deletes them with their generation.

**A wrong first draft** skipped the write at a writer's first sync too. A paused predecessor could then have put back a manifest that names a base which its successor has deleted.

**Test.** `a_bucket_with_versions_gains_none_and_still_shows_a_lost_end`, in `crates/backup/check-s3`.

**Under load.** Six buyers made 79,762 sales over versioned MinIO and 106,586 over SeaweedFS, in 80 s with `--retain 3s`. Every few seconds a node or the backup process was killed or paused, or a second one was started. Both restores had every sale.
