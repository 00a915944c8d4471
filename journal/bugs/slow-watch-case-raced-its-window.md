# A conformance case raced its own history window

**How it showed.** `watches.a_slow_watch_without_a_name_keeps_the_history_after_its_cursor` failed once as `too_old`, at a load average of about 80. A variant that also paused the other gateway for 0.5 s failed once too.

**Cause, as far as it is known.** A watch without a name has no bookmark until it falls behind. The case killed its gateway just then, with `--history 1s`, so the failover had to end within about a second.
With the client's calls logged, a pause of 4 s in the other gateway gave the same error in 3 runs of 5, and the first call after it was refused. With `--history 8s`, 20 of 20 passed with pauses of up to 4 s.
That showed only on a cluster that had run for 9 s: on a new one, 5 of 5 passed. The two first failures had no such log, so their cause is inferred.

**Fix.** The case has a window of 8 s, and waits as long beyond it as before. It fails if the client never advances.
