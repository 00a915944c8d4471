//! Keeps the [record](Restores) of restores.
//!
//! Invariant: the names of their snapshots change in the same log entry as the record, and never lapse before it does.

use super::{Effect, Leader};
use leasehold_proto::format::{self, New};
use leasehold_proto::restore::{MAX_RECORD_BYTES, Restores};
use leasehold_proto::*;

impl Leader {
    /// The timeline's latest timestamp is a new one.
    pub(super) fn restores_call(&mut self, next: Option<Box<Restores>>) -> Response {
        let Some(mut next) = next.filter(|next| next.version == self.restores.version) else {
            return Response::Restores(New(self.restores.clone().into()));
        };
        if format::size(&next) > MAX_RECORD_BYTES {
            return Response::Invalid("the unfinished restores have too many lost ranges: finish one first".into());
        }
        // A refusal must leave the names as they were.
        let (mut named, latest) = (self.safe_point.named.clone(), self.timeline.latest());
        let needs = |record: &Restores, name, at| record.snapshots().any(|it| (it.0, it.1) == (name, at));
        for (name, ..) in self.restores.snapshots().filter(|&(name, at, _)| !needs(&next, name, at)) {
            named.forget(name);
        }
        for (name, at, keep_ms) in next.snapshots() {
            if needs(&self.restores, name, at) {
                // One that an operator has dropped, or a full disk has cost, stays so.
                if named.find(name) != Response::Readable(at) {
                    continue;
                }
            } else if self.unless_unreadable(at) == Response::Readable(at) {
                named.forget(name);
            } else {
                return Response::TooOld;
            }
            if let Err(refusal) = named.keep(0, name.into(), at, keep_ms, self.timeline.now_ms(), Timestamp::NONE) {
                return Response::Invalid(refusal);
            }
        }
        next.version = latest;
        (self.safe_point.named, self.restores) = (named, Restores::clone(&next));
        self.effects.push(Effect::Restores(New(next)));
        Response::Done
    }

    /// A name that is gone says that an operator accepts a first run. So one whose time is up is only given up.
    pub(super) fn give_up_lapsed_restores(&mut self) {
        for (name, ..) in self.restores.snapshots() {
            self.safe_point.named.give_up_if_lapsed(name, self.timeline.now_ms());
        }
    }
}
