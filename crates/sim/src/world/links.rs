//! Carries messages, and keeps the connections between coordinators and nodes.

use super::capacity::Interface;
use super::{Event, World};
use crate::net::{Cut, Host, Noise};
use crate::time::{MS, Micros};
use crate::trouble::{Spell, Trouble};
use leasehold_node::PeerMessage;
use leasehold_proto::frames::Size;
use leasehold_proto::wire::Lane;
use leasehold_proto::{Call, Heartbeat, NodeId, Notice, Request, Response, TxnId};
use rand::Rng;
use rustc_hash::FxHashMap;

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Host,
    pub to: Host,
    pub lane: Lane,
    pub message: Message,
}

/// Those between a coordinator and a node name their connection.
#[derive(Clone, Debug)]
pub enum Message {
    Peer(PeerMessage),
    /// The connection from this node has ended.
    PeerClosed(NodeId),
    Call(usize, Call),
    Notice(usize, Notice),
    Closed(usize),
}

impl Message {
    /// With the most that its receiver takes.
    pub(super) fn size(&self) -> (Size, Size) {
        match self {
            Message::Peer(message) => (Size::of(message), Size::PEER),
            Message::Call(_, call) => (Size::of(call), Size::CALL),
            Message::Notice(_, notice) => (Size::of(notice), Size::NOTICE),
            Message::PeerClosed(_) | Message::Closed(_) => Default::default(),
        }
    }
}

/// Picks the packets that a story keeps for later.
pub struct Filter {
    pub picks: Box<dyn Fn(&Packet) -> bool>,
    /// The packet itself goes on, and a copy is kept.
    pub copies: bool,
}

pub(super) struct Connection {
    pub app: usize,
    pub node: NodeId,
    pub lane: Lane,
    /// The node's life in which it was dialled.
    pub life: u32,
    pub accepted: bool,
    /// The node has closed it, or has heard that the coordinator did.
    pub closed: bool,
    /// The ids of its calls that are scans.
    pub scans: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Links {
    pub connections: Vec<Connection>,
    /// Of the machines that have a limit.
    pub interfaces: FxHashMap<Host, Interface>,
    /// When a process that woke reads each of its connections' backlogs.
    turns: FxHashMap<(Host, Host, Lane), Micros>,
    /// Waiting behind a cut.
    held: Vec<Packet>,
    filters: Vec<Filter>,
    caught: Vec<Packet>,
}

impl World {
    pub(super) fn send(&mut self, from: Host, to: Host, lane: Lane, message: Message) {
        let (size, limit) = message.size();
        assert!(size.is_within(limit), "{from} sends {to} a message that its receiver would refuse");
        self.check_format(&message);
        let packet = Box::new(Packet { from, to, lane, message });
        let leaves = self.pass(from, &packet, self.now).max(self.pass_congestion(&packet)).max(self.round_ends(from));
        let ([first, copy], in_time) = self.net.arrivals(&mut self.rng, leaves, (from, to, lane));
        self.judge_repeats(&packet);
        if self.net.noise != Noise::default() {
            self.repeats.disturbed(&packet, first.max(copy).unwrap_or(leaves));
        }
        if !in_time {
            self.note_mishap(&packet);
        }
        if let Some(at) = copy {
            let mut copy = packet.clone();
            if let Message::Call(_, call) = &mut copy.message {
                call.relay |= self.net.noise.echoing;
            }
            self.queue.push(at, Event::Arrive(copy));
        }
        match first {
            Some(at) if self.links.interfaces.contains_key(&to) => self.queue.push(at, Event::Reach(packet, self.now)),
            Some(at) => self.queue.push(at, Event::Arrive(packet)),
            None => self.note_packet("lost", &packet),
        }
    }

    /// Tells the checks whose leases, and which groups, have missed this packet.
    fn note_mishap(&mut self, packet: &Packet) {
        let missed = |group, beat: &Heartbeat| {
            Trouble::Missed(World::app_of(TxnId { coordinator: beat.coordinator, number: 0 }), group)
        };
        let troubles = match (&packet.message, packet.to) {
            (Message::Peer(message), _) => {
                let of = |(group, beat): (_, Option<_>)| beat.map_or(Trouble::Mishap(group), |it| missed(group, it));
                message.subjects().map(of).collect()
            }
            (Message::Call(_, Call { group, request: Request::Heartbeat(beat), .. }), _) => vec![missed(*group, beat)],
            (Message::Notice(_, Notice::Reply(reply)), Host::App(app))
                if matches!(reply.response, Response::Noted | Response::Renewed { .. }) =>
            {
                vec![Trouble::Missed(app, reply.group)]
            }
            _ => Vec::new(),
        };
        troubles.into_iter().for_each(|it| self.timeline.add(it, Spell { from: self.now, until: self.now }));
    }

    pub(super) fn arrive(&mut self, packet: Packet) {
        if let Some(copies) = self.links.filters.iter().find(|it| (it.picks)(&packet)).map(|it| it.copies) {
            self.note_packet("caught", &packet);
            self.repeats.disturbed(&packet, self.now);
            self.links.caught.push(packet.clone());
            if !copies {
                return self.note_mishap(&packet);
            }
        }
        if self.is_jammed(&packet) {
            self.repeats.disturbed(&packet, self.now);
            return self.note_packet("jammed", &packet);
        }
        let Some(cut) = self.net.cut_on(packet.from, packet.to) else { return self.deliver(packet) };
        self.note_packet("cut", &packet);
        if let (Host::App(app), Message::Notice(_, Notice::Reply(_))) = (packet.to, &packet.message) {
            self.lost_reply(app);
        }
        if cut == Cut::Hold {
            self.links.held.push(packet);
        } else {
            self.repeats.disturbed(&packet, self.now);
        }
    }

    /// Puts the packet in its process's inbox, whatever cuts there are.
    pub fn deliver(&mut self, packet: Packet) {
        self.note_packet("", &packet);
        let listening = match packet.to {
            Host::Node(node) => self.accept(node, &packet),
            Host::App(app) => self.is_alive(app),
        };
        let wait = match (packet.to, &packet.message, packet.lane) {
            (Host::Node(node), Message::Peer(_), Lane::Work) => self.server(node).peers_wait,
            _ => 0,
        };
        // As in TCP, nothing overtakes its own connection's backlog.
        match self.links.turns.get(&(packet.from, packet.to, packet.lane)) {
            _ if !listening => self.repeats.disturbed(&packet, self.now),
            _ if wait > 0 => self.queue.push(self.now + wait, Event::Read(Box::new(packet))),
            Some(&turn) if turn >= self.now => self.queue.push(turn, Event::Read(Box::new(packet))),
            _ => self.hand_to_process(packet),
        }
    }

    pub(super) fn hand_to_process(&mut self, packet: Packet) {
        let to = packet.to;
        self.process(to).inbox.push(packet);
        if let Host::Node(node) = to {
            self.servers[node as usize - 1].processor.hears(self.now);
        }
        self.wake_soon(to);
    }

    /// A process that wakes reads its sockets one after another, so it may act on an old request before
    /// it sees the news that came later.
    pub(super) fn read_backlog(&mut self, host: Host) {
        let mut turns = FxHashMap::default();
        for packet in std::mem::take(&mut self.process(host).inbox) {
            let turn = *turns.entry((packet.from, packet.lane)).or_insert_with(|| self.rng.random_range(0..5 * MS));
            self.links.turns.insert((packet.from, host, packet.lane), self.now + turn);
            self.queue.push(self.now + turn, Event::Read(Box::new(packet)));
        }
    }

    /// Delivers what was waiting behind cuts that have healed.
    pub(super) fn release_held(&mut self) {
        for packet in std::mem::take(&mut self.links.held) {
            match self.net.cut_on(packet.from, packet.to) {
                Some(_) => self.links.held.push(packet),
                None => self.deliver(packet),
            }
        }
    }

    pub fn catch(&mut self, filter: Filter) {
        if !filter.copies {
            self.timeline.begin(Trouble::Noise, self.now);
        }
        self.links.filters.push(filter);
    }

    pub fn stop_catching(&mut self) {
        for _ in self.links.filters.drain(..).filter(|filter| !filter.copies) {
            self.timeline.end(Trouble::Noise, self.now);
        }
    }

    pub fn take_caught(&mut self) -> Vec<Packet> {
        std::mem::take(&mut self.links.caught)
    }

    /// Tells one end that a connection is gone.
    pub(super) fn hang_up(&mut self, connection: usize, on: fn(Host, Host) -> (Host, Host)) {
        let Connection { app, node, lane, .. } = self.links.connections[connection];
        let (from, to) = on(Host::App(app), Host::Node(node));
        self.send(from, to, lane, Message::Closed(connection));
    }

    fn note_packet(&mut self, fate: &str, packet: &Packet) {
        let Packet { from, to, message, .. } = packet;
        self.note(format_args!("{from}>{to} {fate} {message:?}"));
    }
}

pub(super) fn on_node(app: Host, node: Host) -> (Host, Host) {
    (app, node)
}

pub(super) fn on_app(app: Host, node: Host) -> (Host, Host) {
    (node, app)
}
