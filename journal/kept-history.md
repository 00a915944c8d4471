# History for consumers that are behind

## The problem

A cursor held no history. When one shard was down for longer than the history window, the other shards' safe point moved on, and a
consumer that had been connected all the time lost every order of the outage: 728 of 728 in one run. So did one that was away for 14
minutes, and an outbox whose last saved cursor was from the evening before. With the change below that run loses 0 of 727.

## Where the place is kept

These were weighed on paper, and only the last was built.

| Option | Outcome |
|---|---|
| Pin it like an old snapshot, in the meta leader's memory | A pin lapses after 6 s. A gateway's restart during an outage would cost the whole backlog, and a name needs something durable anyway |
| A row in the store | The safe point would depend on a shard, which may be the one that is down |
| A bookmark in the meta group's log | One mechanism for both. A consumer without a name writes one only while it is behind, so 200 current ones cost nothing |

**The window is measured back from the oldest bookmark**, instead of stopping the safe point at it. While everybody is current that is the same
safe point as before. It means that a bookmark need not be exact: a gateway is ahead of its reader by whatever is in the socket, and an
application saves its cursor a little after it has asked for more.

**Only the application acknowledges.** A gateway that moved a name on as it sent would lose the buffered commits of a reader that crashes and
comes back by name. So gRPC has a call for it, and Python makes that call when it is asked for more.

**A quiet night.** PostgreSQL's slots start from the later of the given and the confirmed place. Here that would silently skip commits
that an application had acknowledged by asking for more, but not saved. So a bookmark also says since when its range has had no commit, and only a
cursor inside that stretch jumps to its end. Any other goes on exactly, or is told that it is too old. This is why a name belongs to one range.

**A disk that fills** may be a follower's, on a node that leads nothing, so each node tells the meta leader itself. The leader halves the age of the history
that it keeps, every 10 s, down to the window. Dropping one consumer at a time would take too long with hundreds at the same place.

## Page boundaries

A third of fresh cursors were told `TooOld` beside large transactions. A page of writes had ended just after its last wanted commit, so the next
call named no commit, and "the lowest of no timestamps" was zero. The simulator had never seen it: its pages never filled, its clusters had no safe point,
and it excused every `TooOld`. A consumer now says how large a page is, and the seeds draw sizes down to one item. With the bug planted, seed 33 fails.

## What the seeds found in the new code

- **A primary's commits are not strictly rising.** A resumed hold commits at one timestamp with its resumer, and was listed after it although its id is lower.
  A batch of one then repeated for ever, and a page could have ended between the two. Pages now end one below the last timestamp.
- **A late acknowledgement undid a step back**, in about one seed of 3,000. A consumer reopened its name at an earlier cursor, a delayed message of its last run
  moved the bookmark forward again, and it later went on by name. An acknowledgement now carries the time of its sender's last answer, and any later opening voids it.
  My first fix spared an opening by name alone, and the seeds showed that to be a step back too. I first thought of a
  generation that each opening raises, but a late copy of an opening would then have shut out the live consumer for good.
- **A new meta leader accepted a bookmark below the safe point that the last had given out.** I had expected the shards' reports to be enough. The floor is now logged.
- **Every page of a catch-up took a new timestamp**, and so a new read ceiling. On disks that take 200 ms a consumer with small pages gained almost nothing on the present. A full page
  ends below an applied verdict, so it now needs neither.
- A meta leader that was suspended for an hour forgot every unnamed consumer as it woke.

Four other failures were the simulated consumer's own, such as going back to its bookmark more often than it acknowledged.

## A gateway that is cut off

Its keepalives went on, so a watch behind it looked idle for ever. The client cannot judge by the cursor alone: fetching one large transaction also leaves it still, and
moving to another gateway would begin that again. So the gateway says how long its own calls have gone unanswered. It cannot tell its own
cut from a shard's outage either, so it ends the stream only if it gets no timestamps. With a timeout of 3 s, a Python watch had the next commit 3.5 s after the cut.
