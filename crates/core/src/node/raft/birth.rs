//! What Raft passes from a parent to the [child](crate::node::split) of a split.

use super::{Consensus, Known};
use crate::node::io::Io;
use crate::node::record::{LogEnd, Members, RecoveryState, ReplicaRecord};
use leasehold_proto::NodeId;
use serde::{Deserialize, Serialize};

/// The child's first replicas, as the parent's leader has logged them.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::node) struct Founders {
    leader: NodeId,
    voters: Vec<NodeId>,
    /// Of a map that has the plan.
    epoch: u64,
    /// Of their replicas of the parent.
    incarnations: Known,
    /// The parent's. If that is under repair, so is the child.
    risked: u64,
}

impl Founders {
    pub fn record(self, at: LogEnd, recovery: RecoveryState) -> ReplicaRecord {
        let Founders { leader, voters, epoch, risked, .. } = self;
        let members = Members { index: at.index, term: at.term, epoch, voters, learners: Vec::new() };
        ReplicaRecord {
            term: at.term + 1,
            vote: leader,
            recovery,
            risked,
            terms: vec![at],
            members,
            ..ReplicaRecord::empty()
        }
    }
}

impl Consensus {
    /// For a leader. `None` while its members are not yet those of the map.
    pub fn founders(&self, io: &Io) -> Option<Founders> {
        let Members { voters, learners, .. } = self.members();
        let is_settled = self.members.proposed.is_empty() && learners.is_empty() && !self.differs_from_map(io);
        let (incarnations, risked) = (self.incarnations.record(), self.risked());
        is_settled.then(|| Founders {
            leader: io.id,
            voters: voters.clone(),
            epoch: io.map.epoch,
            incarnations,
            risked,
        })
    }

    /// Whether it would bear a child soon. That is less than being fit to lead, which a busy node often is not.
    pub fn could_found(&self, io: &Io) -> bool {
        let is_member = self.recovery.is_proven() && !io.leaving && self.members().voters.contains(&io.id);
        is_member && !self.is_behind() && !self.is_stalled(io) && self.is_current(io.now)
    }

    /// Whether this disk is sure to have all that was written to it since the founders were chosen.
    pub fn disk_since(&self, founders: &Founders) -> RecoveryState {
        self.recovery.state().max(self.incarnations.disk_since(&founders.incarnations))
    }

    /// For a replica that has just been born. The disks that a repair gave up may remember an earlier child of this number.
    pub fn pass_earlier_births(&mut self, io: &mut Io) {
        self.incarnations.pass(self.risked(), &io.wal, &mut io.rng);
        self.stable.changed = true;
        self.persist(io);
    }

    /// For a replica that has just been born. All its voters have voted for it, or will be born so.
    pub fn lead_from_birth(&mut self, io: &mut Io) {
        self.raft.term -= 1;
        self.raft.become_candidate();
        self.raft.become_leader();
        self.raft.bcast_append();
        self.note_role(io);
    }
}
