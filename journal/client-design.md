# The shape of the client

## A state machine behind a mutex

The mutex did not last: see [client-threads.md](client-threads.md).

The simulator must drive the coordinator, and the same code must cost few thread hops, since waking a
thread costs tens of microseconds here. I weighed three shapes on paper, and built one.

| Shape | Why not, or why |
|---|---|
| An actor task with channels | Two more wake-ups for each call, on other threads under a multi-threaded runtime. |
| The protocol as `async fn`s on a small deterministic executor | Reads best, but every step borrows shared state through a lock, and cancelling needs the state that the future hides. |
| Explicit machines behind one mutex | Chosen. Whichever task has input steps the coordinator. On a single-threaded runtime there is no hop at all. |

Each operation has `reply`, which only records, and `advance`, which looks at all that is known and sends
what is missing. Replies in any order, timers, cancellation and the `testing` feature's freeze then need
no paths of their own.

A profile of one benchmark coordinator under `checkout`, on a busy machine, showed 81 us a transaction
including the workload's own work: 40% in the kernel, about 15% allocating and freeing, and no function of
the protocol above 1%. I left it at that, because the nodes' loops fill first.

## Routing: what went wrong

The first router sent a refused call again as soon as any reply named a leader. A leader that was elected
but not yet serving named itself and still gave no reading. With two transactions waiting for one, each
reply resent both calls, so probes doubled every round trip: the simulator saw 3 million messages in
200 ms. All the tests on real processes had passed. The rule now is that a refusal never causes a send.
A call goes again on a new term, or else at most once in 20 ms.

Searches for a leader first asked every replica each 40 ms, answered or not. When all nodes were paused
under 400 coordinators, those probes and the retried heartbeats piled up and kept the nodes behind after
they woke. A search now slows down to one round in 640 ms while nobody answers.

The simulator also showed that a wiped node answers a request for a timestamp with "not leader", which
the client took for an error. It now tries another node.

## The client's own lease check

I first meant the client to roll back by itself once its clock said that the lease must be over. But a
clock that jumps forward would then take a live holder's locks (P5), and the check saves only a few
prewrites. The client now acts only on a verdict that a heartbeat brought back. Its clock decides
`lease_lost()`, which is advice.

## `run` and `Send`

`run` first took `AsyncFnMut(&mut Transaction)`. With Rust 1.95 a closure that borrows anything then cannot
be used inside `tokio::spawn` ("implementation of `Send` is not general enough"), which is where a web
server would use it. It now lends an owned `Attempt`, which gives the transaction back when dropped. The
price is that the closure cannot change what it captures without a cell.

## When every node is suspect

With cuts that lose packets, the independent check found that an idle client's next timestamp took 1-4 s in 47 of 2,104 cases. Earlier cuts had reset its connections, so it
suspected the two good nodes, and soon the silent one too. With nobody to trust it took the next *route* in turn, and up to twelve of those led to the silent node, at
0.3 s each. It now takes the next node that has not had its turn. The simulator's coordinators are never idle for long enough to show this.

That left a second case, 113 of 2,686 calls and up to 6.2 s: a node that is cut from its peers, but not from the client. It answers probes, so it was the one trusted node.
The others were probed only when its ever longer wait ran out, and each of their dead connections made them suspect again. Suspects are now probed every 0.2 s while such a
call is stuck, on the connection that the call would use, and the call moves as soon as one answers.
