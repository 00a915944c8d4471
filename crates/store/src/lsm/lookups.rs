//! Finds many given versions in one run.
//!
//! Invariant: what is found is exactly the version that was asked for. Anything may be left unfound.
//!
//! A point read searches a filter, an index and a block. The rows of consecutive commits are often neighbours, such as
//! adjacent seats, numbered orders and the versions of a hot row, and the next of those is a step away.

use super::run::{Run, tables_from};
use super::table::{Entries, Entry, Probe, Table};
use crate::error::Result;
use leasehold_proto::Timestamp;
use std::cmp::Reverse;
use std::sync::Arc;

/// A seek costs about as much as this many steps.
const MAX_STEPS: usize = 16;

/// Keys that differ only in so many last bytes are taken for neighbours.
const NEAR_BYTES: usize = 2;

/// A key and its version, in the order of a table, and where the entry goes.
pub type Wanted<'a> = (&'a [u8], Reverse<Timestamp>, usize);

/// `wanted` is in order, and loses what is found. Tables that have shown damage are left alone.
pub fn find_in(run: &Run, wanted: &mut Vec<Wanted>, found: &mut [Option<Entry>]) -> Result<()> {
    for tables in [&run.newest, &run.older].into_iter().filter(|tables| !tables.is_empty()) {
        let mut finger = Finger { tables, open: None };
        for (place, &(key, Reverse(at), index)) in wanted.iter().enumerate() {
            if run.counts(key) {
                let stem = &key[..key.len().saturating_sub(NEAR_BYTES)];
                let has_neighbour = || wanted.get(place + 1).is_some_and(|(next, ..)| next.starts_with(stem));
                found[index] = finger.find(key, at, has_neighbour)?;
            }
        }
        wanted.retain(|&(.., index)| found[index].is_none());
    }
    Ok(())
}

struct Finger<'a> {
    tables: &'a [Arc<Table>],
    /// A table, its first entry that is not before the last version asked for, and the rest.
    open: Option<(&'a Table, Entry, Entries)>,
}

impl Finger<'_> {
    fn find(&mut self, key: &[u8], at: Timestamp, has_neighbour: impl Fn() -> bool) -> Result<Option<Entry>> {
        if let Some(found) = self.step_to(key, at)? {
            return Ok(found);
        }
        self.tables = tables_from(self.tables, key);
        let holding = self.tables.iter().take_while(|table| table.first_key() <= key);
        for table in holding.filter(|table| table.summary.first_version <= at && !table.is_suspect()) {
            if has_neighbour() {
                let mut entries = table.seek(key)?;
                self.open = table.check(entries.next().transpose())?.map(|head| (&**table, head.into(), entries));
                if let Some(found) = self.step_to(key, at)? {
                    return Ok(found);
                }
            }
            if let Some(entry) = table.get(&Probe::new(key, at))? {
                return Ok(Some(entry).filter(|entry| entry.version == at));
            }
        }
        Ok(None)
    }

    /// `None` if it is too far away.
    fn step_to(&mut self, key: &[u8], at: Timestamp) -> Result<Option<Option<Entry>>> {
        let Some((table, head, entries)) = &mut self.open else { return Ok(None) };
        for _ in 0..MAX_STEPS {
            let order = (head.key(), Reverse(head.version)).cmp(&(key, Reverse(at)));
            if order.is_ge() {
                return Ok(Some(order.is_eq().then(|| head.clone())));
            }
            let Some(next) = entries.next() else { break };
            *head = table.check(next)?.into();
        }
        self.open = None;
        Ok(None)
    }
}
