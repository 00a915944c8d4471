# Go's `db.Get` failed as `conflict`

**Found by** an independent tester (a model), on real processes of 0.5.0.

With `Serializable()` given to `Open`, 87 of 300 reads of a busy counter failed.

**Cause.** The read was a transaction with the client's defaults, whose commit checked that the row had not changed since. One read is serializable without that. Java's `get` never commits.

**Fix.** It drops that option, as a snapshot does.

**Test.** `TestOneReadMeetsNoConflictUnderASerializableDefault`.
