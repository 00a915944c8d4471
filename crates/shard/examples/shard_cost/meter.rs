//! Counts the time and the allocations of the shards' own work, and not the driver's.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::{Duration, Instant};
use tikv_jemallocator::Jemalloc;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// As a node has them.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 72] = b"thp:always,metadata_thp:auto,oversize_threshold:0,dirty_decay_ms:600000\0";

// SAFETY: every call is passed on as it is.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { Jemalloc.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Meter {
    pub is_on: bool,
    pub time: Duration,
    pub allocations: u64,
}

impl Meter {
    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (mut work, mut result) = (Some(work), None);
        let mut work = || result = work.take().map(|work| work());
        if self.is_on {
            let (began, allocations) = (Instant::now(), ALLOCATIONS.get());
            measured(&mut work);
            self.time += began.elapsed();
            self.allocations += ALLOCATIONS.get() - allocations;
        } else {
            work();
        }
        result.expect("it has run")
    }
}

/// A profiler finds the work by this name.
#[inline(never)]
fn measured(work: &mut dyn FnMut()) {
    work();
    std::hint::black_box(());
}
