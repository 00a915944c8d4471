# One suite for every client

## The problem

Python and TypeScript each had tests of the same duties, Python many more. Many of those patched the client's insides, so they could tell the author of a third client nothing.

## The design

Cases are Python, with only its standard library, and reach a client through a driver that reads JSON lines.

- Scripts in a data format, with a runner in each language, would have had every author write proxies, process control and waiting again.
- A scripted gateway would be quick, but could not show that a lock comes free or that a commit happens once.
- The driver runs the client's real `run`, and hands each attempt's work back to the case. A loop in the suite would have tested itself.
- Clients draw their gateway at random, and the old tests patched that. Now the addresses are proxies that get their targets in the order in which they are first dialled.
- Each case is a process group, so it may pause or kill its driver, and leaves nothing behind. Cases that move megabytes have a cluster of their own, apart from leases of 2 s.

Forks, signals, dropped objects and the cancelling of a commit differ by language, and keep their own tests. So do the gateway's limits.

## What it found

| Client | Difference | Now |
|---|---|---|
| Python | A write past a limit ended the transaction at its next call | `put` refuses it, as in TypeScript |
| Python | A commit on a closed client was `CommitUnknown`, though never sent | `Invalid` |
| TypeScript | With one gateway, a first call began again after half the timeout, also while its answer was arriving | Only once a new connection works and the old one still has not taken it |
| TypeScript | A closed client was `Unavailable`, and a call that a rollback cut short `Invalid` | As in Python |

Nine bugs were then planted in the TypeScript client by a script, and each failed at least one case.
