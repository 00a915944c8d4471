# Holds that outlive their process, and that others can see and end

A resumer has since become [a transaction of its own](paid-holds.md).

## The problem

A payment's confirmation reaches any app server, and a transaction lived in one process. Forgotten holds were renewed
for ever, with no way to end one, and a seat map could not show them.

## Detach keeps the identity

The other way is a new transaction that inherits the locks. That needs a durable write on every shard that has one, and an
answer to a crash half-way. Keeping the identity changes only the primary's record, so a detach and a resume are one log entry
each, whatever the transaction holds.

Its cost is that the resumer renews a transaction with another coordinator's id, where a heartbeat listed only numbers.

| Option | |
|---|---|
| One more heartbeat for each foreign id | Messages would grow with the transactions. |
| An alias in the resumer's own numbers | It would fence the old owner's heartbeats exactly. But the alias goes with the record, so a heartbeat could not learn the verdict. |
| A list of whole ids in the same heartbeat | Chosen. A delayed heartbeat of the old owner can add one interval after a resume, as any delayed heartbeat can. |

What the coordinator knows goes into the record as bytes that the shard does not read, in parts of 1 MiB. Prewriting the buffered
values instead would block readers for the whole time, and the resumer could no longer change them. Locked rows' values
are saved too: reading them again would add a step that can fail after the resume has won.

The plan was an epoch in every request, for the primary to refuse the old owner's. None is needed. The handle leaves the
coordinator in the step in which it forgets the identity, so nothing is left that could send a commit. Late copies of its earlier
requests have lower sequence numbers. For the same reason a detach that fails may roll back: nobody has its handle.

Other shards start to watch the primary after a lease. With a lease of 10 minutes and a `ttl` of 2 s, a row that nobody waits for
would stay locked for minutes. So when `ttl` is the shorter, they are told first, at the cost of a round. `max_hold` gets the
same effect by shortening the lease.

## One cap for `ttl` and `max_hold`

A lease has a limit that no renewal passes. Detaching sets it to the deadline, so heartbeats need not look at the record.
A timer in the coordinator would have needed no stored field for `max_hold`, but a paused coordinator would outlast it.

## Naming the holder

Only the primary knows a transaction's name. Sending it with every lock would tax each checkout for the sake of an error, so
the client asks the primary once it has the error. The holder at the start of a wait is often not the one at its end, and the
key may be another too. So a wait that runs out ends with one try that does not wait, whose refusal has both.

A shard that had lost a lock was reported as an expiry, which `run` retries. After an abort that would have taken the
locks again, so the coordinator now asks the primary for the reason.

## Held keys

The lock table is hashed, and walking it for each seat map would cost time in proportion to all of a shard's locks. A leader
builds an ordered index, in steps, when it is first asked, and keeps it for its term. A cluster that never asks pays nothing.

## What the checks found

- The simulator, within its first 20 seeds: a first lock call that `max_hold` ended took its identity with it, as any failed first
  call does. The transaction had been told that it could never commit, and then did, under a new one.
- `chaos` reported five stale snapshots in its first run, and the checker was wrong. A transaction that has only written takes
  its start timestamp in `detach`, not at its resumer's first read.
- Of 16 planted bugs, 600 seeds caught 13. A late heartbeat, a late copy of a detach and a probe that is never repeated were caught
  only by stories.

## Measured

`leasehold bench handoff --nodes 3 --shards 12 --case detached,aborted,seat-map`, a release build, three runs on each of two 8-core EPYC VMs.

| | Range of six runs |
|---|---|
| `detach` of a checkout on three shards, p50 | 1.1–1.6 ms |
| `resume`, p50 | 1.0–1.4 ms |
| From the end of `ttl` to the next buyer's grant, worst of three | 9–20 ms |
| From an abort at the primary alone to the next grant, worst of 20 | 62–67 ms, of which 50 are the wait before a watch starts. `leasehold abort` tells every shard itself. |
| `held` of 100 keys, beside 100,000 other locks on the shard, p50 | 0.5–1.1 ms, the same as a scan of 100 rows |
| The first `held`, which builds the index | 52–81 ms |
