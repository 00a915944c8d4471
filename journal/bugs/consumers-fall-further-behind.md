# Consumers that were behind fell further behind

**Found by** arithmetic, when [pacing](../feed-speed.md#beside-the-checkout) was added. Reading a commit costs about a sixth of making it, and all consumers shared a quarter of a core for each busy reactor. So two never gained on one that was full.

**First fix.** They share half a core. That is enough for two, such as an outbox and a continuous backup. Three only keep up, and a node's eight threads do at most four cores' work.

**Tried, and undone: no pacing.** Six consumers that were 18 s behind caught up in 11 s, with it or without, at 2,300 checkouts a second. Then 64 tried, on a machine whose load average was over 100:

| | Runs | A bystander's longest wait | Its errors | The checkout's p99 | Leases lost |
|---|---|---|---|---|---|
| A quarter of a core | 2 | 0.6–0.7 s | 0 | 0.5 s, in one | 0 |
| No pacing | 3 | 2.9–5.8 s | 7–35 | 1.5–2.0 s | 0 |

They gained in neither, and both had 4 to 18 elections. So a low priority alone does not protect the checkouts, which come first.

A share for each connection would have the same fault, and all of a gateway's consumers have one connection.

**Fix.** The share follows the result. Each second it grows by half if the last consumer has read under 1.25 s of commits, and the threads have waited for a core for under a quarter of the time that they worked.
It halves when they wait longer, and otherwise shrinks by a tenth. It stays between half a core and eight. So one or two consumers are paced as before, and 64 get only what is idle.
A share that always took the idle cores would have undone what pacing gains beside one consumer. On a machine with no idle core, three consumers still only keep up, since checkouts come first.
This is tested on a model of the threads alone. The machine that I had was never idle.

**Cost.** Consumers that catch up can take twice the processor time from a busy node.

**Why the tests missed it.** They had one consumer.

**Tests.** `two_consumers_that_are_behind_gain_on_a_reactor_that_is_full`. The same for four, and `many_consumers_take_only_the_cores_that_are_spare`.
