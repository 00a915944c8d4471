# Open: testing one follower's link fills a leader's narrow one

**Found by** `sick` seed 153004784, as a late election.

**How it showed.** A leader's link carried 64 kB/s, which was enough. It then lost a large packet to one follower, and still reached the other. The next leader took office 0.75 s after that loss.
The 1.3 s that was first reported counted from the fault, which lost nothing for 0.58 s.

**Cause.** When work is overdue, a node pads its messages to 9 kB, to learn whether the link loses large packets. That is 0.14 s of this link for each message, so the sound follower's messages waited too.
The leader was replaced 0.56 s after its first padding. In a story it stays instead, and a commit takes up to 1.2 s.

**Tried.** The server pads one message in 0.5 s on a connection, while the simulator's congested link charges for all. Charged as the server sends, the seed passes, but the story's commits still take 0.9 to 1.4 s. So the simulator stays as strict as it was.
Smaller padding [tests no jumbo frame](../starved-hot-row.md), and without any a leader that loses large packets stays in office. Both are worse than this.

**Test.** `a_congested_leader_serves_or_is_replaced_on_time_once_a_follower_loses_large_packets` is expected to fail. It replaces a test that ran the seed, which any change of the core could have shifted.
