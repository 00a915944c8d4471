//! A part's holes, and the changes that open and close them.
//!
//! Invariant: in a hole, the part's runs have only versions that are newer than any that is lost, and lose none of those.
//!
//! When damage is found, its range is cut out of every run, and those pieces of the runs become the hole's *remains*. So
//! compactions never meet the damage again, and everything that a peer's rows must replace is in one place. A read that
//! misses in the runs goes on to the remains, where it meets the damage or is shown by a filter that it need not. Nothing is
//! destroyed before a mend, so an error that passes loses nothing.

use super::ranges::{self, Range, Ranges};
use super::run::Run;
use super::table::{Caches, Table};
use crate::error::Result;
use std::sync::Arc;

#[derive(Clone)]
pub struct Quarantine {
    pub range: Range,
    /// Newest first. They count only inside the range.
    pub remains: Vec<Run>,
    /// It came with a snapshot, so the remains are not all that there was.
    pub is_bottomless: bool,
    /// From [`Caches::new_id`], when the remains last grew.
    pub serial: u64,
}

impl Quarantine {
    fn narrowed(&self, range: Range) -> Quarantine {
        let remains = self.remains.iter().map(|run| run.slice(&range)).filter(|run| run.bytes() > 0).collect();
        Quarantine { range, remains, ..*self }
    }
}

/// In order, and none overlaps another.
#[derive(Clone, Default)]
pub struct Holes(pub Vec<Arc<Quarantine>>);

impl Holes {
    pub fn bottomless(ranges: &Ranges, caches: &Caches) -> Holes {
        let hole = |range| Quarantine { range, remains: Vec::new(), is_bottomless: true, serial: caches.new_id() };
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
                opened.0.push(Arc::new(Quarantine { range, remains, is_bottomless, serial: caches.new_id() }));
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
