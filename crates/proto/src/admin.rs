//! What operators ask of a node, and what it tells them.

use crate::frames::Size;
use crate::limits::{CHUNK_BYTES, MAX_FRAME_BYTES};
use crate::{Activity, Build, ClusterMap, DamagedRange, Format, FreeSpace, GroupId, Integrity, NodeId};
use serde::{Deserialize, Serialize};

/// Answered with [`crate::Response::Done`] once it is durable, or with [`crate::Response::Invalid`].
/// Each is harmless when repeated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a request boxes it")]
pub enum Command {
    /// To each node of a new cluster, whatever the group.
    Init(Founding),
    /// To one node, whatever the group.
    AcceptRisk(Risk),
    /// To [`crate::META`]: the empty node at `address` joins, and gets its share of the replicas.
    AddNode { address: String, zone: String },
    /// To [`crate::META`]: moves the node's replicas to other nodes.
    Drain { node: NodeId },
    /// To [`crate::META`]: forgets a node. Refused while it has replicas.
    RemoveNode { node: NodeId },
    /// To [`crate::META`]: forgets all parts of a consumer of the feed, and lets its history go.
    DropConsumer { name: String },
    /// To [`crate::META`]: plans one split. It has ended once the map's layout has risen.
    Split(Cut),
    /// To one node, for its replica of the call's group: begins to check all its files. The status shows the progress.
    Scrub,
    /// To a shard's leader: drops what no replica can read in one of its [`Integrity::lost_ranges`], and the shard's history.
    /// Refused while a replica that is away may have some of it.
    GiveUp(DamagedRange),
    /// To the first replica of the call's shard: gives up all its rows and verdicts, and starts it empty. Refused unless every
    /// replica answers that it has no store. The time is on the operator's clock.
    AbandonShard { unix_micros: u64 },
    /// To any node, on a connection of its own: [`crate::Response::JobDone`]. The server takes it, and the core never sees it.
    Job(Job),
    /// To [`crate::META`]: raises the cluster's format for good, which shuts out every build that does not know it.
    Finalize(Format),
    /// `DropConsumer`, but refused if the name has been opened since this timestamp. So a late copy spares its next run.
    DropConsumerUnlessStale(crate::format::New<7, (String, crate::Timestamp)>),
    /// To [`crate::META`], before a restore writes another cluster's rows: the oracle leaps past that cluster's timestamps.
    Restored(crate::format::New<8, crate::restore::ForeignBackup>),
    /// To an empty node, whatever the group and the format: it may join this cluster, once that dials it.
    Admit(crate::format::New<8, crate::ClusterName>),
    /// To [`crate::META`]: the zones that should lead, the best first. With none, any may.
    LeadFrom(crate::format::New<8, Vec<String>>),
    /// Only 0.5.0 sends it, and it is refused.
    TrustTimestamps(crate::format::New<8, crate::Timestamp>),
}

/// Bulk work for a node's background threads. It may hold credentials.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Job(pub crate::Bytes);

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Job").finish_non_exhaustive()
    }
}

impl Command {
    /// Whether it is for the node's replica of the call's group.
    pub fn is_for_a_replica(&self) -> bool {
        matches!(self, Command::Scrub | Command::GiveUp(_) | Command::AbandonShard { .. })
    }
}

/// Which split is wanted. Nothing is planned if the map has that already.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cut {
    /// Halves the shard with the most slots, as a step towards so many shards.
    To(u32),
    /// Gives this slot a shard of its own.
    Slot(u16),
}

/// A node's replicas stop waiting for proof that their disk is current. Commits that only the missing disks hold are lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Risk {
    /// Only this one.
    pub group: Option<GroupId>,
    /// The operator vouches that the disks which answer have all that was written to them.
    pub intact: bool,
    /// On the operator's clock.
    pub unix_micros: u64,
}

/// The act that creates a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Founding {
    pub map: ClusterMap,
    /// Each node's [`NodeStatus::start`], in the order of `map.nodes`. So a late copy cannot make a
    /// wiped node believe that the cluster is new.
    pub starts: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Zero, like `node` and `epoch`, while it is in no cluster.
    pub cluster: u64,
    pub node: NodeId,
    pub epoch: u64,
    pub address: String,
    pub zone: String,
    /// Drawn at random each time the node starts.
    pub start: u64,
    pub uptime_ms: u64,
    pub build: Build,
    /// The cluster's, as far as it has heard.
    pub format: Format,
    /// The first of those that do not know its build's format. The server fills it in.
    pub old_clients: Vec<OldClient>,
    pub overloaded: bool,
    /// On the disk of its folder.
    pub free_bytes: u64,
    pub room: FreeSpace,
    /// The last that it has seen end since it started.
    pub last_split: Option<Ended>,
    pub last_move: Option<Ended>,
    pub traffic: Traffic,
    /// Each bucket's upper bound in microseconds, and the commits answered within it since the node
    /// started. The server fills it in.
    pub commit_latency: Vec<(u64, u64)>,
    pub replicas: Vec<ReplicaStatus>,
    /// The quickest round trip, in microseconds, that it has lately had with each zone.
    pub distances: crate::format::Since<8, Vec<(String, u64)>>,
    /// The groups that it leads, and that have for a minute been led outside the first of the map's zones.
    pub misplaced: crate::format::Since<8, Vec<GroupId>>,
    /// For how long its disk has synced no write, once that counts as a hang.
    pub disk_hung_secs: crate::format::Since<9, u64>,
    /// The first of its callers' certificates that end soon: each one's name, and its end in Unix time. The server fills it in.
    pub expiring: crate::format::Since<9, Vec<(String, u64)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OldClient {
    pub host: std::net::IpAddr,
    pub name: String,
    pub purpose: crate::wire::Purpose,
    pub build: Build,
    /// It has no connection, but may only be cut off and still have leases, or be a command that dials again.
    pub is_silent: bool,
}

impl OldClient {
    /// How long a command counts as silent once it has hung up. A dashboard dials anew every second.
    pub const COMMAND_KEPT_MS: u64 = 5_000;
}

/// The split that made this group, or a move of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub group: GroupId,
    pub ago_ms: u64,
}

impl NodeStatus {
    /// Adds what another reactor of the same node reports.
    pub fn merge(&mut self, other: NodeStatus) {
        let (own, more) = (&mut self.traffic, other.traffic);
        own.calls += more.calls;
        own.heartbeats += more.heartbeats;
        own.peer_messages_sent += more.peer_messages_sent;
        own.log_writes += more.log_writes;
        own.oracle_requests += more.oracle_requests;
        own.snapshots_sent += more.snapshots_sent;
        own.snapshots_installed += more.snapshots_installed;
        self.overloaded |= other.overloaded;
        self.disk_hung_secs.0 = self.disk_hung_secs.0.max(other.disk_hung_secs.0);
        self.distances.0.extend(other.distances.0);
        self.distances.0.sort();
        self.distances.0.dedup_by(|longer, shorter| longer.0 == shorter.0);
        self.misplaced.0.extend(other.misplaced.0);
        self.replicas.extend(other.replicas);
        self.replicas.sort_by_key(|replica| replica.group);
    }

    /// Keeps one hot row and one handoff of each replica, or none, if more would be too much for a reply.
    pub fn fit_in_reply(&mut self) {
        for kept in [1, 0] {
            if Size::of(self).bytes <= MAX_FRAME_BYTES - CHUNK_BYTES {
                return;
            }
            for Activity { hottest, oldest, handoffs, load, .. } in
                self.replicas.iter_mut().map(|replica| &mut replica.activity)
            {
                hottest.truncate(kept);
                oldest.clear();
                load.tags.clear();
                handoffs.drain(..handoffs.len().saturating_sub(kept));
            }
            let listed = self.replicas.iter_mut().map(|replica| &mut replica.integrity.lost_ranges);
            listed.filter(|ranges| !ranges.is_empty()).skip(1).for_each(Vec::clear);
        }
    }
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub calls: u64,
    /// Heartbeats from coordinators.
    pub heartbeats: u64,
    pub peer_messages_sent: u64,
    pub log_writes: u64,
    pub oracle_requests: u64,
    pub snapshots_sent: u64,
    pub snapshots_installed: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub role: Role,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub first_index: u64,
    pub last_index: u64,
    pub committed: u64,
    pub applied: u64,
    /// It leads, or has applied what its leader had committed a few seconds ago.
    pub is_current: bool,
    pub checkpointed: u64,
    /// From a leader: that of its shard.
    pub room: FreeSpace,
    /// Why it is not yet a full member, in words for the operator.
    pub waiting: Option<String>,
    /// How its holes stand, in words for the operator, while it has any.
    pub damage: Option<String>,
    pub integrity: Integrity,
    /// Leaders that it has seen take office since the node started.
    pub elections: u64,
    pub activity: Activity,
    /// The id of the snapshot that it is receiving, and how many chunks of that it has.
    pub snapshot: crate::format::Since<7, Option<(u64, u64)>>,
    /// The count of each replica's last start that its disk has. It is empty until its own is later than that of any copy
    /// from before format 8.
    pub starts: crate::format::Since<8, Vec<(NodeId, u64)>>,
}

impl ReplicaStatus {
    fn start_of(&self, node: NodeId) -> Option<u64> {
        self.starts.0.iter().find(|(of, _)| *of == node).map(|(_, count)| *count)
    }
}

impl ClusterMap {
    /// The replicas that could take a peer's folder from before format 8 for a current one, or whose own could be taken so.
    pub fn unfinalized<'a>(
        &self,
        status: impl Fn(NodeId, GroupId) -> Option<&'a ReplicaStatus>,
    ) -> Vec<(NodeId, GroupId)> {
        let is_done = |node, group| {
            let Some(own) = status(node, group).filter(|it| it.start_of(node).is_some()) else { return false };
            // A peer without a start is listed by itself.
            let knows = |&peer| own.start_of(peer) >= status(peer, group).and_then(|it| it.start_of(peer));
            self.replicas(group).iter().all(knows)
        };
        let groups = self.groups().filter(|&group| self.planned() != Some(group));
        let all = groups.flat_map(|group| self.replicas(group).iter().map(move |&node| (node, group)));
        all.filter(|&(node, group)| !is_done(node, group)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Elected, and serving.
    Leader,
    Follower,
    /// Asking for votes, or elected and not yet serving.
    Candidate,
    /// Being copied to this node. It does not vote.
    Learner,
    /// It cannot yet prove that its disk is current, or is being rebuilt.
    Recovering,
}
