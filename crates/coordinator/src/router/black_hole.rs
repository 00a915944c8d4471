//! Notices a way to a node that loses only large packets, as behind an MTU black hole.
//!
//! Invariant: while another replica answers, no call goes to a node that lost an echo, until it has returned one.
//!
//! Such a node answers probes, and so seems well. But one large packet holds up all that follows it on its connection.
//! So a late call is followed by a probe on its own connection. If that is held up too, a large echo on a connection
//! of its own tells a black hole from a busy node, and holds up nothing else.

use super::{OWN_ID, Router, Target, WORK_PROBE_ID};
use crate::{MS, Micros};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// How long the call, the probe behind it and then the echo may each go unanswered.
const PATIENCE: Micros = 150 * MS;
const ECHO_PACE: Micros = 1_000 * MS;
/// It fills a jumbo frame.
static PADDING: [u8; 9_000] = [0; _];

/// The echoes that have not come back.
#[derive(Default)]
pub(super) struct Echoes(BTreeMap<NodeId, Echo>);

struct Echo {
    sent_at: Micros,
    /// The node has answered other things meanwhile.
    lost: bool,
}

impl Echoes {
    pub fn is_black_hole(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|echo| echo.lost)
    }

    pub fn returned(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}

impl Router {
    pub(super) fn watch_work_lanes(&mut self) {
        let (now, patience) = (self.now, PATIENCE + self.throttle.lag);
        let late = self.calls.values().filter_map(|call| {
            let Target::Leader(group) = call.target else { return None };
            let route = &self.routes[(self.routes.len() - 1).min(group as usize)];
            let unanswered = call.node == Some(route.via) && route.work_heard_at < call.sent_at;
            (unanswered && now - call.sent_at >= patience).then_some((group, route.via))
        });
        for (group, via) in late.collect::<BTreeMap<_, _>>() {
            let probed_at = self.route(group).work_probed_at;
            match probed_at {
                None => {
                    self.route(group).work_probed_at = Some(now);
                    self.send(via, Lane::Work, Call::new(WORK_PROBE_ID, group, Request::Probe));
                }
                Some(at) if now - at >= patience && !self.is_suspect(via) && !self.echoes.0.contains_key(&via) => {
                    self.send_echo(via, false);
                }
                Some(_) => {}
            }
        }
        for node in Vec::from_iter(self.echoes.0.keys().copied()) {
            let Echo { sent_at, lost } = self.echoes.0[&node];
            if self.map.node(node).is_none() || !lost && self.is_suspect(node) {
                self.echoes.0.remove(&node);
            } else if lost && now - sent_at >= ECHO_PACE {
                self.send_echo(node, true);
            } else if self.heard_at(node) >= sent_at + patience {
                self.echoes.0.insert(node, Echo { sent_at, lost: true });
            }
        }
    }

    fn send_echo(&mut self, node: NodeId, lost: bool) {
        self.echoes.0.insert(node, Echo { sent_at: self.now, lost });
        self.send(node, Lane::Bulk, Call::new(OWN_ID, META, Request::Echo(Bytes::from_static(&PADDING))));
    }
}
