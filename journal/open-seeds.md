# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3602809 | A failover takes 0.73 s | [A congested leader](congested-failovers.md) | |

`sick` 5300664 passes now, but [a rarer form of its bug](lease-on-a-clock-that-is-behind.md) remains, which another seed may find.
