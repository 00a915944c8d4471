# A paused reader kept a gateway's memory for reads

**Found by** an independent tester (a model), on real processes, soon after [that memory](../memory-for-reads.md) was introduced. No release has it.

A job with 12 scans was paused, at a gateway with `--memory-mib 256`. Other applications' scans failed as `overloaded` after 30 s, and a get of 100 KB took 29 s, for the job's whole lease.

**Cause.** A read kept its share while it waited for its application's echoes.

**Fix.** While another read waits for memory, one whose stream has sent no rows for 2 s fails as `overloaded`. Its transaction goes on, and its scan is closed. A reader that is only slow still keeps its share.

**Test.** The conformance case `a_reader_that_is_cut_off_keeps_no_memory_from_others`.
