//! What Raft passes from a parent to the [child](crate::split) of a split.
//!
//! An unsafe recovery may go on from a disk that has missed a whole split. The parent then splits again, and the child
//! is *reborn*. That log begins in the first term, so it loses to any log of the first birth, and serves only where none is left.
//!
//! If the child has moved off that disk's node, it is reborn there as a learner, the *reserve*. In one a learner's log can win.

use super::{Consensus, Recovery};
use crate::io::Io;
use crate::record::{Members, RecoveryState, ReplicaRecord};
use leasehold_machine::birth::Founders;
use leasehold_machine::position::LogEnd;

impl ReplicaRecord {
    pub(crate) fn of_birth(founders: Founders, at: LogEnd, recovery: RecoveryState) -> ReplicaRecord {
        if founders.leader == 0 {
            let mut record = ReplicaRecord::founding(&founders.voters);
            (record.recovery, record.terms, record.members.epoch) =
                (RecoveryState::Bad, vec![founders.start(at)], founders.epoch);
            return record;
        }
        let Founders { leader, voters, epoch, risked, .. } = founders;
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

    /// For a replica that has just been born. The disks that an unsafe recovery gave up may remember an earlier child
    /// of this number.
    pub fn pass_earlier_births(&mut self, io: &mut Io) {
        self.incarnations.pass(self.risked(), &io.wal, &mut io.rng);
        self.stable.changed = true;
        self.persist(io);
    }

    /// The map makes an empty, unproven replica where a split has ended without its node. If that disk has lost nothing since
    /// before the split, there has been no earlier one.
    pub fn trust_if_unborn(&mut self, io: &mut Io, birth: &ReplicaRecord) {
        let is_unborn = self.log_end() == LogEnd::default() && self.recovery.state() == RecoveryState::Unproven;
        if is_unborn && !self.takes_part() && birth.recovery == RecoveryState::Proven && self.risked() <= birth.risked {
            self.enter_term_of_birth(io, birth);
            (self.recovery, self.stable.changed) =
                (Recovery::new(RecoveryState::Proven, birth.risked, &mut io.rng), true);
        }
    }

    /// For an empty replica that the map has made.
    pub fn enter_term_of_birth(&mut self, io: &mut Io, birth: &ReplicaRecord) {
        self.recovery.raise_risked(birth.risked);
        if self.term() < birth.term {
            self.become_follower(io, birth.term, 0);
        }
        if (self.term(), self.raft.vote) == (birth.term, 0) {
            self.raft.vote = birth.vote;
        }
    }

    /// No other group is founded with a learner.
    pub fn is_reserve(&self) -> bool {
        self.members().index == LogEnd::FOUNDING.index && self.members().learners.contains(&self.raft.id)
    }

    /// Before it stands. A reborn child has lost commits, even if none of its disks has shown that.
    pub(super) fn recover_if_reborn(&mut self, io: &mut Io) {
        let LogEnd { term, index } = self.log_end();
        if term == LogEnd::FOUNDING.term && index > LogEnd::FOUNDING.index && self.risked() == 0 {
            // That index is past the term of the parent's unsafe recovery.
            self.begin_anew(io, index.max(self.term()));
        }
    }

    /// For a replica that has just been born. All its voters have voted for it, or will be born so.
    pub fn lead_from_birth(&mut self, io: &mut Io) {
        self.raft.term -= 1;
        self.raft.become_candidate();
        self.raft.become_leader();
        self.raft.bcast_append();
        self.note_role(io);
        // They have just said so of the parent. One that is born late would otherwise keep a congested leader in office.
        self.followers.iter_mut().for_each(|it| it.last_ack.votes = true);
    }
}
