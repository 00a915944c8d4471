# Snapshots at a time of day, and by name

## The problem

Reconciling "as of midnight" took a backup and a second cluster. Reads at an old timestamp already worked inside the history window. But users
have a time of day, and a timestamp counts the oracle's running time, which stands still in an outage and jumps at elections and restores.

## From a time to a timestamp

| Option | Why not |
|---|---|
| The client subtracts "so long ago" from a new timestamp | Wrong by up to 1 s for each election since, and by the whole of any outage |
| The meta group's timeline, which measures the window | It leaves out the time in which that group did not run, on purpose |
| Refuse unless the oracle has been steady since | A restart after midnight would make midnight unreadable |
| **The meta leader logs its wall clock beside its oracle** | The core now gets a wall clock, though nothing else may use it |

A reading is logged only when the last one mispredicts the oracle by over 1 ms, so a steady leader logs one. The simulator has no wall clock, so the
calendar has unit tests and one test on real processes.

## Keeping one

A named consumer keeps all history after its bookmark: for a day, that is every version of every seat. A named snapshot is a pin instead, which
keeps only the versions that it sees. It has a consumer's terms: a day by default, 30 at most, and the oldest go first when a disk is nearly full.

The first version let any pinned timestamp be named. But a coordinator also pins a timestamp that is too old already, so a name could be accepted
and never be readable. The leader now tracks which pins have been unbroken since the safe point passed them. The log says [which pins came too late](bugs/name-for-a-late-pin.md), so a new leader knows too.
