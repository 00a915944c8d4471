//! A number that one thread sets and others read, each in every round.
//!
//! Moving a cache line between cores is slow. This one moves only when the number changes.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

#[derive(Default)]
#[repr(align(64))]
pub struct Gauge(AtomicUsize);

impl Gauge {
    pub fn get(&self) -> usize {
        self.0.load(SeqCst)
    }

    pub fn set(&self, value: usize) {
        if self.get() != value {
            self.0.store(value, SeqCst);
        }
    }
}
