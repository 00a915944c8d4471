# A lease that ended during a move

One `sick` seed in 5,000 expired a live lease of 2 s. Its coordinator reached one replica, which then moved. It heard of the newer map, but that one
request was lost. The next word came 45 ms later, inside the 200 ms between requests, and was dropped. The map came with the following heartbeat's
refusal, and the newcomer got its first heartbeat one more interval later, 21 ms too late.

| Option | Outcome |
|---|---|
| The node that has lost its replica relays heartbeats | Not built. It may not reach the leader, and can note nothing. |
| Repeat the request after 200 ms unless a map has come | Chosen. The highest rate of requests is unchanged. |
| Repeat an unanswered heartbeat when a map lists a new replica | Chosen too. It saves up to one interval in every such move. |

The story for this still failed with both, and showed a third loss. A heartbeat whose reading was stale is repeated at once, but that went to the leader,
even if the answer had come through a follower because the leader was out of reach. It now goes to the node that answered.
