# Leaders stayed uneven for five minutes after two pauses

**Found by** [sale nights](../piled-leaders.md#what-is-left) in which a shared disk stalled twice.

**Cause.** One outage was forgiven, and a second made the node suspect for as long as one that is known to be slow. A suspect gets no group back unless its leader is overloaded.

**Fix.** A second outage makes it suspect for 45 s, and each further one doubles that, up to the five minutes. A slow or congested node waits as before, since only leading shows whether it has recovered.

**Cost.** A node that fails whenever it leads causes three more changes of leader before it rests for five minutes. No format changes. It was not measured on real processes.

**Why the tests missed it.** They asked only that such a node rests.

**Tests.** `leaders_are_even_again_a_minute_after_a_node_has_paused_twice` and `a_node_that_fails_whenever_it_leads_again_rests_twice_as_long_each_time`.
