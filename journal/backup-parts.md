# One form of backup for files, folders and buckets

## The problem

A backup was one stream with a chain of checksums, so one process had to write it, from the start. That process took 1.5 s for each GB, which is 49 minutes or more for 2 TB.
It could not go to object storage, be compressed or encrypted, or go on after an interruption. A continuous backup only grew, and its commits could be replayed only in order, at 6.5 µs each.

## The options

| Option | Verdict |
|---|---|
| Keep the old writers for files and folders, and add parts for buckets | Two writers, and folders would get no retention, encryption or resumption |
| Treat a folder as a bucket, with a file for each object | A sync every 0.4 s is up to 432,000 files a day. Scripts that copy `base`, `changes` and `manifest` would break, and a pipe would still need a stream |
| **Parts and journals, which a file holds in a row and a bucket as objects** | Chosen. Only `journal.rs` and `store.rs` know the difference, and the tests of damaged, copied and linked folders passed unchanged |

The price is that a bucket which has been downloaded is not a folder. It restores as `file:///PATH`, and the error says so.

A released folder is rewritten when it is next followed. Moving its files aside would have been less code, but `restore` would then fail until a new base was whole, and earlier moments would need another path.

## Smaller choices

- **Commits are divided by slot,** into up to 64 parts for each 32 MB, so that a restore replays each range by itself. A fixed 64 would be 5.5 million requests to restore a quiet day, so a small segment has fewer.
  The first version joined whole lanes into one part, which kept each key's order but not the part's. A test caught that.
- **A second writer to a bucket is stopped by the journal,** whose next object only one can create. That needs no lock with a timeout. I took it to be enough, and it was not, because deleting a journal removes that fence.
  Of 40 pairs of backups that began together, two said "Saved" and could not be restored, since one took the other's journal for damage and removed it. Now it is refused, and a base is read back before it counts.
  In 11 of 24 runs a paused writer woke after its successor had dropped its generation, and put back a manifest that named deleted bases. A manifest now replaces only an older one, by `If-Match`.
  A shared folder has no such condition, and a paused writer would keep a file lock for ever. So each writer makes a draft, removes all other drafts, checks the manifest, and renames its own. A late one finds its draft gone.
  Two that began together could also both exit, one losing an entry of the base and the other one of the commits. Only the commits' journal now decides, and its winner takes the base up again.
- **The nodes use the command's credentials.** Their own would have to be installed on every machine, and would let any operator act under the machines' role. The command resolves them for each job, so a role's are renewed.
- **Each frame has its own key,** derived from the key file, the backup's id and the frame's random id. So nodes need not agree on nonces, and a node learns only one backup's key.
- **The snapshot is pinned under the backup's id,** and so outlasts a killed command by 11 minutes. A named consumer would last a day, but keeps every version where a pin keeps one.
- **Nothing is deleted without `--retain`,** since a folder used to restore to any moment.
- `object_store` runs on ring and rustls, which the program has already. It repeats most requests, but not a listing whose answer breaks off. The proxy in `crates/backup/check-s3` found that.
