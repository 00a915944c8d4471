# A client named "leasehold restore" escaped the restore's check for locks

**Found by** reading.

**How it showed.** A restore into an empty cluster began although such a client had locked a seat as absent. It could then [replace that client's sale](restore-replaces-a-sale.md).

**Cause.** The check passed over a rival restore's locks, and knew them by their client's name.

**Fix.** It goes by the key. Before the first row a rival locks only the marker and its copies, so any other lock is in the way.

**Cost.** None.

**Why the tests missed it.** They used that name to hold a restore up. They now let it close the shards first, and lock a row as a restore would.

**Test.** `nor_does_one_if_the_buyer_has_the_name_of_a_restore`.
