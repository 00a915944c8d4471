# Journal

Each entry is one design decision: the problem, the options with their numbers, the wrong guesses, and why one was chosen.
An entry describes the code as it was then. The [manual](../README.md#manual) describes it as it is.

[bugs/](bugs) has a report on each bug, with its cause, its fix and its test. The open ones are the [known issues](../docs/known-issues.md).
[patches/](patches) has the code of options that lost.

## Transactions and timestamps

- [timestamps](timestamps.md): A transaction takes one timestamp, which its primary fetches while it grants the first lock.
- [votes](votes.md): A lock's grant counts as a prepare, so a checkout commits in one round.
- [commit-order](commit-order.md): The primary and the client's last commit keep commits in order.
- [oracle-round-trips](oracle-round-trips.md): A timestamp costs one round trip to the oracle.
- [oracle-safety](oracle-safety.md): No shard accepts a timestamp that the oracle has not issued.
- [read-ceiling](read-ceiling.md): A leader answers reads below a logged ceiling without asking its followers.
- [refresh](refresh.md): The client reads its rows again, so that a lock can move the start timestamp.
- [guard-keys](guard-keys.md): A lock shows what its earlier holders committed, even if they did not write the key.
- [serializable](serializable.md): Serializable transactions check their reads at the commit.
- [counters](counters.md): Counters take concurrent changes and reservations, without a queue.
- [available](available.md): What is left of a counter, and baskets that shrink.
- [rows-with-a-ttl](rows-with-a-ttl.md): Rows with a ttl wait in a queue, and are deleted by ordinary commits.
- [reverse-scans](reverse-scans.md): Forward and reverse scans share one piece of code.
- [old-snapshots](old-snapshots.md): An old snapshot keeps only the versions that it can see.
- [snapshots-of-the-past](snapshots-of-the-past.md): Snapshots at a time of day, and by name.
- [undated-commits](undated-commits.md): A time of day is refused if it would show a commit that was made without the oracle.

## Locks and leases

- [waiting-lines](waiting-lines.md): A waiter for several seats may be passed a bounded number of times.
- [lock-order](lock-order.md): The order in which a call locks its shards, and which becomes the primary.
- [deadlocks](deadlocks.md): Probes between shards find a deadlock as it forms.
- [baskets](baskets.md): The shard picks the first free group of keys.
- [lock-table](lock-table.md): The lock table is copied on write, so no step grows with its size.
- [stray-locks](stray-locks.md): A leader remembers recent rollbacks, so that a late request leaves no lock.
- [starved-hot-row](starved-hot-row.md): What a full wait queue refuses, so that a hot row survives a burst.
- [lease-clock](lease-clock.md): Each shard has a lease clock that outlasts elections and restarts.
- [noted-heartbeats](noted-heartbeats.md): Every replica buffers heartbeats until a leader has logged them.
- [one-batch-of-notes](one-batch-of-notes.md): A replica hands its notes to one peer, a confirmed batch at a time, and its leader knows how far it has got.
- [lease-signal](lease-signal.md): A gateway keeps locks for as long as it has told the application that they are good.
- [asking-a-primary](asking-a-primary.md): When a shard asks a primary about a lock's holder.
- [shards-cut-apart](shards-cut-apart.md): Clients relay verdicts between shards that cannot reach each other.
- [batched-errands](batched-errands.md): One scheduler sends those relayed requests in batches.

## Holds

- [holds](holds.md): A transaction can be detached, listed and aborted.
- [paid-holds](paid-holds.md): A resumer is a transaction of its own, so its failure leaves the hold.
- [resumer-snapshot](resumer-snapshot.md): A resumer reads a new snapshot.
- [extending-a-hold](extending-a-hold.md): Extending a hold moves its end forward, under the same handle.
- [a-million-holds](a-million-holds.md): What a million idle holds may cost.
- [sealed-reads](sealed-reads.md): A hold's reads are encrypted under its handle.
- [outlined-scans](outlined-scans.md): A hold that can be found has no seal, and keeps outlines of its scans.
- [published-rows](published-rows.md): A hold publishes rows for as long as it has their keys.

## Replication and elections

- [driving-raft](driving-raft.md): The Raft library matches logs and counts votes, and the node keeps the timers.
- [leaders-decide](leaders-decide.md): The log holds effects, not commands.
- [killed-node](killed-node.md): A dedicated connection tells peers at once that a process has died.
- [changes-of-leader-under-load](changes-of-leader-under-load.md): A leader names its successor early, so that clients can connect first.
- [piled-leaders](piled-leaders.md): A saturated leader hands groups back even to a suspect node.
- [handing-back](handing-back.md): A returning replica leads again only once it applies commits promptly.
- [sick-nodes](sick-nodes.md): A node counts as slow by measures that load does not change.
- [congested-links](congested-links.md): A follower replaces a congested leader after proving its own link.
- [one-owner-of-health](one-owner-of-health.md): One module judges a node's health and picks a successor.
- [steal-time](steal-time.md): A leader steps down if its host keeps taking its processor time.
- [cost-of-the-fixes](cost-of-the-fixes.md): The fixes since 0.5.0, timed against it.
- [no-zone-commits-alone](no-zone-commits-alone.md): A lost zone's replicas stay missing until an operator gives the zone up.
- [revocation-by-lookup](revocation-by-lookup.md): A verified certificate is looked up in all the lists that the process has seen.
- [regions](regions.md): The operator lists the zones that should lead, and distance is no slowness.
- [one-ranking](one-ranking.md): One measure and one ranking choose every leader, in place of the earlier rules for slow nodes.
- [leaders-follow-capacity](leaders-follow-capacity.md): Where every host takes time, a group goes to the node that has room for it.
- [cost-of-a-change-of-leader](cost-of-a-change-of-leader.md): Each step of a transfer and an election, timed.
- [a-starved-last-follower](a-starved-last-follower.md): A slow last follower answers before it applies, relays nothing, and is replaced.
- [a-lost-zone](a-lost-zone.md): A leader waits for its last follower, and what a lost zone sets off is paced.
- [two-replicas-left](two-replicas-left.md): The healthier of two remaining replicas leads, also as the third returns.
- [handoffs-on-a-saturated-machine](handoffs-on-a-saturated-machine.md): Slow transfers keep clear of handoffs, and a slow election is no outage.
- [excuses-for-p4](excuses-for-p4.md): Which late handoffs the judges excuse, and why.
- [strictness-of-tests](strictness-of-tests.md): A second reader's check of the tests that were changed in this round.
- [log-for-an-absent-zone](log-for-an-absent-zone.md): Replicas keep log for a peer while that is cheaper than a snapshot.
- [catching-up](catching-up.md): A snapshot is scanned while writes go on, and sent in a window of chunks.

## Lost and damaged disks

- [old-disks](old-disks.md): A marker in memory, and peers' records of each start, expose an old disk.
- [receipts](receipts.md): A replica leaves a receipt with a peer before an orderly reboot.
- [receipts-while-running](receipts-while-running.md): Two replicas exchange receipts while the third is away, in case of a power cut.
- [orderly-stops](orderly-stops.md): A node leaves receipts only if it knows that the stop will take its marker. Receipts at every stop brought two outages.
- [helm-chart](helm-chart.md): A StatefulSet for each zone, which only the operator restarts, and memory from the container's limit.
- [cancelling-at-the-holder](cancelling-at-the-holder.md): Two replicas can cancel their receipts without the meta group.
- [mending-ranges](mending-ranges.md): A replica fetches a damaged range from its peers, outside the log.
- [holes-in-the-store](holes-in-the-store.md): A store sets a damaged range aside, and goes on.
- [borrowed-log](borrowed-log.md): A replica that is behind may borrow log entries from a follower.
- [finale-and-lost-ranges](finale-and-lost-ranges.md): Keeping an old store and the log that it needs, while its lender is away.
- [mending-across-a-split](mending-across-a-split.md): A store that has missed a split still answers for the new shard.
- [scrubbing](scrubbing.md): Every file is checked daily, past the page cache.
- [scrubbing-the-wal](scrubbing-the-wal.md): A damaged segment of the WAL is retired before a restart needs it.
- [operating-damage](operating-damage.md): What an operator sees of damage, and can do about it.
- [last-store-does-not-open](last-store-does-not-open.md): A shard with no store left can be abandoned.
- [full-disks](full-disks.md): A full shard refuses new writes, and lets open work finish.
- [listed-recoveries](listed-recoveries.md): The map lists every recovery, and whoever has missed one is a stranger.
- [older-copies](older-copies.md): Every old store ends in one place, which first saves what it has of lost rows.
- [copied-folders](copied-folders.md): A node tells a copy of its folder from the original.
- [told-cluster](told-cluster.md): An empty node joins only a cluster that it is told of.

## Storage

- [log-design](log-design.md): The WAL has segments of its own, instead of raft-engine.
- [state-engine](state-engine.md): The store is a tree of its own, instead of fjall or RocksDB.
- [one-memory-budget](one-memory-budget.md): A node has one budget for its log and its unflushed writes.
- [versions](versions.md): Old versions stay in place, numbered by commit timestamp.
- [value-files](value-files.md): Large values go to value files, so compaction moves only keys.
- [disk-path](disk-path.md): Fewer rewrites, short restarts, and scans that jump over deletions.
- [point-reads](point-reads.md): A hash index finds the last flush that had a key.
- [sync-spacing](sync-spacing.md): Flushes and compaction stay out of the way of the WAL's syncs.
- [busy-cores](busy-cores.md): The priority of the store's threads on busy cores.
- [full-size](full-size.md): Other threads read a call's cold rows before the shard handles it.
- [slow-disks](slow-disks.md): A disk that is too slow for the reads counts as overload.
- [purges](purges.md): A periodic pass removes deleted rows from the files.

## A node's threads and code

- [reactors](reactors.md): A node divides its shards among reactor threads.
- [io-threads](io-threads.md): Under load, other threads take clients' sockets and row lookups.
- [a-nodes-wake-ups](a-nodes-wake-ups.md): Fewer I/O threads, reading ahead for one store, and the paces that lost.
- [small-nodes-again](small-nodes-again.md): Clients connect to each of a small node's reactors, which wins back its checkouts.
- [cold-leaders](cold-leaders.md): Why later nights began worse, and how a new leader's values come back to the page cache.
- [rounds-and-wake-ups](rounds-and-wake-ups.md): Fewer rounds and wake-ups between the socket and the shard.
- [shard-data-path](shard-data-path.md): Less time and fewer allocations in a shard.
- [long-rounds](long-rounds.md): A backlog is worked off in bounded steps.
- [slices](slices.md): Long reads run in slices, and idle watches share one reader.
- [followers](followers.md): Followers pass calls on to a busy leader, and a client repeats only what it lacks.
- [keeping-the-buckets](keeping-the-buckets.md): Why followers still take a share of the calls.
- [node-parts](node-parts.md): How the node's code is divided, with one way to relay.
- [shard-parts](shard-parts.md): How the shard leader's code is divided.
- [node-loop](node-loop.md): Replaced by reactors: one loop with worker threads.
- [background-apply](background-apply.md): Replaced by reactors: followers apply on another thread.
- [shifts](shifts.md): Replaced by reactors: the loop lends shards to workers.
- [crates-and-words](crates-and-words.md): The core becomes four crates, and the words that misled are renamed.

## Overload

- [overload](overload.md): One controller turns a queue's wait into a share of work to refuse.
- [backlogs](backlogs.md): A passing backlog waits, and reads are refused before transactions.
- [one-inbound-queue](one-inbound-queue.md): One queue for each reactor replaces four schedulers.
- [one-rule-refuses](one-rule-refuses.md): Which rule refused beside a slow node, and why only the tolerance does now.
- [refused-as-it-comes](refused-as-it-comes.md): Which rules refused backlogs on the fleet, and how a first lock keeps its lease in line.
- [nothing-twice](nothing-twice.md): An empty append finds a loss, and one window for each peer paces old entries and snapshots.
- [coordinators-as-witnesses](coordinators-as-witnesses.md): The clock readings in first locks tell a leader that its own link is clear.
- [whose-queue](whose-queue.md): A leader's window shrinks for a moment to tell a late follower from a full link.
- [late-is-not-lost](late-is-not-lost.md): Why a restarted fleet stayed collapsed, and what a starved client asks.
- [load-on-a-quiet-machine](load-on-a-quiet-machine.md): What a returning node and a very late follower do on a machine that carries their load.
- [detours-in-go-and-java](detours-in-go-and-java.md): How Go and Java renew a lease whose echoes are late.
- [memory-for-reads](memory-for-reads.md): How a gateway keeps its reads within its memory.
- [pacing-answers](pacing-answers.md): How a gateway keeps pings from waiting behind a large answer.
- [admission](admission.md): The earlier controllers, and why coordinators refuse work themselves.

## Growing and upgrading a cluster

- [splits](splits.md): A shard splits in place, and its replicas move afterwards.
- [parting-twins](parting-twins.md): The parts of a split shard move apart in calm times, and so does a follower that stays starved.
- [splits-coordinator](splits-coordinator.md): A coordinator plans its transactions again after a split.
- [forking-a-store](forking-a-store.md): The halves of a split share their files.
- [placement](placement.md): Where replicas go, and when a leader goes back.
- [shards-for-each-node](shards-for-each-node.md): How many shards a cluster gets, and who inherits a lost zone's.
- [planning-by-load](planning-by-load.md): Leaders move for load, and replicas for free space.
- [large-clusters](large-clusters.md): Removing work that grew with the number of nodes.
- [strangers](strangers.md): A failure must not make all nodes dial each other.
- [rolling-upgrades](rolling-upgrades.md): One format number covers the wire and the disk, so two builds can share a cluster.
- [upgrade-from-0.4.1](upgrade-from-0.4.1.md): The last release's own programs and tests against 0.5.0.

## The feed and backups

- [change-feed](change-feed.md): The feed reads a log of keys at each primary, and then the values.
- [kept-history](kept-history.md): The meta group keeps history for consumers that are behind.
- [feed-speed](feed-speed.md): How a consumer catches up quickly.
- [keeping-up](keeping-up.md): Why a consumer fell behind busy leaders and slow shards, how commits earn the feed its share, and how each shard is read at its own pace.
- [continuous-backup](continuous-backup.md): A continuous backup is a consumer of the feed.
- [backup-in-the-nodes](backup-in-the-nodes.md): The nodes read a backup's rows straight from their tables.
- [backup-parts](backup-parts.md): Files, folders and buckets hold the same parts and journals.
- [bulk-loads](bulk-loads.md): A bulk load commits packed rows, with no lookups.
- [restoring-in-parallel](restoring-in-parallel.md): A restore runs on all nodes, and keeps its progress in a row.
- [restore-record](restore-record.md): A restore is one record in the meta group.
- [withdrawals](withdrawals.md): The end of a published row names the key's last real write, so that a restore can tell it from a refund.
- [timestamps-with-their-cluster](timestamps-with-their-cluster.md): A restored cluster takes a timestamp only together with its cluster.

## Clients and the gateway

- [client-design](client-design.md): The coordinator is a state machine that the simulator can drive.
- [client-threads](client-threads.md): One client serves many threads.
- [client-engine](client-engine.md): The client's I/O runs on the application's runtime, with a thread to fall back on.
- [client-cpu](client-cpu.md): Where a client's processor time goes.
- [client-packets](client-packets.md): Heartbeats and verdicts share packets with calls.
- [attempts](attempts.md): A later attempt ends an earlier one that is in its way.
- [gateway-liveness](gateway-liveness.md): The gateway pings, and the application echoes.
- [multiplex](multiplex.md): One gRPC stream carries many transactions.
- [thin-clients](thin-clients.md): The gateway decides retries and lost answers, so that clients need not.
- [gateway-traces](gateway-traces.md): The gateway exports OpenTelemetry spans.
- [python-client](python-client.md): One Python client serves threads and asyncio.
- [typescript-client](typescript-client.md): The choices in the TypeScript client.
- [go-and-java](go-and-java.md): The Go and Java clients use a stream for each transaction.
- [conformance-suite](conformance-suite.md): One suite tests every client, through a driver.
- [command-line](command-line.md): The choices in the command line.
- [busy-event-loops](busy-event-loops.md): Pings reach a busy asyncio loop, and a hung one still loses its locks.
- [proxies](proxies.md): Clients stay within proxies' limits on idle time, size and streams.
- [small-profile](small-profile.md): What a client needs, and what `Multiplex` gains.

## Connections and certificates

- [one-budget-for-dials](one-budget-for-dials.md): Why a starved client redialled for ever, and what bounds that.
- [connections](connections.md): A connection is judged by who answers it.
- [access](access.md): A transaction's id carries its certificate's prefixes.
- [audit-trail](audit-trail.md): A flood is summed up by kind, so the trail drops no act.
- [renewals](renewals.md): Clients move to new certificate files on new connections.
- [revocations](revocations.md): How a revocation reaches every folder and connection.

## Limits of the design

- [no-fix](no-fix.md): Limits of disks and clocks that no design removes.
- [lease-limits](lease-limits.md): Why P4 to P6 keep their conditions.
- [weaker-promises](weaker-promises.md): Where the manual promises less than that of 0.2.0.

## Testing and the manual

- [judging-refusals](judging-refusals.md): The seeds and `check` judge refusals as well as commits.
- [simulator-findings](simulator-findings.md): The simulator's design, and what its seeds found.
- [a-cost-for-work](a-cost-for-work.md): Sale nights in the simulator, on nodes whose work takes time.
- [chaos-findings](chaos-findings.md): The design of `chaos` and its checker, and what they found.
- [sure-cases-in-chaos](sure-cases-in-chaos.md): Tests that failed by chance.
- [review-findings](review-findings.md): What readings of the code found.
- [final-check](final-check.md): Recorded checks of each promise, made from the manual alone.
- [final-check-of-0.5](final-check-of-0.5.md): The same for the build of 0.5.0, with Go and Java checkouts.
- [bench-design](bench-design.md): The benchmark audits a run without collecting its records.
- [manual](manual.md): What the manual says, and what it leaves to the code.

## Measurements

- [baseline](baseline.md): The first build that ran a whole sale night.
- [race](race.md): Every run against PostgreSQL.
- [payments](payments.md): Where a payment's time goes, against PostgreSQL.
- [handoff-measurements](handoff-measurements.md): Handoffs and heartbeats.
- [night-tail](night-tail.md): What sets the sale night's p99 on one machine.
- [a-long-night](a-long-night.md): What grows in 70 minutes, a bound for tables' filters, and three leads.
- [store-costs](store-costs.md): What the store costs a sale night.
- [followers-hash-index](followers-hash-index.md): A node that only follows fills its hash index.
- [checkout-cost](checkout-cost.md): What the fixes for 0.3.0 cost a checkout.
- [earlier-figures](earlier-figures.md): The figures of builds up to 0.4.0.
- [figures-of-0.5](figures-of-0.5.md): Every run of 0.5.0 against 0.4.1 on one machine, and what limits each missed goal.
- [release-figures](release-figures.md): The figures of 0.3.0 on one machine.
- [nights-of-0.4](nights-of-0.4.md): Sale nights on one machine, on the way to 0.4.0.
- [fleet](fleet.md): Sixty shards on separate machines.
- [fleet-2](fleet-2.md): The node with reactors, on separate machines.
- [fleet-3](fleet-3.md): The peak on 583 machines.
- [fleet-4](fleet-4.md): Losing a zone at twice the peak, on 26 machines.
- [fleet-5](fleet-5.md): 500 machines and 2 TB.
- [fleet-6](fleet-6.md): Twice the peak on the full fleet.
- [fleet-7](fleet-7.md): I/O threads and the ranking on twelve machines, where no goal was met.
- [fleet-8](fleet-8.md): 0.5.0 on a third of the fleet, and on all of it.
- [fleet-9](fleet-9.md): the whole fleet again, once late is no longer taken for lost.
- [cost-of-0.4.1](cost-of-0.4.1.md): What the fixes after 0.4.0 cost the sale night.
- [heartbeats-wait-for-a-handshake](bugs/heartbeats-wait-for-a-handshake.md): The likeliest cause of the fleet's eight lost leases.
- [seeds-that-fail](bugs/seeds-that-fail.md): The cause of each seed of `sick`, `stormy` and `regions` that failed, and those that are open.
- [handoff-on-nodes-that-are-behind](bugs/handoff-on-nodes-that-are-behind.md): A question that seems to be in line goes round a cut too late, and what a cure costs.
- [deaf-replica-puts-elections-off](bugs/deaf-replica-puts-elections-off.md): Between regions, a replica that could only send kept the other two from electing a leader.
- [work-hides-lost-heartbeats](bugs/work-hides-lost-heartbeats.md): A leader whose links lost only the larger heartbeats expired live leases.
- [checks-made-strict-again](checks-made-strict-again.md): Each judge that was loosened for 0.5.0, and what its strict form found.
- [seeds-under-stricter-judges](seeds-under-stricter-judges.md): What new seeds found once the judges excused less.
- [cost-of-format-8](cost-of-format-8.md): The sale night before and after the fixes of format 8.
- [stragglers-against-0.4.1](stragglers-against-0.4.1.md): A slow node and a lost zone refuse nobody, at a cost in processor time.
- [where-the-time-goes](where-the-time-goes.md): The sale night at full size beside its limit, by phase, step and machine.
- [a-thousand-machines](a-thousand-machines.md): 1,005 nodes on 471 machines, where the nodes held and the clients collapsed.
- [violations-without-a-text](bugs/violations-without-a-text.md): Two overloaded nights whose audits failed, and repeats that found lost leases and late locks, but no wrong row.
- [eight-client-tests-on-a-starved-machine](bugs/eight-client-tests-on-a-starved-machine.md): The speed that each assumed, and the five that still do.
- [seven-tests-that-assumed-a-speed](bugs/seven-tests-that-assumed-a-speed.md): How each was mended, and why it is as strict.
- [roofline](roofline.md): A transaction's processor time, its floor, and what each small change gained.
- [fewer-packets](fewer-packets.md): A transaction's packets by kind, and why none of the cuts was kept.
- [protocol-prototypes](protocol-prototypes.md): Five prototypes that remove work from the protocol, none of which saved processor time.
