# The lease signal comes before anybody else has the row

## The problem

A gateway tells its application for how long the locks are proven to last, and freed them as soon as the stream broke. A NAT that has forgotten a connection resets the end that speaks next.
That is always the gateway, since the application only answers pings. So Bob had the seat while Ann's `lease_lost` stayed false: 2.5 s on a lease of 5 s, and 27.5 s on one of 30 s.

## Options

| Option | Why not, or why |
|---|---|
| Name the exception in the manual | The signal is what stops a card from being charged |
| Take a FIN or `RST_STREAM` for the application's word, and only a TCP reset for a fault | nginx turns a reset on one side into a cancelled stream on the other, and a test shows it. tonic also shows a cancelled stream as one that has ended |
| Have the application ping too | It would draw its own reset, but only an interval later |
| Forget the transaction, and let the shard's lease end | Takes no memory, but its other shards would hear of the end only by asking |
| **Keep the transaction until the application would count as silent, unless it says `cancel`** | Chosen. A broken stream is then a silent one, and there is one rule |

The call that was under way is still cancelled at once, so a dead application leaves its wait queue and makes no hold. A stream that has had no token has been told of no lock, and ends at once.
A commit is the application's own end of the transaction, so a break during one frees the locks as before.

## The application's word

`Finish` is not enough. A call can be cancelled while its grant is on the way, and the client then has no token. On a hot row that would cost a lease at each such race.
So `Request.cancel` passes the call that is under way, and `Fragments.cancel` does the same for a whole `Multiplex`. gRPC drops what a cancelled stream has not sent, so a client closes its side and waits up to 1 s in the background.
A gateway of 0.5.0 ignores both fields, and frees the locks at the close or after that second.

Python says it for every end of a `Multiplex`, from the client's thread, so it also covers a closed event loop and the exit. The exit's hook is the drop of an `atexit` handler's object, since that follows every handler, and one of them may still commit.
Go has no hook at exit, and Node's cannot write to a socket. Java's hooks run side by side, so ours would roll back the checkouts that the application's own hook is draining. Those three must close their clients.

## When the gateway ends a transaction

After a bad write, or for lack of memory, it sent `ended` and had already freed the locks. To keep them for a lease would have delayed every such failure.
It now sends a ping that reports no time left, and frees them at the echo. Clients of 0.5.0 do their part of that unchanged.

## Whose rollback it was

A block that rolls back by itself ends well, and the manual relies on that for refunds. One that a watchdog has rolled back must not.

| Option | Why not, or why |
|---|---|
| Fail every block that was rolled back | Breaks each webhook that rolls back and refunds |
| Fail it if the rollback dropped writes | A resumer's writes are the hold's, so it would still report a sale |
| `AsyncLocalStorage`, `contextvars` | A timer or task that the work has made inherits them |
| **Compare the caller with the block's thread, goroutine or task** | Chosen. Where it cannot tell, the block fails, which is the safe side |

Go names a goroutine only in a traceback, so it takes one at the rollback and one at the end of such a block, and none otherwise. TypeScript looks for the block in the rollback's asynchronous stack trace.

## Costs

- A killed application's locks last until a lease after its last echo, and its transactions keep their memory at the gateway. That is within P4. With the default lease Bob waited 4.4 to 4.5 s, where he had waited 0.5 s.
- So do those of a client of 0.5.0 that closes or exits with a transaction open, or is cancelled as its first lock is granted.
- A cancelled transaction and each `Multiplex` end with one more message. `close` waits for a round trip, or 1 s on a stuck connection.
- The signals come 50 ms before the proven time ends, for a timer that is late.
