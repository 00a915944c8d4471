# `status` hung for minutes in a cut

**Found by** an independent tester (a model). With the cluster cut in two, so that a shard's majority could not reach the meta group's, `status` printed nothing. The dashboard asks the same question.

**Cause.** `status` reads the marker of an unfinished restore, and that read needs a timestamp. The shard's leader kept asking its caller to carry the request to the oracle. A tool's session ignores such errands, but its timeout was the socket's, which begins anew with every read.

**Fix.** A session has one deadline for each exchange (`net/src/timed_socket.rs`), which covers every tool. A marker that cannot be read is now a problem in the report, where it was taken for absent.

**The other commands.** Thirty command lines and the dashboard ran on five nodes in four states: without the meta group, without two shards, and in two cuts that left each group a majority.
Those that ask nodes ended within 2 s, those that run a transaction or change the map within 13 s, and bulk commands within 72 s, or 112 s for a backup that tries each replica. `watch` and `backup --follow` wait by design, and say so.

`drain-node` waited for ever, in silence. It now fails after 30 s in which no replica has left the node and none is being copied, and names the shards that are left. A copy of 55 MB at 1 MiB a second did not trip that.
The first version took any replica that was behind for a copy, and another tester (a model) held it up with a node that could not answer its leader. A copy must now be a rebuild that waits for nobody, or its log must grow (`a_drain_to_a_node_that_cannot_answer_ends_its_command`).
Asking for the words "receiving a snapshot" failed a sound copy, since a new replica does not say them (`a_drain_waits_for_a_slow_copy`). The status has no count of bytes, so a rebuild that stalls while it still hears its leader keeps the command waiting.

**Why the tests missed it.** They took groups down, and then `status` skips the read. None ran it while two serving groups were apart.

**Tests.** `a_call_times_out_although_the_node_keeps_sending_other_notices`, `status_ends_and_says_what_it_could_not_read_while_a_shard_is_cut_off_from_the_oracle`, `a_drain_that_stands_still_ends_its_command_and_goes_on_later`.

**Cost.** In such a cut `status` takes 2 s. A script that drains through an outage must repeat the command.
