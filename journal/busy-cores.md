# Stalls on busy cores

## The problem

In [the second check](final-check.md#findings) a rival got a paused holder's rows 4.73 s after its lease, at a load average of 84. Nodes
had stalled by themselves for seconds, often as a snapshot was installed. The record is gone, so I could only look for the cause again.

`scripts/starved` puts a cluster, a sale night and five busy loops for each core on two cores. It wipes a node every 12 s, and times
handoffs from paused holders. Its first run had a stall of 1.0 s. A killed node also took over a second to give up its port.

## The cause

I traced every switch of every thread with `perf record -e sched:sched_switch -g --switch-events`. In a run of 70 s, whose latest
handoff came 1.91 s after its lease:

| Thread | Waited for | Longest |
|---|---|---|
| Those that write and read snapshots, at `nice` 10 | A core | 2.95 and 1.98 s |
| The loop | The allocator's locks | 1.22 s |
| The loop | The lock of the store's queue of tasks | 0.73 s |
| The loop | The kernel's lock on the address space, in a page fault | 0.45 s |
| The loop | A shard's worker | 0.38 s |

So it is a priority inversion. I had expected the store's own locks, and file work or large frees when a snapshot is installed. There
was no such work, and only one of the three locks is ours. No change to our code could remove the other two.

## The choice

Four priorities for the store's threads (`9e5a8b7` has the switch and the script), side by side on a machine with nothing else. Four runs
each, and the settings changed cores between runs. The host took cores away during the first.

| Priority | `starved`: longest stall, ms | Snapshots installed, of 52 | Latest handoff after the lease, s |
|---|---|---|---|
| `nice` 10, as before | 983, 1,584, 3,134, 1,861 | 17, 21, 19, 19 | 1.35, 0.17, 0.91, 0.29 |
| **`nice` 3** | None over 150 | All | 0.27, 0.29, 0.05, 0.25 |
| `SCHED_BATCH` | None | All | 0.12, 0.21, 0.22, 0.22 |
| Ordinary | None | All | 0.22, 0.21, 0.14, 0.23 |

What it costs, as the median of each second's checkout p99 in ms, with data on tmpfs:

| Priority | Three nodes on three cores, 10,000 a second | Rebuilding a node, with all on four cores, 5,000 a second |
|---|---|---|
| `nice` 10 | 56, 26, 31, 32 | 19, 16, 14, 13 |
| **`nice` 3** | 81, 27, 35, 36 | 26, 21, 9, 24 |
| `SCHED_BATCH` | 87, 34, 39, 47 | 81, 33, 12, 14 |
| Ordinary | 94, 33, 36, 38 | 27, 21, 17, 28 |

So where cores are scarce the p99 is about a seventh worse, and more during a rebuild. I took that for a loop that does not stand
still for seconds. I did not try the values between 3 and 10. The queue now also wakes a thread only after it has let go of its lock.

Two harder loads, on shared cores, three runs each:

| Load | Build | Longest stall, ms | Latest handoff, s |
|---|---|---|---|
| `--hogs 12` | `nice` 10 | 2,051, 819, 549 | 0.38, 0.45, 0.33 |
| | `nice` 3 | 270, 231, 261 | 0.32, 0.36, 0.42 |
| `--rate 2500`, 16 MiB of memory, checkpoints of 64 KiB | `81059a0` | 323, 1,527, 1,232 | 0.60, 1.17, 1.20 |
| | `nice` 3, and the warier handovers | None, none, 183 | 0.12, 0.41, 0.47 |

## What is not explained

No run had a handoff more than 2 s late, so the stalls are reproduced and the 4.73 s is not. The logs do show how one stall becomes
several. A node that was still taking in snapshots was handed leaderships, stalled, lost them, and had them again 1.5 s later.
[Handovers are warier now](handing-back.md).

I found no way in which a rival that is in line is starved. Overload refuses only transactions that have no record yet. A new leader
holds expiry back for 0.2 s once, watches the holder again after 50 ms, and repeats that every 0.5 s.
