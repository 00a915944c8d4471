# A replica that heard nothing put elections off for ever

**How it showed.** `regions` 40018210 at 4b92809c. A shard had two healthy replicas and no leader for 8 s, until the third could hear again. That breaks P4.

**Cause.** The third could send but not receive, and its log was as long as any. So it asked for pre-votes every 50 to 100 ms, and the others granted them.
Whoever grants one waits 40 ms before it stands itself, so that two do not split the real votes. That leaves gaps on a local network. With `lead-from` the wait also has the distance in it, and at 70 ms it leaves none.

**Fix.** A replica gives way to the same asker for one election timeout, and again only in a new term or after a leader.

**Test.** `a_replica_that_hears_nothing_does_not_put_an_election_off`, and the planted bug `deaf_replica_puts_elections_off`.
