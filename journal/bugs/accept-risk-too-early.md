# `chaos` ran `accept-risk` before the node had begun to wait

**Found by** running the fault `two-bad-disks`, which reported once in three times that the cluster did not heal.

**Cause.** The node started with its marker, so it waited only once a peer had told it of another start. `accept-risk` rightly refuses a node that does not wait, but `chaos` ignored that.

Reading showed that the command could also succeed in vain. Consent covers only the replicas that wait at that moment, and ends with a restart or with news that the disk is old. It still said that they had stopped waiting.

**Fix.** `chaos` waits until the node asks for an operator, and reports a command that fails. The command fails if a replica of that node waits afterwards, in a group without a leader. The node does not keep the consent instead, since it was given for another state of the disks.

**Test.** `accepting_a_risk_fails_if_the_node_then_waits_all_the_same`, and `leasehold chaos --nodes 3 --faults two-bad-disks`.

**Cost.** None.
