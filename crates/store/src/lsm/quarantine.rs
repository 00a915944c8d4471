//! A part's holes, and the changes that open and close them.
//!
//! Invariant: in a hole, the part's runs have only versions that are newer than any that is lost, and lose none of those.
//!
//! When damage is found, its range is cut out of every run, and those pieces of the runs become the hole's *remains*. So
//! compactions never meet the damage again, and everything that a peer's rows must replace is in one place. A read that
//! misses in the runs goes on to the remains, where it meets the damage or is shown by a filter that it need not. Nothing is
//! destroyed before a mend, so an error that passes loses nothing.

use super::ranges::{self, Range, Ranges};
use super::run::{self, Run};
use super::table::{Caches, Table};
use super::version::Version;
use crate::error::Result;
use leasehold_machine::rows::{NEWEST, Part};
use leasehold_proto::Timestamp;
use std::sync::Arc;

/// A mend leaves a part more holes than this only where they are far apart. Each costs a line of the manifest, a seek in every
/// run whenever it is read out, and an entry to give it up.
const MANY_HOLES: usize = 128;

#[derive(Clone)]
pub struct Quarantine {
    pub range: Range,
    /// Newest first. They count only inside the range.
    pub remains: Vec<Run>,
    /// It came with a snapshot, so the remains are not all that there was.
    pub is_bottomless: bool,
    /// From [`Caches::new_id`], when the remains last grew.
    pub serial: u64,
    /// What no mend has covered since then, if there has been any. A restart forgets it.
    pub uncovered: Option<Ranges>,
}

impl Quarantine {
    fn narrowed(&self, range: Range) -> Quarantine {
        let remains = self.remains.iter().map(|run| run.slice(&range)).filter(|run| run.bytes() > 0).collect();
        Quarantine { uncovered: self.uncovered.as_ref().map(|it| it.within(&range)), range, remains, ..*self }
    }
}

/// In order, and none overlaps another.
#[derive(Clone, Default)]
pub struct Holes(pub Vec<Arc<Quarantine>>);

impl Holes {
    pub fn bottomless(ranges: &Ranges, caches: &Caches) -> Holes {
        let hole = |range| Quarantine {
            range,
            remains: Vec::new(),
            is_bottomless: true,
            serial: caches.new_id(),
            uncovered: None,
        };
        Holes(ranges.iter().map(hole).map(Arc::new).collect())
    }

    /// Those that hold `key` or come after it.
    pub fn from(&self, key: &[u8]) -> &[Arc<Quarantine>] {
        &self.0[self.0.partition_point(|hole| *hole.range.end <= *key)..]
    }

    pub fn holding(&self, key: &[u8]) -> Option<&Quarantine> {
        self.from(key).first().filter(|hole| *hole.range.start <= *key).map(|hole| &**hole)
    }

    pub fn overlapping(&self, range: &Range) -> impl Iterator<Item = &Quarantine> {
        self.from(&range.start).iter().map(|hole| &**hole).take_while(|hole| hole.range.start < range.end)
    }

    pub fn ranges(&self) -> Ranges {
        self.0.iter().map(|hole| hole.range.clone()).collect()
    }

    pub fn close(&mut self, closed: &Ranges) {
        for hole in std::mem::take(&mut self.0) {
            if closed.overlaps(&hole.range) {
                let rest = Ranges::from(hole.range.clone()).without(closed);
                self.0.extend(rest.iter().map(|range| Arc::new(hole.narrowed(range))));
            } else {
                self.0.push(hole);
            }
        }
    }

    /// The runs now have all of `covered`, in the holes that are older than `serial`. That closes, unless the holes would be too
    /// many. Then only the stretches that are `large` do.
    pub fn cover(&mut self, covered: &Ranges, serial: u64, is_large: impl Fn(&Range) -> bool) {
        let (mut room, mut closed) = (MANY_HOLES.saturating_sub(self.0.len()), Vec::new());
        for hole in self.0.iter_mut().filter(|hole| hole.serial < serial && covered.overlaps(&hole.range)) {
            let whole = Ranges::from(hole.range.clone());
            let left = hole.uncovered.as_ref().unwrap_or(&whole).without(covered);
            let rest = room.checked_sub(left.iter().count().saturating_sub(1));
            room = rest.unwrap_or(room);
            closed.extend(whole.without(&left).iter().filter(|stretch| rest.is_some() || is_large(stretch)));
            Arc::make_mut(hole).uncovered = Some(left);
        }
        self.close(&closed.into_iter().collect());
    }

    /// Moves what `runs` have in these ranges to the remains of holes. It reads the tables.
    pub fn open(&mut self, runs: &mut Vec<Run>, damaged: &Ranges, caches: &Caches) -> Result<()> {
        let mut pieces = Holes::bottomless(&damaged.without(&self.ranges()), caches).0;
        pieces.iter_mut().for_each(|piece| Arc::make_mut(piece).is_bottomless = false);
        for range in damaged.iter() {
            let known = self.overlapping(&range).map(|hole| hole.narrowed(ranges::overlap(&hole.range, &range)));
            pieces.extend(known.map(Arc::new));
        }
        let (mut opened, mut cuts) = (Holes::default(), vec![Vec::new(); runs.len()]);
        for Quarantine { range, remains: older, is_bottomless, .. } in pieces.into_iter().map(Arc::unwrap_or_clone) {
            let mut remains = Vec::new();
            for (run, cuts) in runs.iter().zip(&mut cuts) {
                if run.may_have_keys_in(&range)? {
                    remains.push(run.slice(&range));
                    cuts.push(range.clone());
                }
            }
            if !remains.is_empty() {
                remains.extend(older);
                opened.0.push(Arc::new(Quarantine {
                    range,
                    remains,
                    is_bottomless,
                    serial: caches.new_id(),
                    uncovered: None,
                }));
            }
        }
        runs.iter_mut().zip(cuts).for_each(|(run, cuts)| run.cut(&cuts.into_iter().collect()));
        runs.retain(|run| run.bytes() > 0);
        self.close(&opened.ranges());
        self.0.extend(opened.0);
        self.0.sort_by(|one, other| one.range.start.cmp(&other.range.start));
        Ok(())
    }

    /// Puts a table's sound copy in its place, outside the ranges that the copy lacks.
    pub fn replace(&mut self, table: &Arc<Table>, copy: Option<&Arc<Table>>, lost: &Ranges) {
        for hole in self.0.iter_mut().filter(|hole| !lost.overlaps(&hole.range)) {
            Arc::make_mut(hole).remains.iter_mut().for_each(|run| run.replace(table, copy));
        }
    }
}

/// As [`leasehold_machine::rows::Rows::may_have_lost_verdict`]. The manifest has the last timestamp of each table, so the older
/// ones need not be read.
pub fn may_have_lost_verdict(version: &Version, key: &[u8], since: Timestamp, received: Timestamp) -> bool {
    let hole = version.holes[Part::Verdicts as usize].holding(key);
    let mut runs = version.runs[Part::Verdicts as usize].iter().chain(hole.iter().flat_map(|hole| &hole.remains));
    let may_have = |run: &Run| {
        let mut run = run.slice(&ranges::spanning(key, key));
        run.newest.retain(|table| table.summary.last_expiry >= since);
        !matches!(run::get([&run].into_iter(), key, NEWEST), Ok(None))
    };
    since <= received && hole.is_some_and(|hole| hole.is_bottomless) || runs.any(may_have)
}
