# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried. [Later seeds](seeds-that-fail.md) have a list of their own.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3602809 and 7400268 | A failover is late, in the first by 30 ms | [A congested leader](congested-failovers.md) | |
| `sick` 1487, at 6369ecf0 | A scan fails as `unavailable`, and the judge sees no cause | The only sound copy of its range was on a link of 4 kB/s. Why it gave up after 7.6 s of its 10 is not traced | |

That seed and `sick` 700565 also showed a lock call that "waited only for others that waited". Neither had a cycle: the holder's own call waited for such a copy, and ended within 80 ms of the congestion. The judge of cycles now knows that cause, as the judge of slow calls did. It excuses only a chain of waits that reaches that shard. At 6369ecf0 both seeds show a cycle without that excuse, and neither does with it.

`sick` 5300664 passes now, but [a rarer form of its bug](lease-on-a-clock-that-is-behind.md) remains, which another seed may find.
