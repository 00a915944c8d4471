//! A node's reactors, which take their rounds in turn. Mail waits for the receiver's next round.

use leasehold_node::{Arrival, Mail, Node, Outputs, PeerMessage, reactor_for};
use leasehold_proto::{Call, ClusterMap, NodeStatus};

pub(super) struct Reactors(Vec<(Node, Vec<Mail>)>);

impl Reactors {
    pub fn new(reactors: Vec<Node>) -> Reactors {
        Reactors(reactors.into_iter().map(|reactor| (reactor, Vec::new())).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        self.0[0].0.map()
    }

    pub fn status(&self) -> NodeStatus {
        let mut status = self.0[0].0.status();
        self.0[1..].iter().for_each(|(reactor, _)| status.merge(reactor.status()));
        status
    }

    pub fn throttles(&self) -> bool {
        self.0.iter().any(|(reactor, _)| reactor.throttles())
    }

    pub fn each(&mut self, act: impl FnMut(&mut Node)) {
        self.0.iter_mut().map(|(reactor, _)| reactor).for_each(act);
    }

    pub fn call(&mut self, micros: u64, waited: u64, connection: usize, call: Call) {
        let reactor = reactor_for(&call, self.0.len());
        let arrival = Arrival::new(micros.saturating_sub(waited), connection as u64, call, 0);
        self.0[reactor].0.arrive(micros, Arrival { bytes: 0, ..arrival });
    }

    /// Any reactor takes any message.
    pub fn peer(&mut self, micros: u64, message: PeerMessage) {
        let reactor = message.from as usize % self.0.len();
        self.0[reactor].0.peer(micros, message);
    }

    pub fn poll(&mut self, micros: u64, outputs: &mut Outputs) -> u64 {
        let mut deadline = u64::MAX;
        for number in 0..self.0.len() {
            let (reactor, mailbox) = &mut self.0[number];
            mailbox.drain(..).for_each(|mail| reactor.mail(micros, mail));
            deadline = deadline.min(reactor.poll(micros, outputs));
            outputs.mail.drain(..).for_each(|(to, mail)| self.0[to].1.push(mail));
        }
        if self.0.iter().all(|(_, mailbox)| mailbox.is_empty()) { deadline } else { micros }
    }
}
