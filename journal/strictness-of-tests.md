# A second reader's check of changed tests

**The problem.** Reviewers found that some tests had been loosened during this round. I, a model that wrote none of them, compared each with its earlier versions.

## Mended

| Test | How it was weaker | Now |
|---|---|---|
| The lock timeouts of `client_locks.rs` and `conformance/cases/transactions.py` | A client that always took 0.2 s longer and named no holder would have passed | Each makes twenty calls. Every one must name the holder or have used up its 0.2 s, and at least one must name it. A busy machine allows no more, and twelve stories require it of a single call. |
| `router/demand.rs` | It gave a new rate 250 ticks instead of 50, because a moving average still had a third of the old one | 50 again. The code takes the mean of the last ten counts. |
| `a_named_snapshot_keeps_no_key_of_a_row_that_it_never_had` | It polled for 30 s for the key to go | It first waits out the client's own pin. The key must be gone once the next deleted row's value is. Its own value is too early a mark, since the log holds the deletion too. |
| Python's saved cursor | `keep` went from 3 s to 8 s, but the test still ended once the place had moved by 3 s | The place must move by a whole `keep`. I left the 8 s, since a stall that is longer than `keep` rightly loses a consumer. |
| Two stories of full disks | `use up` is what `exhaust` had been, so they were as strict. But neither covered the new `exhaust`. | Each also runs with it. The only difference is that a deletion commits. |

## As strict as before

| Test | Why |
|---|---|
| `a_snapshot_that_an_unsafe_recovery_has_ended_is_not_listed_as_kept` | 6d10581e had already put assertions back. It has all of 0.4.0's. Those that `find` and `keep` fail came with a [fix that was undone](bugs/dead-names-listed.md), and a restore needs both calls. It requires instead that every such name is listed as lost and stays unreadable. |
| The draws of `filling` | Half are still `Full`. The other half is divided between the two kinds of exhausted disk, and the judge excuses less. |
| `an_operator_cannot_vouch_for_a_disk_that_is_known_to_be_old` | It keeps both assertions, and adds that `--intact` alone begins nothing |
| `a_resume_that_waits_for_memory_keeps_a_hold_whose_time_runs_out` | The old case is unchanged. It no longer stands aside, and the new one does. |
| The script `restore-ends-history`, by reading | A resumer must read the new price, as promised. The open snapshot and the live hold must still read the old one. |
| The script `full-node-blocks-drain`, by reading | It kills the node that used to exit, and still needs restarts and a drain within 60 s |

## The round's first list of weak tests

These are mended: the four planted bugs have tests on record, both `sick` seeds run, a slow resume has no excuse, `traces.py` has one try, the TLS case has none to spare, and `raft_nodes` keeps its log.

These are not:

- `listing` still always has packed rows. Nobody has traced its seed 25 without them.
- `a_hot_row_goes_on_after_a_burst_and_a_change_of_leader` still has one seed. What others show is a [known issue](bugs/notes-fill-a-narrow-link.md) with its own test.
- I found no record of why `lagging-watcher-on-a-counter` and `refill-restart-fills-disk` failed on busy cores.

I did not check whether each known issue's test shows its whole row.

## Retries

I searched for loops over attempts, and found no test that passes on any of several tries of its claim. Some repeat a call after a transient error, as an application must.
One such repeat had hidden [a bug](bugs/python-question-in-a-cut.md), which now has cases without it.
