# A dead machine kept its watches' places (open behind a proxy that speaks HTTP/2)

**Found by** an independent tester (a model), on real processes of 0.5.0.

A machine with 150 watches died silently. Its replacement could open only 106 at that gateway, which takes 256. By the code that lasted about 11 minutes.

**Cause.** A gateway gave a silent connection up only after the longest lease, even if it had only watches.

**Fix.** It sends an HTTP/2 ping after 20 s of silence. While it has 256 watches, it closes a connection that has been silent for 30 s and twice the longest lease that it has carried (`gateway/src/silence.rs`).
It does so only then, since on a very slow link the ping of a live watch can wait that long behind commits.

**Test.** The conformance case `watches.the_watches_of_a_dead_machine_make_room_for_others`.

## Behind nginx or HAProxy's `http` mode

The proxy answers the pings. It ends the watches once its socket to the dead machine is full and its own timeout has passed, which took 240 s behind each, on loopback.

| Idea, on paper | Why not |
|---|---|
| Count `Advance` as a watch's sign of life | It may go to any gateway |
| At the limit, end the oldest watch | With 257 live ones they would push each other out for ever, and none would be refused |
| At the limit, end old watches with `again`, and keep each one's place for a few seconds | It would work for those that are being read. A live one that is behind would lose its place, and its unread messages would no longer count. Not built |

**Test.** `known_issues.the_watches_of_a_dead_machine_behind_nginx_make_room_for_others`.
