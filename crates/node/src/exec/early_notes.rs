//! The lease heartbeats that reach a node while it reads its disk, before it has any replica.
//!
//! Invariant: a heartbeat is answered only as a replica without a leader would answer it, and then reaches that replica with
//! its time of arrival.
//!
//! That needs no proof of the disk. The answer says only when the heartbeat came, by a lease clock that is kept outside the
//! folder, and it renews nothing. It cannot wait, since a heartbeat buys one interval past the last reading that it echoes.

use super::clock::LeaseClock;
use super::notes::Notes;
use crate::{Node, NodeInfo};
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::disk::ClockSetting;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// Those of one reactor's groups.
pub struct EarlyNotes {
    node: NodeInfo,
    groups: BTreeMap<GroupId, (LeaseClock, Notes)>,
}

impl EarlyNotes {
    /// `clocks` has each group that the node's map lists it for, with its saved setting.
    pub fn new(node: NodeInfo, clocks: impl IntoIterator<Item = (GroupId, Option<ClockSetting>)>) -> EarlyNotes {
        let groups = clocks.into_iter().map(|(group, saved)| (group, (LeaseClock::resume(saved), Notes::default())));
        EarlyNotes { node, groups: groups.collect() }
    }

    /// `None` if the call must wait for the node.
    pub fn note(&mut self, micros: u64, connection: u64, call: &Call) -> Option<Reply> {
        let &Call { id, group, relay: false, recoveries, request: Request::Heartbeat(ref beat), .. } = call else {
            return None;
        };
        let (clock, notes) = self.groups.get_mut(&group)?;
        if recoveries != self.node.map()?.digest() || format::needed_by(&call.request) > self.node.format {
            return None;
        }
        notes.add(micros, (ReplyTo { caller: Caller { node: 0, connection }, id }, beat.clone()), None, Some(0));
        let (reading, issued, response) = (clock.reading(micros), Issued::default(), Response::Noted);
        Some(Reply { id, group, term: reading.term, clock: reading.ms, issued, recoveries, ways: None, response })
    }
}

impl Node {
    /// Once this reactor has its replicas, and before its first round with them ends.
    pub fn take_up(&mut self, micros: u64, early: EarlyNotes) {
        self.advance(micros);
        if self.identity() != early.node.identity() {
            return;
        }
        for (group, (_, notes)) in early.groups {
            let Some((replica, io)) = self.wake(group) else { continue };
            for (noted_at, from, beat) in notes.into_unsent() {
                let from = ReplyTo { caller: io.caller(from.caller.connection), ..from };
                replica.exec.note_earlier(noted_at, from, beat);
            }
        }
    }
}
