# Python never left a gateway that was cut off or paused

**Found by** an independent check of the clients, with a healthy gateway beside it.

**Cause.** Only a broken or silent stream moved the client on. A gateway without its cluster answers `unavailable` on a healthy stream. And silence was counted for each call, so calls that were cancelled after 3 s never counted enough.

**Fix.** The answers `unavailable` and `incompatible` move it on too. Silence is also counted for the connection, across calls. A first version took gRPC's empty metadata for a cancelled call as word from the gateway.

**Test.** `test_it_leaves_a_gateway_that_is_cut_off_from_the_cluster` and `test_it_leaves_a_paused_gateway_though_each_call_is_cancelled`.

**Cost.** A shard's outage also makes clients change gateways.
