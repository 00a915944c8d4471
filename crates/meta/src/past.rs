//! Answers the calls about snapshots of the past.
//!
//! Invariant: it gives a timestamp for a time of day only if no shard has it in an [`Undated`] stretch, or with the advice to ask them.

use super::calendar::{History, Reading, Unplaced};
use super::{Effect, Leader};
use leasehold_machine::contract::Context;
use leasehold_proto::*;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// What each shard has last reported to be in no stretch. So one that is down keeps nobody from an earlier time.
pub type Dated = BTreeMap<GroupId, RangeInclusive<Timestamp>>;

/// A caller's clock may be this far ahead. Such a time stands for the present.
const SKEW_MICROS: u64 = 500_000;

impl Leader {
    pub(super) fn read_wall_clock(&mut self, cx: &Context) -> Option<u64> {
        let look = Reading { wall: self.wall_clock?(cx.micros), at: self.oracle.reading(cx.micros) };
        let pace = self.wall_offset.pace(look.wall, cx.micros);
        if self.unsafe_recovery.is_none() {
            for reading in self.calendar.news(look, pace) {
                self.calendar.add(reading, self.consumers.floor());
                self.effects.push(Effect::Calendar(reading, self.consumers.floor()));
            }
        }
        Some(look.wall)
    }

    /// The timeline's latest timestamp is a new one.
    pub(super) fn snapshot_call(&mut self, cx: &Context, owner: u64, call: SnapshotCall) -> Response {
        let heard = self.timeline.latest();
        let response = match call {
            SnapshotCall::Find(Past::Timestamp(at)) => self.unless_unreadable(at),
            SnapshotCall::Find(Past::Name(name)) => self.safe_point.named.find(&name),
            SnapshotCall::Find(Past::Time(wall)) => match wall.saturating_sub(self.read_wall_clock(cx).unwrap_or(wall))
            {
                ahead @ SKEW_MICROS.. => Response::Invalid(format!(
                    "that time is {:.1} s in the future, by the cluster's clock",
                    ahead as f64 / 1e6
                )),
                _ => self.find_time(wall),
            },
            SnapshotCall::Keep { name, at, keep_ms } => {
                self.change_name(owner, NameChange { name, at, keep_ms: Some(keep_ms), heard })
            }
            SnapshotCall::Drop { name, at } => self.change_name(owner, NameChange { name, at, keep_ms: None, heard }),
            SnapshotCall::Change(change) => self.change_name(owner, change.0),
            SnapshotCall::Vouch(at) => self.vouch_for(at.0),
            SnapshotCall::List => Response::Snapshots(self.safe_point.named.list(owner, &self.timeline)),
        };
        match response {
            Response::Readable(at) if !self.safe_point.await_pin(at, self.consumers.floor()) => Response::TooOld,
            response => response,
        }
    }

    fn find_time(&self, wall: u64) -> Response {
        let is_dated = |at, shard| self.dated.get(&(shard as GroupId)).is_some_and(|dated| dated.contains(&at));
        let history =
            History { floor: self.consumers.floor(), leap: self.map.restored.0.at, latest: self.timeline.latest() };
        match self.calendar.place(wall, history).map(|at| self.unless_unreadable(at)) {
            Ok(Response::Readable(at)) if !(0..self.map.shards.len()).all(|it| is_dated(at, it)) => {
                Response::MayBeUndated(format::New(at))
            }
            Ok(found) => found,
            Err(Unplaced::Early) => Response::TooOld,
            Err(Unplaced::Twice(first, last)) => Response::Invalid(format!(
                "the cluster's clock went back, and has shown that time twice. Give the timestamp {first} for the first time, or \
                 {last} for the last"
            )),
            Err(Unplaced::Skipped) => Response::Invalid(
                "the cluster's clock was wrong, and has not shown that time: give another, or a timestamp".into(),
            ),
        }
    }

    fn change_name(&mut self, owner: u64, change: NameChange) -> Response {
        let NameChange { name, at, keep_ms, heard } = change;
        let (found, latest, named) = (self.unless_unreadable(at), self.timeline.latest(), &mut self.safe_point.named);
        let changed = match keep_ms {
            None => named.remove(owner, name, at, heard, latest),
            Some(_) if found != Response::Readable(at) => return found,
            Some(_) if heard < named.last_drop(&name, latest) => return Response::Timestamp(latest),
            Some(keep_ms) => named.keep(owner, name, at, keep_ms, self.timeline.now_ms(), heard.min(latest)),
        };
        changed.map_or_else(Response::Invalid, |()| Response::Done)
    }

    pub(super) fn pin(&mut self, pins: Pins) -> Response {
        let late = pins.snapshots.iter().copied().filter(|&at| !self.has_history(at)).collect();
        self.safe_point.coordinators.pin(pins, late, self.timeline.now_ms())
    }

    fn has_history(&self, at: Timestamp) -> bool {
        at >= self.consumers.floor() || self.safe_point.is_pinned(at)
    }

    pub(super) fn unless_unreadable(&self, at: Timestamp) -> Response {
        if at > self.timeline.latest().last_step() {
            Response::Invalid(format!("the timestamp {at} is in the future: this cluster has not issued it"))
        } else if at != Timestamp::NONE && self.has_history(at) {
            Response::Readable(at)
        } else {
            Response::TooOld
        }
    }
}
