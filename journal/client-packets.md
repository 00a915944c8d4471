# What a coordinator sends, and on which connection

## Heartbeats and resolves share packets with calls

A heartbeat on its own quiet connection is four packets: itself, its answer, and a bare acknowledgement of each. With 400 coordinators
and 2,500 transactions a second at a shard that is 0.64 for each transaction. On the calls' connection only the answer needs a packet.

But a heartbeat must not wait behind work. So it rides only while that connection has answered within 250 ms, and if it brings no renewal in half an
interval it is repeated on its own lane, where heartbeats then stay for 10 s. The other replicas get their turn at the same moment as before.
I considered sending heartbeats early, with whichever call came in the last quarter of the interval. That needs no holding, but sends up to a
third more of them. Holding one for at most 90 ms costs a lease nothing, since it counts from its arrival.

In a profile of a sale night's coordinators on a busy machine, 58% of the time was the kernel's, most of it in waking a node's thread, and no function
of the protocol had 1%. So fewer writes is the only large saving. Resolves were held only where rounds take over 3 ms. They are now also held where calls on their
connection are under 3 ms apart, for three such gaps. I did not hold them everywhere: a quiet client's commit would then leave rows locked
for tens of milliseconds after its acknowledgement, which a no-wait lock from another client sees.

The coordinators' CPU for each transaction of `sale-night --rate 30000 --accounts 300000 --no-cuts --hot-buyers 0`, with the workload's own work, over 3 s
on an idle 32-core machine and tmpfs, three runs in turn:

| Build | µs |
|---|---|
| 46b102b | 177, 178, 177 |
| `17f75cc`, with resolves held only on slow networks | 180, 178, 183 |
| `17f75cc` | 169, 175, 169 |

So holding gains about 5%, and the client as a whole about as much. It now has a connection to each reactor, on which fewer calls
share a write. What is left is a write for each call. Only delaying calls would combine those, and I did not try that.

**The packets saved are not measured**, so the 0.64 above is arithmetic, and the aim of 11 at a storage machine is open. `scripts/packets` counts them by kind. Its
only runs with 400 coordinators were on a machine at a load of over 100, where the sale night could not keep its rate. On separate machines I counted at a tunnel's
interface, which showed under half of the packets that there must have been.

## A way that loses only large packets

Probes are small and have their own connection, so a node behind an MTU black hole seemed well while no call reached it. Each reconnection sent the
same large call first, and stuck again.

| Design | Why, or why not |
|---|---|
| Send probes on the calls' connection | A node with a backlog would be suspected, and its calls relayed, when it can least afford that. |
| Avoid the node for a growing time, then try it with real calls | No new message, but every try stalls real work for half a second. |
| Pad a probe on the calls' connection | If no other way exists, the probe itself jams the one connection on which small calls still worked. |
| A probe behind the late call, and if that sticks too, a 9,000-byte echo on a connection of its own | Chosen. Only a lost echo beside answered probes moves the calls, and only a returned one brings them back. |

In the router's model no call waits a second, and once the way has been left none waits at all. That model also showed an older fault: a call sent in the 20 ms before its
relay was replaced waited for its own next repeat, a second later.
