# A follower's hash index

**Problem.** On [separate machines](fleet-6.md), a planned restart at 5,000 transactions a second cost up to 15,000 refusals. In the samples, each new leader's memory jumped from 0.2 to 1.3 GB as it took office.

I first blamed a cold block cache, but that held only 150 MB. It was the store's hash index, which is an eighth of `--memory-mib`. Only stores that were being read noted their keys there, so that a follower's would not push a leader's out.
A node with one replica therefore took office with every run unindexed, and each read passed up to 50 filters. Its first flush then touched a gigabyte of new pages, which took that thread over 4 s.

| Option | |
|---|---|
| Touch the index at the start | Cures only the page faults, and costs an idle node the memory. Not built |
| Note every store's keys | A node that leads a third of its shards would keep a third as many useful keys. Not built |
| **Note a follower's keys while the node leads nothing** | Cures both, and changes nothing on a node that leads a shard |

**Measured.** Two shards at 10,000 a second, on six machines of 4 cores. Each run had a new cluster, and restarted both leaders. The builds took turns. The newer one also had other changes, to receipts and formats.

| The worst second's p50 after each restart, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 142, 104 | **26,206 refused**, 241 | 88, **8,394 refused** |
| After | 159, 61 | 99, 60 | **17,684 refused**, 167 |

The hosts' noise is larger than that difference. The profiles are clearer: in a new leader's first 3 s, probing tables fell from 7-8% of its thread to about 1%, and the flush thread from over half a core to its usual bursts.
The restart that still refused went to a machine with 37% steal.
