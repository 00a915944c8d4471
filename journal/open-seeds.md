# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3602809 | A failover takes 0.73 s | [A congested leader](congested-failovers.md) | |
| `sick` 5300664, on b7e674b | A lease of 3 s ends after 1.4 s | The leader opened it just after a suspend of 3.1 s that its clock had not counted, and the clock then caught up. [The promises](../docs/promises.md) exclude such a pause, but the checker does not here | |
