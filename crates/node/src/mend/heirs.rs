//! Lets a shard mend from a store of its parent that has missed the split.
//!
//! Invariant: no snapshot takes a store past a split, and no move deletes it, until the shards that got its rows have stores of
//! their own on this node, or have left it.
//!
//! Until then the old store answers in their name, as a store that is too old to catch up. So each heir's leader fetches what
//! that can add before it sends its own snapshot. A child's change log continues its parent's, so it can vouch for the rows.
//! What it cannot vouch for, each heir keeps as [older copies](super::older_copies) when that store is retired.

use super::Mender;
use super::message::{Message, Prospect, Report};
use crate::Node;
use crate::exec::State;
use crate::io::Io;
use crate::raft::Consensus;
use crate::replica::Replica;
use crate::transport::message::{Chunk, Part};
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::Since;
use leasehold_proto::{GroupId, Layout, NodeId};
use serde::{Deserialize, Serialize};

/// A question that `peer` has asked this node's replica of `heir`, or the answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Referral {
    pub heir: GroupId,
    pub peer: NodeId,
    pub message: Message,
}

impl Referral {
    fn send(self, io: &mut Io, group: GroupId) {
        io.send(io.id, Part::Referral { group, referral: Box::new(self) });
    }

    /// This node's replica of `group` has none of the heir's rows.
    pub fn pass_up(self, io: &mut Io, group: GroupId) {
        let message = match (io.map.parent(group), &self.message) {
            (Some(parent), _) => return self.send(io, parent),
            (None, Message::Fetch(ask, _)) => Message::Refused(ask.id),
            (None, _) => report(None, Prospect::Open, 0),
        };
        Referral { message, ..self }.answer(io);
    }

    fn answer(self, io: &mut Io) {
        let heir = self.heir;
        self.send(io, heir);
    }
}

fn report(applied: Option<u64>, prospect: Prospect, edition: u64) -> Message {
    let (cleared, sets_aside) = (None, Since(true));
    Message::Report(Report { applied, is_behind: true, replays: false, prospect, edition, cleared, sets_aside })
}

/// Whether this store of `group` is from before the split that took the rows of `heir` from it.
fn has_rows_of(io: &Io, group: GroupId, state: &mut State, heir: GroupId) -> bool {
    io.map.ancestor(heir, state.layout()) == group
}

/// Whether this node should have a store of that shard, and has none.
pub fn lacks_store(io: &Io, shard: GroupId) -> bool {
    io.map.replicas(shard).contains(&io.id) && !io.stored.lock().unwrap().contains(&shard)
}

/// Whether a store of the layout `old` must not yet give way to one of `new`.
fn is_kept_for_heir(io: &Io, group: GroupId, old: Layout, new: Layout) -> bool {
    let (map, shards) = (&io.map, io.map.shards.len() as Layout);
    let mut heirs = (0..shards).filter(|&it| map.ancestor(it, old) == group && map.ancestor(it, new) != group);
    let waits = |heir| lacks_store(io, heir);
    old < new && (new > shards || heirs.any(waits))
}

impl Replica {
    /// Whether to refuse the snapshot that this chunk begins. The heir hears of its birth, so that it can take its own.
    pub(crate) fn waits_for_heir(&mut self, io: &mut Io, chunk: &Chunk) -> bool {
        let (Chunk::Begin { at, layout, birth, .. }, Some(old)) = (chunk, self.exec.state()) else { return false };
        let waits = !self.raft.reaches(*at) && is_kept_for_heir(io, self.raft.group, old.layout(), *layout);
        if let Some(birth) = birth.as_ref().filter(|birth| waits && io.map.replicas(birth.child).contains(&io.id)) {
            // Founders that cannot be read are like a message that was lost.
            _ = self.exec.pass_on_child(io, &self.raft, birth, None);
        }
        waits
    }
}

impl Node {
    pub(crate) fn hear_referral(&mut self, group: GroupId, referral: Referral) {
        if group == referral.heir {
            if let Some((replica, _)) = self.wake(group) {
                referral.message.send(&mut replica.raft, referral.peer);
            }
        } else if let Some(replica) = self.replicas.get_mut(&group).or(self.departed.get_mut(&group))
            && let Replica { mender, raft, exec, .. } = &mut **replica
            && let Some(state) = exec.state()
            && has_rows_of(&self.io, group, state, referral.heir)
        {
            mender.stand_in(&mut self.io, raft, state, referral);
            self.woken.push(group);
        } else {
            referral.pass_up(&mut self.io, group);
        }
    }

    /// A replica that has moved away hears no peer and no caller. It only gives to its heirs, and is then deleted.
    pub(crate) fn tick_departed(&mut self) {
        for (group, mut replica) in std::mem::take(&mut self.departed) {
            let (Replica { mender, raft, exec, .. }, io) = (&mut *replica, &mut self.io);
            let shards = io.map.shards.len() as Layout;
            let is_kept = exec.state().is_some_and(|state| {
                (is_kept_for_heir(io, group, state.layout(), shards) || mender.saving.holds_up(io, raft, state, false))
                    && state.tick(io, raft).and_then(|()| mender.give_to_heirs(io, raft, state)).is_ok()
            });
            if is_kept || exec.opened().is_some_and(State::may_fork_again) {
                // After a restart it gives nothing until it has replayed its log.
                exec.apply(io, raft);
                self.departed.insert(group, replica);
            } else {
                self.delete_replica(*replica);
            }
        }
    }
}

impl Mender {
    fn stand_in(&mut self, io: &mut Io, raft: &Consensus, state: &State, Referral { heir, peer, message }: Referral) {
        let answer = match message {
            Message::Probe { fetching, .. } => {
                self.heirs.entry(heir).and_modify(|source| source.hear_probe(io.now, peer, fetching));
                // If a log reaches it, it will fork a current store for the heir.
                let prospect = match &self.borrower {
                    _ if !io.map.replicas(raft.group).contains(&io.id) => Prospect::Stranded,
                    Some(borrower) => borrower.prospect(io, raft),
                    None if raft.is_behind() => Prospect::Stranded,
                    None => Prospect::Open,
                };
                Some(report(Some(state.applied()), prospect, self.edition))
            }
            Message::Fetch(ask, number) => self.heirs.entry(heir).or_default().hear_fetch(io.now, peer, ask, number),
            _ => None,
        };
        answer.into_iter().for_each(|message| Referral { heir, peer, message }.answer(io));
    }

    pub(super) fn give_to_heirs(&mut self, io: &mut Io, raft: &Consensus, state: &mut State) -> Result<(), StoreError> {
        self.heirs.retain(|&heir, source| !source.is_idle() && has_rows_of(io, raft.group, state, heir));
        for (&heir, source) in &mut self.heirs {
            for (peer, message) in source.poll(io, raft, state.applied_entry(raft), state)? {
                Referral { heir, peer, message }.answer(io);
            }
        }
        Ok(())
    }
}
