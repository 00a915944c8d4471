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

Go names a goroutine only in a traceback, so it takes one at the rollback and one at the end of such a block, and none otherwise.

Python first took the task that had *made* the coroutine, which [was wrong](bugs/unfired-watchdog-skips-commit.md). The task that runs it is not enough either, since `wait_for`, `shield` and `gather` make one of their own.
So it counts for its maker only if it is a task's whole coroutine, and begins in the loop's next round. A signal handler shares the thread, and is found on the stack.

TypeScript has only stack traces to go by.

| Rule | Why not, or why |
|---|---|
| The trace reaches the block as the rollback ends | It refused a rollback that was awaited later, or had a `catch` too |
| It does so as the rollback is called | A watchdog in a `Promise.race` counts as the work |
| It does so as the rollback ends, for any of its handlers | This took a subclass of `Promise`. A payment that won the race after the rollback [was still reported as a sale](bugs/raced-watchdog-passes-for-the-work.md) |
| A separate call for watchdogs | Every watchdog that has been written would stay wrong, in silence |
| **The caller is the function that the block was given** | Chosen. It refuses a helper too, which is the safe side. `Error.captureStackTrace` cuts a trace at a given function, so it compares functions and not names |

## Clients of 0.5.0 at a new gateway

They send no `cancel`, so a grant that crosses their cancellation is kept for a lease. An independent tester, which is a model, ran 30 goroutines on one row for 20 s, with deadlines of 250 ms, twice:

| Client | Gateway | Commits | Longest time with none |
|---|---|---|---|
| 0.5.0 | 0.5.0 | 2,265 and 1,781 | 0.2 s |
| New | New | 1,667 and 1,276 | 0.2 s |
| New | 0.5.0 | 2,128 and 1,857 | No stall |
| 0.5.0 | New | 129 and 98 | 14.4 s and 4.9 s |

| Option | Why not, or why |
|---|---|
| Keep a broken stream's locks only for clients that ask for it | Old clients would go on being told of locks that another has. It is also a second rule, kept only for old programs |
| Free them at once if the grant has had no echo | The application may have read the grant, and be charging the card |
| **One rule for every client, and the packages are upgraded before the gateways** | Chosen. The wrong order is slow, but gives no wrong answer |

That order has new clients at old gateways, which ignore the `cluster` beside a timestamp. With nodes and a gateway of 0.5.0, the old and new Python clients got the same answers to a snapshot and a watch.
A cluster that was never restored took another cluster's timestamp for its own, and a restored one said `too_old`. So `cluster` protects nothing until the gateways are new, and harms nothing.

## Costs

- A killed application's locks last until a lease after its last echo, and its transactions keep their memory at the gateway. That is within P4. With the default lease Bob waited 4.4 to 4.5 s, where he had waited 0.5 s.
- So do those of a client of 0.5.0 that closes or exits with a transaction open, or is cancelled as its first lock is granted. If it is cancelled in a later call, they last until its block ends.
- A cancelled transaction and each `Multiplex` end with one more message. `close` waits for a round trip, or 1 s on a stuck connection.
- The signals come 50 ms before the proven time ends, for a timer that is late.
