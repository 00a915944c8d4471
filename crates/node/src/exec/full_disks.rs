//! Keeps a group going while the disks of its replicas are full.
//!
//! Invariant: a replica skips entries only while its leader has a majority that needs no exhausted disk.
//!
//! A follower whose disk is full tells its leader. The group has the room of its best majority, so one full disk refuses
//! nothing, and two have the shard [refuse new writes](leasehold_shard::actions). A follower that has used up its reserve is
//! *excused*: it takes no entries, and does not lead. It would then never learn that its history may go, so its leader
//! tells it what has been committed about that. Nothing is sent while disks have room.
//!
//! Nor would it learn of deletions, and a snapshot would not fit beside its store. So it deletes a store that is out of date
//! if the leader's would fit in its place. The others must be a majority with stores, and the leader first reads all of its own.
//! The same goes for files that it cannot use, which would otherwise stay until it has been rebuilt. Those from before a split
//! also need the [consent](consents) of each shard that has got some of their rows.

pub mod consents;

use super::{Executor, State};
use crate::io::Io;
use crate::raft::{Consensus, Follower};
use crate::transport::message::Body;
use leasehold_machine::contract::Fullness;
use leasehold_machine::retention::Retention;
use leasehold_machine::timing::{ELECTION_TIMEOUT, MS};
use leasehold_proto::format::Since;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// A full follower stands in for a silent one at once. But callers do not retry a refusal, so that waits for this long.
const DOWN: u64 = 1_800 * MS;

/// A follower has this long to make room in other ways. It gives up a snapshot that does not fit only later.
const STUCK: u64 = 5_000 * MS;

/// A large store's scrub ends only after the follower has given one snapshot up, so it must count for the next. It counts
/// for one deletion, within this time and that of a slow copy.
const SCRUB_LASTS: u64 = 60_000 * MS;
const COPIED_BYTES_PER_MS: u64 = 10_000;

/// Stands for the size of files that cannot be opened.
const LARGE_STORE_BYTES: u64 = 8 << 30;

fn scrub_lasts(bytes: u64) -> u64 {
    SCRUB_LASTS + bytes / COPIED_BYTES_PER_MS * MS
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// To the leader, with the bytes that a new store could have in place of its own, and whether it is exhausted but can still
    /// store deletions.
    #[serde(rename = "Room")]
    FreeSpace(FreeSpace, u64, Since<7, bool>),
    /// From the leader, with what it has applied.
    Excused { retention: Retention, layout: Layout },
    /// From the leader: the store is to go, so that a snapshot fits.
    MakeRoom { layout: Layout },
}

struct Report {
    from: NodeId,
    disk: Fullness,
    replaceable_bytes: u64,
    /// It counts until this time.
    until: u64,
}

/// The files that a replica without a store has kept.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Leftovers {
    #[default]
    None,
    Kept,
    /// Its leader has said that they may go.
    Released,
}

#[derive(Default)]
pub(super) struct FullDisks {
    pub leftovers: Leftovers,
    followers: Vec<Report>,
    /// A follower that can catch up only without its store, and since when.
    stuck: Option<(NodeId, u64)>,
    /// The last scrub for such a one counts until this time.
    scrub_lasts_until: u64,
    /// Since it has needed a snapshot. What has gone since is taken to be the part that it has received.
    most_free: u64,
    /// Of the group, while this replica leads.
    pub fullness: Fullness,
    /// In this term, and until this time.
    excuse: (u64, u64),
    pub is_excused: bool,
}

impl FullDisks {
    pub fn takes_entries(&self, raft: &Consensus, follower: &Follower) -> bool {
        self.room_of(follower.id) < if raft.needs_snapshot(follower) { FreeSpace::Full } else { FreeSpace::Exhausted }
    }

    fn room_of(&self, follower: NodeId) -> FreeSpace {
        self.disk_of(follower).room
    }

    fn disk_of(&self, follower: NodeId) -> Fullness {
        self.followers.iter().find(|it| it.from == follower).map(|it| it.disk).unwrap_or_default()
    }

    /// For a leader whose store has this many bytes.
    fn find_stuck(&self, io: &Io, raft: &Consensus, bytes: u64) -> Option<NodeId> {
        let is_whole =
            |it: &Follower| it.is_live(io.now) && !raft.needs_snapshot(it) && self.room_of(it.id) < FreeSpace::Full;
        let gains = |report: &&Report| match raft.voting_followers().find(|it| it.id == report.from) {
            Some(follower) if raft.needs_snapshot(follower) => bytes < report.replaceable_bytes,
            // The log would do, were there room. Less of a difference may be only garbage.
            Some(_) => report.disk.room == FreeSpace::Exhausted && bytes + bytes / 4 < report.replaceable_bytes,
            None => false,
        };
        let report = self.followers.iter().filter(gains).min_by_key(|it| it.from)?;
        (io.room < FreeSpace::Full && raft.has_majority(is_whole)).then_some(report.from)
    }

    /// A leader that has lost its majority can commit nothing, and so has nothing to refuse. A follower counts until it has
    /// kept this `silence`.
    fn room_of_group(&self, io: &Io, raft: &Consensus, own: Fullness, silence: u64) -> Fullness {
        let live = raft.voting_followers().filter(|follower| io.now < follower.heard_at + silence);
        let mut rooms = Vec::from_iter(live.map(|follower| self.disk_of(follower.id)).chain([own]));
        rooms.sort();
        rooms.get(raft.members().majority() - 1).copied().unwrap_or_default()
    }
}

impl Executor {
    /// Called with each of Raft's heartbeats. The meta group is too small to matter, and all reads need it.
    pub fn watch_disks(&mut self, io: &Io, raft: &mut Consensus) {
        let leftover_bytes = match io.room {
            FreeSpace::Ample | FreeSpace::Low => 0,
            // Their size is not known, and they serve nobody.
            _ if self.has_leftovers(raft) => u64::MAX,
            _ => io.consents.lock().unwrap().awaited(io.now, raft.group),
        };
        let disks = &mut self.disks;
        disks.followers.retain(|it| io.now < it.until);
        let is_tight = raft.group != META && (io.room >= FreeSpace::Full || !disks.followers.is_empty());
        let still_deletes = io.room == FreeSpace::Exhausted && io.disk.can_store_deletions();
        let own = Fullness { room: io.room, is_spent: io.room == FreeSpace::Exhausted && !still_deletes };
        let of_group = |silence| (is_tight && raft.is_leader()).then(|| disks.room_of_group(io, raft, own, silence));
        let [Fullness { room, .. }, lasting] = [ELECTION_TIMEOUT, DOWN].map(|it| of_group(it).unwrap_or_default());
        disks.fullness = lasting;
        let has_excuse = disks.excuse.0 == raft.term() && io.now < disks.excuse.1;
        let excuses = is_tight && raft.is_leader() && room < FreeSpace::Exhausted;
        disks.is_excused = io.room == FreeSpace::Exhausted && (excuses || has_excuse);
        let free = if raft.is_behind() { io.disk.free_bytes() } else { 0 };
        disks.most_free = if raft.is_behind() { disks.most_free.max(free) } else { 0 };
        if let Some(leader) = raft.leader().filter(|&leader| is_tight && leader != io.id && io.room >= FreeSpace::Full)
        {
            let bytes = self
                .state
                .as_ref()
                .map_or(leftover_bytes, |it| it.store.scrub().total_bytes + (disks.most_free - free));
            let report = Message::FreeSpace(io.room, bytes, Since(still_deletes));
            raft.send(leader, Body::FullDisk(Box::new(report)));
        }
        let stuck = disks.stuck.take();
        let (true, Ok(state)) = (excuses, &mut self.state) else { return };
        let layout = state.machine.shard().map_or(0, |shard| shard.layout());
        for follower in disks.followers.iter().filter(|it| it.disk.room == FreeSpace::Exhausted) {
            let retention = state.machine.retention().cloned().unwrap_or_default();
            raft.send(follower.from, Body::FullDisk(Box::new(Message::Excused { retention, layout })));
        }
        let bytes = state.store.scrub().total_bytes;
        let Some(id) = disks.find_stuck(io, raft, bytes) else { return };
        let (_, since) = *disks.stuck.insert(stuck.filter(|it| it.0 == id).unwrap_or((id, io.now)));
        if io.now < since + STUCK {
            return;
        }
        let lasts_until = io.now + scrub_lasts(bytes);
        if io.now >= disks.scrub_lasts_until {
            disks.scrub_lasts_until = lasts_until;
            state.store.scrub_now();
        } else if state.store.scrub().is_hurried {
            disks.scrub_lasts_until = lasts_until;
        } else if !state.store.is_examining() && state.store.holes().is_empty() {
            disks.scrub_lasts_until = disks.scrub_lasts_until.min(io.now + STUCK);
            raft.send(id, Body::FullDisk(Box::new(Message::MakeRoom { layout })));
        }
    }

    pub fn hear_of_disk(&mut self, io: &mut Io, raft: &mut Consensus, (from, term): (NodeId, u64), message: Message) {
        match message {
            Message::FreeSpace(room, replaceable_bytes, Since(still_deletes)) => {
                let disk = Fullness { room, is_spent: room == FreeSpace::Exhausted && !still_deletes };
                self.disks.followers.retain(|it| it.from != from);
                self.disks.followers.push(Report { from, disk, replaceable_bytes, until: io.now + ELECTION_TIMEOUT });
            }
            _ if (Some(from), term) != (raft.leader(), raft.term()) => {}
            Message::MakeRoom { layout } => {
                io.consents.lock().unwrap().give(raft.group);
                if io.room >= FreeSpace::Full && self.may_make_room(io, raft, layout) {
                    io.tell(
                        raft.group,
                        "deletes its store, which is out of date, to make room for a snapshot".to_string(),
                    );
                    self.state = Err("it has deleted its store, which was out of date, to make room".into());
                    self.disks.leftovers = Leftovers::Released;
                    raft.discard_store();
                }
            }
            Message::Excused { retention, layout } => {
                self.disks.excuse = (term, io.now + ELECTION_TIMEOUT);
                if let Some(state) = self.state_in(layout) {
                    state.store.set_retention(&retention);
                }
            }
        }
    }

    /// Whether a store that no record names may go. Until the replica has another, that may be the last copy of a row.
    pub fn releases_old_store(&mut self) -> bool {
        if self.state.is_err() {
            self.disks.leftovers = self.disks.leftovers.max(Leftovers::Kept);
        }
        self.state.is_ok() || self.disks.leftovers == Leftovers::Released
    }

    fn has_leftovers(&self, raft: &Consensus) -> bool {
        self.state.is_err() && (self.disks.leftovers == Leftovers::Kept || raft.store_id().is_some())
    }

    /// At the word of a leader that speaks for the group's rows under `layout`.
    fn may_make_room(&mut self, io: &Io, raft: &Consensus, layout: Layout) -> bool {
        let (is_stuck, has_leftovers) = (io.room == FreeSpace::Exhausted || raft.is_behind(), self.has_leftovers(raft));
        let (own, bytes, lasts) = match &mut self.state {
            Ok(state) if is_stuck && state.ties.barrier().is_none() => {
                let bytes = state.store.scrub().total_bytes;
                (state.layout(), bytes, scrub_lasts(bytes))
            }
            // They may be from before any of its splits.
            _ if has_leftovers => (raft.group + 1, u64::MAX, scrub_lasts(LARGE_STORE_BYTES)),
            _ => return false,
        };
        let heirs = consents::needed(io, raft.group, own, layout).filter(|_| has_leftovers || own <= layout);
        heirs.is_some_and(|heirs| io.consents.lock().unwrap().take(io.now, &heirs, bytes, io.now + lasts))
    }

    /// Before a split its store has the child's rows too, for which this leader cannot speak.
    fn state_in(&mut self, layout: Layout) -> Option<&mut State> {
        let state = self.state.as_mut().ok()?;
        (state.machine.shard()?.layout() == layout && state.ties.barrier().is_none()).then_some(state)
    }

    /// Whether the disk has no room for this message, which its sender will repeat.
    pub fn lacks_room_for(&self, io: &Io, raft: &Consensus, term: u64, body: &Body) -> bool {
        match body {
            Body::Append { .. } => self.disks.is_excused && term == self.disks.excuse.0,
            Body::Chunk { .. } => io.room >= FreeSpace::Full && raft.group != META,
            _ => false,
        }
    }

    /// They take no snapshot, and one that waited for them would keep the leader from removing any file.
    pub fn full_followers(&self) -> Vec<NodeId> {
        self.disks.followers.iter().map(|it| it.from).collect()
    }

    /// Of the group, if this replica leads it.
    pub fn disk_room(&self) -> FreeSpace {
        self.disks.fullness.room
    }
}
