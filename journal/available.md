# What is left of a counter, and baskets that shrink

## The problem

A ticketing service could not show how many standing tickets were left. A read ignores reservations, so it probed with `take`. A basket that went from eight tickets to two kept all eight until it ended.
The manual's recipe for "four tickets a buyer" was to lock a key and count. With holds, that lock blocks the second basket if it is kept, and oversells if it is not.

## `available`

| Option | Verdict |
|---|---|
| A read at a timestamp, less the reservations | Reservations have no history, so the two would be of different moments. A commit in between counts twice or not at all |
| A row that the shard keeps current | Every take and lapse would write a version, in every checkout |
| Ask the shard what a take would get | Chosen. It logs nothing, and shares the take's arithmetic |

It needs the oracle only while a credit or a put is in doubt, and then waits as a take does. An answer of zero has the shard ask about the reservations, as a refused take does, since nobody who sees "sold out" will try.
It does not wait for a lock, where a take would. A page that polls must not hang behind a basket.

## The net debit

A first detach shrinks its own share as it prepares, since it can then only detach or roll back. A resumer prepares a share of its own, which replaces its hold's with the verdict that it has detached. A stand-in for a collected verdict keeps the larger.

The saved state also says how much is reserved, so that a resumer can take without asking. My first sketch changed only the shard, and a resumer would have taken the six freed tickets for its own. So the coordinator lowers both together, and says so in its request.

| Who knows that a share replaces the hold's | Verdict |
|---|---|
| The leader, by the cluster's format at the verdict | No new field. But a share that an old build prepared would replace the hold's after `finalize`, and lose its reservation |
| A flag in the share | Chosen. Every replica decides alike, and splits and checkpoints carry it for free |

The counter's shard may hear of that verdict after the application has. So a take that is short, and `available`, first ask the primary of each resumer that would free some, for up to 0.25 s. A take that has enough waits for nothing.

## A first detach that publishes, in the clients

Others can find and buy such a hold, so its caller must not roll it back for want of an answer. I first planned a new case of `Finish` that only asks. It could say nothing that `find_hold` does not, so a client now just cancels its stream and reports `unknown`.
The gateway must not say `expired` either, when it loses the application during that call.

Rust's `run` reported `detached` in place of `unknown`, which hid the token. My first fix looked at the error's cause, which only transient errors have. The test for it showed that.

## What `available` costs

As much as a read, however many baskets share the counter. These are from `published_baskets available`, with three nodes on one core of a busy machine, 500 calls at once, and three runs of 50,000.

| Baskets | Nodes' CPU for `available` | For a `get` of the same row |
|---|---|---|
| None | 9, 9, 8 µs | 9, 7, 7 µs |
| 1,000 | 9, 10, 8 µs | 10, 10, 8 µs |
| 30,000 | 8, 9, 9 µs | 7, 8, 8 µs |

An answer of zero, which asks about the reservations, was not measured.

## Checks

In `chaos`, two baskets grow and shrink on a stock of their own while a page polls it. The checker bounds each answer by what the baskets can have had during the call.
It demands a resumer's net debit at once if the call took under 0.2 s, since a shard asks the primary for longer than that. Seven runs of 60–90 s under faults judged 13,897 answers, of which 5,399 had only one right value, and none was wrong.

The shape `resizing` judges each `available` from both sides. Its first 1,000 seeds judged 195,000, of which 16,000 were beside a hold and had only one right answer, and none failed.
Ten planted bugs are caught by stories or a unit test. The seeds at first caught only six. The judge excused any transaction that had added to a counter, and counted detaches that never took effect. With neither excuse they catch nine in 35 seeds. They draw no stand-in beside a live hold.

The tutorial's code ran for 150 s in 36 threads, on three nodes and two gateways, through 16 kills of nodes, 15 of gateways and 19 of applications.
It filled 10,642 baskets. Another 12 were `unknown` at the detach, and not found. No seat went from sold to free without a refund, or into a second basket. At the end the map, the orders, the counter and `available` agreed.
