# A leader panicked as a follower caught up beside large entries

**Found by** the rerun of a tester's script, on real processes of a busy machine. In an import of 4 million rows a node ended with `attempt to divide by zero`. Three of six imports lost a node, and the message was kept of one. The code is the same in 0.5.0.

**Cause.** A follower was one message behind as its leader proposed a large entry. Raft sent the older entry alone, since both did not fit in a message. The catch-up then looked for the new one in the log,
which it joins only as the round ends, found nothing, and divided by the number of entries.

**Fix.** It sends that entry in the next round.

**Why the tests missed it.** It takes an entry of about 512 KiB, in a round with no answer from a follower that is just that far behind.

**Test.** `a_follower_catches_up_while_entries_are_proposed_that_each_fill_a_message`.
