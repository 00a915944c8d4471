# A resume whose answer is slow

A `sick` seed broke P5. A congested leader took 2.6 s to answer a resume, and the lease was 2 s. The heartbeats' lane was
open all the while, but a resumer began to renew only with its answer. It was told that it had resumed, and its next call
said to resume again. The hold was not harmed. A large basket on a slow link does the same at every try.

| Option | Against it |
|---|---|
| Excuse it in the checker, which already did so under noise | P5 has no such condition, and a first lock is renewed while it waits |
| Renew from the request on | Only the answer gives the lease's length, so every resume would put its shard on the shortest interval, 0.4 s |
| Renew once the answer is 0.4 s overdue, as for the shortest lease | Nothing that we found. A prompt resume sends nothing more |

We chose the last. As for any holder, a heartbeat counts from the reading that it echoes, so a resumer that hears nothing
gains one interval at most. One that hears only the heartbeats' answers keeps its turn until its call times out.

The checker of P4 still allows a resumer that never got its answer only one lease (`check/holds.rs`, `is_freed`). That is
now stricter than the promise. If it fires for a resumer that was being renewed, count from when that gave up or fell silent.
