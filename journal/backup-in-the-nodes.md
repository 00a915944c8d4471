# Reading a backup's rows in the nodes

## The problem

A backup should take 100 MB/s from each node, and raise the checkout's p99 by at most half. One process scanned all shards, and at 30,000 checkouts a second the p99 went from 12–24 ms to 110.

## The options

One node with 3.5 GB in rows of about 330 bytes, and MinIO, on 7 cores of a busy machine. Each is one run.

| Option | MB/s without a limit | The reactors' seconds for each GB |
|---|---|---|
| The command scans, as before | 190 | 3.6 |
| A job in the node scans as a client, compresses and uploads | 188 | 3.3 |
| **The job reads the tables itself.** Chosen | 507 | 0.1 |
| The same for a file, returning parts of 2 MB to the command | 400 | 0.7 |

I had expected scans to do, since they run in slices of 0.2 ms. But at 128 MiB/s they take 44% of a reactor. On a node whose one reactor was nearly full, the p99 went from 351–379 ms to 639–988.

Reading the tables needed no new message. A scan for no rows waits for every writer that may commit below the snapshot, and its reply names the term. If the same leader has no such write outside its store,
one flush puts the snapshot into tables. In every other case, and at damage, the job scans. That flush makes a node with 1,024 tiny shards take 18–42 s.
`chaos` compares each base with the one before it and the feed's commits. It failed at once while the feed still lacked ttls.

[Earlier figures](earlier-figures.md#backups) has the result. Beside backups to a file the p99 was measured only on the busy machine: 35 ms against 21, and 21 against 15 and 42.

## Not kept: pacing a consumer that catches up

I gave the feed's threads a quarter of a core for each reactor that serves over 200 commits a second, by sleeping after each page for four times its processor time. The comparison on an idle machine was cut off
before that case, so there is no figure, and it was left out.
