# `watch` ignored SIGTERM as a container's first process

**Found by** an independent check of the operator's tools.

**Cause.** The kernel gives the first process only the signals that it catches.

**Fix.** `watch` catches them on a task of its own, so that a reader which has stopped reading cannot delay the exit.

**Test.** `watch_catches_the_signal_that_ends_it`.

**Cost.** None.
