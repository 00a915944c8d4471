# Fewer packets

## The problem

On twelve small machines packets are half of the processor time, and from 70,000 transactions a second most machines carry no more of them. I expected Raft's messages and heartbeats to be the part to cut. They are not.

## The count

`scripts/packets 12 24 100 18000`: 12 nodes, 24 shards and 100 coordinators on 16 cores of a quiet machine, which that nearly fills. Each coordinator then has 180 transactions a second, as each of 400 has at 72,000.
The nodes' kinds are from a throw-away counter. These are the ranges of six runs.

| For each transaction | Packets | Could be |
|---|---|---|
| Calls | 3.50-3.53 | 3.3. Resolves and heartbeats already ride on them. |
| Answers | 3.11-3.26 | The same |
| Bare acknowledgements between clients and nodes | 1.7-1.8 | About 0.15 wait out TCP's timer. The rest are sent at once. |
| Appends, and their answers | 0.7-1.1 | |
| Timestamps, and their witnesses | 0.3-0.5 | |
| Raft's heartbeats | 0.07 | They already share one packet for each two nodes. |
| Commit notices by themselves | 0.01 | They already ride on the next append. |
| Probes for deadlocks, and the timing of links | 0.07-0.08 | |
| Bare acknowledgements between nodes | 0.22-0.28 | |
| At the nodes, with each packet between two of them counted twice | 11.5-12.9 | 6.5 |

Packets between nodes are bounded by time, and not by the rate: a busy shard sends a batch every 4 ms. In single runs on a shared machine they were 5.2 for each transaction with cores to spare, 1.3-1.9 as above, and 0.7 when a checkout took 150 ms.
So at the limit more than four fifths of the packets are clients'. A coordinator has a call for a given node every 20 ms, so nothing can share a packet without waiting for that long.

## What was tried

Each ran at the same time as an unchanged cluster on the other 16 cores, or in the minute after one. The host's speed drifted, so compare within a column. A cell has packets, the nodes' µs, and the checkout's p50 in ms.

| | Turn 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Unchanged | 12.9, 420, 33 | 12.3, 382, 35 | 11.6, 368, 43 | 12.5, 383, 35 | 12.4, 392, 33 | 11.5, 359, 44 |
| Peek twice | 11.6, 414, 35 | 11.5, 389, 33 | 10.4, 364, 44 | 11.1, 378, 35 | 10.9, 380, 35 | 10.6, 366, 42 |
| A minute later: peek without a bound | 10.8, 376, 37 | | 9.9, 352, 54 | | 10.0, 353, 47 | |
| Beside that: batches up to 10 ms apart, and one question to the oracle at a time | 12.5, 400, 31 | | 11.2, 355, 45 | | 11.3, 358, 43 | |

### Bare acknowledgements

Linux acknowledges at once when a read empties a socket that has had two small packets since the last write (`ICSK_ACK_PUSHED2` in `tcp_cleanup_rbuf`). `TCP_QUICKACK` does not turn that off.
Two sockets that send small messages in a random order had 0.33 bare packets for each message. With `MSG_PEEK`, and the bytes taken out after the next write, they had 0.02, or 0.17 with a sale's sizes.

Without a bound that was 4-9 ms slower than the cluster beside it in all three turns. My guess is that senders wait for the delayed acknowledgement: BBR's window falls to four packets.
With at most two peeks in a row it halves the bare packets, and saves 7-12% of all in each of six turns.

It costs a system call for each write, and on loopback that is as much as it saves: neither processor time nor latency moved. `hot-row` with 16 clients did 1,014, 1,043 and 1,115 against 1,129, 1,024 and 997. One client's checkout took 3.4, 3.1 and 3.3 ms against 3.6, 2.9 and 3.5.
A process that ends then also resets its connections, where it would have closed them.

It is not kept, since it has won no time. `patches/peek.patch` has it. Try it where a packet costs far more than a system call, as through a tunnel.

### Between nodes

Longer gaps between batches saved under 5% of the packets, with no gain that the drift does not explain. `patches/pace-peers.patch` has that, a least gap between questions to the oracle, a common grid for all of a node's batches, and the counter.
The last two ran only on a busy machine, and showed nothing there.

| Not built | Why |
|---|---|
| Raft's answers wait for an append in the other direction | A node has about six peers, and sends each a batch every 4 ms at most. An answer would wait for 2 ms to save 0.35 packets, and a checkout needs three in a row. |
| The second follower gets its entries later | A round would no longer take the quicker of two machines, which is what hides a straggler. |
| A coordinator sends all its calls through one node | That is what followers' buckets did, and it [cost 20 ms](followers.md#shared-machines-followers-cost) where every machine leads. |

What is left is the calls themselves. Only a checkout of fewer calls, or fewer and busier coordinators, would take a large step.

## A wrong lead

My first counts had 0.24 messages between shards for each transaction. Most were probes for deadlocks, because the script had only 200,000 accounts, and one in fourteen was locked. It now has a hundred for each transaction a second.

## Open

[Separate machines](fleet-7.md) showed about 28 TCP segments for each transaction, where this count has 12 packets. I have not found out why. The script's links carry a large message as one packet, and that count may include the tunnel's own segments.
