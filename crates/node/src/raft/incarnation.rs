//! Fences off a copy of a replica's disk once the replica has run from another.
//!
//! Invariant: a replica acts on no message from a disk that it knows to be superseded.
//!
//! A marker shows only that a disk is the last one used on its own machine. So every start of a replica is a new
//! *incarnation*, every message carries the latest that its sender knows of each member, and replicas record them with
//! their term and vote. A start without proof takes part only once all other voters have recorded it. The disk that it
//! stands in for then finds no majority, and the first peer that hears it tells it so.
//!
//! A start with proof waits for nobody, so not every peer need know of it. Those that do can still tell a copy from before it.

use crate::record::RecoveryState;
use crate::wal::Wal;
use leasehold_machine::incarnation::{Incarnation, Known};
use leasehold_proto::NodeId;
use rand::rngs::SmallRng;

/// A replica that has lost its counts must pass all that anybody may still remember, even of an earlier replica on its node.
/// So recoveries count from the map's epoch times this, and a bad disk's starts from its recoveries times this.
const LEAP: u64 = 1 << 10;

pub(super) fn find(known: &Known, id: NodeId) -> Incarnation {
    known.iter().find(|(of, _)| *of == id).map(|(_, it)| *it).unwrap_or_default()
}

/// What a message has shown.
#[derive(Default)]
pub(super) struct News {
    /// The peers that have started since this replica last knew.
    pub restarted: Vec<NodeId>,
    /// Those of which the sender knows another start with the same count. One of the two is on an old disk.
    pub disputed: Vec<NodeId>,
    /// This replica has run from another disk.
    pub superseded: bool,
    /// The sender has.
    pub fenced: bool,
}

pub(super) struct Incarnations {
    id: NodeId,
    own: Incarnation,
    /// Peers are told this one until `own` is durable. A crash would otherwise leave them knowing more than the disk.
    previous: Incarnation,
    recorded_in: u64,
    /// A peer has accepted `own`.
    accepted: bool,
    peers: Known,
    peers_recorded_in: u64,
}

impl Incarnations {
    /// As recorded. [`Incarnations::begin`] must follow before the replica takes part.
    pub fn new(id: NodeId, mut peers: Known) -> Incarnations {
        let own = find(&peers, id);
        peers.retain(|(of, _)| *of != id);
        Incarnations { id, own, previous: own, recorded_in: 0, accepted: false, peers, peers_recorded_in: 0 }
    }

    /// Begins a new incarnation, which the next WAL write must record.
    pub fn begin(&mut self, disk: RecoveryState, epoch: u64, wal: &Wal, rng: &mut SmallRng) {
        let Incarnation { recovery, start } = &mut self.own;
        if disk != RecoveryState::Proven {
            *recovery = recovery.next(epoch.saturating_mul(LEAP), rng);
        }
        *start = start.next(if disk == RecoveryState::Bad { recovery.count.saturating_mul(LEAP) } else { 0 }, rng);
        (self.recorded_in, self.accepted) = (wal.next_write(), false);
    }

    /// After the unsafe recovery that began the term `risked`, passes all that the disks which it gave up can remember
    /// of this replica. The next WAL write must record that.
    pub fn pass(&mut self, risked: u64, wal: &Wal, rng: &mut SmallRng) {
        let Incarnation { recovery, start } = self.own;
        if recovery.count < risked {
            self.previous = if self.is_durable(wal) { self.own } else { self.previous };
            let (recovery, start) = (recovery.next(risked, rng), start.next(risked.saturating_mul(LEAP), rng));
            (self.own, self.recorded_in) = (Incarnation { recovery, start }, wal.next_write());
        }
    }

    pub fn is_durable(&self, wal: &Wal) -> bool {
        wal.is_synced(self.recorded_in)
    }

    /// Whether the disk has all of [`Incarnations::record`].
    pub fn are_all_durable(&self, wal: &Wal) -> bool {
        wal.is_synced(self.recorded_in.max(self.peers_recorded_in))
    }

    /// The worst that this replica has started with since it was known as in `then`.
    pub fn disk_since(&self, then: &Known) -> RecoveryState {
        match find(then, self.id) {
            then if then.recovery == self.own.recovery => RecoveryState::Proven,
            then if (0..LEAP / 2).contains(&self.own.start.count.wrapping_sub(then.start.count)) => {
                RecoveryState::Unproven
            }
            _ => RecoveryState::Bad,
        }
    }

    /// The latest that it knows of a replica, which may be itself.
    pub fn of(&self, id: NodeId) -> Incarnation {
        if id == self.id { self.own } else { find(&self.peers, id) }
    }

    pub fn is_accepted(&self) -> bool {
        self.accepted
    }

    pub fn record(&self) -> Known {
        self.peers.iter().copied().chain([(self.id, self.own)]).collect()
    }

    /// For a message: its own, and those of the peers that `matter`.
    pub fn gossip(&self, wal: &Wal, matter: impl Fn(NodeId) -> bool) -> Known {
        let own = if self.is_durable(wal) { self.own } else { self.previous };
        self.peers.iter().copied().filter(|(id, _)| matter(*id)).chain([(self.id, own)]).collect()
    }

    pub fn retain(&mut self, matter: impl Fn(NodeId) -> bool) {
        self.peers.retain(|(id, _)| matter(*id));
    }

    /// If this replica is superseded, [`Incarnations::begin`] must follow.
    pub fn hear(&mut self, wal: &Wal, from: NodeId, gossip: &Known) -> News {
        let mut news = News::default();
        for &(id, heard) in gossip.iter().filter(|(id, _)| *id != self.id) {
            let known = find(&self.peers, id);
            if known.merge(heard) != known {
                self.peers.retain(|(of, _)| *of != id);
                self.peers.push((id, known.merge(heard)));
                self.peers_recorded_in = wal.next_write();
                news.restarted.push(id);
            }
            if id != from && known.merge(heard) != heard.merge(known) {
                news.disputed.push(id);
            }
        }
        news.fenced = find(&self.peers, from).supersedes(find(gossip, from));
        let heard = find(gossip, self.id);
        self.accepted |= heard == self.own;
        news.superseded = heard.supersedes(self.own);
        if news.superseded {
            self.previous = if self.is_durable(wal) { self.own } else { self.previous };
            self.own = self.own.merge(heard);
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    /// The incarnation after so many starts, of which the first may lack proof.
    fn after(disk: Incarnation, unproven: bool, starts: usize, rng: &mut SmallRng) -> Incarnation {
        let mut replica = Incarnations::new(1, vec![(1, disk)]);
        for start in 0..starts {
            let state = if unproven && start == 0 { RecoveryState::Unproven } else { RecoveryState::Proven };
            replica.begin(state, 1, &Wal::new(), rng);
        }
        replica.own
    }

    #[test]
    fn no_number_of_restarts_launders_a_disk_that_was_left_behind() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let copied = after(Incarnation::default(), true, 3, rng);
        let elsewhere = after(copied, true, 1, rng);
        assert!(!copied.supersedes(elsewhere) && !elsewhere.supersedes(after(elsewhere, false, 2, rng)));
        for starts in 1..5 {
            assert!(elsewhere.supersedes(after(copied, false, starts, rng)));
            assert!(elsewhere.supersedes(after(copied, true, starts, rng)));
        }
    }

    #[test]
    fn what_is_remembered_of_an_earlier_replica_does_not_supersede_a_new_one() {
        let rng = &mut SmallRng::seed_from_u64(3);
        let (earlier, mut new) = (after(Incarnation::default(), true, 50, rng), Incarnations::new(1, Vec::new()));
        new.begin(RecoveryState::Bad, 2, &Wal::new(), rng);
        assert!(!earlier.supersedes(new.own));
    }

    #[test]
    fn a_copy_from_before_a_restart_is_known_at_its_first_start() {
        let rng = &mut SmallRng::seed_from_u64(2);
        let copied = after(Incarnation::default(), true, 1, rng);
        let restarted = after(copied, false, 1, rng);
        assert!([false, true].into_iter().all(|unproven| restarted.supersedes(after(copied, unproven, 1, rng))));
    }
}
