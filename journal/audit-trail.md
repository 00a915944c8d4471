# The audit trail

## The problem

An operator read every order, changed a balance, aborted a basket and took a backup, and no log had the certificate's name.

## Where a line is made

At the connection, since only that knows the certificate. A node describes a call when it arrives, and writes the line at its reply. The entry writes itself as `unanswered` when it is dropped, so a caller cannot hide an act by asking for no reply or by hanging up.
A gateway does the same, since the nodes see only its own certificate. Every match over requests, commands and replies is exhaustive, and a gRPC method gets its client only with a request that has been described. Within half an hour that stopped the build of `lead-from`.

| Option | Why not |
|---|---|
| A line before the act, synced, and one after | It is the only way to survive `kill -9` in mid-call. But serving would wait for a disk or a pipe, and whoever can kill a node can read its folder |
| Rows in the cluster | An operator could delete them, and refusals would cost commits |
| The ordinary log | It drops lines when it is behind, and says so only on the next line of the same place |

## Floods

| Option | Why it was or was not chosen |
|---|---|
| One rate, and a count of the lines left out | Whoever floods decides what is left out |
| A rate for each class: commands, reads, writes, refusals | An operator could still bury one scan under her own gets |
| Refuse an operator while the trail is behind | A full log disk would lock out the person who must mend it |
| **Sum up the excess by certificate, act and result, with a range that covers its rows** | Chosen. Nothing is dropped, and memory is bounded by the certificates that the authority has signed. A summary of one act is that act's own line |

What is left: an operator who reads one row among thousands of others in a second is shown as having read the range.

## Refusals that no node saw

My first version missed the plainest case. `leasehold put` under a read-only certificate left no line, because the Rust client refuses that by itself. Sending the call anyway would bring back [unknown outcomes](access.md#where-it-is-checked).
So the client reports the reason. At first only `close` waited for that, and `watch`, which exits without it, lost its line in half the runs under load. Now the refused call waits, for up to a second. A hostile client need not report, but then it has to send the call, which is refused and recorded.

rustls forgets a certificate that it refuses, so each connection has a verifier of its own that keeps it. Its name is only a claim, and such callers share one summary.

## Cost

Go's `rate` example through a gateway and three nodes, with TLS, 256 buyers and data in memory, for 8 s. Release builds just before and after the trail ran in turn, on 16 cores of a machine with a load of about 65.
Processor time for each checkout, in µs to the nearest 8:

| | Nodes, four runs | Gateway, four runs | Lines |
|---|---|---|---|
| Before | 352, 384, 368, 384 | 176, 192, 184, 192 | |
| After | 312, 408, 368, 360 | 160, 216, 184, 184 | 0 |
| After, with an operator's certificate for every checkout | 360, 336, 368, 320 | 192, 176, 192, 168 | 1,401–1,436 for 43,000–80,000 commits |

The noise is far larger than any difference. In a profile of the second row, 25 of 59,000 samples were in the trail's functions, all in the gateway. A node's two branches are inlined, and do not show.

With its standard error blocked, a node answered 600 gets of an operator in 0.4 s and took a write. Once the pipe was read, 507 lines counted all 600.

## Private folders

Only the top folder gets mode 0700. A `chmod` of the log's folder or files changes their times, which is how a node tells [a copy](copied-folders.md). A umask for the whole process would have made a node's parts of a shared backup unreadable to the command.

Checking the auditor's page against a running node corrected it three times: the dashboard does leave lines, a stopped continuous backup put off an erasure, and a `file://` backup was readable by everybody.
