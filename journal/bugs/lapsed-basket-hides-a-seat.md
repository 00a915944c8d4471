# A free seat was passed over after a basket had lapsed

**Found by** an independent tester, which is a model, on real processes.

**How it showed.** A buyer read a seat as free. Another basket published it, and lapsed. `lock_first` and `skip_locked` then passed over the seat, and `lock_if` failed as `conflict`, unless it also named a key that she had not read.

**Cause.** A call whose keys had all been read was sent as pinned, since a newer version would probably fail its [refresh](../refresh.md). That goes by versions, and the refresh by values. Published rows made the difference common.

**Fix.** No call is pinned for that any more. The shortcut was there so that the losers of a hot row leave its line together, with no grant each. For that, `lock` now sends a digest of what it has read, and the shard refuses a row that differs.

Sending the value as an expectation would have needed no new format. But a lock takes a published row for absent, so a buyer who had read "held" would have been refused where she should wait.

**Cost.** A call that chooses among keys takes one that has changed, and gives it back when the refresh fails: three more round trips, where it used to pass over it at once. Until `finalize`, so does each loser of a hot row that has read it.
If anything else that the buyer has read is out of date, her snapshot still cannot move, and she passes over the seat as the manual says.

**Tests.** The story `a_lapsed_basket_hides_no_free_seat`. The seeds' judge took any version for a cause, and now asks for another value. The seeds and `chaos` draw such a buyer.
