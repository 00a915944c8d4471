//! Keeps a reactor from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: this only delays or loses calls, as the network may, or has new work refused.
//!
//! While rows are coming from the disk, a call first goes to a thread that reads its rows and throws
//! them away. Many calls thus wait for the disk at once, and the reactor then finds their blocks cached.
//! While the rows are in memory, a call passes straight through. New work that has stood in line for long is
//! not read for, or a slow disk would spend itself on calls that have timed out.

use super::miss_detector::MissDetector;
use super::part::Part;
use super::reorder::{Reorder, Ticket};
use super::workers::{Priority, Workers};
use super::{Schedulers, disk_waits};
use leasehold_core::node::PeerMessage;
use leasehold_core::rows::{NEWEST, ROWS_PER_STEP, Space, verdict_key};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Call, Commit, Get, GroupId, Key, Lock, Prewrite, Request, Scan, Timestamp, TxnId};
use std::sync::{Arc, Weak, mpsc};

const THREADS: usize = 16;

/// New work is given up once the threads have waited this long in all for the disk, while it stood in line.
const PATIENCE_MICROS: u64 = THREADS as u64 * 300_000;

/// Past these a call is not held, and the reactor reads for itself.
const MAX_HELD_BYTES: usize = 32 << 20;
const MAX_CALL_BYTES: usize = 64 << 10;

/// About what a call takes in memory beyond its length on the wire.
const CALL_OVERHEAD: usize = 1 << 10;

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

    /// The calls of one sender stay in order, so that its waiters join their queues as they came.
    fn line(&self) -> u64 {
        match self {
            Held::Call(connection, _) => *connection,
            Held::Relayed(message) => !message.from,
        }
    }

    fn bytes(&self) -> usize {
        wire_bytes(self.request().1) + CALL_OVERHEAD
    }
}

pub enum Ready {
    Read(Held),
    /// The disk has no time for it.
    GivenUp(Held),
}

struct Shared {
    schedulers: Schedulers,
    done: mpsc::Sender<(Ticket, Ready)>,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Belongs to one reactor.
pub struct ReadAhead {
    shared: Arc<Shared>,
    done: mpsc::Receiver<(Ticket, Ready)>,
    lines: Reorder<Ready>,
    held_bytes: usize,
    misses: MissDetector,
    workers: Arc<Workers>,
}

impl ReadAhead {
    pub(super) fn start(schedulers: Schedulers, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        Ok(ReadAhead::on(Workers::start("read-ahead", THREADS, Priority::Normal)?.into(), schedulers, wake))
    }

    /// For another reactor. They share the threads, as they do the disk.
    pub fn sibling(&self, wake: impl Fn() + Send + Sync + 'static) -> ReadAhead {
        ReadAhead::on(self.workers.clone(), self.shared.schedulers.clone(), wake)
    }

    fn on(workers: Arc<Workers>, schedulers: Schedulers, wake: impl Fn() + Send + Sync + 'static) -> ReadAhead {
        let (sender, done) = mpsc::channel();
        ReadAhead {
            shared: Arc::new(Shared { schedulers, done: sender, wake: Box::new(wake) }),
            done,
            lines: Reorder::default(),
            held_bytes: 0,
            misses: MissDetector::default(),
            workers,
        }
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

    pub fn next_ready(&mut self) -> Option<Ready> {
        if self.held_bytes > 0 {
            self.done.try_iter().for_each(|(ticket, ready)| self.lines.finish(ticket, ready));
        }
        let ready = self.lines.next_due()?;
        let (Ready::Read(held) | Ready::GivenUp(held)) = &ready;
        self.held_bytes -= held.bytes();
        self.misses.note_return();
        Some(ready)
    }

    fn takes_more(&mut self, micros: u64) -> bool {
        self.misses.is_cold(micros, disk_waits::total_micros()) && self.held_bytes < MAX_HELD_BYTES
    }

    fn hold(&mut self, held: Held) {
        self.held_bytes += held.bytes();
        let ticket = self.lines.join(held.line());
        let (shared, mut held, waited_before) = (self.shared.clone(), Some(held), disk_waits::total_micros());
        self.workers.queue.push(Box::new(move || {
            let held = held.take().expect("the task runs once");
            let ready = take_up(&shared.schedulers, held, disk_waits::total_micros() - waited_before);
            let _ = shared.done.send((ticket, ready));
            (shared.wake)();
            false
        }));
    }
}

fn take_up(schedulers: &Schedulers, held: Held, waited: u64) -> Ready {
    let (group, request) = held.request();
    if waited > PATIENCE_MICROS && is_new_work(request) {
        return Ready::GivenUp(held);
    }
    // The reactor meets any fault again, and deals with it.
    let _ = disk_waits::timed(|| read(schedulers, group, request));
    Ready::Read(held)
}

/// Not a commit: that may be a repeat of one that has landed.
fn is_new_work(request: &Request) -> bool {
    match request {
        Request::Lock(lock) => lock.start_ts == Timestamp::NONE,
        Request::Get(Get { at, .. }) | Request::Scan(Scan { at, .. }) => *at == Timestamp::NONE,
        _ => false,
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

fn read(schedulers: &Schedulers, group: GroupId, request: &Request) -> crate::error::Result<()> {
    // A group has two stores only around a snapshot's arrival, when its calls are served elsewhere.
    let stores = schedulers.lock().unwrap();
    let scheduler =
        stores.iter().filter(|(id, _)| id.group == group).find_map(|(_, scheduler)| Weak::upgrade(scheduler));
    drop(stores);
    let Some(version) = scheduler.map(|scheduler| scheduler.version()) else { return Ok(()) };
    if let Some(txn) = newcomer(request) {
        version.get(Part::Verdicts, &verdict_key(txn), NEWEST)?;
    }
    if let Request::Scan(scan) = request {
        let end = scan.end.as_deref();
        let mut rows = version.scan(Space::Rows, &scan.start, end, NEWEST)?;
        // A page, and the row that the next one starts at.
        let mut bytes = 0;
        for _ in 0..=ROWS_PER_STEP.min(scan.limit as usize) {
            let Some(row) = rows.advance()?.filter(|row| end.is_none_or(|end| row.key() < end)) else { break };
            if bytes >= CHUNK_BYTES as u64 {
                break;
            }
            bytes += row.bytes();
        }
    }
    keys(request).into_iter().try_for_each(|key| version.get(Part::of(Space::Rows, key), key, NEWEST).map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(id: u64, key_bytes: usize) -> Call {
        let request = Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; key_bytes].into()] });
        Call::new(id, 0, request)
    }

    #[test]
    fn only_new_work_is_given_up_and_only_after_long_waits_for_the_disk() {
        let is_given_up =
            |call, waited| matches!(take_up(&Schedulers::default(), Held::Call(1, call), waited), Ready::GivenUp(_));
        let admitted = Call { request: Request::Get(Get { at: Timestamp(1), keys: Vec::new() }), ..get(0, 0) };
        assert!(!is_given_up(get(0, 1), PATIENCE_MICROS));
        assert!(is_given_up(get(0, 1), PATIENCE_MICROS + 1));
        assert!(!is_given_up(admitted, u64::MAX));
    }

    #[test]
    fn calls_are_held_within_bounds_and_all_come_back_in_order() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Schedulers::default(), move || wake.send(()).unwrap()).unwrap();
        assert!(ahead.admit(0, 1, get(0, MAX_CALL_BYTES)).is_some());
        assert!(ahead.admit(0, 1, Call { request: Request::Probe, ..get(0, 0) }).is_some());
        let held = (0..1_000).take_while(|&id| ahead.admit(0, 1, get(id, 63 << 10)).is_none()).count();
        assert_eq!(held, MAX_HELD_BYTES / (64 << 10));

        woken.iter().take(held).for_each(drop);
        for id in 0..held as u64 {
            assert!(matches!(ahead.next_ready(), Some(Ready::Read(Held::Call(1, call))) if call == get(id, 63 << 10)));
        }
        assert_eq!(ahead.held_bytes, 0);
    }
}
