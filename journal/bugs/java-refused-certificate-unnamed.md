# Java sometimes took a refused certificate for a passing failure

**Found by** the suite's `tls.mistakes_are_named`, once, on a busy machine. The error was transient, and did not name the folder.

**Cause.** The client dials once more to learn why a connection was closed. The gateway sends its alert and closes, so the probe's next write can fail. Java's TLS socket then closes itself, with the alert unread.

**Fix.** The socket beneath the probe hides a failed write, so the read that follows gives the alert.

**Test.** That case, which meets the race only by chance. Against a real gateway on busy cores, 8 and 8 of 400 probes missed the refusal before the fix, and 0 and 0 after it, alternately.

**Cost.** None.
