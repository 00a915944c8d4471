# A large write as a Python transaction's first message failed on a slow link

**Found by** an independent check of the clients. Sixteen `db.put` of 1 MiB on a link of 8 Mbit/s all failed with "has fallen silent".

**Cause.** A gateway sends no ping until a stream's first message, with its options, is whole. Python put the writes in that message.

**Fix.** If it would have over 4 KiB, the options go first by themselves.

**Test.** `test_a_large_first_write_gets_pings_while_it_is_on_its_way`.

**Cost.** One more message for such a transaction, and no round trip.
