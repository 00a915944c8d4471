# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3602809 and 7400268 | A failover is late, in the first by 30 ms | [A congested leader](congested-failovers.md) | |

`sick` 5300664 passes now, but [a rarer form of its bug](lease-on-a-clock-that-is-behind.md) remains, which another seed may find.
