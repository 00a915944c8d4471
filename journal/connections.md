# Reaching the right node, and finding room there

Three outages of 46b102b had one thing in common: a connection was judged by whether TCP worked, and not by who was on it.
The times are of a debug build on loopback, in a network namespace of one shared machine, one run each.

| Fault | Before | After |
|---|---|---|
| Three nodes come back on each other's IP addresses, and the names are corrected 3 s later | No leader, ever | Serves 0.2 s after the correction |
| A name lists three nodes, and the first drops packets | Every call fails | `get` takes 0.1 s |
| Clients fill the nodes' connections, one node restarts, another is paused | Writes stop, and `/ready` says 200 | Writes go on |

The "before" column is from the reports of those faults.

## Who is on the other side

The first idea was for the dialler to compare the number in the answering hello. That is not enough. An empty node has no
number, and takes the one that its first message names, so behind a stale name it would become the wrong node before its
hello was even read. The dialler therefore says whom it means, by number and advertised address, and the acceptor
judges: the address must be its own, and the number no lower than its own. That is also one place for nodes and clients.

The refusal travels in the hello as a typed cause. `status` and the client's errors got their causes from that for free.
A hello of another version has another length, so the magic and version are decoded first, by themselves.

A client now waits for the node's hello before it sends calls. That costs one round trip for each new connection. It is what
lets a race between addresses be won by the right node, and not by whoever completes TCP first.

## A reused address

An emptied node at a removed node's address could learn the old number from a peer whose map or send queue was behind, and
`add-node` then refused it. No rule for the empty node can prevent that, since a wiped member looks exactly the same. So it is
allowed, and mended: a node that is dialled at its own address under a higher number drops its replicas, and then takes that number like an
empty one. The first version waited until the node knew that it had been removed, and the test hung: a running node is told so only
when it opens a new connection.

## Addresses

The client's 2 s limit covered the lookup too, so a resolver that took 2.2 s failed every connection. Taking the lookup out of the
limit alone would still make each reconnection wait 2.2 s, longer than the shortest lease. So the address that last answered
is tried first, with no lookup. That is safe only because the acceptor checks identity.

Clients race a name's addresses 100 ms apart. The command line tries all at once, since it runs briefly. Nodes try them in turn for
a second each: a node's name seldom has several, and they remember the one that worked.

## Room

| Option | Why not |
|---|---|
| A second port for peers | Changes every deployment and firewall |
| Close the newest client when a peer calls | That client may hold leases, and the node cannot know |
| Reserve by source address | Clients and nodes share machines and NAT |

The limit now applies after the hello, when the caller is known, as nested ceilings: applications, then gateways, then operators.
Peers are never refused. A gateway's claim is its own word, since the limit is against leaks, and certificates issued
before do not tell a gateway from a client. An operator's needs the certificate. The gateway had the mirror fault: applications
could use up its descriptors, and it could not dial a node again. They now get half.

`/ready` was wrong because a follower knows its leader from the leader's connection to it, which says nothing of the way back. It now
also needs the node's own two replication connections to each leader.

## Lasting causes

A client fails calls at once when no connection works and two nodes have refused for a lasting reason. One is not enough, since a
stale name can lead to a stranger. Nothing is latched: each failed call still dials, and the first accepted connection clears the cause.
