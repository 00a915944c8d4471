# A command aborted when its standard error was full

**Found by** an independent check of [the fix for repeated restores](restore-repeated-later.md). With standard error on a full disk, `restore DIR` aborted at that fix's new line and restored nothing.

**Cause.** `eprintln!` panics if it cannot write. The progress lines of any long backup or restore, and a follower's note that it waits, could do the same.

**Fix.** The commands for data, backups and operators write their notes through one function, which goes on.

**Test.** `a_restore_goes_on_although_its_notes_cannot_be_written`.

**Cost.** None.
