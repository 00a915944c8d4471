# Snapshots under load

## The design

The log decides every write, and no write depends on what the store holds. So a snapshot needs no frozen
view of the store: the leader takes its checkpoint, scans the rows while writes go on, and the receiver's
replay makes them exact. That kept the store's interface to a scan and a write, and memory to one chunk.

## The first version missed the target

A shard's p99 should stay under twice its usual value during a catch-up. I ran `sale-night` at 5,000 a
second with `--cold-gb 1 --no-cuts --hot-buyers 0`, on 3 nodes and 12 shards sharing 14 cores with the load.
After 10 s I killed one node, wiped it and started it again. Other work ran on the rest of the machine. The
figures are the range of each second's checkout p99.

| Data on | Throttle | Before, ms | While copying, ms | 1.8 GB took |
|---|---|---|---|---|
| A shared disk | 48 MiB/s | 23-66 | 32-196 | 28 s |
| tmpfs | 48 MiB/s | 8-12 | 15-115 | 27 s |
| tmpfs, with timers added | 48 MiB/s | 4-13 | 21-259, and 3,293 refusals | 28 s |
| A shared disk, an earlier build | 1 MiB/s | 23-36 | 20-397, and 830 refusals | Not finished |

Two more runs of the earlier build, at full throttle, gave 23-42 and then 58-393 ms, and 24-89 and then
28-381 ms. That build waited 0.3 s for an election after the kill, which gives its highest figures.

No run had a violation. The last row shows that part of the rise comes from the missing replica, and from the
machine, and not from copying.

The timers showed two causes of our own:

- The scan runs in the sender's loop. Its chunks took 4.8 s of the 28, and 102 of them took over 5 ms, the
  longest 34 ms. Moving it to another thread needs a store that can be read from two, and was not built.
- One survivor sent 8 of the 13 snapshots. The first map always put the same follower second, so that node
  took over all the failed node's shards. The followers now take turns. The runs above are from before that.

The loop's longest round was 36 ms, so these two do not explain the worst seconds. What did was not known then.

## A window (df03161)

One chunk for each round trip failed the simulator's recovery check with small chunks, and would give 2.5 MiB/s on a
round trip of 50 ms. Now up to 4 MiB or 256 chunks are unacknowledged. The receiver still takes chunks in order only and
buffers none, since a connection keeps their order. I did not build selective repeats. After a silence only the oldest
chunk is sent again, because the usual reason is a slow disk, and a window of copies every 200 ms would make that worse.

The window broke two things that waiting for each chunk had given for free:

- A gap used to mean that the receiver had restarted and a late first chunk had begun the transfer again. Now gaps are
  ordinary, so the sender has to notice: the answers to its copies name less than was acknowledged before.
- The receiver can install the snapshot while the sender, whose answers were lost, still repeats an earlier chunk. That
  was refused, and the whole snapshot was sent again. No seed showed it, since the second one arrives too. I found it by
  reading, and a test failed before the fix (4925ad5).

The same commit has two fixes for seed 60004415. The log was trimmed at a fixed 32 times the usual, even under a
transfer, which then began again for ever. The bound now grows by the snapshot's own size: a log that outgrows the
snapshot cannot be caught up with anyway. And a snapshot that the leader needs for its majority ignores the throttle.

## Where the time went

Each second's p99 could not say, because a checkout is counted when it ends: one stall of 300 ms shows for four seconds.
So I logged every round over 3 ms and every sync over 5 ms with its time, kept each payment's latency (payments have no
hold), and took `perf` stacks only from inside the slow rounds. All runs in this section are single, with 3 nodes and 12
shards on 18 cores and one disk, while other work ran on the other cores.

### A wiped node

`scripts/catch-up` at 5,000 a second. The figures are the median and the worst of each second's p99, in ms.

| Build | Copied | Before | While copying | Senders' memory, MiB |
|---|---|---|---|---|
| ec31f7d | 1.7 GiB in 23 s | 22 / 31 | 73 / 116 | 400, then 1,100 |
| Rows read on a thread (cabd1ab) | 1.7 GiB in 20 s | 12 / 28 | 19 / 67 | 420, then 650 |
| The log paced too, no huge pages, no purging (1d74f54) | 1.3 GiB in 20 s | 5.1 / 18 | 7.9 / 125 | 550, then 780 |
| The same, with the kill 5 s earlier and purging on | 1.3 GiB in 15 s | 5.2 / 18 | 9.3 / 29 | 350, then 560 |
| Rows written straight into tables (aa636d2) | 1.0 GiB in 11 s | 9.9 / 14 | 9.5 / 35 | 290, then 450 |

In the first three rows the kill itself falls into the copying. The disk was shared, which is why "before" varies so much.

- The scan had cost more than its own time. It made the memtable order all its keys, in the loop, and it filled the block
  cache with rows that nobody wanted, on fresh pages. Now the store flushes, and a thread streams the tables alone.
- The receiver put the rows through its memtable, flushed four stores at about the same moment, and then merged what was
  already in order. The senders' syncs, on the same disk, took 5-7 ms in those bursts. Writing tables directly writes
  each byte once. My first try kept the open table in the tree, for the shared workers, but the library's writer cannot
  move between threads. So this has a thread too.
- The worst second that is left is the first. A replica with an empty disk must rejoin in a later term, so all twelve
  shards hold an election within 60 ms, of 10-19 ms each. I left that: it is what makes an empty disk safe, and
  spreading the elections out would spoil more seconds.

### A node that comes back

I had guessed at cold caches in the node that gets its leaderships back. The handovers cost nothing that I could see. The
7 s were 1.9 s of real trouble, smeared by the holds, and had two causes:

- Each leader sent all that was missed at once, up to 2 MiB for each of six shards, and read it in its loop with a system
  call for each entry. Half of that time was page faults of buffers that grew. Rounds took 20-85 ms.
- The returning node replayed its own log in its loop. Its meta replica had nothing to replay, looked fit, and was handed
  the lead. The handover timed out, and there was no oracle for 300 ms.

| `sale-night --rate 8000 --kill-node-at 4 --no-cuts` | Payments' p99 in the three seconds after the return, ms |
|---|---|
| cabd1ab | 107, 447, 362 |
| Old entries read on a thread, sent in 128 KiB under the throttle, and replayed in the background (1d74f54) | 39, 45, 10 |

A plain throttle would let a busy shard outrun its follower for ever. So only what the follower *gains* is charged. I had
planned a flag that keeps leaderships away from a node that is catching up, and dropped it when the loop stayed free.
What remained in the slow rounds was the allocator: huge pages being cleared, or without them memory being returned.

## A shard far larger than memory (ae69af6)

One shard of 6.4 GiB, three nodes with `--memory-mib 128`, 2,500 transactions a second, on a machine with nothing else.
One run each. With kills, the sender got SIGKILL after 8 s and the receiver after 18 s, and each started again at once.

| Build | Throttle | Took | p99 before | While copying: median / worst | Receiver; senders, MiB at most |
|---|---|---|---|---|---|
| ec31f7d, with kills | 128 MiB/s | 77 s | 4.3 ms | 9.7 / 277 ms | 416; 301, 316 |
| ae69af6, with kills | 128 MiB/s | 71 s | 6.0 ms | 6.2 / 433 ms | 115; 283, 290 |
| ae69af6 | 48 MiB/s | 146 s | 5.2 ms | 7.2 / 52 ms | 114; 325, 157 |

Nothing was refused or lost. With kills the worst second is the sender's death: the shard has one good replica until it is
back. In the last run 27 seconds in a row were over 12 ms. That machine's CPUs waited 54 s for their host during the run,
against 0.3 s in the others, which is the likely cause but not a proven one. In the second run the lead went back to the
rebuilt node inside the measurement, and cost two seconds of 53-56 ms. I did not find out why. With 12 smaller shards the
same handovers cost under 20 ms.

A crash at either end starts the transfer again. Going on from the middle would need the new sender to have the log from the
old one's checkpoint, which it has usually trimmed.

## Backups

That shard's 6.6 GB were backed up in 51 s under the same load, with a history window of 20 s, and restored into 12 shards
in 73 s. A backup of those had the same rows and bytes. Nothing grew with the size: the commands took 22-69 MiB.

But the p99 beside the backup went from 5 to 13 ms. A shard serves nothing else while it reads a page, so the size of a page
matters, and a pause between pages would not. 1.1 GB in 12 shards under 5,000 a second, whose payments' p99 was 5-12 ms:

| Rows in a page | Shards at once | Took | Payments' p99 of each second, ms |
|---|---|---|---|
| 2,000 | 4 | 2.6 s, 2.4 s | 35-37, 22-28 |
| 250 | 4 | 4.0 s | 10-12 |
| 250 | 12 (aa636d2) | 2.5 s | 10-20 |

## Old against new, on a machine with nothing else (7436524)

`scripts/catch-up -- --rate 5000 --cold-gb 0.5 --no-cuts --hot-buyers 0`. There was time for one run of the old build only.
The allocator and the node's loop had changed too by then.

| Build | Each second's p99 before, median | While copying | Senders' memory, MiB |
|---|---|---|---|
| ec31f7d | 10.0 | 48 41 41 53 43 119 73 72 69 36 49 37 36 31 | 1,070, 1,116 |
| 7436524 | 10.4 | 26 19 12 10 12 10 28 39 14 10 13 9 10 12 | 452, 549 |
| | 7.4 | 20 13 13 10 11 10 10 12 10 9 9 7 8 | 514, 536 |
| | 9.8 | 27 18 11 9 13 34 30 24 16 12 10 8 10 | 492, 483 |

The median second meets the target of twice the usual, and one to four seconds of about thirteen do not. The bump in the middle of two
runs falls where the first snapshots have been installed and their leaderships go back. I did not profile it.

`sale-night --rate 12000 --secs 21 --kill-node-at 8`, three runs, against 247 255 225 164 116 78 27 in [the race](race.md):

```text
33 25 18 17 14 15 15 13 | killed: 135 109 63 18 20 | restarted: 23 23 24  31 24 19 16 14
25 16 14 14 13 17 15 15 | killed: 147 119 75 18 17 | restarted: 18 19 30 113 83 65 35 22
37 16 14 13 17 18 15 14 | killed:  99  85 38 18 18 | restarted: 25 24 32  27 27 19 16 15
```

In the second round of runs the machine's CPUs waited 20 s for their host, against 2-3 s. The kill itself now costs more than the
race's 66 ms. My guess is that a process without huge pages takes longer to die, and that its sockets close only then.

## The single seconds (5f44bec)

I logged every round over 3 ms, every sync over 4 ms and every payment over 12 ms, and laid them beside the nodes' events. Two
runs of `scripts/catch-up -- --rate 5000 --cold-gb 0.5 --no-cuts --hot-buyers 0 --secs 34` before and two after, on two machines with nothing
else. The store's writing changed between them too, which is why the usual p99 fell.

| Build | Usual p99 | Whole catch-up | Each second |
|---|---|---|---|
| 81059a0 | 8.6 | 11.5 | 15 9 10 9 13 10 26 35 16 12 9 7 7 8 |
| | 11.5 | 12.6 | 10 19 18 13 12 11 15 16 18 12 10 8 8 8 |
| With the table grown | 6.1 | 10.4 | 16 8 6 8 15 14 11 9 8 10 9 8 8 9 |
| | 6.4 | 8.6 | 12 9 8 6 10 9 8 7 8 9 8 6 7 10 |

There were three causes.

- **The first leadership to go back** stopped the rebuilt node's loop for 38 and 30 ms, and no later one did. I had taken it for cold
  caches. It is when the coordinators connect, and Linux waits for an RCU grace period each time a process with threads outgrows its
  table of descriptors. The node now grows the table before it has threads, and neither later run had a slow round there.
- **The elections** at the return delay 28-50 of that second's 1,250 payments, by up to 33 ms. Each is three syncs in a row: the
  candidate's vote, the voter's, and the first entry.
- **Snapshots end and begin four at a time**, since the two senders have two slots each and equal shards. The receiver's last
  syncs and the senders' flushes then make all three logs' syncs take 4-7 ms. On separate disks only the senders' part would remain.

I did not remove the elections. A handover is an election too, so handing over to itself saves a leader only the pre-vote, which needs no
disk. Sending the request for votes before the candidate's own is durable would save one sync of three, but lets a leader beat in a term that
a crash could make it forget. Catching up as a silent learner in the old term, and raising the term only with the handover back, would remove
most, but changes what proves a replica safe, for about 10 ms once. Spreading them over the waves should hide them under the cluster's p99 and
do nothing for the shard's.

## Repeated runs (dc63dbc, 9624ee1, 655c3f7)

On 32-core AMD EPYC virtual machines with nothing else, one for each build. Every run loaded a new cluster, and "usual" is the ten
seconds after that. None had a refusal, a lost lease or a violation. The page cache was not limited, and resident memory leaves it out.

### One shard of 50 times the memory (9624ee1)

```sh
scripts/catch-up --dir D --shards 1 --node-flags '--memory-mib 128 --cores 8' \
    -- --rate 2500 --cold-gb 5.5 --no-cuts --hot-buyers 0 --secs 175
```

The runs with kills add `--copy-rate-mib 128` to the nodes' flags, and have `--kill-sender-after 8 --kill-receiver-after 18` and `--secs 100`.

| Kills | Copied | Usual p99, ms | Whole catch-up | Median / worst second | Receiver; senders, MiB at most |
|---|---|---|---|---|---|
| No | 6,468 MiB in 139 s | 5.3 | 7.0 | 6.2 / 11.7 | 96; 296, 141 |
| No | 6,456 MiB in 139 s | 6.4 | 5.5 | 4.9 / 10.8 | 75; 286, 141 |
| No | 6,462 MiB in 139 s | 5.3 | 6.1 | 5.2 / 11.3 | 92; 293, 134 |
| Yes | 6,529 MiB in 70 s | 5.8 | 114 | 5.5 / 422 | 88; 225, 250 |
| Yes | 6,374 MiB in 70 s | 6.7 | 125 | 5.3 / 432 | 92; 215, 261 |
| Yes | 6,650 MiB in 70 s | 5.3 | 168 | 5.4 / 485 | 95; 226, 261 |

Without kills the p99 is 0.9-1.3 times the usual, and the copy runs at 46.5 MiB/s under a throttle of 48. With kills the transfer began again
twice, each time after more than 1,000 MiB, and the audit passed on the rebuilt node. The sender's death leaves one whole replica, so nothing
commits until it is back and there is a leader. That stall of under half a second shows in four seconds and decides the whole p99. The receiver's
death cost 10-15 ms. As a catch-up ends and the lead goes back, single seconds reach 9-25 ms, where ae69af6 had 53-56.

### Twelve shards

`scripts/catch-up --dir D -- --rate 5000 --cold-gb 0.5 --no-cuts --hot-buyers 0 --secs 34` copied 1,185 MiB in 13-15 s. The receiver took
149-193 MiB at most, and the senders 436-486.

| Build | Usual p99 | Whole catch-up | Ratio | Each second |
|---|---|---|---|---|
| dc63dbc | 6.1 | 13.9 | 2.3 | 17 11 10 11 23 16 11 10 13 12 12 11 15 11 11 |
| | 6.4 | 9.0 | 1.4 | 19 10 10 7 9 9 9 8 7 9 8 7 7 8 |
| | 6.7 | 9.0 | 1.3 | 19 9 8 7 8 9 8 8 7 10 9 9 7 9 |
| 655c3f7 | 5.8 | 13.3 | 2.3 | 21 10 11 10 8 15 15 10 14 14 13 10 8 12 |
| | 5.8 | 9.4 | 1.6 | 14 11 7 7 9 8 8 8 13 11 9 8 6 8 |
| | 5.5 | 49.6 | 9.0 | 14 9 8 7 10 9 11 52 46 42 38 64 49 |

Three of the six miss the target. In the last, the machine's processors waited for their host for 65 s, against under 2 s in the others, and the p99 was
still 35 ms after the copy had ended. The other two misses were each the first catch-up on a new machine, and were slower throughout. My guess is
that the host was giving the machine memory or disk blocks for the first time. I did not test that. Here two senders write to one receiver at once,
so the disk that all three share takes twice the single shard's rate.
