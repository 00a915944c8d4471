# Consumers that were behind fell further behind

**Found by** arithmetic, when [pacing](../feed-speed.md#beside-the-checkout) was added. Reading a commit costs about a sixth of making it, and all consumers shared a quarter of a core for each busy reactor. So two never gained on one that was full.
The threads also slept to pay, so a node's eight could never do more than two cores' work.

**Fix.** The pacing is gone. The threads still have half the priority of a reactor, and a reactor holds at most 128 of their pages.

| Not chosen | Why |
|---|---|
| A share for each connection | All of a gateway's consumers have one, and the sleeping threads would still be the limit |
| A wait in proportion to the time that a page covers | It needs timers in the reactor, and a page that is read is not always used whole |

**Cost.** In the earlier comparison the checkout's p99 grew 1.7 and 1.9 times beside a consumer that caught up, against 1.55 and 1.2 with pacing.

**Why the tests missed it.** They had one consumer.

**Test.** `two_consumers_that_are_behind_gain_on_a_reactor_that_is_full`. It used to check the pacer's sums. It now has a real thread read pages beside many commits, and counts how often that sleeps.
