//! Reads again, at a later timestamp, all that a transaction has read without a lock.
//!
//! Invariant: it passes only if every remembered key and range is the same at the new timestamp.
//!
//! These are ordinary reads. So they see deletions and unresolved commits, and raise `max_read_ts`, which keeps
//! later commits from landing under the new timestamp.

use super::read::Read;
use super::scan::Merge;
use super::{Advance, Progress};
use crate::replan::Splits;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::MAX_READ_SET_BYTES;
use leasehold_proto::*;

/// How many ranges are scanned at a time.
const SCANS: usize = 16;

pub(super) struct Refresh {
    at: Timestamp,
    /// The keys that have not been found unchanged yet.
    keys: Option<(Vec<Key>, Read)>,
    /// Each with its place in the read set.
    scans: Vec<(usize, Merge)>,
    next_range: usize,
}

impl Refresh {
    pub fn new(txn: &Transaction, world: &World, at: Timestamp) -> Refresh {
        let may_change = |&key: &&Key| !txn.held.contains_key(key) && !txn.withdrawn.contains(key);
        let keys: Vec<Key> = txn.reads.keys.keys().filter(may_change).cloned().collect();
        Refresh { at, keys: Some((keys.clone(), Read::committed(world, keys, at))), scans: Vec::new(), next_range: 0 }
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        if let Some((_, scan)) = self.scans.iter_mut().find(|(_, scan)| scan.awaits(reply.id)) {
            scan.reply(txn, world, reply);
        } else if let Some((_, read)) = &mut self.keys {
            read.reply(txn, world, reply);
        }
    }

    pub fn replan(&mut self, world: &World, splits: &Splits) {
        self.keys.iter_mut().for_each(|(_, read)| read.replan(world, splits));
        self.scans.iter_mut().for_each(|(_, scan)| scan.replan(world, splits));
    }

    /// Ends with whether all is unchanged. If not, calls may still be open.
    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<bool> {
        const CHANGED: Advance<bool> = Ok(Progress::Done(false));
        let mut wake = Micros::MAX;
        if let Some((keys, read)) = &mut self.keys {
            match read.advance(txn, world)? {
                Progress::Until(_) if read.bytes > MAX_READ_SET_BYTES => return CHANGED,
                Progress::Until(at) => wake = at,
                Progress::Done(values) if keys.iter().map(|key| &txn.reads.keys[key]).eq(&values) => self.keys = None,
                Progress::Done(_) => return CHANGED,
            }
        }
        let mut index = 0;
        while index < self.scans.len() || self.start_scan(txn, world) {
            let (range, scan) = &mut self.scans[index];
            match scan.advance(txn, world)? {
                Progress::Until(at) => (wake, index) = (wake.min(at), index + 1),
                Progress::Done(rows) if !scan.is_full() && txn.reads.ranges[*range].matches(&rows) => {
                    self.scans.swap_remove(index);
                }
                Progress::Done(_) => return CHANGED,
            }
        }
        Ok(if self.keys.is_none() && self.scans.is_empty() { Progress::Done(true) } else { Progress::Until(wake) })
    }

    fn start_scan(&mut self, txn: &Transaction, world: &World) -> bool {
        let Some(range) = txn.reads.ranges.get(self.next_range).filter(|_| self.scans.len() < SCANS) else {
            return false;
        };
        let (start, end) = (range.start.clone(), range.end.clone());
        let scan = Merge::committed(world, start, end, range.limit(), 2 * MAX_READ_SET_BYTES, self.at);
        self.scans.push((self.next_range, scan));
        self.next_range += 1;
        true
    }
}
