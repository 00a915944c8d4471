# Behind a proxy that shares its connections, a detour silenced its members

**Found by** an independent tester (a model), on real processes. Python and TypeScript had it too, and Go and Java got it with [their detours](../detours-in-go-and-java.md), whose author had seen the risk and taken it for rare.

HAProxy had `http-reuse always`. After a cut of 2.4 s, four holders each waited for a busy row. Ten seconds later all four failed as silent, and lost their locks.

**Cause.** The detour reached the gateway on the members' own connection, so its pings took the place of theirs. Without those the client never learned that its streams worked again, and kept the detour.

**Fix.** A `KeepAlive` whose first message names members has no others, and puts off nobody's pings. A gateway of 0.5.0 still has the bug.

**Test.** `neighbours.a_detour_that_a_proxy_puts_beside_its_members_does_not_silence_them`.
