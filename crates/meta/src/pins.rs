//! The snapshots that coordinators have pinned.
//!
//! Invariant: a pin lasts until its coordinator lets it go, or has been silent for longer than any lease, under any leader.
//!
//! A coordinator that has detached lets go, since the hold's primary takes over. One that is away cannot say so. So while a shard
//! is away, what coordinators let go stays pinned for as long as a hold can last.

use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Of those without limits in their certificates. As many again are shared by the others, each owner having a tenth at most.
const MAX_COORDINATORS: usize = 10_000;

/// An owner and a coordinator.
type Id = (u64, u64);

/// The owner of the pins that have been let go. Each period of [`RENEW_MS`] stands for one of its coordinators.
pub const LET_GO: u64 = u64::MAX;

/// Pins that stay the same are logged again this often.
const RENEW_MS: u64 = 30_000;

/// How long a coordinator or a shard may be silent, and still have an open transaction that it has told nobody of since.
pub const SILENT_MS: u64 = limits::MAX_LEASE_MS as u64 + 2 * RENEW_MS;

pub fn merge<'a>(all: impl Iterator<Item = &'a Pins>) -> Pins {
    let all = Vec::from_iter(all);
    let mut merged = Pins::of(all.iter().flat_map(|pins| &pins.snapshots).map(|&at| (at, 0, "")));
    all.iter().filter_map(|pins| pins.from).for_each(|from| merged.keep_from(from));
    merged
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pinned {
    pins: Pins,
    /// On the [timeline](super::timeline).
    heard_at: u64,
    /// Those of its snapshots whose history may have gone before they were pinned, in order.
    late: format::Since<7, Vec<Timestamp>>,
}

impl Pinned {
    /// One that has let go is remembered only so that a late copy pins nothing again.
    fn has_lapsed(&self, now_ms: u64) -> bool {
        now_ms >= self.heard_at + if self.pins.snapshots.is_empty() { PIN_MS } else { SILENT_MS }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Update(Id, Option<Pinned>);

/// The replicated part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AllPinned(BTreeMap<Id, Pinned>);

impl AllPinned {
    pub fn apply(&mut self, Update(coordinator, pinned): Update) {
        match pinned {
            Some(pinned) => self.0.insert(coordinator, pinned),
            None => self.0.remove(&coordinator),
        };
    }
}

/// The leader's part.
pub struct Coordinators {
    /// As its own log will leave them, but for the renewals.
    all: AllPinned,
    updates: Vec<Update>,
    is_shard_away: bool,
}

impl Coordinators {
    pub fn new(all: AllPinned) -> Coordinators {
        Coordinators { all, updates: Vec::new(), is_shard_away: true }
    }

    /// Says for how long the shard that has been away longest has not been heard from.
    pub fn set_absence(&mut self, unheard_ms: u64) {
        self.is_shard_away = unheard_ms >= RENEW_MS;
    }

    /// To be logged before any answer leaves.
    pub fn take_updates(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.updates)
    }

    pub fn pin(&mut self, pins: Pins, late: Vec<Timestamp>, now_ms: u64) -> Response {
        let id = (pins.owner, pins.coordinator);
        let last = self.all.0.get(&id);
        if pins.snapshots.len() > MAX_PINS || !pins.snapshots.is_sorted() || pins.name.len() > limits::MAX_NAME_BYTES {
            return Response::Invalid("the pins are too many or out of order, or their name is too long".into());
        } else if last.is_some_and(|last| last.pins.sequence > pins.sequence) {
            return Response::Done;
        } else if last.is_none() && !self.has_room(pins.owner) {
            return Response::Overloaded;
        }
        let is_logged = last.is_some_and(|Pinned { pins: last, heard_at, late: logged }| {
            logged.0 == late
                && (&last.snapshots, last.from, heard_at / RENEW_MS) == (&pins.snapshots, pins.from, now_ms / RENEW_MS)
        });
        if let Some(Pinned { pins: last, .. }) = last.filter(|_| self.is_shard_away) {
            let snapshots = last.snapshots.iter().copied().filter(|at| pins.snapshots.binary_search(at).is_err());
            let from = last.from.filter(|&from| pins.from != Some(from));
            self.keep(Pins { snapshots: snapshots.collect(), from, ..Pins::default() }, now_ms);
        }
        let update = Update(id, Some(Pinned { pins, heard_at: now_ms, late: format::Since(late) }));
        self.updates.extend((!is_logged).then(|| update.clone()));
        self.all.apply(update);
        Response::Done
    }

    fn keep(&mut self, let_go: Pins, now_ms: u64) {
        if let_go != Pins::default() {
            let id = (LET_GO, now_ms / RENEW_MS);
            let earlier = self.all.0.get(&id).map(|pinned| &pinned.pins);
            let pins = Pins { owner: LET_GO, ..merge(earlier.into_iter().chain([&let_go])) };
            let all_late = self.late();
            let late = pins.snapshots.iter().copied().filter(|at| all_late.contains(at)).collect();
            let update = Update(id, Some(Pinned { pins, heard_at: now_ms, late: format::Since(late) }));
            self.updates.retain(|update| update.0 != id);
            self.updates.push(update.clone());
            self.all.apply(update);
        }
    }

    fn has_room(&self, owner: u64) -> bool {
        let own = self.all.0.range((owner, 0)..=(owner, u64::MAX)).count();
        match owner {
            0 => own < MAX_COORDINATORS,
            _ => own < MAX_COORDINATORS / 10 && self.all.0.range((1, 0)..).count() < MAX_COORDINATORS,
        }
    }

    pub fn forget_lapsed(&mut self, now_ms: u64) {
        let is_taken_over = |owner| owner == LET_GO && !self.is_shard_away;
        let lapsed = self.all.0.extract_if(.., |&(owner, _), pinned| pinned.has_lapsed(now_ms) || is_taken_over(owner));
        self.updates.extend(lapsed.map(|(coordinator, _)| Update(coordinator, None)));
    }

    /// The snapshots that somebody has pinned too late.
    pub fn late(&self) -> BTreeSet<Timestamp> {
        self.all.0.values().flat_map(|pinned| &pinned.late.0).copied().collect()
    }

    /// The pins of those that have been heard from at `since` or later.
    pub fn heard(&self, since: u64) -> impl Iterator<Item = &Pins> {
        self.all.0.values().filter(move |pinned| pinned.heard_at >= since).map(|pinned| &pinned.pins)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limited_certificate_neither_replaces_nor_crowds_out_other_pins() {
        let mut coordinators = Coordinators::new(AllPinned::default());
        let mut pin = |permissions: &Permissions, coordinator, at| {
            let mut request = Request::Pin(Pins { coordinator, snapshots: vec![Timestamp(at)], ..Pins::default() });
            permissions.confine(&mut request);
            let Request::Pin(pins) = request else { unreachable!() };
            coordinators.pin(pins, Vec::new(), 0)
        };
        let reader = Permissions::new(true, Vec::new());
        pin(&Permissions::ALL, 0, 7);
        (0..MAX_COORDINATORS as u64).for_each(|coordinator| _ = pin(&reader, coordinator, 8));
        for others in [Permissions::ALL, Permissions::new(true, vec!["seat/".into()])] {
            assert_eq!(pin(&others, u64::MAX, 9), Response::Done);
        }
        assert!(coordinators.heard(0).any(|pins| pins.snapshots == [Timestamp(7)]));
    }
}
