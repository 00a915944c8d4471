//! Old entries: for a follower that was away, and for a replay.
//!
//! Invariant: catching up costs a serving node's loop a small part of each round.
//!
//! The disk reads each batch on another thread, one ahead of its use. The log may change meanwhile, so a batch counts
//! only if its terms are still the log's. They go within the transport's window for that peer, and those beyond
//! as many as the leader logs anew also under the throttle of the snapshots. So the follower gains at any load that
//! leaves the link some room. One that is needed for a majority is not held back, and entries that are still cached are not
//! throttled. But a follower gets one message at a time.

use super::Consensus;
use super::log::{self, Log};
use crate::io::Io;
use leasehold_machine::disk::Entry;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_proto::wire::Lane;
use leasehold_proto::{GroupId, NodeId};
use std::ops::Range;
use std::sync::mpsc::{Receiver, TryRecvError};

/// The old entries in one message, unless a single one is larger.
pub const MESSAGE_BYTES: usize = 128 << 10;

/// The messages of old entries that a follower may have unacknowledged.
const MESSAGES_IN_FLIGHT: usize = 16;

/// What a follower gains counts so many times while calls wait. When a zone returns, every leader has old entries to send.
const UNDER_LOAD: u64 = 4;

/// Some of `range`, from its start, as the disk has it.
fn read(io: &Io, group: GroupId, log: &Log, range: Range<u64>, bytes: usize) -> Result<Vec<Entry>, StoreError> {
    let entries = io.disk.entries(group, range.start, range.end, bytes)?;
    if !begin(log, &range, &entries) {
        return Err(StoreError::Damaged(format!("its log lacks entry {} or one soon after", range.start)));
    }
    Ok(entries)
}

/// Whether `entries` are the first of `range` in `log`.
fn begin(log: &Log, range: &Range<u64>, entries: &[Entry]) -> bool {
    let expected = |(index, entry): (u64, &Entry)| {
        range.contains(&index) && log.at(index) == Some(LogEnd { term: entry.term, index: entry.index })
    };
    !entries.is_empty() && (range.start..).zip(entries).all(expected)
}

/// The batch that is being read, and its first index.
#[derive(Default)]
pub struct Reader(Option<(u64, Receiver<Vec<Entry>>)>);

impl Reader {
    /// The entries from `from` that are not cached, up to about `bytes`. `None` until the disk has read them, and the
    /// replica is then woken again.
    pub fn poll(
        &mut self,
        io: &mut Io,
        group: GroupId,
        log: &Log,
        from: u64,
        bytes: usize,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        let range = from..log.first_cached();
        let ask = |from| (from, io.disk.entries_later(group, from, range.end, bytes));
        self.0.take_if(|(asked, _)| *asked != from);
        let entries = match self.0.get_or_insert_with(|| ask(from)).1.try_recv() {
            Err(TryRecvError::Empty) => {
                io.poll_soon(group);
                return Ok(None);
            }
            Ok(entries) if begin(log, &range, &entries) => entries,
            // Only a read that nothing can overtake tells damage from a change of the log.
            _ => read(io, group, log, range.clone(), bytes)?,
        };
        self.0 = Some(from + entries.len() as u64).filter(|next| range.contains(next)).map(ask);
        Ok(Some(entries))
    }
}

/// A leader's progress with one follower.
#[derive(Default)]
pub(super) struct CatchUp {
    reader: Reader,
    /// Its next turn under the throttle.
    send_at: u64,
    /// How many entries it lacked after the last message.
    lacked: Option<u64>,
}

impl Consensus {
    /// An entry that cannot be read for one follower holds up no other.
    pub fn send_old_entries(&mut self, io: &mut Io) -> Result<(), StoreError> {
        let mut sent = Ok(());
        for at in 0..self.followers.len() {
            sent = sent.and(self.send_old_entries_to(io, at));
        }
        sent
    }

    fn send_old_entries_to(&mut self, io: &mut Io, at: usize) -> Result<(), StoreError> {
        let (to, group, last) = (self.followers[at].id, self.group, self.log_end().index);
        let Some(progress) = self.raft.prs().get(to) else { return Ok(()) };
        let (from, has_room) = (progress.next_idx, !progress.is_paused() && progress.ins.count() < MESSAGES_IN_FLIGHT);
        let is_old = from < self.log().first_cached();
        if !(self.log().base().index + 1..=last).contains(&from) || !self.followers[at].is_live(io.now) {
            self.followers[at].catch_up = CatchUp::default();
            return Ok(());
        }
        if !has_room {
            return Ok(());
        }
        // It lacks only what this round has proposed, which joins the log as the round ends.
        if self.log().at(from).is_none() {
            io.wake_at(io.now, group);
            return Ok(());
        }
        let throttled = is_old && !self.is_needed_for_majority(io, to);
        let is_spare = from <= self.committed() && self.commits_without(io, to);
        let catch_up = &mut self.followers[at].catch_up;
        if throttled && io.now < catch_up.send_at {
            io.wake_at(catch_up.send_at, group);
            return Ok(());
        }
        let room = if is_spare {
            io.transport.room_for_backfill(io.now, to, group, last + 1 - from)
        } else {
            Some(MESSAGE_BYTES)
        };
        let Some(room) = room else {
            io.poll_soon(group);
            return Ok(());
        };
        let entries = match is_old {
            true => catch_up.reader.poll(io, group, self.raft.store(), from, room.min(MESSAGE_BYTES))?,
            false => Some(self.raft.store().message_from(from).cloned().collect()),
        };
        let Some(entries) = entries else { return Ok(()) };
        let (count, bytes) = (entries.len() as u64, entries.iter().map(log::size).sum::<usize>());
        let lacks = last + 1 - (from + count);
        let before = catch_up.lacked.replace(lacks);
        let gained = before.map_or(count, |lacked| lacked.saturating_sub(lacks).min(count));
        let weight = if throttled && io.health.strain(io.now).is_loaded() { UNDER_LOAD } else { 1 };
        let cost = weight * bytes as u64 * gained / count;
        catch_up.send_at = if throttled { io.throttle.charge(io.now, cost) } else { io.now };
        io.wake_at(catch_up.send_at, group);
        if is_spare {
            io.transport.backfill(io.now, to, Lane::Work, bytes);
        }
        self.send_entries(to, entries);
        Ok(())
    }

    fn send_entries(&mut self, to: NodeId, entries: Vec<Entry>) {
        self.raft.mut_store().lent = entries;
        self.raft.send_append(to);
        self.raft.mut_store().lent = Vec::new();
    }

    /// Whether the group can commit nothing until this follower, or another that is far behind, has caught up.
    pub fn is_needed_for_majority(&self, io: &Io, id: NodeId) -> bool {
        self.members().voters.contains(&id) && !self.keeps_up(id) && !self.commits_without(io, id)
    }

    fn commits_without(&self, io: &Io, id: NodeId) -> bool {
        self.has_majority(|other| other.id != id && other.is_live(io.now) && self.keeps_up(other.id))
    }

    fn keeps_up(&self, id: NodeId) -> bool {
        self.raft.prs().get(id).is_some_and(|progress| progress.next_idx >= self.log().first_cached())
    }
}
