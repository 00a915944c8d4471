# Other applications' work ended leases at a gateway

**Found by** trying other work in the way that [watches](watches-bury-signs-of-life.md) had failed. A gateway with one thread had a fifth to a third of a core, and ten Python holders had leases of 2 s there.

**Cause.** A ping and its echo pass about eight tasks, and at each they waited for all the work that was ready. Handing a sign of life to the coordinator also worked off that one's whole inbox first.

**Fix.** Calls, writes, watches and handshakes take turns (`gateway/src/turns.rs`). After 10 ms of them they stand in line, while the runtime goes round eight times without them. A sign of life, and a look at the lease, pass the coordinator's inbox.

Holders that expired, of ten, in one run of 15 s for each development build:

| Beside | Before | After |
|---|---|---|
| 400 scans of 100,000 rows | 10 | 0 |
| 6 lock calls of 100,000 keys | 10 | 0 |
| 8 resumes of 60,000 rows | 10 | 0 |
| 4,800 TLS handshakes at a time | 10 | 0 |
| 400 reads of 20,000 keys, or 30 commits of 100,000 rows | 0 | 0 |

Ten more holders were at a second gateway, and lost nothing in any run. So the nodes held up no heartbeat.

**Rejected,** on paper. A thread of their own for pings: they share a connection with the calls. A limit for each kind of call: the next kind would lack one.

**Why the tests missed it.** They ran large calls on idle cores, or beside long leases.

**Tests.** `a_ping_does_not_wait_for_all_the_calls_that_are_ready` and `a_sign_of_life_and_a_look_at_the_lease_pass_a_backlog`.

**Cost.** Two looks at the clock and two uncontended locks for each step of a call. Not timed.

**Left.** One step is not divided, and requests are decoded as they arrive, since an echo may be behind them. The limits on a call's size bound both.
