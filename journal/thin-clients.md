# Thin clients

## The problem

The Python client worked out for itself whether work may run again, and what had become of an unanswered commit, detach or
rollback. Its transaction had 33 fields and 776 lines, and its policy differed from Rust's: when the question about an
operator's abort went unanswered, Python waited and Rust ran the work again. A third client would have been a third policy.

## Whether work runs again

The first idea was to send the last token along with the next attempt's first call, which costs no round trip. But the work's
side effects can come before its first call, and an aborted attempt must not repeat them. So `rerun` is a call of its own, and is
answered before the work begins. It replaces two calls, a settle and a lock, and a first attempt never makes it.

The gateway could have slept before answering, and spared clients the pause. But a client needs one anyway for when no gateway answers, or
ten attempts would be gone in a millisecond. So errors carry `after_ms`, and a client has a pause of its own for those that do not.

The state that a client echoes has a count and the contested keys. It needs no signature, since it can only ask for locks
that the certificate allows anyway.

## Lost answers

`Finish` returns the same `Response` as the stream would have. A result type of its own was the first draft, and gave each client
a second way to read every ending.

To learn whether a resumer's detach had happened, Python resumed both handles and gave them back. To end a hold after its stream had
broken, it resumed again. That needed the shard to count which turns were repeats, in a field of its checkpoint. Neither is needed:
the resumer's own verdict says whether it detached, and `EndHold` already checks the turn. So that count is gone.

One case is a little worse. A copy of a resume that wakes after its successor has ended takes a turn, and the successor's rollback
then fails as `already_resumed`. The hold is untouched, and the application resumes it again. That has since been [fixed](bugs/late-copies-of-a-first-call.md).

At first `Finish` had the client's whole timeout. A test then failed once: its proxy left a dead connection open, and the rollback waited
on that. A second resume had been a stream, which begins again on a new connection after 2 s. So `Finish` now does the same.

Only the stream knew a hold's other shards. `Finish` therefore tells all shards that a hold has ended, or `held` would list its seats for up to 10 s.

## Keep-alive

`KeepAlive` had two modes, chosen by its first message. Now one stream renews its own connection's members and those that it names.
Naming every member in every echo would be simpler still, but a client written for 0.3.0 would lose its leases without a word.
A stream's own pings stay: they are the whole duty of a small client, and show that a stuck connection works again.

Python had three pieces of code around it: shared pings, which began on four different conditions, detours over new connections, and a probe with a
malformed `GetOutcome` that showed whether a new connection works. Now one session opens `KeepAlive` whenever a transaction is open, and
opens the same on a new connection while one is stuck. That the gateway takes it there is the probe.

To drop the probe, and begin any stream again after 2 s without word, would be shorter still. But a connection that needs longer to come about, as behind a slow resolver, would never be used.

The package did not get shorter by this: it then had about 3,200 lines, with [`Multiplex`](multiplex.md). The retry loop has 41 and the way to a gateway about 170. The rest is the API in two styles, watches, TLS and forks.

## What stayed

Rust's `run` still finds the store's error inside the application's by printing it. A trait would be exact, but every error type that works today
would stop compiling, and `anyhow` or `Box<dyn Error>` could implement it only through this crate.
