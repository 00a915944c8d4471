# A leader that no map could reach stayed in office

**The problem.** In `sick` seed 2006065, a leader's links lost packets of over 500 bytes, and another shard was split. The map's delta was larger than that, so the leader never learned of the split.
It refused the calls that named the new layout, for 1.9 s. The lost maps jammed the connections that answer its heartbeats, but its small entries still committed, so it stayed.
Links are tested only when work is lost, and a map is not work. Seed 2009825 was the same.

## Options

| Option | Verdict |
|---|---|
| Transfer the group to a follower with a newer map | A transferee must answer heartbeats, and those answers are behind the lost maps |
| Count only answers to heartbeats | Not measured on full links then. It is [built since](../one-owner-of-health.md#small-entries-kept-a-leader) |
| Test the links whenever a peer shows a newer epoch | That happens at each change of the map, and narrow links would pay for it |
| Test them when a call names a split that the map lacks | Chosen. A stalled mend does the same |

The leader sends 9 kB of work to each follower, at most twice a second. A sound link carries it. The other kind is found as usual, and an election follows.
In that seed the shard has a new leader 0.42 s after the first refusal. The other options were not built.

A call pays one comparison. The story is `a_leader_that_no_map_can_reach_is_replaced`.
