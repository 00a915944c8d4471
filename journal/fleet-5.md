# 1,000 machines and 2 TB

**The question.** Does a cluster of 600 storage machines of one core serve after `init`, after a power cut of every node and through the loss of its meta leader, with 2 TB and the sale night?
One machine cannot answer it: 603 nodes on 20 machines served even with the build that [never did on 1,000](fleet-3.md#1000-machines-the-cluster-never-served).

A rehearsal on 34 machines comes first. It tries the scripts, and shows how fast a shard of such machines loads, which decides how long the large cluster is needed.

No more than 500 machines could be had, so the run has 420 storage machines, with one node each. They have two cores, since 453 of one core could not carry 90,000 a second.
