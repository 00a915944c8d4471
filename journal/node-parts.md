# The node's parts, and one way to relay

## The problem

`Replica` had 29 fields and 156 methods in 16 files, any of which could change any field. When to stand for election was set in 13 places. There were eight ways to
relay a message, each added for one failed seed. A replica's state could also be away on a worker thread, which every part had to allow for.

## The steps

| Step | Lines | What it gave by itself |
|---|---|---|
| Stop lending state to workers | 168 added, 616 removed | A machine is called directly. More cores are used by more reactors. |
| Split `Replica`, and relay one way | 3,925 added, 3,044 removed, with the docs | `Replica` has 4 fields. Only `raft/` uses the `raft` crate, and only `Election` sets the time to stand. |

I expected the split to shrink the code, and it grew. The detours went, but each part now has imports, accessors and an interface where there was a shared field, and the
table of links is new.

`Election`, `Transfer`, `ReadIndex` and `Recovery` have private state and say what to do. `Consensus` does it, and tells the rest of the replica by a queue of actions. I considered
having execution compare its own idea of the role with Raft's in each round. That cannot miss a change, but it hides the order of a transfer: flush, stop, invite.

## Relaying

| Option | Verdict |
|---|---|
| Nodes tell each other whom they reach, and pick a route | Not built. Most pairs of nodes exchange nothing, so the table would be stale or need pings between all of them. |
| Send through helpers whenever a link is not known to work | Not built. Between shards most links are idle, so each watch would go three times, and each copy be answered three times. |
| Each node judges its own links by echoes, and copies through its group's other replicas while one is down | Built. Overdue watches and repeated questions to the oracle go that way at the least doubt. |

Relaying Raft's own messages is what removed most. A follower that is cut from its leader goes on following it, so it needs no protocol to learn the leader, the term or the
lease clock second hand. Probing an idle WAL went too, since a leader behind one cut link no longer depends on its own disk. Helpers are only the group's replicas. With any node
as a helper, a leader could keep its majority by a node whose failure no promise counts.

Forwarded lease heartbeats are still handed to the leader by the second follower. That is for safety and not for reach: "noted" is a promise, and a link takes 150 ms to be found down.

## What went wrong

- **The oracle waited 150 ms for a link to be found down**, where the old detour took 40 ms. Urgent messages now go round once an answer is 20 ms late.
- **A helper whose own link was down was not used.** In seed 112001690 a leader could send only to one follower and hear only the other. It kept its majority and reached one
  of them with nothing. A link that fails a round trip may still carry one direction.
- **Stories stopped reaching their cases**, since a single cut link no longer isolates anybody. The planted bugs showed it: 4 of the 26 in the node's code went uncaught. One went with the WAL probe,
  one got a new story, one a stricter story, and one had been made too mild when I refitted it.
- **An old outage came to light** in seed 81403616. A follower acknowledged new members before its record of them was durable, the map dropped the old replica, and all lost
  power. They restarted with that replica as a voter, and waited for its report for ever.

## Raft's and the codec's processor time

In a profile of `bench sale-night --rate 10000` on tmpfs, the reactors had 48% of the samples of nodes and load together. Of theirs, sorted by symbol, 3.5% were Raft's, 8.6% the codec's,
0.4% the transport's and 8.9% the rest of `node/`. The lock table and the kernel had half. So I changed one thing only, and did not measure it by itself: a follower sends one acknowledgement for each sync,
and no longer one for each WAL write. Commit indexes already ride on entries and heartbeats.

Idle ticks are not cut. An idle node with 12 shards on 32 cores used 2.4% of a core on 46b102b and 9.5% now, in one run each on a busy machine, because every reactor wakes 100 times a second. Ticking only at
heartbeats would save perhaps half of that and nothing under load, and would make each timer in the failover's sum up to 40 ms later.
