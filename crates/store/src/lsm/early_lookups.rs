//! Looks a call's rows up in the tables, on the I/O thread that has read the call.
//!
//! Invariant: a read gives the same with what has been looked up as without.
//!
//! Tables never change, and each [version](super::version::Version) of them has its own serial. The store uses a result only while that version is
//! its own, and only for a key that no memtable has. Whatever fails here is left to the reactor, which meets the fault again.
//!
//! The thread must not wait for the disk, so nothing is looked up in a store whose rows are coming from there.

use super::Schedulers;
use super::by_group::ByGroup;
use super::part::Part;
use bytes::Bytes;
use leasehold_machine::prefetch::BATCH;
use leasehold_machine::read_ahead::{FEW_ROWS, Lookup, lookups, rows_wanted};
use leasehold_machine::rows::{FoundRow, LookedUp, NEWEST, Space, verdict_key};
use leasehold_proto::{GroupId, Request, Timestamp};
use std::collections::VecDeque;

/// What is found stays in memory while the call stands in line.
const MAX_BYTES: usize = 8 << 10;

/// A shard gathers a batch of calls before it serves them. These are enough for a batch of checkouts.
const KEPT_ROWS: usize = 8 * BATCH;

fn hash(key: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key) as u32
}

/// The rows that a store has been offered last, all of the same tables.
#[derive(Default)]
pub(super) struct Offered {
    tables: u64,
    hashes: VecDeque<u32>,
    rows: VecDeque<FoundRow>,
}

impl Offered {
    /// `tables` is the serial of the store's own, here and below.
    pub fn add(&mut self, tables: u64, offer: LookedUp) {
        if self.tables != tables {
            *self = Offered { tables, ..Offered::default() };
        }
        for row in offer.rows.into_iter().filter(|_| offer.tables == tables) {
            if self.rows.len() == KEPT_ROWS {
                _ = (self.hashes.pop_back(), self.rows.pop_back());
            }
            self.hashes.push_front(row.hash);
            self.rows.push_front(row);
        }
    }

    /// What the tables give for a read, if that is known.
    pub fn get(&self, tables: u64, space: Space, key: &[u8], at: Timestamp) -> Option<&Option<Bytes>> {
        if self.rows.is_empty() || self.tables != tables {
            return None;
        }
        let hash = hash(key);
        let row = &self.rows[self.hashes.iter().position(|&other| other == hash)?];
        let is_old_enough = row.newest.as_ref().is_none_or(|value| space.version(value) <= at);
        (row.space == space && row.key == key && is_old_enough).then_some(&row.newest)
    }
}

/// For one thread at a time.
#[derive(Clone)]
pub struct EarlyLookups {
    stores: ByGroup,
}

impl EarlyLookups {
    pub(super) fn new(schedulers: Schedulers) -> EarlyLookups {
        EarlyLookups { stores: ByGroup::new(schedulers) }
    }

    /// `micros` is a monotonic clock. Any row may be left out.
    pub fn look_up(&mut self, micros: u64, group: GroupId, request: &Request) -> LookedUp {
        // A longer call would hold up the thread's other connections.
        if rows_wanted(request) > FEW_ROWS {
            return LookedUp::default();
        }
        let mut keys = Vec::new();
        lookups(request, &mut |lookup| match lookup {
            Lookup::Row(key, _) => keys.push((Space::Rows, key.clone())),
            Lookup::Verdict(txn) => keys.push((Space::Verdicts, Bytes::copy_from_slice(&verdict_key(txn)))),
            Lookup::Range { .. } => {}
        });
        if keys.is_empty() {
            return LookedUp::default();
        }
        let Some(store) = self.stores.get(micros, group).filter(|store| !store.disk_waits.is_cold()) else {
            return LookedUp::default();
        };
        let version = store.tree.version();
        let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
        store.disk_waits.timed(|| {
            for (space, key) in keys {
                let Ok(value) = version.get(Part::of(space, &key), &key, NEWEST) else { break };
                bytes += value.as_ref().map_or(0, Bytes::len);
                if bytes > MAX_BYTES {
                    break;
                }
                rows.push(FoundRow { space, hash: hash(&key), key, newest: value });
            }
        });
        LookedUp { tables: version.serial, rows }
    }
}
