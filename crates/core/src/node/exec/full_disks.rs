//! Keeps a group going while the disks of its replicas are full.
//!
//! Invariant: a replica skips entries only while its leader has a majority that needs no exhausted disk.
//!
//! A follower whose disk is full tells its leader. The group has the room of its best majority, so one full disk refuses
//! nothing, and two have the shard [refuse new writes](crate::shard::actions). A follower that has used up its reserve is
//! *excused*: it takes no entries, and does not lead. It would then never learn that its history may go, so its leader
//! tells it what has been committed about that. Nothing is sent while disks have room.

use super::Executor;
use crate::machine::Fullness;
use crate::node::io::Io;
use crate::node::raft::Consensus;
use crate::node::transport::message::Body;
use crate::retention::Retention;
use crate::timing::ELECTION_TIMEOUT;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// To the leader.
    Room(Room),
    /// From the leader, with what it has applied.
    Excused { retention: Retention, layout: Layout },
}

#[derive(Default)]
pub(super) struct FullDisks {
    /// Each with the time until which it counts.
    followers: Vec<(NodeId, Room, u64)>,
    /// Of the group, while this replica leads.
    pub fullness: Fullness,
    /// In this term, and until this time.
    excuse: (u64, u64),
    pub is_excused: bool,
}

impl FullDisks {
    pub fn room_of(&self, follower: NodeId) -> Room {
        self.followers.iter().find(|it| it.0 == follower).map_or(Room::Ample, |it| it.1)
    }

    /// A leader that has lost its majority can commit nothing, and so has nothing to refuse.
    fn room_of_group(&self, io: &Io, raft: &Consensus) -> Room {
        let live = raft.voting_followers().filter(|follower| follower.is_live(io.now));
        let mut rooms = Vec::from_iter(live.map(|follower| self.room_of(follower.id)).chain([io.room]));
        rooms.sort();
        rooms.get(raft.members().majority() - 1).copied().unwrap_or_default()
    }
}

impl Executor {
    /// Called with each of Raft's heartbeats. The meta group is too small to matter, and all reads need it.
    pub fn watch_disks(&mut self, io: &Io, raft: &mut Consensus) {
        let disks = &mut self.disks;
        disks.followers.retain(|&(.., until)| io.now < until);
        let is_tight = raft.group != META && (io.room >= Room::Full || !disks.followers.is_empty());
        let room = if is_tight && raft.is_leader() { disks.room_of_group(io, raft) } else { Room::Ample };
        disks.fullness.follow(room, io.issued.timestamp());
        let has_excuse = disks.excuse.0 == raft.term() && io.now < disks.excuse.1;
        let excuses = is_tight && raft.is_leader() && room < Room::Exhausted;
        disks.is_excused = io.room == Room::Exhausted && (excuses || has_excuse);
        if let Some(leader) = raft.leader().filter(|&leader| is_tight && leader != io.id && io.room >= Room::Full) {
            raft.send(leader, Body::FullDisk(Box::new(Message::Room(io.room))));
        }
        let (true, Ok(state)) = (excuses, &mut self.state) else { return };
        let layout = state.machine.shard().map_or(0, |shard| shard.layout());
        for &(follower, ..) in disks.followers.iter().filter(|it| it.1 == Room::Exhausted) {
            let retention = state.machine.retention().cloned().unwrap_or_default();
            raft.send(follower, Body::FullDisk(Box::new(Message::Excused { retention, layout })));
        }
    }

    pub fn hear_of_disk(&mut self, io: &Io, raft: &Consensus, (from, term): (NodeId, u64), message: Message) {
        match message {
            Message::Room(room) => {
                self.disks.followers.retain(|it| it.0 != from);
                self.disks.followers.push((from, room, io.now + ELECTION_TIMEOUT));
            }
            Message::Excused { .. } if (Some(from), term) != (raft.leader(), raft.term()) => {}
            Message::Excused { retention, layout } => {
                self.disks.excuse = (term, io.now + ELECTION_TIMEOUT);
                // Before a split its store has the child's rows too, and that may keep more.
                if let Ok(state) = &mut self.state
                    && state.machine.shard().is_some_and(|shard| shard.layout() == layout)
                    && state.ties.barrier().is_none()
                {
                    state.store.set_retention(&retention);
                }
            }
        }
    }

    /// Whether the disk has no room for this message, which its sender will repeat.
    pub fn lacks_room_for(&self, io: &Io, raft: &Consensus, term: u64, body: &Body) -> bool {
        match body {
            Body::Append { .. } => self.disks.is_excused && term == self.disks.excuse.0,
            Body::Chunk { .. } => io.room >= Room::Full && raft.group != META,
            _ => false,
        }
    }

    /// Of the group, if this replica leads it.
    pub fn disk_room(&self) -> Room {
        self.disks.fullness.room
    }
}
