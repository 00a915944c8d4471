//! Starts a shard afresh and empty, at an operator's word, once no replica has a store.
//!
//! Invariant: nothing is given up while a replica has a store, or does not answer.
//!
//! The shard's first replica in the map asks the others, which keep out of elections for as long as it does. It then makes an
//! empty store, and a log that begins there, in a term that has leapt. From then on this is an [unsafe
//! recovery](super::raft) that has lost every entry: that log wins the election, the others get snapshots, and the
//! shard serves only once every primary is fenced. The shard's state says that it has lost its verdicts too, so it
//! tells nobody that an earlier commit did not happen. And it says that all its rows are missing, so it calls none
//! absent until it has been restored.

use super::Node;
use super::exec::{Executor, State};
use super::io::Io;
use super::raft::Consensus;
use super::record::{self, CheckpointHeader, Members};
use super::snapshot::Snapshot;
use super::transport::message::Body;
use leasehold_machine::contract::{Machine, ReplyTo};
use leasehold_machine::disk::StoreId;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_proto::{GroupId, NodeId, Response};
use leasehold_shard::Shard;
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For the others to answer, and again for the store to be made and the election to be won.
const PATIENCE: u64 = 3_000 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Message {
    Ask { nonce: u64 },
    Answer { nonce: u64, has: Remains },
}

/// What a replica has left.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Remains {
    Store,
    /// It has none, and takes no part until it has proof or an operator's word.
    Doubt,
    /// At most a log, which ends at this index.
    Log {
        term: u64,
        index: u64,
    },
}

enum Stage {
    Asking(BTreeMap<NodeId, Remains>),
    /// Until its checkpoint is durable.
    Syncing(Box<Snapshot>),
    Standing,
}

/// An operator's command that is under way.
pub(super) struct Abandonment {
    operator: ReplyTo,
    unix_micros: u64,
    nonce: u64,
    deadline: u64,
    stage: Stage,
}

fn remains(io: &mut Io, raft: &mut Consensus) -> Remains {
    if raft.execution.applied.is_some() {
        return Remains::Store;
    } else if !raft.takes_part() {
        return Remains::Doubt;
    }
    raft.stand_aside(io);
    Remains::Log { term: raft.term(), index: raft.log_end().index }
}

impl Node {
    /// Unless it is refused at once, the operator is answered when the empty shard has a leader.
    pub(super) fn abandon_shard(&mut self, shard: GroupId, operator: ReplyTo, unix_micros: u64) -> Result<(), String> {
        if shard as usize >= self.io.map.shards.len() {
            return Err("only a shard can be abandoned".into());
        }
        // Two that went ahead at once would give up each other's commits.
        let is_first = self.io.map.replicas(shard)[0] == self.io.id;
        let (replica, io) = self.wake(shard).filter(|_| is_first).ok_or("this is not that shard's first replica")?;
        if replica.abandonment.is_some() {
            return Err("that shard is being abandoned already".into());
        }
        let (nonce, deadline, stage) = (io.rng.random(), io.now + PATIENCE, Stage::Asking(BTreeMap::new()));
        replica.abandonment = Some(Abandonment { operator, unix_micros, nonce, deadline, stage });
        Ok(())
    }
}

impl Abandonment {
    pub fn receive(own: Option<&mut Abandonment>, io: &mut Io, raft: &mut Consensus, from: NodeId, message: Message) {
        match (message, own) {
            (Message::Ask { nonce }, _) => {
                let has = remains(io, raft);
                raft.send(from, Body::Abandon(Message::Answer { nonce, has }));
            }
            (Message::Answer { nonce, has }, Some(Abandonment { nonce: asked, stage: Stage::Asking(answers), .. }))
                if nonce == *asked =>
            {
                answers.insert(from, has);
            }
            _ => {}
        }
    }

    /// With each Raft heartbeat. Returns whether the operator has been answered.
    pub fn tick(&mut self, io: &mut Io, raft: &mut Consensus, exec: &mut Executor) -> bool {
        let response = match self.advance(io, raft, exec) {
            Ok(true) => Response::Done,
            Ok(false) => {
                let ask = Message::Ask { nonce: self.nonce };
                raft.others(io).into_iter().for_each(|to| raft.send(to, Body::Abandon(ask)));
                return false;
            }
            Err(why) => Response::Invalid(why),
        };
        self.discard_store(io);
        io.reply(self.operator, raft.group, (0, 0), response);
        true
    }

    /// Returns whether it leads the empty shard.
    fn advance(&mut self, io: &mut Io, raft: &mut Consensus, exec: &mut Executor) -> Result<bool, String> {
        let is_late = io.now >= self.deadline;
        match &mut self.stage {
            Stage::Asking(answers) => {
                answers.insert(io.id, remains(io, raft));
                if let Some((term, index)) = judge(io, raft, answers, is_late)? {
                    let (at, members) = raft.new_beginning(io, LogEnd { term, index }, self.unix_micros);
                    let snapshot = empty_store(io, raft, at, members).map_err(|error| error.to_string())?;
                    (self.stage, self.deadline) = (Stage::Syncing(Box::new(snapshot)), io.now + PATIENCE);
                }
            }
            Stage::Syncing(snapshot) => {
                let is_unchanged = matches!(remains(io, raft), Remains::Log { term, .. } if term < snapshot.at.term);
                if is_late || !is_unchanged {
                    return Err("the shard has changed meanwhile, or the disk is slow. Nothing was given up".into());
                } else if snapshot.state.store.checkpointed().map_err(|error| error.to_string())? >= snapshot.at.index
                    && let Stage::Syncing(snapshot) = std::mem::replace(&mut self.stage, Stage::Standing)
                {
                    io.tell(raft.group, "an operator has given up all its rows and verdicts, so it starts empty");
                    raft.begin_anew(io, snapshot.at.term);
                    exec.install(io, raft, *snapshot);
                }
            }
            Stage::Standing if raft.is_leader() => return Ok(true),
            Stage::Standing if is_late => return Err("the empty shard has no leader yet".into()),
            Stage::Standing => {}
        }
        Ok(false)
    }

    /// One that has not been installed.
    pub fn discard_store(&mut self, io: &mut Io) {
        if let Stage::Syncing(snapshot) = std::mem::replace(&mut self.stage, Stage::Standing) {
            let id = snapshot.store;
            drop(snapshot);
            io.disk.destroy(id);
        }
    }
}

/// The highest term and index that the replicas have, once all of them have answered that this is all they have.
fn judge(
    io: &Io,
    raft: &Consensus,
    answers: &BTreeMap<NodeId, Remains>,
    is_late: bool,
) -> Result<Option<(u64, u64)>, String> {
    let address = |id| io.map.node(id).map_or("", |node| &node.address);
    if let Some((&id, _)) = answers.iter().find(|(_, has)| **has == Remains::Store) {
        return Err(format!("{} has a store of that shard, so nothing was given up", address(id)));
    }
    let mut highest = (0, 0);
    for &id in io.map.replicas(raft.group) {
        match answers.get(&id) {
            Some(&Remains::Log { term, index }) if (LogEnd { term, index }).in_range() => {
                highest = (highest.0.max(term), highest.1.max(index));
            }
            _ if !is_late => return Ok(None),
            Some(_) => return Err(format!("{} waits for accept-risk, so nothing was given up", address(id))),
            None => {
                return Err(format!("{} does not answer and may have a store, so nothing was given up", address(id)));
            }
        }
    }
    Ok(Some(highest))
}

fn empty_store(io: &mut Io, raft: &Consensus, at: LogEnd, members: Members) -> Result<Snapshot, StoreError> {
    let id = StoreId { group: raft.group, generation: io.new_generation() };
    let mut checkpoint = record::encode(&CheckpointHeader { cluster: io.map.cluster, group: id.group, at });
    checkpoint.extend(Shard::abandoned(id.group, io.tuning.lock_table.clone()).checkpoint().0.flatten());
    let opened = io.disk.open(id).and_then(|opened| State::restore(io, id.group, opened.store, Some(&checkpoint)));
    let (mut state, _) = opened.inspect_err(|_| io.disk.destroy(id))?;
    state.store.checkpoint(at.index, checkpoint.into());
    Ok(Snapshot { state, store: id, at, members })
}
