//! What a node hands to its driver after a round.

use super::{Mail, PeerMessage};
use leasehold_proto::wire::Lane;
use leasehold_proto::{AbortReason, ClusterName, FreeSpace, GroupId, META, NodeId, Notice, TxnId};
use std::fmt;

/// [`super::Node::poll`] appends to these, and the driver drains them.
#[derive(Debug, Default)]
pub struct Outputs {
    /// For client connections, in order. One for a closed connection is dropped.
    pub notices: Vec<(u64, Notice)>,
    /// For every client connection.
    pub broadcasts: Vec<Notice>,
    /// For the node [`PeerMessage::to`], at its address in [`super::Node::map`]. A message may be
    /// dropped, and should be when its link is down or full. Each fits in a frame.
    pub peers: Vec<(Lane, PeerMessage)>,
    /// For the node's other reactors.
    pub mail: Vec<(usize, Mail)>,
    pub events: Vec<Event>,
}

/// A line for the operator's log. It never holds a value.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The node has learned who it is.
    Joined {
        cluster: u64,
        node: NodeId,
    },
    /// An operator has named this empty node's cluster. The driver records that before it sends any answer.
    Admitted {
        cluster: ClusterName,
    },
    /// A cluster that this empty node does not expect has dialled it.
    Uninvited {
        cluster: ClusterName,
    },
    /// The map no longer has this node.
    Removed,
    /// [`super::Node::map`] has changed.
    Map {
        epoch: u64,
    },
    /// This node's replica has begun to serve.
    Leading {
        group: GroupId,
        term: u64,
    },
    SteppedDown {
        group: GroupId,
        term: u64,
        why: &'static str,
    },
    Ended {
        reason: AbortReason,
        group: GroupId,
        txn: TxnId,
        name: String,
        /// `None` for a hold.
        lease_ms: Option<u32>,
    },
    /// A range of the replica's store, or all of it, cannot be read until a peer has supplied it.
    Damaged {
        group: GroupId,
        error: String,
    },
    /// The node's disk has come to this.
    Disk(FreeSpace),
    /// A peer has shown that the replica's disk is old.
    Superseded {
        group: GroupId,
    },
    /// A split has made this node's replica of a new shard.
    Born {
        group: GroupId,
    },
    /// The replica gives `holder` receipts from now on, and so counts nothing that `ignored` says.
    Bound {
        group: GroupId,
        holder: NodeId,
        ignored: NodeId,
    },
    /// Those receipts have been cancelled.
    Unbound {
        group: GroupId,
        ignored: NodeId,
    },
    /// A step in a replica's recovery, or in a change of its group's members.
    Replica {
        group: GroupId,
        what: String,
    },
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |group: &GroupId| if *group == META { "meta group".to_owned() } else { format!("shard {group}") };
        match self {
            Event::Joined { cluster, node } => write!(f, "this is node {node} of cluster {cluster:016x}"),
            Event::Admitted { cluster } => write!(f, "this node has been admitted to cluster {cluster}"),
            Event::Uninvited { cluster } => write!(
                f,
                "cluster {cluster} lists this address, but this empty node has not been told to join it. If that is \
                 the right one, run `leasehold add-node` there, or start this node with --cluster {cluster}"
            ),
            Event::Removed => write!(f, "this node has been removed from the cluster: stop it, and empty its folder"),
            Event::Map { epoch } => write!(f, "the cluster map is at epoch {epoch}"),
            Event::Leading { group, term } => write!(f, "{}: leading in term {term}", name(group)),
            Event::SteppedDown { group, term, why } => write!(f, "{}: stopped leading term {term}: {why}", name(group)),
            Event::Ended { group, txn, name: label, reason, .. } => {
                write!(f, "{}: transaction {txn} {label:?} was rolled back: {reason:?}", name(group))
            }
            Event::Damaged { group, error } => write!(f, "{}: the replica is damaged: {error}", name(group)),
            Event::Disk(FreeSpace::Ample) => write!(f, "the disk has room again"),
            Event::Disk(FreeSpace::Low) => write!(f, "the disk is nearly full"),
            Event::Disk(FreeSpace::Full) => write!(f, "the disk is full, but for its reserve"),
            Event::Disk(FreeSpace::Exhausted) => write!(f, "the disk is full, and its reserve is used up"),
            Event::Superseded { group } => {
                write!(f, "{}: the node has run from another copy of its folder since, so this one is old", name(group))
            }
            Event::Born { group } => write!(f, "{}: the replica is born of a split", name(group)),
            Event::Bound { group, holder, ignored } => {
                write!(f, "{}: node {ignored} is silent, and is ignored while node {holder} has receipts", name(group))
            }
            Event::Unbound { group, ignored } => {
                write!(f, "{}: the receipts are cancelled, so node {ignored} counts again", name(group))
            }
            Event::Replica { group, what } => write!(f, "{}: {what}", name(group)),
        }
    }
}
