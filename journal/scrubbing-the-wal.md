# Scrubbing the WAL

**Problem.** A scrub read only the stores. A quiet shard's recent rows are in the WAL alone, and one bad bit there costs a node all its replicas at the next start.
With a bit flipped in a different entry on each of three running nodes, `scrub` said that no damage was left, and a restart lost every row.

| Option | Why not |
|---|---|
| Each pass takes checkpoints, and reads nothing | The WAL keeps older entries for absent peers, and a start reads all of those. Dropping them daily would cost snapshots, and the damage would never be reported. |
| Let a start skip damage below the checkpoints | A bad record may have held a vote or a truncation, and nothing says which. |
| Copy the sound entries forward, and drop only the bad | It keeps more log, but a log cannot have a gap, so all before the bad entry goes anyway. |
| Read the needed segments, and retire a damaged one with all before it | Chosen. Every segment begins with the node's and the replicas' records, so leaving one needs no new format. |

The segment that is being written is checked up to the last record that was durable when the pass began. So a damaged last record counts as damage here, though a start takes it for a torn write.
The recycler used to end the node if entries that it was copying forward were damaged. It now retires that segment too.

**Cost to the checkout.** No message or entry. Each replica asks the disk once a heartbeat whether it must trim. The daily pass reads 8 MiB a second, and stands back while syncs are slow.
