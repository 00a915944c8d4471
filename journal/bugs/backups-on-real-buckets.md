# Backups failed on SeaweedFS, and in empty folders of a bucket

**Found by** an independent tester, a model, on 0.4.1.

| Symptom | Cause | Fix |
|---|---|---|
| No backup worked on SeaweedFS | A whole folder was listed with a `start-after` just before its prefix, for which SeaweedFS 4.18 lists nothing | No offset unless one is needed, and then it is within the folder |
| A folder made in a console was refused | It is an empty object, which was listed as a file with no name | It is skipped |
| An emptied path was refused | MinIO with versioning, and SeaweedFS, go on listing folders whose objects are deleted | A folder counts against a new backup only if an object in it has data |

Only the check for an empty path looks into folders. In a bucket with versions, a listing of a deleted generation passes over all its delete markers.

**Why the tests missed it.** They ran on one service, without versioning, and never used a path twice.

**Test.** `a_path_is_used_emptied_and_used_again` in `crates/backup/check-s3`, on both services.
