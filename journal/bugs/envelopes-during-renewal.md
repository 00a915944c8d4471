# Nodes with different private keys could not open each other's envelopes

**Found by** an independent check of [couriers](../shards-cut-apart.md). Two shards were cut apart while only one side had the nodes' renewed certificate. A rival with other prefixes than the dead holder's reached
all nodes, and still waited after 25 s. By reading, limited certificates cannot carry [timestamps](shard-cut-from-meta.md) between such nodes either.

**Cause.** The key for envelopes was derived from the node's own private key. The same holds where each machine has a node certificate of its own.

**Fix.** A node that cannot open an envelope sends it back with its *card*: an X25519 key that it has signed once with its certificate. The first node seals the contents again, under the key that the two cards give, and adds its own card
and the highest timestamp that it knows to be issued. Each keeps that key until its TLS files change. So public-key work is done once for each pair of certificates and reactor, and not at all where the nodes share one.
After a bad card a reactor checks no new one for 0.1 s.

**A fix that was undone.** In 1b41ab3 a node signed each envelope with its certificate, and the answer was encrypted with HPKE to the node that asked. That freed the row in 5.3 s. But another check showed that three
limited viewers of a seat map with 3,000 holds then overloaded the nodes in a cut: they used 1.7 cores in place of 0.3, and refused 84 of another client's 91 writes. They also failed
20-59% of limited clients' reads for 10 s after an outage of the meta group. Neither takes a renewal, so these were the worse bugs. Both went with the undoing.

Keeping the previous key would not outlast a restart. A secret of the cluster's own would have to be stored and spread, and would stay with whoever once had a node's disk, whatever was revoked.

**Test.** `nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed` and `a_limited_certificate_reads_and_writes_on_a_shard_that_is_cut_off_from_the_meta_group` make real cuts. The tests in
`callers/envelopes.rs` try changed bytes, other roles, authorities and clusters, and a revoked certificate.

**Cost.** Between different certificates an errand takes three round trips each way, not one. The server has one more dependency, `x25519-dalek`. A client that keeps sending bad cards can delay a node's first contact with another certificate.

The load that undid the first fix was run again, once each way, on nine nodes for 25 s. With a certificate for each node the rival had the row after 5.1 s, the nodes used 0.46 cores, and none of 101 writes was refused.
With one certificate for all it was 5.2 s and 0.36 cores. The outage of the meta group was not run again.

## The fix let limited rivals overload the nodes

**Found by** an independent check of the fix. In a cut, eight limited clients waited for 20,000 rows, each with a live holder of its own. With a key for each node, two thirds of an unlimited client's writes to other rows were refused as overloaded.
Before the fix none was, since the envelopes did not open.

**Cause.** A shard tells a rival about every wanted holder each 0.5 s, whatever is still under way: 40,000 errands a second here. Between different keys each takes six calls in place of two.

**Fix.** A reactor sends back 5,000 envelopes a second at most, and 2,048 at once. It refuses the rest as it used to refuse all, and the shard asks again. Nodes that share a key do not meet this limit.

The original script was run on a busy machine, with a key for each node and a lease of 5 s:

| | Without the limit | With it |
|---|---|---|
| Another client's writes that were refused | 79 of 131, 99 of 104 | 0 of 516, 513 and 628 |
| The same for a limited client | 30 of 39 | 0 of 384 |
| The last of 20,000 dead holders' rows was free after | 12.0 s | 8.9 to 10.1 s |
| The last of 20 dead holders' rows, among 20,000 live ones | 5.4 s | 7.4 s |

With the limit, 3,000 rows took 5.5 s at most, and 10,000 took 6.7 s. A limit of 2,000 a second made it 15 s for 20,000.

**Test.** `a_node_sends_back_only_so_many_envelopes_and_opens_any_number`.

**Cost.** The table's last row: all envelopes share the limit, so an urgent one may be refused a few times. A client that keeps sending false envelopes can use the limit up, and so keep others from bridging a cut between different keys.

## What was left

[Batches and remembered keys](../batched-errands.md) have since made both of these tests pass.

**With 20,000 wanted rows, handoffs are up to 5 s later than the lease's end,** where 2 s are promised. The errands that a shard gives to rivals still have no bound.
That also shows with one key for all if the nodes get under half a core each: another client's writes were refused in five of seven such runs. It was so before these fixes too.
`a_rival_that_brings_no_answers_gets_a_bounded_number_of_errands` was expected to fail.

A bound in the shard was considered and not tried. It would leave the rest to passes, which have 256 errands under way and do not put wanted rows first. That would slow every distant rival, whatever its certificate.

**A limited rival that is 0.3 s or more away may not get the row.** The same check found this. If the rows' shard is also cut off from the meta group, `lock` fails as unavailable after 10 s: sometimes with round trips of 0.3 s,
and always with 0.5 s. With one key for all it works at 0.5 s, and fails in the same way at 1.2 s. So the likely cause is that each envelope takes three trips, even after the two nodes have agreed on a key.
Which time limit runs out was not traced. `an_envelope_takes_one_trip_between_nodes_that_have_agreed_on_a_key` was expected to fail.

No fix was tried. The node that seals does not know which certificate the other group's leader has. It would have to remember that, and fall back when it is wrong.
