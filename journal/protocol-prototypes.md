# Prototypes that remove work from the protocol

Each was measured on 0.4.1 (e618036d), on six cores of a busy machine, where a gain under 5% cannot be seen. Every timed run passed its audit. The patches are in [patches/](patches), and [roofline.md](roofline.md) has the counts that prompted them.
None saved CPU, and none is in the product. A "vote" here is what the code now calls an implicit prepare, and a "repair" an unsafe recovery.

Each applies to e618036d alone. None has a format gate. Only their merge was built, with one switch on at a time.

## Late start

[`late-start.patch`](patches/late-start.patch), with `LH_LATE_START=1`; 2 is always late.

While the oracle is slow (8 ms), a first grant is answered with the highest timestamp that the shard knows. The first unlocked read then fetches a fresh one, and has the primary confirm it.

Nine nodes, two shards, 1,500/s. One meta follower is killed, and the other is stopped and continued in turn, as by 85% steal. Base and variant ran side by side. Checkouts' p50 / p99 in ms:

| Follower stopped / running | Base | Variant | Seat maps' p50, either |
|---|---|---|---|
| Never stopped | 4.6 / 10 | 4.7 / 11 (draft) | 2.5 |
| 25 / 5 ms, **and the other follower is alive** | 4.6 / 10 | | 2.3 |
| 25 / 5 ms, draft that is always late | 15 / 31, 15 / 30, 16 / 31 | 3.1 / 7, 3.0 / 6, 3.3 / 8 | 13 |
| 25 / 5 ms, **the patch**, on a busier host | 33 / 88, 21 / 40, 21 / 43 | 13 / 48, 6.1 / 15, 6.9 / 16 | 16-24 |
| 70 / 12 ms, the patch, one run | 49 / 108 | 8.8 / 49 | 35 |
| 70 / 12 ms, the draft, one run | 44 / 103 | 4.3 / 43; 3.2 / 8 if commits skip the wait below | 34 |

So [fleet-6](fleet-6.md)'s guess is a real mechanism. That it caused that night's refusals is still not shown: nothing was refused at my rate.
Seat maps stay late, and past about 30 ms commits also wait, for the promise on the order of commits. So give meta nodes machines that are not starved, too.

CPU with one replica a node, always late: 410, 414, 396 µs against 424, 415, 427, and the client 153-154 against 149-150.

**Safety.**
- P1, P2, P5, P6: verdicts, leases and the commit timestamp are untouched.
- P3: granted rows are the newest, so they include every acknowledged commit. They do not change up to the late timestamp, which is at most `max_read_ts` and under the logged ceiling. The existing `covered` and confirm rules make several shards agree.
  Any other read first gets a fresh timestamp, and the primary's confirmation shows that the locks still stood then.
- P3's wording must change: the start timestamp includes earlier commits *from the first unlocked read on*. The patch relaxes the judge in just that way.
- P4: no change. Waiters still wait for the oracle before they queue.

**Evidence.** 2,100 seeds of nine shapes, always late: none failed. 500 adaptive: one (`small` 41) with the "damaged" message that [seeds-under-stricter-judges.md](seeds-under-stricter-judges.md) lists, not traced.
My draft lacked the confirmation, and the simulator found wrong reads in 4 of 300 seeds.

**Not done.** An unlocked write can conflict with a commit that was acknowledged just before the transaction began. It should then stamp and try again. A second lock call stamps needlessly. A late transaction that reads pays an oracle trip and a durable round.

**Draw:** a late and a fresh grant in one call; a lock lost before the first read; the stamp beside a release, a split, an election or a deposed leader; the oracle away for over 3 s; an unlocked write of a key that was just committed.
**Touches:** serializable (stamps before reading), holds (a detach saves the old timestamp), counters (`take`), prelocks, `start_ts()`. Not splits or the feed.

## Only a value's changed bytes

[`value-patch.patch`](patches/value-patch.patch), with `LH_VALUE_PATCH=1`.

A carried value leaves out the head and tail that it shares with the locked row. The row's leader rebuilds it, and logs it whole. For the mix, from one counted run each:

| Bytes | Base | Patch |
|---|---|---|
| Entries | 1,425 | 1,112 (-22%) |
| Checkpoints | 442 | 144 |
| Client sends | 1,529 | 899 (-41%) |
| Between nodes | 3,171 | 2,545 |
| WAL, flush and checkpoints, without padding or compaction | 7,890 | 6,660 (-16%) |

CPU is unchanged. [store-costs.md](store-costs.md) says that the disk binds from 55,000/s, which I could not reach. The bench changes 8 bytes of 500, so encrypted or compressed values would gain nothing.

**Safety (argued, not simulated).** The base cannot change while the vote stands, and the vote stands until the verdict is applied, so P2 and P3 hold. P4-P6 are untouched. Name the base's version in the patch, and never apply it to another.
P1 is subtler: the primary alone no longer has the whole value. If the row's shard loses the base (accept-risk, a hole), the value cannot be salvaged as it is today, and must fail as `damaged`.
The prototype uses a magic prefix, and handles neither couriers nor repairs.
**Draw:** an election between grant and resolve; a resolve that comes twice, or after a later commit; a split that moves the key; a courier; a hole under the base.
**Touches:** splits (`needed_by`), repair, couriers. Not holds, counters or serializable commits, which prewrite, nor the feed, which reads rows.

## Quick votes

[`quick-vote.patch`](patches/quick-vote.patch), with `LH_QUICK_VOTE=2` only after meeting a holder; 1 is always.

The unlocked key's leader votes from memory, logs that later, and the commit carries the value. **The primary's record still decides alone, and has all the values.**
A new leader first *fences*: each primary logs that it refuses earlier terms' quick votes, and hands over what it carries. A refused commit prewrites.

`payment` on the disk, runs of 4-5 s in turn. Commits a second, then p99 in ms. The rows of 48 and 128 clients are from before the fence was added.

| Clients | Base | Quick vote | Base with `--lock-receipt` |
|---|---|---|---|
| 48 (always) | 6,842, 6,642, 8,754; 13-19 | 9,686, 7,026, 9,014; 11-16 | 10,851, 6,956, 10,405 |
| 96 | 4,340, 8,360, 9,647; 124-275 | 7,655, 10,732, 10,214; 43-76 | 12,906, 11,073, 11,077 |
| 128 | 6,571, 7,373, 7,803; 233-310 | 10,982, 11,610, 9,112; 115-152 | 8,956, 12,149, 12,116 |
| 160 | 9,733, 7,836, 8,281; 310-440 | 10,691, 12,514, 11,150; 179-197 | 8,668, 14,572, 11,708 |

It won all nine pairs from 96 clients up, by 1.06 to 1.76 times, with a median of **1.35**. Always on at 128 it did 10,066, 11,208 and 8,722. Where networks dominate, a handoff goes from 4 round trips to 3 (arithmetic: this kernel has no netem).
Do not use it always: the mix's log grows by 20%. A fence took 5-54 ms after a kill.

**The price.** A new leader cannot say "absent" until every primary that may have used its votes answers. No design avoids that, since only they know. My fence asks all shards and holds back everything,
and **broke P4's judge in 52 of 2,100 seeds** (27 of 200 `rebooting`; base 0). I take those for this coupling, and did not trace them. A real one must be narrower:
- Log an *enrolment* for each primary, only while it has short holders with a queue, and fence only those.
- Hold back only "absent" for untagged keys, untagged scans, the feed's fetch and `Delivery` answers.
- Relay the fence by couriers.

Even so, a crash at one shard while an enrolled primary lacks a majority stops inserts on the first. Only shards that *lack* a majority may be unavailable, so it was not built.

**Safety.**
- P1: the value is durable with the verdict, and is dropped only after a fenced leader has logged it.
- P2: a commit lies before the fence in the primary's log, and is handed over, or after it, and is refused. No rival gets the key before the fence ends.
- P3: the floor is above the voter's reads. A deposed leader has its own votes in memory, and its successor waits.
- P4: gains the assumption above, for absent untagged keys. P5: the application never saw this lock. P6: untouched.

**Evidence.** `quick-vote-model.py` has enrolment, and tries every interleaving: it holds in 4.4 million states (2 transactions, 1 election) and 368,096 (1 and 3). Two and two did not finish. It catches all 8 planted bugs.
In the simulator no seed of 2,100 broke P1-P3. One (`splitting` 65) had the "damaged" message. The fence is not written for splits or holes.
**Today's seeds did not notice a missing fence** (900 seeds; the one failure, `small` 152, was the "damaged" message), nor did two real kills. With a fresh key in each commit (`LH_SIM_RECEIPTS`, in the patch), 6 of 200 did. That draw is worth adding in any case.

**Draw:** a deposed leader that votes after its successor's fence; two inserts of one key across an election; a second election during the fence; an enrolment that is lost; an un-enrolment before the fence; `Delivery` or a read during it;
a durable and a quick vote on one shard; a split between vote and commit; a primary that is cut apart or abandoned.
**Touches:** the feed, backups, serializable checks of absent rows, counters on absent rows and bulk loads (all wait for the fence); splits; `abandon-shard`. Resumers and serializable commits must not use it.

## The rest

| Idea | Result |
|---|---|
| Pass a hot row on before its verdict is durable (`early-grant.patch`) | 8,359, 10,282, 11,856 at 128 clients; with quick votes 12,352, 15,320, 15,092 (twice base, p99 24-31 ms). **Unsafe:** an election can take back the value that the next holder saw. 142 of 300 seeds fail, nearly all on exclusion |
| Verdicts from primaries, in batches of 10 ms (`push-verdicts.patch`) | Client messages fall by 1.4, but its packets only from 2.06 to 2.01: resolves already ride along. On 60 shards it would add packets |
| Followers without the lock table (not built) | All their applying is 10 µs, and the table perhaps 6 of that (4%). They need it to take over at once |
| The program's code on huge pages | Nothing |

CPU of each by itself, three runs in turn. The late row is the draft.

| | Sale night at 18,000/s: nodes; client | `checkout`, 1,024 clients, commits a second |
|---|---|---|
| Base | 155, 139, 162; 83, 83, 80 | 37,538, 37,758, 34,994 |
| Late start | 159, 150, 150; 85, 86, 83 | 39,846, 37,031, 30,262 |
| Value patch | 167, 157, 151; 83, 84, 85 | |
| Quick vote, always | 156, 156, 155; 86, 87, 86 | 38,682, 35,931, 34,255 |
| Pushed verdicts | 163, 157, 137; 81, 81, 84 | 36,733, 32,590, 35,908 |
| Huge pages | | 37,608, 34,198, 34,825 |

The draft of late start did 9,072, 8,748 and 5,598 payments at 128 clients. The first four variants also each passed one night of 35 s with cuts, the hot sale and a killed node, with none refused.
