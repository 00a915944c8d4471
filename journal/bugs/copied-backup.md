# A copy of a backup's folder shared its consumer

**Found by** an independent check of the operator's tools.

**How it showed.** A folder and its copy were both followed. One follower was stopped for longer than the history window, and failed as too old, well within its `--keep`.

**Cause.** The consumer's name is a file of the folder, so the other follower moved the one bookmark on.

**Fix.** The name ends with a number made of the folder's inode and its time of creation. A folder that finds another's takes a new name.

**Test.** `a_renamed_folder_keeps_its_consumer_and_a_copy_gets_its_own`.

**Cost.** A folder that moves to another file system leaves its old name behind, which `status` lists as a stopped consumer. A clone of a whole disk has the same inodes and times, so delete `consumer` in it.
