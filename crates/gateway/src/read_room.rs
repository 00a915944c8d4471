//! The gateway's memory for rows that have been fetched and not yet sent.
//!
//! Invariant: a read waits for memory only while it has none, and none is too large to get its turn.
//!
//! Invariant: an application that has stopped reading keeps no memory that another waits for.
//!
//! Nobody knows a read's size beforehand, and most are small. So it takes memory as the shards' replies come. If there is
//! none, it drops what it has, waits in line for as much as it turned out to need, and is made again.

use crate::backlog::{FREE_BYTES, no_room, resize};
use crate::locked;
use crate::transact::PATIENCE;
use crate::window::Window;
use leasehold::{Overload, Result, Room};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

/// Longer than the rounds of a busy event loop that keeps the default lease.
const STALL: Duration = Duration::from_secs(2);
const LOOK: Duration = Duration::from_millis(100);

/// That of the whole gateway.
#[derive(Clone)]
pub struct ReadMemory {
    /// Each read in line has a weak reference, by which they are counted.
    permits: Arc<Semaphore>,
    bytes: usize,
}

impl ReadMemory {
    pub fn new(bytes: usize) -> ReadMemory {
        ReadMemory { permits: Arc::new(Semaphore::new(bytes)), bytes: bytes.min(u32::MAX as usize) }
    }

    pub fn for_transaction(&self) -> Arc<ReadRoom> {
        Arc::new(ReadRoom { memory: self.clone(), fetching: Mutex::new(None) })
    }
}

/// That of one transaction, which makes one read at a time.
pub struct ReadRoom {
    memory: ReadMemory,
    fetching: Mutex<Option<Fetching>>,
}

struct Fetching {
    share: OwnedSemaphorePermit,
    /// What it has waited for. One that needs more than there is gets it all, and is then alone.
    promised: usize,
    reached: usize,
    was_refused: bool,
}

impl ReadRoom {
    /// For a read that is expected to bring this many bytes.
    pub async fn reserve(&self, promised: usize) -> Result<Fetch<'_>> {
        let permits = self.memory.permits.clone();
        let share = match promised.saturating_sub(FREE_BYTES).min(self.memory.bytes) {
            0 => no_room(permits),
            bytes => {
                let _in_line = Arc::downgrade(&permits);
                // Boxed, or every transaction's task would have room for it.
                let share = Box::pin(timeout(PATIENCE, permits.acquire_many_owned(bytes as u32))).await;
                share.map_err(|_| Overload::ClientMemory)?.expect("it is never closed")
            }
        };
        *locked(&self.fetching) = Some(Fetching { share, promised, reached: 0, was_refused: false });
        Ok(Fetch(self))
    }
}

impl Room for ReadRoom {
    fn fits(&self, bytes: usize) -> bool {
        let Some(fetching) = &mut *locked(&self.fetching) else { return bytes <= FREE_BYTES };
        fetching.reached = bytes;
        fetching.was_refused |=
            bytes > fetching.promised && !resize(&mut fetching.share, bytes.saturating_sub(FREE_BYTES));
        !fetching.was_refused
    }
}

/// Its memory goes back when it is dropped.
pub struct Fetch<'a>(&'a ReadRoom);

impl Fetch<'_> {
    /// Runs `sending`, which has the rows. It fails if their `window` stands still while others wait for their memory.
    pub async fn while_read(&self, window: &Window, sending: impl Future<Output = ()>) -> Result<()> {
        let has_share = locked(&self.0.fetching).as_ref().is_some_and(|it| it.share.num_permits() > 0);
        let in_the_way = async {
            loop {
                Box::pin(sleep(LOOK)).await;
                if window.has_stood_for(STALL) && Arc::weak_count(&self.0.memory.permits) > 0 {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = sending => Ok(()),
            () = in_the_way, if has_share => Err(Overload::ClientMemory.into()),
        }
    }

    /// Keeps only what the read has brought, and gives that size. It is an error if the read was refused there.
    pub fn end(&self) -> std::result::Result<usize, usize> {
        let mut fetching = locked(&self.0.fetching);
        let Fetching { share, reached, was_refused, .. } = fetching.as_mut().expect("it has been reserved");
        resize(share, reached.saturating_sub(FREE_BYTES).min(share.num_permits()));
        if *was_refused { Err(*reached) } else { Ok(*reached) }
    }
}

impl Drop for Fetch<'_> {
    fn drop(&mut self) {
        *locked(&self.0.fetching) = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn a_large_read_waits_for_others_and_a_small_one_for_nobody() {
        let memory = ReadMemory::new(4 * MIB);
        let [ann, bob] = [(); 2].map(|()| memory.for_transaction());
        let first = ann.reserve(0).await.unwrap();
        assert!(ann.fits(3 * MIB));

        let second = bob.reserve(0).await.unwrap();
        assert!(bob.fits(FREE_BYTES) && !bob.fits(2 * MIB));
        assert_eq!(second.end(), Err(2 * MIB));
        drop(second);
        assert_eq!(bob.reserve(2 * MIB).await.err(), Some(Overload::ClientMemory.into()));

        drop(first);
        let second = bob.reserve(9 * MIB).await.unwrap();
        assert!(bob.fits(9 * MIB), "it is alone");
        drop(second);
        assert_eq!(memory.permits.available_permits(), 4 * MIB);
    }
}
