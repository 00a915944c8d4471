//! Looks rows up and throws them away, so that the reactor finds their blocks cached.
//!
//! Invariant: a thread turns to other work after each piece, however many rows are wanted and however slow the disk is.

use super::part::Part;
use super::scheduler::Scheduler;
use super::values::ValueReader;
use super::version::Version;
use super::workers::Queue;
use crate::error::Result;
use leasehold_machine::read_ahead::{FEW_ROWS, Lookup};
use leasehold_machine::rows::{NEWEST, ROWS_PER_STEP, Space, expired, verdict_key};
use leasehold_proto::{Key, Timestamp};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const PIECE: Duration = Duration::from_millis(5);

/// So many threads share the rows of a long call.
const MOST_THREADS: usize = 8;

pub struct Warming {
    store: Weak<Scheduler>,
    left: Mutex<VecDeque<Lookup<Key>>>,
    /// It ends once it has found this much, as a page does.
    most_bytes: usize,
    bytes: AtomicUsize,
    scanned: AtomicUsize,
    /// Called as the last thread lets go.
    done: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl Warming {
    pub fn begin(
        threads: &Queue,
        store: Weak<Scheduler>,
        lookups: VecDeque<Lookup<Key>>,
        most_bytes: usize,
        done: impl FnOnce() + Send + 'static,
    ) {
        let shares = (lookups.len() / FEW_ROWS).clamp(1, MOST_THREADS);
        let (left, done) = (lookups.into(), Mutex::new(Some(Box::new(done) as _)));
        let warming = Arc::new(Warming { store, left, most_bytes, bytes: 0.into(), scanned: 0.into(), done });
        for warming in std::iter::repeat_n(warming, shares) {
            threads.push(Box::new(move || warming.read_piece()));
        }
    }

    /// Returns whether more is left.
    fn read_piece(&self) -> bool {
        let Some(store) = self.store.upgrade() else { return false };
        let (version, until) = (store.tree.version(), Instant::now() + PIECE);
        store.disk_waits.timed(|| {
            loop {
                let Some(lookup) = self.left.lock().unwrap().pop_front().filter(|_| self.wants_more()) else {
                    return false;
                };
                // The reactor meets any fault again, and deals with it.
                if let Ok(Some(rest)) = self.read(&version, lookup, until) {
                    self.left.lock().unwrap().push_front(rest);
                }
                if Instant::now() >= until {
                    return !self.left.lock().unwrap().is_empty();
                }
            }
        })
    }

    /// A page, and the row that the next one starts at.
    fn wants_more(&self) -> bool {
        self.bytes.load(Relaxed) < self.most_bytes && self.scanned.load(Relaxed) <= ROWS_PER_STEP
    }

    /// Returns what is left of it at `until`.
    fn read(&self, version: &Version, lookup: Lookup<Key>, until: Instant) -> Result<Option<Lookup<Key>>> {
        match lookup {
            Lookup::Verdict(txn) => _ = version.get(Part::Verdicts, &verdict_key(txn), NEWEST)?,
            Lookup::Row(key, at) => {
                if let Some(newest) = version.get(Part::of(Space::Rows, &key), &key, NEWEST)? {
                    self.read_back(version, &key, &newest, at)?;
                }
            }
            Lookup::Range { start, end, order, mut limit, at } => {
                let stretch = version.stretch(Space::Rows, &start, end.as_deref(), order);
                let (mut rows, mut values) = (version.scan(&stretch, at)?, ValueReader::new(version.values.clone()));
                while let Some(row) = rows.advance()?.filter(|row| !stretch.is_past(row.key())) {
                    self.scanned.fetch_add(1, Relaxed);
                    let is_shown = self.read_back(version, row.key(), values.value(&row)?, at)?;
                    if limit == 0 || !self.wants_more() {
                        break;
                    }
                    limit -= usize::from(is_shown);
                    if Instant::now() >= until {
                        let (start, end) = order.rest((start.clone(), end.clone()), order.edge_after(row.key()));
                        return Ok(Some(Lookup::Range { start, end, order, limit, at }));
                    }
                }
            }
        }
        Ok(None)
    }

    /// From a row's newest version to that of `at`. Returns whether the row was there then.
    fn read_back(&self, version: &Version, key: &[u8], newest: &[u8], at: Timestamp) -> Result<bool> {
        let is_later = Space::Rows.version(newest) > at;
        let older = if is_later { version.get(Part::of(Space::Rows, key), key, at)? } else { None };
        let value = if is_later { older.as_deref() } else { Some(newest) }.filter(|value| !expired(value, NEWEST));
        self.bytes.fetch_add(value.map_or(0, <[u8]>::len), Relaxed);
        Ok(value.is_some())
    }
}

impl Drop for Warming {
    fn drop(&mut self) {
        self.store.upgrade().inspect(|store| store.disk_waits.note_detour());
        self.done.get_mut().unwrap().take().into_iter().for_each(|done| done());
    }
}
