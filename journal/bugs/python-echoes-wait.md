# A live Python process lost its holds

**Found by** an independent check of the clients: 300 holds beside four busy threads, and a commit of 40 MB on a link of 40 Mbit/s.

**Cause.** Each stream had its own ping and echo. Each costs several turns at the GIL, so a busy process fell further behind until every echo was a lease late. And an echo queued behind all the chunks of a commit.

**Fix.** From four open streams on, a connection has one `KeepAlive` stream whose ping and echo serve them all. A stream that those pings do not reach gets its own. An echo is sent ahead of whatever waits.

**Test.** `test_one_echo_keeps_many_holds` and `test_an_echo_goes_ahead_of_a_large_commit`. Both count messages, since the loss itself depends on the machine's speed.

**Cost.** A Python transaction's first ping of its own comes a quarter of an interval later.
