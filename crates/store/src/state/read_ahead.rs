//! Keeps the event loop from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: this only delays calls, which the network may do as well. It decides no answer.
//!
//! While rows are coming from the disk, a call first goes to a thread that reads its rows and throws
//! them away. Many calls thus wait for the disk at once, and the loop then finds their blocks cached.
//! While the rows are in memory, a call passes straight through.

use super::part::Part;
use super::workers::{Priority, Workers};
use super::{Keepers, disk_waits};
use leasehold_core::node::PeerMessage;
use leasehold_core::rows::{NEWEST, Space, verdict_key};
use leasehold_proto::{Call, Commit, GroupId, Key, Lock, Prewrite, Request, TxnId};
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

/// Waiting this long for the disk in one period turns reading ahead on, until a while after the last such period.
const COLD_MICROS: u64 = 2_000;
const PERIOD_MICROS: u64 = 100_000;
const LINGER_MICROS: u64 = 1_000_000;

/// Whether rows are coming from the disk.
#[derive(Default)]
struct Weather {
    next_period: u64,
    waited: u64,
    /// A held call has come back in this period.
    returned: bool,
    cold_until: u64,
}

impl Weather {
    fn is_cold(&mut self, now: u64, waited: u64, holding: bool) -> bool {
        if now >= self.next_period {
            // A wait counts only once it has ended, so a disk that has stopped shows none.
            let stopped = !std::mem::take(&mut self.returned) && holding;
            if waited >= std::mem::replace(&mut self.waited, waited) + COLD_MICROS || stopped {
                self.cold_until = now + LINGER_MICROS;
            }
            self.next_period = now + PERIOD_MICROS;
        }
        now < self.cold_until
    }
}

pub enum Held {
    /// With its connection.
    Call(u64, Call),
    /// Nothing but one call that a peer has relayed.
    Relayed(PeerMessage),
}

impl Held {
    fn request(&self) -> (GroupId, &Request) {
        match self {
            Held::Call(_, call) => (call.group, &call.request),
            Held::Relayed(message) => message.relayed().next().expect("it was split off for its call"),
        }
    }

    fn bytes(&self) -> usize {
        wire_bytes(self.request().1) + CALL_OVERHEAD
    }
}

struct Shared {
    keepers: Keepers,
    done: mpsc::Sender<Held>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Belongs to the event loop's thread.
pub struct ReadAhead {
    shared: Arc<Shared>,
    done: mpsc::Receiver<Held>,
    held_bytes: usize,
    weather: Weather,
    workers: Workers,
}

impl ReadAhead {
    pub(super) fn start(keepers: Keepers, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        let (sender, done) = mpsc::channel();
        Ok(ReadAhead {
            shared: Arc::new(Shared { keepers, done: sender, wake: Box::new(wake) }),
            done,
            held_bytes: 0,
            weather: Weather::default(),
            workers: Workers::start("read-ahead", THREADS, Priority::Normal)?,
        })
    }

    /// Returns the call, or keeps it for [`ReadAhead::next_ready`]. `micros` is a monotonic clock.
    pub fn admit(&mut self, micros: u64, connection: u64, call: Call) -> Option<Call> {
        if !(self.takes_more(micros) && is_worth_holding(&call.request)) {
            return Some(call);
        }
        self.hold(Held::Call(connection, call));
        None
    }

    /// The same for the calls in a peer's message whose groups this node `leads`.
    pub fn admit_relayed(&mut self, micros: u64, message: &mut PeerMessage, leads: impl Fn(GroupId) -> bool) {
        if self.takes_more(micros) {
            let calls = message.split_off(|group, request| leads(group) && is_worth_holding(request));
            calls.into_iter().for_each(|call| self.hold(Held::Relayed(call)));
        }
    }

    pub fn next_ready(&mut self) -> Option<Held> {
        let held = (self.held_bytes > 0).then(|| self.done.try_recv().ok())??;
        self.held_bytes -= held.bytes();
        self.weather.returned = true;
        Some(held)
    }

    fn takes_more(&mut self, micros: u64) -> bool {
        self.weather.is_cold(micros, disk_waits::total_micros(), self.held_bytes > 0)
            && self.held_bytes < MAX_HELD_BYTES
    }

    fn hold(&mut self, held: Held) {
        self.held_bytes += held.bytes();
        let (shared, mut held) = (self.shared.clone(), Some(held));
        self.workers.queue.push(Box::new(move || {
            let held = held.take().expect("the task runs once");
            let (group, request) = held.request();
            // The loop meets any fault again, and deals with it.
            let _ = disk_waits::timed(|| read(&shared.keepers, group, request));
            let _ = shared.done.send(held);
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

/// The transaction whose verdict the request looks up, because it has no record yet.
fn newcomer(request: &Request) -> Option<TxnId> {
    match request {
        Request::Lock(Lock { txn, open: Some(_), .. }) | Request::Commit(Commit { txn, one_shot: true, .. }) => {
            Some(txn.id)
        }
        _ => None,
    }
}

fn wire_bytes(request: &Request) -> usize {
    postcard::experimental::serialized_size(request).expect("it has come over the wire")
}

fn is_worth_holding(request: &Request) -> bool {
    (matches!(request, Request::Scan(_)) || !keys(request).is_empty()) && wire_bytes(request) <= MAX_CALL_BYTES
}

fn read(keepers: &Keepers, group: GroupId, request: &Request) -> crate::error::Result<()> {
    // A group has two stores only around a snapshot's arrival, when its calls are served elsewhere.
    let stores = keepers.lock().unwrap();
    let keeper = stores.iter().filter(|(id, _)| id.group == group).find_map(|(_, keeper)| Weak::upgrade(keeper));
    drop(stores);
    let Some(keeper) = keeper else { return Ok(()) };
    if let Some(txn) = newcomer(request) {
        keeper.get(Part::Verdicts, &verdict_key(txn), NEWEST)?;
    }
    if let Request::Scan(scan) = request {
        let end = scan.end.as_deref();
        let mut rows = keeper.seek(Space::Rows, &scan.start, end)?;
        for _ in 0..scan.limit.min(MAX_SCAN_ROWS) {
            if rows.key().is_none_or(|key| end.is_some_and(|end| key >= end)) {
                break;
            }
            rows.advance_key()?;
        }
    }
    keys(request).into_iter().try_for_each(|key| keeper.get(Part::of(Space::Rows, key), key, NEWEST).map(drop))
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
    fn it_is_cold_while_the_disk_is_waited_for_however_little_it_gives() {
        let mut weather = Weather::default();
        assert!(!weather.is_cold(0, COLD_MICROS - 1, false));
        let waited = 2 * COLD_MICROS;
        assert!(weather.is_cold(LINGER_MICROS, waited, false));
        assert!(weather.is_cold(3 * LINGER_MICROS, waited, true), "no call has come back");
        weather.returned = true;
        assert!(!weather.is_cold(5 * LINGER_MICROS, waited, true));
    }

    #[test]
    fn calls_are_held_only_while_the_disk_is_read_and_all_come_back() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Keepers::default(), move || wake.send(()).unwrap()).unwrap();
        ahead.weather.next_period = u64::MAX;
        assert!(ahead.admit(0, 1, get(0, 10)).is_some());

        ahead.weather.cold_until = LINGER_MICROS;
        assert!(ahead.admit(PERIOD_MICROS, 1, get(0, MAX_CALL_BYTES)).is_some());
        assert!(ahead.admit(PERIOD_MICROS, 1, Call { request: Request::Probe, ..get(0, 0) }).is_some());
        let held = (0..1_000).take_while(|&id| ahead.admit(PERIOD_MICROS, id, get(id, 63 << 10)).is_none()).count();
        assert_eq!(held, MAX_HELD_BYTES / (64 << 10));

        let back = woken.iter().take(held).map(|()| match ahead.next_ready() {
            Some(Held::Call(connection, call)) => (connection, call),
            _ => panic!("a call is missing"),
        });
        let mut back: Vec<_> = back.collect();
        back.sort_by_key(|&(connection, _)| connection);
        assert!(back.into_iter().eq((0..held as u64).map(|id| (id, get(id, 63 << 10)))));
        assert_eq!(ahead.held_bytes, 0);
        assert!(ahead.admit(PERIOD_MICROS + LINGER_MICROS, 1, get(0, 10)).is_some());
    }
}
