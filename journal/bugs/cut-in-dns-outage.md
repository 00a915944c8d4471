# While DNS was down, a short cut stopped the cluster

**Found by** an independent tester, a model, on 0.4.1. After a cut of 3 s no node reached another until names could be looked up again, and the logs did not mention lookups.

**Cause.** A node tried a peer's last address once, and from then on only looked the name up. Each connection had its own memory, so a lane that was first needed during the outage had none. Likewise a client or gateway knew only the nodes that it had already used, and could not follow a failover to another.

**Fix.** `Names` in `crates/net` remembers addresses, for a whole node or client. Every name in the map is looked up once, in the background, before it is needed.
A failed lookup removes nothing, and is logged. A node that has an address waits 100 ms for a lookup, and has only one under way for each name.

**Weighed.** Falling back to the last address after a failed lookup is two lines. But a resolver that is down usually hangs, by default for 10 s for each server, so a peer would be tried that seldom.

**Left.** A process that starts during the outage knows no address.

**Tests.** `a_peer_is_dialled_again_and_again_while_its_name_cannot_be_looked_up`, `client_names.rs`, and those of `net/src/names.rs`.
