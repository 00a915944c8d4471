//! Remembers the reads that the disk has failed, so that the node's loop does not repeat them.
//!
//! Invariant: a read fails here only if the same read of the same file has just failed on this thread.
//!
//! A disk can take seconds to fail a sector, and a call that waits for a mend tries again five times a second. The store's
//! own threads go on trying, and copy what reads again to a new file.

use crate::error::{Result, is_unreadable};
use leasehold_machine::rows::StoreError;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const MAX_READS: usize = 1_024;
const MEMORY: Duration = Duration::from_secs(60);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Read {
    /// Of a key, at a timestamp.
    Get(Vec<u8>, u64),
    Seek(Vec<u8>),
    SeekBack(Option<Vec<u8>>),
    Bytes(u64, usize),
}

thread_local! {
    static SERVES_CALLS: Cell<bool> = const { Cell::new(false) };
    static FAILED: RefCell<BTreeMap<(PathBuf, Read), (Instant, StoreError)>> = const { RefCell::new(BTreeMap::new()) };
}

/// For a thread that serves calls, once one of them has met damage.
pub fn spare_this_thread() {
    SERVES_CALLS.set(true);
}

/// `is_suspect` is false for a file that has failed no read.
#[inline]
pub fn guard<T>(path: &Path, is_suspect: bool, name: impl Fn() -> Read, read: impl FnOnce() -> Result<T>) -> Result<T> {
    if is_suspect && SERVES_CALLS.get() && FAILED.with_borrow(|failed| !failed.is_empty()) {
        let last = FAILED.with_borrow(|failed| failed.get(&(path.into(), name())).cloned());
        last.filter(|(at, _)| at.elapsed() < MEMORY).map_or(Ok(()), |(_, error)| Err(error))?;
    }
    read().inspect_err(|error| note(path, name(), error))
}

#[cold]
fn note(path: &Path, read: Read, error: &StoreError) {
    if is_unreadable(error) {
        FAILED.with_borrow_mut(|failed| {
            if failed.len() >= MAX_READS {
                failed.clear();
            }
            failed.insert((path.into(), read), (Instant::now(), error.clone()));
        });
    }
}
