# Renewed certificates in the gRPC clients

## The problem

Python and TypeScript read their certificate once, so a certificate of a day meant a restart a day. Go and Java already moved to new connections.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Use the new files only for later dials | A connection lasts for months, and revoking the old certificate then ends every open transaction |
| Dial from the timer that reads the folder | An idle client would move in time. But while the gateway refuses the new files, the dials' timers would keep a Node process from ending |
| **The next call dials a successor, and waits up to 1 s for it once** | Chosen. It is the path that a crowded connection already takes. The old one serves until the new one works, so files that the gateway refuses cost nothing |

A successor that is still dialling with refused files is closed when they change again. Otherwise a client with a long timeout would not take up the correction.

## What it showed

**A dropped authority was never refused.** "The old connection serves until the new one works" kept a client on a gateway of the stolen authority for good, in Go and Java too. Now a `ca.pem` that has changed by more than an addition ends new calls on old connections at once.
Closing them would be stricter, but an honest gateway's connection can have the old authority's certificate long after its renewal, and its open transactions would lose their leases. So open watches stay too, and the manual says so.

**Python and TypeScript refused an intermediate authority in `ca.pem`,** which is what a company would put there. OpenSSL wants a self-signed root unless it is told otherwise. Rust, Go, Java and gRPC's own TLS take any anchor. The conformance suite now runs the manual's `openssl` commands.

## Under load

300 buyers in each of a Python and a TypeScript process held rows for a second, for 40 s. Every 4 s their certificate was renewed, and the one before last revoked. All 11,363 and 11,653 checkouts committed, the counters agreed, and none had a lost lease.
A Python watch, whose connections the revocations closed, counted exactly as many commits.
