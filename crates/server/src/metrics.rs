//! A node's `/metrics`, `/health` and `/ready`. Each asks every reactor, so a stuck one shows.

use crate::callers::PeerLinks;
use crate::mailbox::Letter;
use crate::resources::Resources;
use crate::shared::Shared;
use leasehold_flags::spelling::spell;
use leasehold_net::Tls;
use leasehold_node::Node;
use leasehold_proto::{ClusterMap, ConsumerInfo, FreeSpace, GroupId, META, NodeId, NodeStatus, ReplicaStatus, Role};
use leasehold_service::http::{Page, StatusCode, Visitor};
use prometheus::{IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::sync::oneshot;

pub type Probe = oneshot::Sender<Report>;

pub struct Report {
    status: NodeStatus,
    /// Why one of the replicas is not ready.
    waiting: Option<String>,
    /// The groups of those that are.
    ready: BTreeSet<GroupId>,
    throttles: bool,
    connections: usize,
    buffered: usize,
    busy_micros: u64,
    delay_micros: u64,
    /// Each with its name and its help.
    of_map: Vec<(&'static str, &'static str, u64)>,
}

impl Report {
    /// `reached` are the peers to which the reactor's own connections work.
    pub fn new(node: &Node, reached: &[NodeId], links: &PeerLinks, busy_micros: u64) -> Report {
        // One reactor's map is enough.
        let (mut status, map) = (node.status(), node.map().filter(|_| node.reactor() == 0));
        // A metric need not wait for the cluster's format.
        status.disk_hung_secs.0 = node.disk_hung_secs();
        let (mut waiting, mut ready) = (not_ready(&status), BTreeSet::new());
        for replica in &status.replicas {
            match why_not_ready(status.node, replica, reached) {
                Some(why) => _ = waiting.get_or_insert_with(|| format!("group {}: {why}", label(replica))),
                None => _ = ready.insert(replica.group),
            }
        }
        let readings = |map| OF_MAP.iter().map(move |&(name, help, read)| (name, help, read(map)));
        let mut of_map = Vec::from_iter(map.into_iter().flat_map(readings));
        of_map.extend(map.and_then(|map| map.node(status.node)).map(|listed| {
            let help = "1 while its --zone is not the one by which replicas are placed";
            ("zone_differs", help, listed.has_left_for(&status.zone).into())
        }));
        Report {
            status,
            waiting,
            ready,
            throttles: node.throttles(),
            connections: links.count(),
            buffered: links.buffered(),
            busy_micros,
            delay_micros: node.measure(),
            of_map,
        }
    }

    fn merge(mut self, other: Report) -> Report {
        self.status.merge(other.status);
        self.ready.extend(other.ready);
        Report {
            status: self.status,
            waiting: self.waiting.or(other.waiting),
            ready: self.ready,
            throttles: self.throttles || other.throttles,
            connections: self.connections + other.connections,
            buffered: self.buffered + other.buffered,
            busy_micros: self.busy_micros.max(other.busy_micros),
            delay_micros: self.delay_micros.max(other.delay_micros),
            of_map: self.of_map.max(other.of_map),
        }
    }
}

pub struct Endpoints {
    pub shared: Arc<Shared>,
    pub dir: PathBuf,
    pub resources: Resources,
    pub tls: Option<Tls>,
}

impl Endpoints {
    pub async fn get(&self, path: &str, visitor: Visitor) -> Page {
        if !["/metrics", "/health", "/ready"].contains(&path) {
            return Page::text(StatusCode::NOT_FOUND, "try /metrics, /health or /ready");
        }
        let Some(mut report) = self.ask().await else {
            return Page::text(StatusCode::SERVICE_UNAVAILABLE, "the node does not answer");
        };
        if let Visitor::Certified(permissions) = visitor {
            permissions.redact_status(&mut report.status);
        }
        let stopping = self.shared.stop.load(SeqCst).then_some("the node is stopping");
        match (path, stopping.or(report.waiting.as_deref())) {
            ("/metrics", _) => Page::metrics(&self.registry(&report).expect("the metrics are well named")),
            ("/ready", Some(why)) => Page::text(StatusCode::SERVICE_UNAVAILABLE, why),
            _ => Page::text(StatusCode::OK, "ok"),
        }
    }

    async fn ask(&self) -> Option<Report> {
        let mut reports = Vec::new();
        for mailbox in &self.shared.mailboxes {
            let (probe, report) = oneshot::channel();
            mailbox.post(&mut vec![Letter::Probe(probe)]);
            reports.push(tokio::time::timeout(Duration::from_secs(2), report).await.ok()?.ok()?);
        }
        let mut report = reports.into_iter().reduce(Report::merge)?;
        for set in &self.shared.outboxes {
            report.connections += set.connections.get();
            report.buffered += set.buffered.get();
        }
        Some(report)
    }

    fn registry(&self, report: &Report) -> prometheus::Result<Registry> {
        let registry = Registry::new_custom(Some("leasehold".to_owned()), None)?;
        registry.register(Box::new(self.shared.histograms.commits.clone()))?;
        registry.register(Box::new(self.shared.histograms.lock_waits.clone()))?;
        registry.register(Box::new(self.resources.syncs.clone()))?;
        leasehold_service::security::register_expiry(&registry, self.tls.as_ref())?;
        leasehold_service::audit::register_delay(&registry)?;

        let (status, traffic) = (&report.status, report.status.traffic);
        let mut whole = vec![
            ("uptime_seconds", "Time since the node started", status.uptime_ms / 1000),
            ("format", "The cluster's format, as far as this node has heard", status.format.into()),
            ("overloaded", "1 while new transactions are refused", status.overloaded.into()),
            ("throttling", "1 while a leader here limits what its clients may send", report.throttles.into()),
            (
                "disk_pressure",
                "1 if the disk is nearly full, 2 if full, 3 if its reserve is used up",
                status.room as u64,
            ),
            ("disk_hung_seconds", "For how long the disk has synced no write, from 5 s on", status.disk_hung_secs.0),
            (
                "misplaced_leaders",
                "Groups that it leads, after a minute outside the zone that should lead",
                status.misplaced.0.len() as u64,
            ),
            ("connections", "Accepted connections", report.connections as u64),
            ("buffered_bytes", "Requests and replies in connections' buffers", report.buffered as u64),
            (
                "loop_busy_milliseconds_total",
                "Time in which the node's busiest reactor worked",
                report.busy_micros / 1000,
            ),
            ("delay_microseconds", "How long work waits and takes on the slowest reactor", report.delay_micros),
            ("io_threads", "I/O threads that serve clients' sockets now", self.shared.io_threads_in_use() as u64),
            ("io_busy_milliseconds_total", "Time in which they worked", self.shared.io_micros.load(SeqCst) / 1000),
            ("socket_moves_total", "Times that their number changed", self.shared.socket_moves()),
            ("calls_total", "Calls from clients", traffic.calls),
            ("heartbeats_total", "Heartbeat messages from coordinators", traffic.heartbeats),
            ("peer_messages_total", "Messages to other nodes", traffic.peer_messages_sent),
            ("log_writes_total", "Writes to the node's log", traffic.log_writes),
            ("snapshots_sent_total", "Replicas copied to other nodes", traffic.snapshots_sent),
            ("snapshots_installed_total", "Replicas copied from other nodes", traffic.snapshots_installed),
        ];
        whole.extend(&report.of_map);
        whole.extend(self.resources.gauges());
        whole.extend(
            status.last_split.map(|it| ("last_split_age_seconds", "Time since a split ended", it.ago_ms / 1000)),
        );
        whole.extend(status.last_move.map(|it| ("last_move_age_seconds", "Time since a move ended", it.ago_ms / 1000)));
        if let Ok(disk) = rustix::fs::statvfs(&self.dir) {
            whole.push(("disk_free_bytes", "Room on the data folder's disk", disk.f_bavail * disk.f_frsize));
            whole.push(("disk_size_bytes", "Size of the data folder's disk", disk.f_blocks * disk.f_frsize));
        }
        for (name, help, value) in whole {
            if name.ends_with("_total") {
                let counter = IntCounter::new(name, help)?;
                counter.inc_by(value);
                registry.register(Box::new(counter))?;
            } else {
                let gauge = IntGauge::new(name, help)?;
                gauge.set(value as i64);
                registry.register(Box::new(gauge))?;
            }
        }
        let help = "The newest format that the node's build knows";
        let build = IntGauge::with_opts(Opts::new("build_format", help).const_label("version", &status.build.version))?;
        build.set(status.build.format.into());
        registry.register(Box::new(build))?;
        let help = "On the meta group's leader: how long the oldest transaction or snapshot has been open";
        let ages = IntGaugeVec::new(Opts::new("oldest_snapshot_age_seconds", help), &["name", "coordinator"])?;
        for oldest in status.replicas.iter().filter_map(|replica| replica.activity.oldest_snapshot.as_ref()) {
            ages.with_label_values(&[&oldest.name, &format!("{:016x}", oldest.coordinator)])
                .set(oldest.age_ms as i64 / 1000);
        }
        registry.register(Box::new(ages))?;
        let help = "On a shard's leader: the calls that name each of its hottest tags";
        let tags = IntGaugeVec::new(Opts::new("tag_calls_per_second", help), &["group", "tag"])?;
        for replica in &status.replicas {
            for (tag, calls) in &replica.activity.load.tags {
                tags.with_label_values(&[label(replica), spell(tag)]).set(*calls as i64);
            }
        }
        registry.register(Box::new(tags))?;
        let help = "1 while this replica has caught up, and reaches its leader";
        let ready = IntGaugeVec::new(Opts::new("ready", help), &["group"])?;
        for replica in &status.replicas {
            let is_ready = report.ready.contains(&replica.group) && status.disk_hung_secs.0 == 0;
            ready.with_label_values(&[label(replica)]).set(is_ready.into());
        }
        registry.register(Box::new(ready))?;
        for &(name, help, read) in BY_CONSUMER {
            let gauges = IntGaugeVec::new(Opts::new(name, help), &["name", "part"])?;
            for consumer in status.replicas.iter().flat_map(|replica| &replica.activity.consumers) {
                let part = format!("{}/{}", consumer.part.0 + 1, consumer.part.1);
                gauges.with_label_values(&[&consumer.name, &part]).set(read(consumer) as i64);
            }
            registry.register(Box::new(gauges))?;
        }
        for &(name, help, read) in BY_GROUP {
            let values = status.replicas.iter().map(|replica| ([label(replica)], read(replica)));
            if name.ends_with("_total") {
                let counters = IntCounterVec::new(Opts::new(name, help), &["group"])?;
                values.for_each(|(group, value)| counters.with_label_values(&group).inc_by(value));
                registry.register(Box::new(counters))?;
            } else {
                let gauges = IntGaugeVec::new(Opts::new(name, help), &["group"])?;
                values.for_each(|(group, value)| gauges.with_label_values(&group).set(value as i64));
                registry.register(Box::new(gauges))?;
            }
        }
        Ok(registry)
    }
}

type Reading<T> = fn(&T) -> u64;

const OF_MAP: &[(&str, &str, Reading<ClusterMap>)] = &[
    ("crowded_groups", "Groups that would stop with one zone, and could be spread", |map| {
        map.crowded_groups().len() as u64
    }),
    ("shards", "The cluster's shards", |map| map.layout.into()),
    ("replicas", "The replicas that each group should have", |map| {
        (map.meta.len() - map.moves.iter().filter(|it| it.group == META).count()) as u64
    }),
    ("splitting", "1 while a shard is being split", |map| map.planned().is_some().into()),
    ("moves", "Replicas on their way to another node", |map| map.moves.len() as u64),
];

/// Only on the meta group's leader.
const BY_CONSUMER: &[(&str, &str, Reading<ConsumerInfo>)] = &[
    ("consumer_lag_seconds", "How far a consumer of the change feed is behind", |consumer| consumer.lag_ms / 1000),
    ("consumer_keep_seconds", "The lag at which its history is given up", |consumer| consumer.keep_ms / 1000),
    ("consumer_lost", "1 once its history has been given up", |consumer| consumer.lost.into()),
];

const BY_GROUP: &[(&str, &str, Reading<ReplicaStatus>)] = &[
    ("leader", "1 if this replica leads", |replica| (replica.role == Role::Leader).into()),
    ("has_leader", "1 if this replica knows a leader", |replica| replica.leader.is_some().into()),
    ("recovering", "1 until this replica has caught up and may vote", |replica| replica.waiting.is_some().into()),
    ("disk_full", "1 while this leader refuses new writes for lack of room", |it| (it.room >= FreeSpace::Full).into()),
    ("damaged_ranges", "Ranges that this replica cannot read", |replica| replica.integrity.holes.into()),
    ("lost_ranges", "Those of them that no replica which answers can read", |replica| replica.integrity.lost.into()),
    ("mended_ranges_total", "Ranges mended from other replicas", |replica| replica.integrity.mended),
    ("damage_found_total", "Times that damage was found in this replica's files", |replica| replica.integrity.found),
    ("scrub_timestamp_seconds", "When the last pass over its files ended, in Unix time, or 0", |replica| {
        replica.integrity.scrubbed_at
    }),
    ("store_bytes", "The size of this replica's files", |replica| replica.integrity.total_bytes),
    ("row_calls_per_second", "Calls that read, lock or write rows", |replica| replica.activity.load.calls_per_sec),
    ("applied_index", "The last log entry applied", |replica| replica.applied),
    ("log_entries", "Entries kept in the log", |replica| (replica.last_index + 1).saturating_sub(replica.first_index)),
    ("open_transactions", "Open transactions whose primary this is", |replica| replica.activity.open),
    ("locks", "Rows that are locked", |replica| replica.activity.locks),
    ("oldest_hold_age_seconds", "How long the oldest holder has been here", |replica| {
        replica.activity.oldest_hold_ms / 1000
    }),
    ("waiters", "Lock requests that wait in line", |replica| replica.activity.waiters),
    ("elections_total", "Leaders that took office", |replica| replica.elections),
    ("commits_total", "Commit verdicts", |replica| replica.activity.counters.commits),
    ("rollbacks_total", "Rollback verdicts, expiries included", |replica| replica.activity.counters.rollbacks),
    ("expiries_total", "Leases that ran out", |replica| replica.activity.counters.expiries),
    ("lapses_total", "Detached holds whose time ran out", |replica| replica.activity.counters.lapses),
    ("grants_total", "Lock requests granted", |replica| replica.activity.counters.grants),
    ("lock_waits_total", "Lock requests that had to wait", |replica| replica.activity.counters.lock_waits),
    ("deadlocks_total", "Lock requests failed to break a cycle", |replica| replica.activity.counters.deadlocks),
    ("demotions_total", "Transactions whose votes became plain locks", |replica| replica.activity.counters.demotions),
    ("reads_total", "Gets and scans", |replica| replica.activity.counters.reads),
    ("refusals_total", "Requests refused under overload", |replica| replica.activity.counters.overloaded),
];

fn label(replica: &ReplicaStatus) -> String {
    if replica.group == META { "meta".to_owned() } else { replica.group.to_string() }
}

/// Whatever its replicas say.
fn not_ready(status: &NodeStatus) -> Option<String> {
    let hangs = || (status.disk_hung_secs.0 > 0).then_some("the node's disk hangs");
    (status.cluster == 0).then_some("the node is in no cluster").or_else(hangs).map(str::to_owned)
}

/// A replica is ready when it is a full and current member of a group whose leader it can reach.
fn why_not_ready<'a>(node: NodeId, replica: &'a ReplicaStatus, reached: &[NodeId]) -> Option<&'a str> {
    match (&replica.waiting, replica.leader) {
        // No other wait can end before this one.
        (_, Some(leader)) if leader != node && !reached.contains(&leader) => {
            Some("this node cannot connect to its leader")
        }
        (Some(why), _) => Some(why),
        (None, None) => Some("it has no leader"),
        (None, Some(_)) => (!replica.is_current).then_some("it is catching up with its leader"),
    }
}
