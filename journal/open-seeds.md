# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3602809 | A failover takes 0.73 s | [A congested leader](congested-failovers.md) | |
