//! Matches replies to open calls, and deals with those that are for the router itself.

use super::route::State;
use super::{OWN_ID, OpenCall, Owner, Router, Target};
use crate::Handle;
use leasehold_proto::prefetch::{BATCH, prefetch};
use leasehold_proto::*;
use smallvec::SmallVec;

impl Router {
    /// Returns the transactions that have made these calls.
    pub fn prefetch(&self, ids: impl Iterator<Item = u64>) -> SmallVec<[Handle; BATCH]> {
        let calls: SmallVec<[_; BATCH]> =
            ids.filter_map(|id| self.calls.get(&id)).inspect(|it| prefetch(&***it)).collect();
        let owner = |call: &OpenCall| {
            match &call.request {
                Request::Lock(lock) => prefetch(&lock.keys[..]),
                Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => {
                    prefetch(&writes[..])
                }
                _ => {}
            }
            if let Owner::Txn(handle) = call.owner { Some(handle) } else { None }
        };
        calls.iter().filter_map(|call| owner(call)).collect()
    }

    /// Learns what a reply says about the cluster. Returns the transaction that it answers, and whether
    /// the call was sent more than once.
    pub fn reply(&mut self, from: NodeId, reply: &Reply) -> Option<(Handle, bool)> {
        if !self.has_group(reply.group) {
            return None;
        }
        // Disks that an unsafe recovery has given up may have come back, and what they commit will be lost.
        if reply.term != 0 && is_leap(reply.term, self.route(reply.group).term) {
            return None;
        }
        self.issued = self.issued.max(reply.issued);
        if reply.id > OWN_ID {
            self.own_delay.answered(self.now, from, reply.id);
        }
        let Some(mut call) = self.take_call(reply.id) else {
            if reply.response == Response::Reserved || reply.response.large_read().is_some() {
                self.unreserve(from, reply.group, reply.id);
            }
            self.observe(from, reply);
            return None;
        };
        // The call is out of the table meanwhile, so that news of a leader does not repeat what has just been answered.
        let term = self.route(reply.group).term;
        self.observe(from, reply);
        let is_current = reply.term >= self.route(reply.group).term;
        let is_astray = match reply.response {
            Response::NotLeader { .. } => true,
            Response::Leader { leader, .. } => leader.is_none() || reply.clock == 0,
            _ => false,
        };
        if is_astray {
            self.went_astray(from, reply, call, term);
            return None;
        }
        if matches!(reply.response, Response::Moved { layout } if layout > self.map.layout) {
            // It is planned again once the map has come. Until then each repeat asks for that.
            call.way.take_if(|way| *way == from);
            self.calls.insert(reply.id, call);
            return None;
        }
        let (owner, target, repeated) = (call.owner, call.target, call.tries > 1);
        let is_first = !std::mem::replace(&mut call.answered, true) && call.tries == 1 && call.room.is_none();
        if is_first {
            self.tempo.answered(self.now, self.now - call.sent_at);
        }
        let (now, route) = (self.now, self.route_to(target));
        route.window.leave(reply.id);
        if is_first {
            route.timed(now - call.sent_at);
        }
        let leader = route.leader;
        // Any node gives timestamps, so one that is still answering calls from before its check is worth leaving.
        let is_timely = target == Target::AnyNode && route.doubted.is_none_or(|since| call.sent_at >= since);
        if from == route.via && route.state != State::Lost && (reply.ways.is_some() || is_timely) {
            self.way_works(target, from);
        }
        self.throttle.answered(now, &mut call, reply, leader);
        let is_for_router = matches!(reply.response, Response::Reserved | Response::NoRoom { .. });
        match reply.response {
            Response::Queued { place: given, .. } => {
                if let Request::Lock(Lock { wait: Wait::InLine { place, .. }, .. }) = &mut call.request {
                    place.get_or_insert(given);
                }
                call.is_queued = true;
                self.calls.insert(reply.id, call);
            }
            Response::Reserved | Response::NoRoom { .. } => self.make_room(from, reply, call),
            _ => self.end(from, reply, &call),
        }
        if let Some(ways) = reply.ways.filter(|_| is_current) {
            self.obey(reply.group, ways);
        }
        if let (Owner::Txn(handle), false) = (owner, is_for_router) { Some((handle, repeated)) } else { None }
    }

    /// The next tick sends the call again, unless its route is lost. `term` is the route's before this reply.
    fn went_astray(&mut self, from: NodeId, reply: &Reply, mut call: Box<OpenCall>, term: u64) {
        let (target, was_its_way) = (call.target, call.way.take_if(|way| *way == from).is_some());
        let has_new_leader = self.route(reply.group).term > term && target != Target::AnyNode;
        call.way.take_if(|_| has_new_leader);
        self.calls.insert(reply.id, call);
        if has_new_leader {
            self.send_waiting(target);
        } else if was_its_way && self.route_to(target).via == from && !matches!(reply.response, Response::Leader { .. })
        {
            self.lose(target);
        }
    }

    /// Sends a call that has got its room, or reserves room for a read whose answer was too large to come.
    fn make_room(&mut self, from: NodeId, reply: &Reply, mut call: Box<OpenCall>) {
        let is_its_way = call.way == Some(from);
        let route = self.route_to(call.target);
        let is_usable = route.state == State::Open && call.way == Some(route.via);
        if let Response::NoRoom { bytes } = reply.response {
            (route.read_bytes, call.room) = (bytes, Some(bytes));
        }
        let is_granted = reply.response == Response::Reserved;
        let is_copy = is_its_way && is_granted != call.reserving;
        if !is_copy && is_its_way && is_usable && !self.is_frozen(&call) {
            self.transmit(reply.id, &mut call, !is_granted);
        } else if !is_copy {
            call.way.take_if(|_| is_its_way);
            self.unreserve(from, reply.group, reply.id);
        }
        self.calls.insert(reply.id, call);
    }

    fn end(&mut self, from: NodeId, reply: &Reply, call: &OpenCall) {
        let is_large_read = reply.response.large_read().is_some();
        if is_large_read || call.room.is_some() {
            self.unreserve(from, reply.group, reply.id);
        }
        match reply.response {
            Response::Values { .. } | Response::Rows { .. } | Response::Writes(_) if !is_large_read => {
                self.route(reply.group).read_bytes = 0;
            }
            Response::Prewritten { .. } | Response::Decided(Verdict::Committed(_)) => {
                self.piggyback.timed_round(self.now - call.sent_at);
            }
            _ => {}
        }
    }
}
