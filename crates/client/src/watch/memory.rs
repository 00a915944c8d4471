//! A bound on the commits that many watches hold.

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Memory that watches share. A watch that has all of it may take more, so that every transaction fits.
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct WatchMemory {
    /// A permit for each KiB.
    free: Arc<Semaphore>,
    total: u32,
}

impl WatchMemory {
    pub fn new(bytes: usize) -> WatchMemory {
        let total = (bytes >> 10).clamp(1, 1 << 28) as u32;
        WatchMemory { free: Arc::new(Semaphore::new(total as usize)), total }
    }

    pub fn is_scarce(&self) -> bool {
        self.free.available_permits() < self.total as usize / 2
    }

    fn permits(&self, bytes: usize) -> u32 {
        bytes.div_ceil(1 << 10).min(self.total as usize) as u32
    }
}

/// What one watch has of it. Without a memory there is no bound.
pub(super) struct Share(Option<(WatchMemory, OwnedSemaphorePermit)>);

impl Share {
    pub fn new(memory: Option<WatchMemory>) -> Share {
        Share(memory.map(|memory| (memory.clone(), memory.free.try_acquire_many_owned(0).expect("it is never closed"))))
    }

    pub fn memory(&self) -> Option<WatchMemory> {
        self.0.as_ref().map(|(memory, _)| memory.clone())
    }

    /// An empty one, of the same memory.
    pub fn sibling(&self) -> Share {
        Share::new(self.memory())
    }

    pub fn try_grow_to(&mut self, bytes: usize) -> bool {
        let Some((memory, held)) = &mut self.0 else { return true };
        let more = memory.permits(bytes).saturating_sub(held.num_permits() as u32);
        memory.free.clone().try_acquire_many_owned(more).map(|more| held.merge(more)).is_ok()
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        if let Some((memory, held)) = &mut self.0 {
            drop(held.split(held.num_permits().saturating_sub(memory.permits(bytes) as usize)));
        }
    }

    /// Waits in line for a new share. It gives this one back first, so that no two wait for each other.
    pub fn exchange(&mut self, bytes: usize) -> impl Future<Output = Share> + use<> {
        self.shrink_to(0);
        let mut new = self.sibling();
        async move {
            if let Some((memory, held)) = &mut new.0 {
                *held =
                    memory.free.clone().acquire_many_owned(memory.permits(bytes)).await.expect("it is never closed");
            }
            new
        }
    }
}
