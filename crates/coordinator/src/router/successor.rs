//! Connects to a group's next leader while the old one still serves.
//!
//! Hundreds of TLS handshakes would otherwise come just when the successor has a backlog, with every call waiting behind its own.

use super::route::LONG;
use super::{OWN_ID, Router};
use crate::{MS, Micros};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;

/// A coordinator that has not called a group for this long connects only when it next does.
const IDLE: Micros = 10 * LONG;

#[derive(Clone, Copy)]
pub(super) struct Successor {
    node: NodeId,
    /// Until it has been dialled.
    dial_at: Option<Micros>,
    expected_until: Micros,
}

impl Router {
    /// Each coordinator draws its own moment, in the first two thirds of that time.
    pub fn expect_successor(&mut self, group: GroupId, node: NodeId, in_ms: u16) {
        let (now, time) = (self.now, Micros::from(in_ms) * MS);
        if !self.map.replicas(group).contains(&node) || now >= self.route(group).heard_at + IDLE {
            return;
        }
        // That node is most likely away, so it gets only the question who leads.
        if in_ms == 0 {
            return self.send(node, Lane::Pulse, Call::new(OWN_ID, group, Request::Probe));
        }
        let dial_at = Some(now + time * 2 / 3 * Micros::from(self.bucket(group)) / Micros::from(ROUTING_BUCKETS));
        self.route(group).successor = Some(Successor { node, dial_at, expected_until: now + time + LONG });
        self.keep_ticking();
    }

    pub(super) fn dial_successor(&mut self, group: GroupId) {
        let (now, successor) = (self.now, &mut self.route(group).successor);
        successor.take_if(|it| now >= it.expected_until);
        let Some(node) = successor.as_mut().and_then(|it| it.dial_at.take_if(|at| *at <= now).and(Some(it.node)))
        else {
            return;
        };
        if self.is_shunned(node) {
            self.echo(group, node);
        } else {
            self.send(node, Lane::Work, Call::new(OWN_ID, group, Request::Probe));
        }
        self.send(node, Lane::Pulse, Call::new(OWN_ID, group, Request::Probe));
    }
}
