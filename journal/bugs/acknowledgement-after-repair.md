# An acknowledgement never ended after a repair

**Found by** an independent check, by reading. The test then showed a call that was still running after a minute.

**Cause.** After a repair of the meta group without `--intact`, only a name's latest watch may move its bookmark. Any other caller, such as a gateway's `Acknowledge`, is told the old one, and asked again at once and for ever.

**Fix.** After two calls it pauses for 0.1 s between them, since a watch that is open soon clears the doubt. At the client's timeout it fails as unavailable, and says to open the watch from a cursor.

**Test.** `an_acknowledgement_for_a_name_that_an_unsafe_recovery_has_put_in_doubt_ends_and_says_why`.
