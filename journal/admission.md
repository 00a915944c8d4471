# When a node refuses new transactions

An overloaded node must turn new transactions away, so that it can finish and renew the ones that it has. But a refusal
counts as slower than any answer, so a node that is only busy must refuse none. The node's own bounds (unsynced log,
unflushed rows) do not see a loop that is short of processor time: that backlog sits in the sockets.

## First try: time since the loop was last idle (afbb6f4)

A round gives clients 2 ms. I counted the time since a round had last served every client that was ready, refused past
150 ms, and then past 6 ms until a second had been calm.

It confused being busy with being behind. With many connections a round rarely ends with nobody ready, although nobody
waits long. On virtual machines whose loop was 57% busy it refused 8-12% of the transactions. On a starved host it
refused half or more of a mere 2,000 a second. And one hiccup left the strict limit in force, which each later refusal
renewed.

## Second try: how long calls have waited (b764550)

Each connection remembers when the loop first saw its unread bytes. A round's wait is the mean over its clients' turns.
The node starts to refuse once that has been over 30 ms in every round for 300 ms, and then refuses in each round whose
wait is over 15 ms, until 300 ms have been calm. No round counts for more than 10 ms, so a pause alone starts nothing.

Measured with all three nodes confined to three cores, on a machine whose other cores and disk were busy, one run each:

```sh
leasehold bench sale-night --rate 5000 --burst-at 2 --burst-secs 10 --burst-rate 60000 --secs 20 \
    --no-cuts --hot-buyers 0 --accounts 1000000 --endpoints ...
```

| Offered during the burst | Completed each second | Leases lost | Elections | Peak memory of a node |
|---|---|---|---|---|
| 15,000, just past capacity | 8,800-12,100 | 0 | 0 | 750 MiB |
| 60,000 | 9,400-14,700 | 0 | 0 | 860 MiB |

Refusals ended within a second of the burst. Latency took longer: the p99 was 37-52 ms before the larger burst, about
200 ms for the three seconds after that one, and 67-74 ms after seven. So by latency the goal of 5 s was missed. The
checkouts admitted in the burst were still committing then, and I suspect that compaction was catching up on the same
three cores.

The rate under the larger burst flatters a little. A seat map needs one node to admit it and a checkout often two, so
the mix that gets through is probably lighter than the one offered.

## A bound that the length of a frame does not give

Two things let a small request take a great deal of memory:

- One byte on the wire can be an empty key, which takes 32 in memory, so a legal frame could decode to 500 MB. The
  decoder now counts its steps as well as its bytes.
- 2,000 reads of one 1 MiB value are 40 KB. They waited together for a timestamp, and were then all answered in one
  call. Pausing a client that does not read its replies came too late for that. The test
  `clients_that_never_read_their_replies_take_bounded_memory` found it, and a shard now refuses further reads once
  its answers in one round hold 32 MiB.
