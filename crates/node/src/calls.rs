//! Takes clients' calls to the replica or the node that can answer them.

use super::Node;
use super::inbound::Queued;
use super::io::{Helpers, Io};
use super::oracle_client::{FEW_NODES, Waiter};
use super::transport::message::{Part, Work};
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::receipts;
use leasehold_machine::rows::LookedUp;
use leasehold_proto::*;
use leasehold_shard::frozen::{Frozen, Settled};
use std::task::Poll;

/// Less than it takes to finish one unsafe recovery, change disks and begin another.
const CLOCKS_APART_SECS: u64 = 10;

/// Witnesses whose answers take within so many microseconds of each other share the work.
const ALIKE: u64 = 4_000;

/// A client's call, as its connection has brought it to the reactor that serves it.
#[derive(Debug)]
pub struct Arrival {
    /// When it reached the node.
    pub arrived: u64,
    /// Below `1 << 32`, and not used again while the node runs.
    pub connection: u64,
    pub call: Call,
    /// About what it takes in memory, or zero if that is not known.
    pub bytes: usize,
    /// What an I/O thread has found for it.
    pub rows: LookedUp,
}

impl Arrival {
    pub fn new(arrived: u64, connection: u64, call: Call, frame_bytes: usize) -> Arrival {
        Arrival { arrived, connection, call, bytes: size_of::<Arrival>() + frame_bytes, rows: LookedUp::default() }
    }
}

impl Node {
    /// A call that has not waited.
    pub fn call(&mut self, micros: u64, connection: u64, call: Call) {
        self.arrive(micros, Arrival { arrived: micros, connection, call, bytes: 0, rows: LookedUp::default() });
    }

    pub fn arrive(&mut self, micros: u64, Arrival { arrived, connection, call, bytes, rows }: Arrival) {
        self.advance(micros.max(arrived));
        debug_assert_eq!(
            super::reactor_for(&call, self.io.place.reactors),
            self.reactor(),
            "a call for another reactor"
        );
        let Call { id, group, relay, issued, layout, recoveries, request } = call;
        self.io.traffic.calls += 1;
        let from = ReplyTo { caller: self.io.caller(connection), id };
        if recoveries == self.io.map.digest() {
            self.io.issued.hear(self.io.map.cluster, issued);
        } else if !request.is_for_strangers() {
            return self.io.reply(from, group, (0, 0), Response::NotLeader { leader: None, epoch: self.io.map.epoch });
        }
        let response = match request {
            // An empty node has no cluster whose format it must keep to.
            Request::Command(ref command) if let Command::Admit(format::New(cluster)) = **command => {
                self.admit(cluster).map_or_else(Response::Invalid, |()| Response::Done)
            }
            Request::Command(ref command) if let Command::Init(founding) = &**command => {
                match self.init(founding.clone()) {
                    Ok(write) => return self.after_sync.push_back((write, from)),
                    Err(why) => Response::Invalid(why),
                }
            }
            _ if let Err(why) = self.check_format(&request) => match self.leader_of(group) {
                Some(_) => Response::Invalid(why),
                // A node that has been away hears of the format no later than of a leader.
                None => Response::NotLeader { leader: None, epoch: self.io.map.epoch },
            },
            Request::Map => Response::Map(self.map().cloned()),
            Request::Echo(bytes) => Response::Echo(bytes),
            Request::Status => return self.pass_status(from, Box::new(self.status())),
            Request::Command(ref command) if let Command::AcceptRisk(risk) = **command => {
                match self.date_unsafe_recovery(risk.unix_micros) {
                    Ok(unix_micros) => return self.accept_risk(from, Risk { unix_micros, ..risk }, false),
                    Err(why) => Response::Invalid(why),
                }
            }
            _ if self.io.id == 0 => Response::NotLeader { leader: None, epoch: 0 },
            Request::Timestamp if self.io.oracle.is_full() => Response::Overloaded,
            Request::Timestamp => return self.io.oracle.wait(Waiter::Call(from)),
            // The caller knows of a child that this node's map has yet to list.
            _ if self.io.map.replicas(group).is_empty() && group < layout => {
                Response::NotLeader { leader: None, epoch: self.io.map.epoch }
            }
            _ if self.io.map.replicas(group).is_empty() => Response::Invalid(format!("there is no shard {group}")),
            Request::Command(ref command) if let Command::AbandonShard { unix_micros } = **command => {
                let Err(why) =
                    self.date_unsafe_recovery(unix_micros).and_then(|at| self.abandon_shard(group, from, at))
                else {
                    return;
                };
                Response::Invalid(why)
            }
            Request::Command(command) if command.is_for_a_replica() => {
                return self.damage_command(group, from, *command);
            }
            Request::Command(_) if group != META => Response::Invalid("that command is for the meta group".into()),
            Request::Probe => Response::Leader { leader: self.leader_of(group), epoch: self.io.map.epoch },
            Request::BondCancelled(format::New(bytes)) => match receipts::Answer::carried(&bytes) {
                Some((giver, answer)) => {
                    self.io.send_for(answer.group, giver, Part::Witnessed(Box::new(answer)));
                    Response::Done
                }
                None => Response::Invalid("that is no cancellation of a bond".into()),
            },
            // One that is to be relayed goes with the calls. If that fails, the next comes to every replica.
            Request::Heartbeat(beat) if !relay && self.replicas.contains_key(&group) => {
                self.io.traffic.heartbeats += 1;
                let (replica, io) = self.wake(group).expect("the replica exists");
                return replica.exec.heartbeat(io, &mut replica.raft, from, beat);
            }
            // A node without a replica may be long out of touch. Its refusal names its map, which silence would not.
            Request::Check { .. } if !self.replicas.contains_key(&group) => {
                Response::NotLeader { leader: self.leader_of(group), epoch: self.io.map.epoch }
            }
            request => {
                let queued = Queued { bytes, rows, ..Queued::new(arrived, group, Work::Call(from, request, layout)) };
                return self.give_or_pass_on(group, u8::from(relay), queued);
            }
        };
        self.reply(from, group, response);
    }

    /// The time of day orders two recoveries from different disks that the map does not list, so it takes two clocks that agree. The node's is the one used.
    fn date_unsafe_recovery(&self, operators_micros: u64) -> Result<u64, String> {
        let own = self.io.tuning.wall_clock.map_or(operators_micros, |clock| clock(self.io.now));
        match own.abs_diff(operators_micros) / 1_000_000 {
            ..CLOCKS_APART_SECS => Ok(own),
            secs => Err(format!(
                "the node's clock and this machine's differ by {secs} s, so nothing was given up. Set the one that is wrong, \
                 since the time decides between two recoveries"
            )),
        }
    }

    fn check_format(&self, request: &Request) -> Result<(), String> {
        match self.format() {
            format::NEWEST => Ok(()),
            has => format::require(format::needed_by(request), has),
        }
    }

    pub fn leads(&self, group: GroupId) -> bool {
        self.io.place.owns(group) && self.leader_of(group) == Some(self.io.id)
    }

    /// On the shard's own reactor. `None` if its rows must be scanned in the usual way.
    pub fn freeze(&mut self, settled: Settled) -> Poll<Option<Frozen>> {
        let replica = self.wake(settled.shard).filter(|(replica, _)| replica.raft.term() == settled.term);
        let Some(state) = replica.and_then(|(replica, _)| replica.exec.state()) else { return Poll::Ready(None) };
        state
            .machine
            .shard()
            .map_or(Poll::Ready(None), |shard| shard.freeze(settled, || state.store.freeze(settled.at)))
    }

    /// For each of the node's reactors.
    pub fn closed(&mut self, micros: u64, connection: u64) {
        self.advance(micros);
        let caller = self.io.caller(connection);
        self.relay.closed(&mut self.io, caller);
        self.disconnected(caller);
    }

    pub(super) fn disconnected(&mut self, caller: Caller) {
        self.close_inbound(caller);
        self.io.reservations.forget(caller);
        for (&group, replica) in self.replicas.iter_mut().filter(|(_, replica)| replica.raft.is_leader()) {
            replica.exec.disconnected(&mut self.io, &mut replica.raft, caller);
            self.woken.push(group);
        }
    }

    /// Gives `work` to the group's replica here if that leads, or passes it on if `hops` allow. The replicas of `sender`
    /// relay it if need be.
    pub(super) fn for_leader(&mut self, sender: GroupId, group: GroupId, hops: u8, work: Work) {
        self.give_or_pass_on(sender, hops, Queued::new(self.io.now, group, work));
    }

    fn give_or_pass_on(&mut self, sender: GroupId, hops: u8, queued: Queued) {
        let (group, leader) = (queued.group, self.leader_of(queued.group));
        if leader == Some(self.io.id)
            && let Some((replica, io)) = self.wake(group)
        {
            return replica.exec.work(io, &mut replica.raft, queued);
        }
        match (leader.filter(|_| hops > 0), queued.work) {
            (Some(leader), work) => {
                let caller = if let Work::Call(from, ..) = &work { Some(from.caller) } else { None };
                let part = Part::ForLeader { group, hops: hops - 1, work };
                match caller.filter(|caller| caller.node == self.io.id) {
                    Some(caller) => self.relay.pass_on(caller, group, leader, part),
                    None => self.io.send_for(sender, leader, part),
                }
            }
            (None, Work::Call(from, ..)) => {
                if let Some(errand) = self.replicas.get_mut(&group).and_then(|it| it.raft.bond_errand(&self.io)) {
                    self.io.notify(group, from.caller, Notice::Errand(errand));
                }
                self.reply(from, group, Response::NotLeader { leader, epoch: self.io.map.epoch });
            }
            (None, _) => {}
        }
    }

    pub(super) fn grant_reservations(&mut self) {
        while let Some((group, to, response)) = self.io.reservations.next(self.io.now) {
            match self.replicas.get_mut(&group).filter(|replica| replica.raft.is_leader()) {
                Some(replica) => {
                    let header = (group, replica.exec.term_and_clock(&self.io, &replica.raft));
                    replica.exec.flow_control.reply(&mut self.io, to, header, response);
                }
                None => self.io.reservations.give_back(to),
            }
        }
    }

    fn reply(&mut self, to: ReplyTo, group: GroupId, response: Response) {
        let term_and_clock =
            self.replicas.get(&group).map_or((0, 0), |replica| replica.exec.term_and_clock(&self.io, &replica.raft));
        self.io.reply(to, group, term_and_clock, response);
    }

    pub(super) fn ask_oracle(&mut self) {
        let Some(request) = self.io.oracle.request(self.io.now) else { return };
        if let Some(combiner) = request.combiner {
            return self
                .send_for_oracle(combiner, Part::AskTimestamp { reactor: self.reactor() as u8, id: request.id });
        }
        self.io.traffic.oracle_requests += 1;
        let (own, id) = (self.io.id, request.id);
        let work = |witness| Work::Timestamp { asker: own, id, witness };
        let Some(leader) = self.leader_of(META).filter(|_| !request.detour) else {
            let helpers = if request.with_helpers { self.helpers_to_meta(request.turn) } else { Vec::new() };
            return self.io.send_to_replicas(Helpers::Nodes(&helpers), META, work(None), true);
        };
        // The leader's own node needs no witness: confirming takes it one round trip, with the faster follower.
        let followers = || self.io.map.meta.iter().copied().filter(|&id| id != leader && leader != own);
        // One of them may be the last leader, whose death is why this node asks.
        let in_turn = followers().cycle().skip((own as usize + request.turn) % followers().count().max(1));
        let witness = in_turn.take(followers().count()).min_by_key(|&id| (id != own, self.wait_for(id) / ALIKE));
        self.io.send_for(META, leader, Part::ForLeader { group: META, hops: 1, work: work(witness) });
        if let Some(witness) = witness {
            self.io.send(witness, Part::AskTerm { id });
        }
    }

    /// What a witness adds to a timestamp by being far away, slow or down.
    fn wait_for(&self, witness: NodeId) -> u64 {
        let delay = self.io.transport.delay_of(self.io.now, witness);
        let slowness = if delay.is_far_above(self.io.health.vitals.delay()) { delay.micros() } else { 0 };
        self.io.transport.distances.of(witness) + slowness
    }

    /// One other node helps too, in turn, for a node that is cut off from most of the meta group.
    fn helpers_to_meta(&self, turn: usize) -> Vec<NodeId> {
        let (own, map) = (self.io.id, &self.io.map);
        let is_near = |id: &NodeId| map.nodes.len() <= FEW_NODES || self.greetings.is_neighbour(*id);
        let near = map.nodes.iter().map(|node| node.id).filter(is_near);
        let others = Vec::from_iter(near.filter(|id| *id != own && !map.meta.contains(id)));
        map.meta.iter().chain(others.get((own as usize + turn) % others.len().max(1))).copied().collect()
    }

    pub(super) fn review_combiners(&mut self) {
        let Io { oracle, transport, now, .. } = &mut self.io;
        let untried = oracle.review_combiners(*now, |id, since| transport.has_worked(*now, id, since));
        untried.into_iter().for_each(|to| self.io.send(to, Part::Ping));
    }

    /// To a combiner. If that is slow, the next request goes to another.
    fn send_for_oracle(&mut self, to: NodeId, part: Part) {
        if self.io.transport.delay_of(self.io.now, to).is_far_above(self.io.health.vitals.delay()) {
            self.io.oracle.pass_over();
        }
        self.io.send(to, part);
    }

    pub(super) fn serve_timestamps(&mut self) {
        for (waiter, at) in self.io.oracle.take_served() {
            self.io.issued.raise(self.io.map.cluster, at);
            match waiter {
                Waiter::Call(to) => self.reply(to, META, Response::Timestamp(at)),
                Waiter::Reactor { node, reactor, id } => self.io.send(node, Part::Timestamp { reactor, id, at }),
                Waiter::Shard { group, term, ticket } => {
                    if let Some((replica, io)) = self.wake(group).filter(|(replica, _)| replica.raft.term() == term) {
                        replica
                            .exec
                            .with_machine(io, &mut replica.raft, |machine, cx| machine.oracle_answered(cx, ticket, at));
                    }
                }
            }
        }
    }
}
