//! The snapshots that are kept under a name, with no process to pin them.
//!
//! Invariant: one that has been accepted stays readable until its time is up, it is dropped, or a disk is nearly full.
//!
//! Like a pin, it keeps only the versions that it sees.

use super::shares::full_pool;
use super::timeline::Timeline;
use leasehold_proto::format::Since;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// While a disk is nearly full, the oldest are given up this often.
const BETWEEN_CUTS_MS: u64 = 10_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Kept {
    at: Timestamp,
    owner: u64,
    /// On the timeline.
    until_ms: u64,
    lost: bool,
    /// The latest [`NameChange::heard`] of the calls that have kept it.
    heard: Since<7, Timestamp>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Update(String, Option<Kept>);

/// The leader has a copy of the replicated one, as its own log will leave that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Named {
    all: BTreeMap<String, Kept>,
    #[serde(skip)]
    updates: Vec<Update>,
    #[serde(skip)]
    next_cut_ms: u64,
    /// Those that some shard cannot read. The others still keep them, and it tells each leader again.
    #[serde(skip)]
    broken: Vec<Timestamp>,
    /// This leader's latest drops, in order, and a timestamp after all earlier ones.
    #[serde(skip)]
    dropped: (VecDeque<(String, Timestamp)>, Option<Timestamp>),
}

impl Named {
    pub fn apply(&mut self, Update(name, kept): Update) {
        match kept {
            Some(kept) => self.all.insert(name, kept),
            None => self.all.remove(&name),
        };
    }

    /// To be logged before any answer leaves.
    pub fn take_updates(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.updates)
    }

    fn log(&mut self, update: Update) {
        self.updates.push(update.clone());
        self.apply(update);
    }

    pub fn timestamps(&self) -> impl Iterator<Item = Timestamp> {
        self.timestamps_of(|_| true)
    }

    pub fn timestamps_of(&self, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = Timestamp> {
        self.all.iter().filter(move |(name, kept)| !kept.lost && is_wanted(name)).map(|(_, kept)| kept.at)
    }

    pub fn note_broken(&mut self, snapshots: &[Timestamp]) {
        self.broken = self.timestamps().filter(|at| snapshots.contains(at) || self.broken.contains(at)).collect();
    }

    pub fn find(&self, name: &str) -> Response {
        match self.all.get(name) {
            Some(kept) if kept.lost => Response::TooOld,
            Some(kept) => Response::Readable(kept.at),
            None => Response::Invalid(format!("there is no snapshot named {name:?}")),
        }
    }

    /// `at` must be readable.
    pub fn keep(
        &mut self,
        owner: u64,
        name: String,
        at: Timestamp,
        keep_ms: u64,
        now_ms: u64,
        heard: Timestamp,
    ) -> Result<(), String> {
        if name.is_empty() || name.len() > limits::MAX_NAME_BYTES {
            return Err(format!("a snapshot's name has 1 to {} bytes", limits::MAX_NAME_BYTES));
        } else if name.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err("a snapshot's name cannot be a number, which would be taken for a timestamp".into());
        } else if !(1..=MAX_KEEP_MS).contains(&keep_ms) {
            return Err(format!("a snapshot is kept for 1 ms to {} days", MAX_KEEP_MS / DEFAULT_KEEP_MS));
        }
        let kept = match self.owned(owner, &name)? {
            Some(kept) if kept.at != at => {
                return Err(format!("another snapshot is named {name:?}: choose another name, or drop it"));
            }
            Some(kept) => kept,
            None if self.has_room(owner, &name) => Kept { at, owner, until_ms: 0, lost: false, heard: Since(heard) },
            None => return Err("the cluster, or this certificate, has too many named snapshots: drop some".into()),
        };
        let (until_ms, heard) = (kept.until_ms.max(now_ms + keep_ms), Since(heard.max(kept.heard.0)));
        self.log(Update(name, Some(Kept { until_ms, heard, lost: false, ..kept })));
        Ok(())
    }

    pub fn remove(
        &mut self,
        owner: u64,
        name: String,
        at: Timestamp,
        heard: Timestamp,
        now: Timestamp,
    ) -> Result<(), String> {
        if self.owned(owner, &name)?.is_some_and(|kept| kept.at == at && kept.heard.0 <= heard) {
            let (latest, earlier) = &mut self.dropped;
            if latest.len() == MAX_NAMED_SNAPSHOTS {
                *earlier = latest.pop_front().map(|(_, at)| at).max(*earlier);
            }
            latest.push_back((name.clone(), now));
            self.log(Update(name, None));
        }
        Ok(())
    }

    /// The name has not been dropped after this.
    pub fn last_drop(&mut self, name: &str, now: Timestamp) -> Timestamp {
        let (latest, earlier) = &mut self.dropped;
        latest.iter().rfind(|(dropped, _)| dropped == name).map_or(*earlier.get_or_insert(now), |&(_, at)| at)
    }

    fn owned(&self, owner: u64, name: &str) -> Result<Option<Kept>, String> {
        match self.all.get(name) {
            Some(kept) if ![0, kept.owner].contains(&owner) => {
                Err(format!("the snapshot {name:?} belongs to a certificate with other limits"))
            }
            kept => Ok(kept.copied()),
        }
    }

    /// Restores have as many names again, so that applications cannot keep one out. A limited certificate makes none.
    fn has_room(&self, owner: u64, name: &str) -> bool {
        let is_restores = |owner, name: &str| owner == 0 && name.starts_with(RESTORE_SNAPSHOT);
        let alike = self.all.iter().filter(|(other, kept)| is_restores(kept.owner, other) == is_restores(owner, name));
        full_pool(MAX_NAMED_SNAPSHOTS, owner, alike.map(|(_, kept)| kept.owner)).is_none()
    }

    /// A certificate with prefixes sees only its own.
    pub fn list(&self, owner: u64, time: &Timeline) -> Vec<NamedSnapshot> {
        let info = |(name, &Kept { at, until_ms, lost, .. }): (&String, &Kept)| {
            let (age_ms, left_ms) = (time.age_ms(at), until_ms.saturating_sub(time.now_ms()));
            NamedSnapshot { name: name.clone(), at, age_ms, left_ms, lost: lost || self.broken.contains(&at) }
        };
        self.all.iter().filter(|(_, kept)| Permissions::may_see(owner, kept.owner)).map(info).collect()
    }

    /// Whoever has kept it.
    pub fn forget(&mut self, name: &str) {
        if self.all.contains_key(name) {
            self.log(Update(name.into(), None));
        }
    }

    /// Its name stays, as that of one that is lost.
    pub fn give_up_if_lapsed(&mut self, name: &str, now_ms: u64) {
        if let Some(&kept) = self.all.get(name).filter(|kept| kept.until_ms < now_ms) {
            self.log(Update(name.into(), Some(Kept { lost: true, until_ms: now_ms + MAX_KEEP_MS, ..kept })));
        }
    }

    pub fn forget_lapsed(&mut self, now_ms: u64) {
        let lapsed = self.all.extract_if(.., |_, kept| kept.until_ms < now_ms);
        self.updates.extend(lapsed.map(|(name, _)| Update(name, None)));
    }

    /// Gives up the older half by age. One inside the history window costs nothing.
    pub fn disk_nearly_full(&mut self, time: &Timeline, window_ms: u64) {
        let Some(oldest) = self.timestamps().min().filter(|_| time.now_ms() >= self.next_cut_ms) else { return };
        self.next_cut_ms = time.now_ms() + BETWEEN_CUTS_MS;
        let limit_ms = window_ms.max(time.age_ms(oldest) / 2);
        for (name, kept) in self.all.iter_mut().filter(|(_, kept)| !kept.lost && time.age_ms(kept.at) > limit_ms) {
            kept.lost = true;
            self.updates.push(Update(name.clone(), Some(*kept)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    fn at(hour: u64) -> Timestamp {
        Timestamp::from_tick(hour * HOUR * 1000)
    }

    fn time(hour: u64) -> Timeline {
        let mut timeline = Timeline::new(Default::default(), 0);
        timeline.advance(0, at(hour));
        timeline
    }

    #[test]
    fn a_name_lasts_for_its_longest_time_under_the_next_leader_too() {
        let (mut old, mut next) = (Named::default(), Named::default());
        old.keep(0, "midnight".into(), at(1), 2 * HOUR, 0, at(0)).unwrap();
        old.keep(0, "midnight".into(), at(1), 1, 5, at(0)).unwrap();
        assert!(old.keep(0, "midnight".into(), at(2), HOUR, 5, at(0)).unwrap_err().contains("drop it"));
        old.remove(0, "midnight".into(), at(2), at(9), at(9)).unwrap();
        old.take_updates().into_iter().for_each(|update| next.apply(update));
        next.forget_lapsed(2 * HOUR);
        assert_eq!(next.find("midnight"), Response::Readable(at(1)));
        next.forget_lapsed(2 * HOUR + 1);
        assert_eq!(next.timestamps().count(), 0);
    }

    #[test]
    fn a_restores_name_outlasts_its_time_as_lost() {
        let mut named = Named::default();
        named.keep(0, "restore".into(), at(1), HOUR, 0, at(0)).unwrap();
        for (now_ms, found) in
            [(HOUR, Response::Readable(at(1))), (HOUR + 1, Response::TooOld), (9_999 * HOUR, Response::TooOld)]
        {
            named.give_up_if_lapsed("restore", now_ms);
            named.forget_lapsed(now_ms);
            assert_eq!(named.find("restore"), found);
        }
    }

    #[test]
    fn a_full_disk_costs_the_oldest_first_and_says_so() {
        let mut named = Named::default();
        [1, 8, 9].into_iter().for_each(|hour| named.keep(0, format!("n{hour}"), at(hour), HOUR, 0, at(0)).unwrap());
        (0..2).for_each(|_| named.disk_nearly_full(&time(9), 600_000));
        assert_eq!(Vec::from_iter(named.timestamps()), [at(8), at(9)]);
        assert!(named.find("n1") == Response::TooOld && named.list(0, &time(9))[0].lost);
    }

    #[test]
    fn a_limited_certificate_neither_touches_nor_crowds_out_other_names() {
        let mut named = Named::default();
        let [seats, shows] = ["seat/", "show/"].map(|prefix| Permissions::new(false, vec![prefix.into()]).owner());
        let accepted =
            (0..).take_while(|name: &u32| named.keep(seats, format!("n{name}"), at(1), HOUR, 0, at(0)).is_ok());
        assert_eq!(accepted.count(), MAX_NAMED_SNAPSHOTS / 4);
        named.keep(shows, "own".into(), at(1), HOUR, 0, at(0)).unwrap();
        for other in [shows, Permissions::new(true, Vec::new()).owner()] {
            assert!(named.remove(other, "n0".into(), at(1), at(9), at(9)).is_err());
            assert!(named.keep(other, "n0".into(), at(1), 2 * HOUR, 0, at(0)).is_err());
        }
        assert_eq!([shows, 0].map(|owner| named.list(owner, &time(2)).len()), [1, MAX_NAMED_SNAPSHOTS / 4 + 1]);
    }

    #[test]
    fn two_limited_certificates_leave_a_third_a_name() {
        let mut named = Named::default();
        let fill = |owner| {
            (0..)
                .take_while(|name: &u32| named.keep(owner, format!("{owner}-{name}"), at(1), HOUR, 0, at(0)).is_ok())
                .count()
        };
        assert_eq!([2, 4, 6, 0].map(fill), [64, 64, 1, 128]);
    }
}
