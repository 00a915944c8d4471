# A detach that is refused as invalid can roll its transaction back

**Found by** comparing the manual with that of 0.2.0, which said that such a detach changes nothing.

**Cause.** A detach now [prepares the commit](../paid-holds.md), so it also finds that a counter would overflow. By then other shards may have prepared, which only a rollback undoes.
In 0.2.0 that detach succeeded, and the commit failed after the card had been charged. One that is too large keeps the locks that it took on written rows.

| Option | Why not, or why |
|---|---|
| Keep room for each delta with its lock | It changes how every share of a counter is granted and released |
| Take a prepare back | Late copies of it would need sequence numbers, and votes would have to be restored |
| A trial prepare first | One more round trip for every detach that adds |
| **Judge the delta with its lock, and keep nothing** | Chosen. A detach locks its added counters anyway. A plain `take` cannot overflow, so it is not asked again |

Others can still push the counter over between the lock and the prepare. That detach is rolled back, and fails as `unavailable`: the next try is refused cleanly.
The size is now judged before any lock, with room for what the locks will add.

**Test.** `a_detach_that_is_refused_as_invalid_changes_nothing`, and the story `p5_a_detach_that_would_overflow_changes_nothing`.
