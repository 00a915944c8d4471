# Where the manual promises less than that of 0.2.0

Found by comparing the two, promise by promise. The arguments are on paper. The README's known issues have the open bugs, and [no-fix.md](no-fix.md) the limits of disks and clocks.

## No design can keep both

| 0.2.0 said | Now | Why |
|---|---|---|
| A slow consumer costs the nodes nothing | Its history is [kept](kept-history.md) | A consumer that is behind by more than the window can go on without a gap only if somebody still has those commits. |
| An open snapshot stays readable | Through a silence of 10 min, if it has no lease | A silent reader may be dead, and then its history must go at some time, or deleted rows never free their space. |
| Leases expire only if all replicas restart | Two boots can [cost one round trip](bugs/late-first-reading.md) | Those two know the clock only within a round trip to the third. The earlier end of that range could let a zombie commit. |
| `skip_locked` never waits | It may [ask a holder's primary](bugs/committed-holder.md) for 0.25 s | The row's shard cannot know of a commit that only the primary has. Without asking, it calls a free row held. |
| Exactly one resumer wins | One at a time, and one commits | If a resumer's death ended the hold, a [paid seat](paid-holds.md) would go with time left. |
| An unanswered detach never commits | A resumer's may take effect, under `next_handle` | Nobody can undo it without an answer, short of ending the paid hold. |
| A wrong setup is never transient in Python | Only if [all gateways](bugs/python-one-bad-gateway.md) have one | Otherwise the next attempt can succeed at another. |

## Chosen, and not forced

| 0.2.0 said | Now | Shown by |
|---|---|---|
| A commit takes at most two durable rounds, unless its rows are being read | Three, if it must [first lock rows on several shards](bugs/commit-deadlocks.md). Before, it could deadlock with a single call. | The story `a_counter_adds_no_round_to_a_checkout` |
| A wait ends at `lock_wait` | It ends at once if [the line's pace](waiting-lines.md) says that it would time out. If the line then speeds up, that was too soon. | The tests of `shard/tests/lines.rs` |
| Every call after a detach fails, and Python's `rollback()` never does | A first owner's `rollback()` does nothing, as it did then | |

An [invalid detach](bugs/invalid-detach-rolls-back.md) and a [late `Unexpected`](bugs/lock-if-waited.md) are open bugs.

Two conditions that look new narrow nothing. 0.2.0 had no names for consumers, of which limited certificates now get [a share](bugs/consumer-quota.md). And it promised no call to outlast a cut,
for which Python now [needs Linux 6.15](bugs/python-call-in-a-cut.md) at the gateway. What it promised of leases in a cut holds on any kernel that it did then.
