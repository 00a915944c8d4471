# Log effects, not commands

## The problem

A lock, a prewrite and a commit each begin with a read: is the seat free, has the row changed since the start
timestamp, is there a verdict already? Somebody has to make those reads, and the lock queue has to agree with them.

## Options

1. **Log the commands, and let each replica decide as it applies.** The usual replicated state machine. All three
   replicas read the row. The leader cannot know what a command will do until it commits, so its wait queue must guess,
   and "release and grant the next waiter in one write" needs the queue in the replicated state.
2. **Let the leader decide against the state that its own log will produce, and log the effects.** One read instead of
   three. The queue and the decisions are one sequential program. The leader needs a state that runs ahead of the log,
   and must throw it away when it is deposed.

Only the second was built, so there is no measured comparison. The estimate behind the choice: a checkout reads about
4.5 rows, a cached read costs around 10 µs and an uncached one 75 µs or more, and at full shard size most are uncached.
Followers would have spent more on reading than the leader spends on everything else.

For the state that runs ahead there were two ways: an undo log, or a second copy. The copy won on simplicity. It is made
once for each term, and losing leadership is `self.leader = None`. Its price is that a leader applies each effect twice.

## What followed from it

- **One rule covers every answer**: it waits until all that was decided before it has committed. A read, a refusal and a
  grant need no special cases, and a proposal cannot outlive its term, which is the trap that stale expiries fall into.
- **Every write to the state store is blind.** To keep it so, the log carries the row that a write replaces: 500 more
  bytes for each account. In return the store needs no journal and no atomic batch, a snapshot can be scanned while writes
  go on, and followers never read.
- That choice costs a limit that we had not planned. A thousand deletions of 1 MiB rows are a tiny request and a 1 GiB log
  entry. Hence "256 MiB written and replaced on one shard", and entries that are cut between effects.
- **Locks never reach the state store.** They are in the log, and in the checkpoint blob if they are alive when it is taken.

## What went wrong

Deciding at once also means *answering* at once, into memory. 2,000 reads of one 1 MiB value are 40 KB on the wire; they
waited for one timestamp, and then the shard built 2 GB of answers in one call. A test of clients that never read found it.
A round now builds at most 32 MiB of values and refuses the rest.
