//! Keeps the event loop from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: this only delays calls, which the network may do as well. It decides no answer.
//!
//! While rows are coming from the disk, a call first goes to a thread that reads its rows and throws
//! them away. Many calls thus wait for the disk at once, and the loop then finds their blocks cached.
//! While the rows are in memory, a call passes straight through.

use super::Keepers;
use super::part::Part;
use super::workers::{Priority, Workers};
use crate::os;
use leasehold_core::rows::{NEWEST, Space};
use leasehold_proto::{Call, Commit, Key, Prewrite, Request};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};

const THREADS: usize = 16;

/// Past these a call is not held, and the loop reads for itself. A disk that cannot keep up would stop the loop then, so
/// there is room for a queue long enough to make coordinators refuse new transactions.
const MAX_HELD_BYTES: usize = 32 << 20;
const MAX_CALL_BYTES: usize = 64 << 10;

/// About what a call takes in memory beyond its length on the wire.
const CALL_OVERHEAD: usize = 1 << 10;

/// How much of a scan is read ahead.
const MAX_SCAN_ROWS: u32 = 256;

/// Reading this much from the disk in one period turns reading ahead on, until a while after the last such period.
const COLD_BYTES: u64 = 128 << 10;
const PERIOD_MICROS: u64 = 100_000;
const LINGER_MICROS: u64 = 1_000_000;

/// From the disk, by the threads that serve calls. Merges and copies do not count.
static BYTES_READ: AtomicU64 = AtomicU64::new(0);

/// For any thread that looks rows up for calls, after it has done so.
pub fn count_disk_reads() {
    thread_local!(static COUNTED: Cell<u64> = const { Cell::new(0) });
    let total = os::bytes_read_by_thread();
    BYTES_READ.fetch_add(total - COUNTED.replace(total), Relaxed);
}

fn bytes_read() -> u64 {
    count_disk_reads();
    BYTES_READ.load(Relaxed)
}

struct Shared {
    keepers: Keepers,
    done: mpsc::Sender<(u64, Call, usize)>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Belongs to the event loop's thread.
pub struct ReadAhead {
    shared: Arc<Shared>,
    done: mpsc::Receiver<(u64, Call, usize)>,
    held_bytes: usize,
    next_period: u64,
    bytes_read: u64,
    cold_until: u64,
    workers: Workers,
}

impl ReadAhead {
    pub(super) fn start(keepers: Keepers, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        let (sender, done) = mpsc::channel();
        Ok(ReadAhead {
            shared: Arc::new(Shared { keepers, done: sender, wake: Box::new(wake) }),
            done,
            held_bytes: 0,
            next_period: 0,
            bytes_read: bytes_read(),
            cold_until: 0,
            workers: Workers::start("read-ahead", THREADS, Priority::Normal)?,
        })
    }

    /// Returns the call, or keeps it for [`ReadAhead::next_ready`]. `micros` is a monotonic clock.
    pub fn admit(&mut self, micros: u64, connection: u64, call: Call) -> Option<Call> {
        if micros >= self.next_period {
            let total = bytes_read();
            if total >= std::mem::replace(&mut self.bytes_read, total) + COLD_BYTES {
                self.cold_until = micros + LINGER_MICROS;
            }
            self.next_period = micros + PERIOD_MICROS;
        }
        let has_room = micros < self.cold_until && self.held_bytes < MAX_HELD_BYTES;
        let Some(bytes) = has_room.then(|| size_if_worth_holding(&call)).flatten() else { return Some(call) };
        self.hold(connection, call, bytes + CALL_OVERHEAD);
        None
    }

    /// A call that was kept, with its connection.
    pub fn next_ready(&mut self) -> Option<(u64, Call)> {
        let (connection, call, bytes) = (self.held_bytes > 0).then(|| self.done.try_recv().ok())??;
        self.held_bytes -= bytes;
        Some((connection, call))
    }

    fn hold(&mut self, connection: u64, call: Call, bytes: usize) {
        self.held_bytes += bytes;
        let (shared, mut call) = (self.shared.clone(), Some(call));
        self.workers.queue.push(Box::new(move || {
            let call = call.take().expect("the task runs once");
            // The loop meets any fault again, and deals with it.
            let _ = read(&shared.keepers, &call);
            count_disk_reads();
            let _ = shared.done.send((connection, call, bytes));
            (shared.wake)();
            false
        }));
    }
}

/// The rows that the request looks up. A row that is locked has been looked up already.
fn keys(request: &Request) -> Vec<&Key> {
    match request {
        Request::Lock(lock) => lock.keys.iter().map(|(key, _)| key).collect(),
        Request::Get(get) => get.keys.iter().collect(),
        Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => {
            writes.iter().filter(|write| !write.held).map(|write| &write.key).collect()
        }
        _ => Vec::new(),
    }
}

fn size_if_worth_holding(call: &Call) -> Option<usize> {
    let reads = matches!(call.request, Request::Scan(_)) || !keys(&call.request).is_empty();
    postcard::experimental::serialized_size(call).ok().filter(|&bytes| reads && bytes <= MAX_CALL_BYTES)
}

fn read(keepers: &Keepers, call: &Call) -> crate::error::Result<()> {
    // A group has two stores only around a snapshot's arrival, when its calls are served elsewhere.
    let stores = keepers.lock().unwrap();
    let keeper = stores.iter().filter(|(id, _)| id.group == call.group).find_map(|(_, keeper)| Weak::upgrade(keeper));
    drop(stores);
    let Some(keeper) = keeper else { return Ok(()) };
    if let Request::Scan(scan) = &call.request {
        let end = scan.end.as_deref();
        let mut rows = keeper.seek(Space::Rows, &scan.start, end)?;
        for _ in 0..scan.limit.min(MAX_SCAN_ROWS) {
            if rows.key().is_none_or(|key| end.is_some_and(|end| key >= end)) {
                break;
            }
            rows.advance_key()?;
        }
    }
    keys(&call.request).into_iter().try_for_each(|key| keeper.get(Part::of(Space::Rows, key), key, NEWEST).map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{Get, Timestamp};

    fn get(id: u64, key_bytes: usize) -> Call {
        let request = Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; key_bytes].into()] });
        Call { id, group: 0, relay: false, request }
    }

    #[test]
    fn calls_are_held_only_while_the_disk_is_read_and_all_come_back() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Keepers::default(), move || wake.send(()).unwrap()).unwrap();
        assert!(ahead.admit(0, 1, get(0, 10)).is_some());

        BYTES_READ.fetch_add(COLD_BYTES, Relaxed);
        assert!(ahead.admit(PERIOD_MICROS, 1, get(0, MAX_CALL_BYTES)).is_some());
        assert!(ahead.admit(PERIOD_MICROS, 1, Call { request: Request::Probe, ..get(0, 0) }).is_some());
        let held = (0..1_000).take_while(|&id| ahead.admit(PERIOD_MICROS, id, get(id, 63 << 10)).is_none()).count();
        assert_eq!(held, MAX_HELD_BYTES / (64 << 10));

        let mut back: Vec<_> = woken.iter().take(held).map(|()| ahead.next_ready().unwrap()).collect();
        back.sort_by_key(|&(connection, _)| connection);
        assert!(back.into_iter().eq((0..held as u64).map(|id| (id, get(id, 63 << 10)))));
        assert_eq!(ahead.held_bytes, 0);
        assert!(ahead.admit(PERIOD_MICROS + LINGER_MICROS, 1, get(0, 10)).is_some());
    }
}
