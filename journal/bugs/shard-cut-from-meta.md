# A shard that was cut off from the meta group served no new read

**Found by** an independent recorded run. Both groups had a majority, and the client reached both. `get` and `put` failed as unavailable until the cut healed. No answer was wrong.

**Cause.** A request without a timestamp waits for its shard's own question to the oracle, and only nodes passed that on.

**Fix.** [Couriers](../shards-cut-apart.md) carry this question too. After 1 s without an answer, those who wait take the shard's ticket to the meta group, and bring it back with a timestamp.
That counts like the node's own answer, so it also serves first locks, the feed and a new leader. Letting the client choose a timestamp would have served only reads.

The shard takes it only for a ticket that this leader still waits for, and [only on a node's word](carried-timestamp.md) that it was issued. A limited certificate carries both ways in envelopes, since with an old
timestamp it could make others' reads miss commits. A new leader's request to skip ahead is not carried: it waits until the oracle has passed its ceiling.

**Test.** The story `p3_a_shard_that_is_cut_off_from_the_meta_group_serves_a_client_that_reaches_both`, `a_carried_timestamp_serves_only_the_calls_that_came_before_its_ticket`,
`those_who_wait_for_a_silent_oracle_take_turns_to_ask_it` and `a_limited_certificate_reads_and_writes_on_a_shard_that_is_cut_off_from_the_meta_group`.

**Cost.** The first call in such a cut waits up to 1 s, and each timestamp then takes two of a coordinator's round trips. While the meta group is down, all shards together send about 2,000 couriers to it in each 0.5 s at most,
or three each if that is more. Such an errand can keep a closing client for a second.
