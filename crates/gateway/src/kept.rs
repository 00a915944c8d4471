//! An open transaction's share of the gateway's memory.
//!
//! It keeps its writes, the keys that it has locked or taken from, and gRPC's buffer, which stays as large as the stream's largest
//! message. The three mostly have the same rows, so the largest of them counts.

use crate::api::{LockKey, Request};
use crate::backlog::{FREE_BYTES, ITEM_BYTES, no_room, resize};
use leasehold::limits::{MAX_COUNTERS, MAX_LOCKS, MAX_WRITE_BYTES};
use leasehold::{Error, Key, Result};
use prost::Message;
use std::collections::HashSet;
use std::hash::BuildHasher;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Later writes may replace earlier ones, so no transaction needs more than its limits.
const MOST_WRITTEN: usize = MAX_WRITE_BYTES + (MAX_LOCKS + MAX_COUNTERS) * ITEM_BYTES;

pub struct Kept {
    written: usize,
    largest_message: usize,
    locked: usize,
    /// Of the locked keys, so that none counts twice.
    hashes: HashSet<u64>,
    room: OwnedSemaphorePermit,
}

impl Kept {
    /// `room` has one permit for each byte that the gateway may buffer.
    pub fn new(room: Arc<Semaphore>) -> Kept {
        Kept { written: 0, largest_message: 0, locked: 0, hashes: HashSet::new(), room: no_room(room) }
    }

    /// An error ends the transaction.
    pub fn receive(&mut self, request: &Request) -> Result<()> {
        let written: usize = request.writes.iter().map(|write| write.encoded_len() + ITEM_BYTES).sum();
        self.written = MOST_WRITTEN.min(self.written + written);
        self.largest_message = self.largest_message.max(request.encoded_len());
        self.resize(0)
    }

    /// The call may wait in line for long. [`Kept::end_lock`] must follow, unless this fails.
    pub fn begin_lock(&mut self, keys: &[LockKey]) -> Result<()> {
        let is_new = |key: &Key| !self.hashes.contains(&self.hashes.hasher().hash_one(key));
        let keys = keys.iter().filter(|it| is_new(&it.key)).map(|it| it.encoded_len() + ITEM_BYTES);
        self.resize(keys.sum())
    }

    pub fn end_lock<'a>(&mut self, taken: impl Iterator<Item = &'a Key>) {
        for key in taken {
            if self.hashes.insert(self.hashes.hasher().hash_one(key)) {
                self.locked += key.len() + ITEM_BYTES;
            }
        }
        // It needs no more than the call had.
        _ = self.resize(0);
    }

    pub fn unlock(&mut self, keys: &[Key]) {
        for key in keys {
            if self.hashes.remove(&self.hashes.hasher().hash_one(key)) {
                self.locked = self.locked.saturating_sub(key.len() + ITEM_BYTES);
            }
        }
        _ = self.resize(0);
    }

    fn resize(&mut self, locking: usize) -> Result<()> {
        let of_calls = self.largest_message.max(self.locked + locking).saturating_sub(FREE_BYTES);
        resize(&mut self.room, self.written.max(of_calls))
            .then_some(())
            .ok_or(Error::from(leasehold::Overload::ClientMemory))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keys_that_were_taken_stay_counted_and_each_once() {
        let room = Arc::new(Semaphore::new(100_000));
        let keys = Vec::from_iter((0..200).map(|row| Key::from(format!("{row:0808}"))));
        let call = |keys: &[Key]| Vec::from_iter(keys.iter().map(|key| LockKey { key: key.clone(), expect: None }));
        let mut kept = Kept::new(room.clone());
        kept.begin_lock(&call(&keys[..160])).unwrap();
        kept.end_lock([].iter());
        assert_eq!(room.available_permits(), 100_000);
        for _ in 0..3 {
            kept.begin_lock(&call(&keys[..160])).unwrap();
            kept.end_lock(keys[..100].iter());
            assert_eq!(room.available_permits(), FREE_BYTES);
        }
        assert!(kept.begin_lock(&call(&keys)).is_err());
        drop(kept);
        assert_eq!(room.available_permits(), 100_000);
    }
}
