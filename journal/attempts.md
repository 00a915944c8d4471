# A later attempt ends an earlier one

## The problem

A transaction at a gateway has no name until its first answer. If that answer is lost, the client asks again elsewhere, and
can meet its own copy: `take` says that the last ticket is gone, or `skip_locked` passes over the best seat. The same happens
between two attempts of `run`, since a rollback reaches the other shards by one message that may be lost.

Both clients guessed. They remembered which keys a copy might hold, and for a lease and 2 s took every refusal of those keys for
their own doing, polling four times a second. That was 130 lines in Rust and 150 in Python, and the two disagreed. It was also
wrong both ways. A counter that had really sold out gave `Unavailable` for 7 s, and a copy that lived on at a stuck
gateway outlasted the guess. Every new client would have had to write it again.

## Options

| Option | Why not, or why |
|---|---|
| Make the run part of the transaction's number | It has 40 free bits. A collision would end a stranger's lease |
| Keep the run in the leader's memory only | Free in the log, but the cut that loses an answer often changes a leader too. The story of the last ticket fails |
| Index transactions by run | One more map entry for each checkout, for something that few ever need |
| The shard asks the earlier attempt's primary to roll back | A new question between shards, and a new errand for when they are cut apart |
| **Log the nonce, look only at who is in the way, and let the caller send the rollback** | Chosen |

The caller is waiting anyway, its certificate covers the earlier attempt, and `Rollback` exists. The verdict comes back as it does
for any holder that is in somebody's way. That takes 50 ms, since a shard gives a verdict that long to come by itself.

A transaction of `run` or of a gateway's client pays about 12 bytes in its first request and log entry at each shard. There is no
further round trip, entry or allocation. A plain `begin` pays one byte for each request. Only a later attempt searches:
the holders and wait queues of its own keys, and a counter's shares if that is short.

## Wrong guesses

- I logged the nonce along with the entry that brings a transaction to a shard. 20 of 1,185 seeds failed: a release that overtakes
  its lock request makes that entry, and carries no nonce. Now it is logged with the first change that has one.
- Parking the request until the verdict looked enough. But the router repeats no open call, so a lost rollback would stay lost, and a
  request that had been given up would be granted much later. It is served again every 0.5 s.
- A one-shot commit has no record, and so nowhere to put a nonce. A later attempt that subtracts from a counter opens a record.
- A copy that arrived after the later attempt had joined a line could still take one of its free keys. I thought that turning it away would
  make every first attempt search the lines. [It does not](bugs/late-copies-of-a-first-call.md).
