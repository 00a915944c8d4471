# Detours in Go and Java

## The problem

These clients renewed a lease only by its own stream's echoes. Those [waited behind large commits](bugs/signs-of-life-wait-behind-data.md), and [behind TCP's backoff](bugs/own-lease-ignored-in-cuts.md) where Java could not cap that.

## Options

| Option | Why not, or not alone |
|---|---|
| Small messages, and `TCP_NOTSENT_LOWAT` | Kept, and not enough. At 100 kB/s an echo still waits behind the stream's window of 256 KiB and gRPC's 64 KiB, and a lease of 5 s expired in the suite. A value of 1 MiB is one message, and many streams share the link. |
| One large message at a time for the whole client | Not built. It helps neither a single value nor a stuck connection, and slows fast links. |
| Counting data as a sign of life | [Rejected before](bugs/echoes-wait-behind-writes.md): a paused process's kernel goes on sending. |
| The whole keep-alive session | Not built. It costs a stream on each connection, and is behind the same bytes in the socket. |
| Only its detours | Chosen. It needs nothing new of the gateway, and nothing is sent while all is well. |

## How it works

Every stream is a member of its client's group. One whose reports have confirmed none of its messages for half a lease is stuck. The client then dials the same IP address four times a second, with four `KeepAlive` streams each, since a proxy picks a gateway for each stream.
A member stays with the first that reports its lease, and a detour on which nobody relies ends after 3 s.

Python gives a member up after two leases. That would end a value that takes longer to send, so here the two leases count from the last message that its own stream has brought. Pings cannot keep coming unless TCP works both ways.
A proxy that stops reading one stream and goes on writing it would defeat that, so the help ends 10 minutes after the lease in any case.

## Cost

A member number in each first message, an entry in a map at the client and at the gateway, and a first ping that is a quarter of an interval later. While streams are open, a look at each four times a second.
Together with reading each stream to its end, a Go checkout under TLS took 202, 180 and 191 µs of its process, against 164, 178 and 183, in turns at a load of 80 on 8 cores. Java's runs were all compilation.

A proxy that shares its connections among clients may [put a detour beside its members](bugs/detour-on-a-shared-connection.md).
