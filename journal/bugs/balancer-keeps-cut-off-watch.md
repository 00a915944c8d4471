# Behind a balancer, a watch stayed at a gateway that had lost the cluster

**Found by** an independent tester, which is a model. New clients were served through the same address, and the watch got nothing for 40 s.

**Cause.** A client with one address asked for a `patient` stream, which the gateway never ends, since there seemed to be nowhere else to go.

**Fix.** The gateway ends every stream that has stalled for the timeout, or for 5 s if it has lost the cluster. The client goes on over a new connection. The stall's length travels in the watch's token, so the application is told no sooner than before.

**Tests.** `watches.a_watch_behind_one_address_leaves_a_gateway_that_is_cut_off`, and those of `gateway/src/watch/stalls.rs`.

**Cost.** During an outage each watch opens again every 5 to 10 s. The packages of 0.4 still ask to stay.
