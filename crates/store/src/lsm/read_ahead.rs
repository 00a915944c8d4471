//! Keeps a reactor from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: this only delays or loses calls, as the network may, or has new work refused. No call comes out after its
//! connection has closed, or a dead waiter would join a line that it had just been taken out of.
//!
//! While rows are coming from the disk, a call first goes to a thread that reads its rows and throws
//! them away. Many calls thus wait for the disk at once, and the reactor then finds their blocks cached.
//! While the rows are in memory, a call passes straight through. The wait in line counts for admission control, and
//! what that refuses is not read for.

use super::feed_ahead::{FeedAhead, Wake};
use super::miss_detector::MissDetector;
use super::part::Part;
use super::reorder::{Reorder, Ticket};
use super::values::ValueReader;
use super::workers::{Priority, Workers};
use super::{Schedulers, disk_waits};
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::rows::{NEWEST, ROWS_PER_STEP, Space, verdict_key};
use leasehold_node::PeerMessage;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::shed::{self, Shed};
use leasehold_proto::{Call, Commit, GroupId, Key, Lock, Prewrite, Request, TxnId};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Instant;

const THREADS: usize = 16;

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
    pub(super) fn request(&self) -> (GroupId, &Request) {
        match self {
            Held::Call(_, call) => (call.group, &call.request),
            Held::Relayed(message) => message.relayed().next().expect("it was split off for its call"),
        }
    }

    pub(super) fn request_mut(&mut self) -> &mut Request {
        match self {
            Held::Call(_, call) => &mut call.request,
            Held::Relayed(message) => message.relayed_mut().expect("it was split off for its call"),
        }
    }

    fn bytes(&self) -> usize {
        wire_bytes(self.request().1) + CALL_OVERHEAD
    }
}

pub enum Ready {
    Read(Held),
    /// Admission control refuses it.
    GivenUp(Held),
}

impl Ready {
    fn bytes(&self) -> usize {
        let (Ready::Read(held) | Ready::GivenUp(held)) = self;
        held.bytes()
    }
}

struct Shared {
    schedulers: Schedulers,
    done: mpsc::Sender<(Ticket<Caller>, Ready)>,
    wake: Wake,
    shed: Mutex<Shed>,
    /// For how many microseconds the call that a thread took up last had stood in line.
    wait: AtomicU64,
}

/// Belongs to one reactor.
pub struct ReadAhead {
    shared: Arc<Shared>,
    done: mpsc::Receiver<(Ticket<Caller>, Ready)>,
    /// The calls of one connection stay in order, so that its waiters join their queues as they came.
    lines: Reorder<Caller, Ready>,
    held_bytes: usize,
    misses: MissDetector,
    workers: Arc<Workers>,
    feed: FeedAhead,
}

impl ReadAhead {
    pub(super) fn start(schedulers: Schedulers, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        let workers = Workers::start("read-ahead", THREADS, Priority::Normal)?.into();
        Ok(ReadAhead::on([workers, FeedAhead::start_workers()?], schedulers, Arc::new(wake)))
    }

    /// For another reactor. They share the threads, as they do the disk.
    pub fn sibling(&self, wake: impl Fn() + Send + Sync + 'static) -> ReadAhead {
        ReadAhead::on([self.workers.clone(), self.feed.workers.clone()], self.shared.schedulers.clone(), Arc::new(wake))
    }

    fn on([workers, for_feed]: [Arc<Workers>; 2], schedulers: Schedulers, wake: Wake) -> ReadAhead {
        let (sender, done) = mpsc::channel();
        ReadAhead {
            feed: FeedAhead::new(for_feed, schedulers.clone(), wake.clone()),
            shared: Arc::new(Shared { schedulers, done: sender, wake, shed: Mutex::default(), wait: 0.into() }),
            done,
            lines: Reorder::default(),
            held_bytes: 0,
            misses: MissDetector::default(),
            workers,
        }
    }

    /// Returns the call, or keeps it for [`ReadAhead::next_ready`]. `micros` is a monotonic clock.
    pub fn admit(&mut self, micros: u64, caller: Caller, connection: u64, call: Call) -> Option<Call> {
        if let Request::Commit(_) | Request::Resolve { .. } = call.request {
            self.feed.share.note_commit();
        }
        let is_cold = self.takes_more(micros);
        if !self.wants(is_cold, call.group, &call.request) {
            return Some(call);
        }
        self.hold(ReplyTo { caller, id: call.id }, Held::Call(connection, call));
        None
    }

    /// The same for the calls in a peer's message whose groups this node `leads`. Returns those that it keeps.
    pub fn admit_relayed(
        &mut self,
        micros: u64,
        message: &mut PeerMessage,
        leads: impl Fn(GroupId) -> bool,
    ) -> Vec<(GroupId, ReplyTo)> {
        let is_cold = self.takes_more(micros);
        let calls = message.split_off(|group, request| self.wants(is_cold, group, request) && leads(group));
        let keep = |call: PeerMessage| {
            let (group, from) = call.relayed_for().expect("it was split off for its call");
            self.hold(from, Held::Relayed(call));
            (group, from)
        };
        calls.into_iter().map(keep).collect()
    }

    /// For how many microseconds calls now stand in line for the threads.
    pub fn wait(&self) -> u64 {
        if self.held_bytes > 0 { self.shared.wait.load(Relaxed) } else { 0 }
    }

    pub fn set_shed(&self, shed: Shed) {
        *self.shared.shed.lock().unwrap() = shed;
    }

    pub fn set_page_bytes(&mut self, bytes: usize) {
        self.feed.page_bytes = bytes;
    }

    /// Drops the calls of a connection that has closed.
    pub fn forget(&mut self, caller: Caller) {
        self.feed.forget(caller);
        self.lines.abandon(caller, |dropped| self.held_bytes -= dropped.bytes());
    }

    pub fn next_ready(&mut self) -> Option<Ready> {
        if self.held_bytes > 0 {
            for (ticket, ready) in self.done.try_iter() {
                self.lines.finish(ticket, ready, |dropped| self.held_bytes -= dropped.bytes());
            }
        }
        let Some(ready) = self.lines.next_due() else { return self.feed.next_ready().map(Ready::Read) };
        self.held_bytes -= ready.bytes();
        self.misses.note_return();
        Some(ready)
    }

    fn takes_more(&mut self, micros: u64) -> bool {
        self.misses.is_cold(micros, disk_waits::total_micros()) && self.held_bytes < MAX_HELD_BYTES
    }

    fn wants(&self, is_cold: bool, group: GroupId, request: &Request) -> bool {
        let reads_rows = || matches!(request, Request::Scan(_)) || !keys(request).is_empty();
        (is_cold && reads_rows() && wire_bytes(request) <= MAX_CALL_BYTES)
            || (self.feed.wants(group, request) && wire_bytes(request) <= CHUNK_BYTES)
    }

    fn hold(&mut self, from: ReplyTo, held: Held) {
        if matches!(held.request().1, Request::ListCommits(_) | Request::ListWrites(_)) {
            return self.feed.hold(from.caller, held);
        }
        if self.held_bytes == 0 {
            self.shared.wait.store(0, Relaxed);
        }
        self.held_bytes += held.bytes();
        let ticket = self.lines.join(from.caller);
        let (shared, mut held, since) = (self.shared.clone(), Some(held), Instant::now());
        self.workers.queue.push(Box::new(move || {
            shared.wait.store(since.elapsed().as_micros() as u64, Relaxed);
            let ready = shared.take_up(from.id, held.take().expect("the task runs once"));
            let _ = shared.done.send((ticket, ready));
            (shared.wake)();
            false
        }));
    }
}

impl Shared {
    fn take_up(&self, id: u64, held: Held) -> Ready {
        let ((group, request), shed) = (held.request(), *self.shed.lock().unwrap());
        if shed::Priority::of_call(id, request).is_some_and(|priority| shed.refuses(priority)) {
            return Ready::GivenUp(held);
        }
        // The reactor meets any fault again, and deals with it.
        let _ = disk_waits::timed(|| read(&self.schedulers, group, request));
        Ready::Read(held)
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
    leasehold_proto::format::size(request)
}

fn read(schedulers: &Schedulers, group: GroupId, request: &Request) -> crate::error::Result<()> {
    // A group has two stores only around a snapshot's arrival, when its calls are served elsewhere.
    let stores = schedulers.lock().unwrap();
    let scheduler =
        stores.iter().filter(|(id, _)| id.group == group).find_map(|(_, scheduler)| Weak::upgrade(scheduler));
    drop(stores);
    let Some(version) = scheduler.map(|scheduler| scheduler.tree.version()) else { return Ok(()) };
    if let Some(txn) = newcomer(request) {
        version.get(Part::Verdicts, &verdict_key(txn), NEWEST)?;
    }
    if let Request::Scan(scan) = request {
        let stretch = version.stretch(Space::Rows, &scan.start, scan.end.as_deref(), scan.order);
        let mut rows = version.scan(&stretch, NEWEST)?;
        // A page, and the row that the next one starts at.
        let (mut values, mut bytes) = (ValueReader::new(version.values.clone()), 0);
        for _ in 0..=ROWS_PER_STEP.min(scan.limit as usize) {
            let Some(row) = rows.advance()?.filter(|row| !stretch.is_past(row.key())) else { break };
            if bytes >= CHUNK_BYTES {
                break;
            }
            bytes += row.key().len() + values.value(&row)?.len();
        }
    }
    keys(request).into_iter().try_for_each(|key| version.get(Part::of(Space::Rows, key), key, NEWEST).map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{Get, Timestamp};

    const ANN: Caller = Caller { node: 1, connection: 1 };

    fn get(id: u64, key_bytes: usize) -> Call {
        let request = Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; key_bytes].into()] });
        Call::new(id, 0, request)
    }

    #[test]
    fn only_new_work_is_given_up_and_only_when_admission_control_refuses_it() {
        let ahead = ReadAhead::start(Schedulers::default(), || ()).unwrap();
        let is_given_up = |call, shed| {
            ahead.set_shed(shed);
            matches!(ahead.shared.take_up(0, Held::Call(1, call)), Ready::GivenUp(_))
        };
        let admitted = Call { request: Request::Get(Get { at: Timestamp(1), keys: Vec::new() }), ..get(0, 0) };
        assert!(!is_given_up(get(0, 1), Shed::NONE));
        assert!(is_given_up(get(0, 1), Shed::ALL));
        assert!(!is_given_up(admitted, Shed::ALL));
    }

    #[test]
    fn calls_are_held_within_bounds_and_all_come_back_in_order() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Schedulers::default(), move || wake.send(()).unwrap()).unwrap();
        assert!(ahead.admit(0, ANN, 1, get(0, MAX_CALL_BYTES)).is_some());
        assert!(ahead.admit(0, ANN, 1, Call { request: Request::Probe, ..get(0, 0) }).is_some());
        let held = (0..1_000).take_while(|&id| ahead.admit(0, ANN, 1, get(id, 63 << 10)).is_none()).count();
        assert_eq!(held, MAX_HELD_BYTES / (64 << 10));

        woken.iter().take(held).for_each(drop);
        for id in 0..held as u64 {
            assert!(matches!(ahead.next_ready(), Some(Ready::Read(Held::Call(1, call))) if call == get(id, 63 << 10)));
        }
        assert_eq!(ahead.held_bytes, 0);
    }

    #[test]
    fn no_call_comes_back_once_its_connection_has_closed() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Schedulers::default(), move || wake.send(()).unwrap()).unwrap();
        for (id, connection) in [(1, 1), (2, 1), (3, 2), (4, 1)] {
            assert!(ahead.admit(0, Caller { connection, ..ANN }, connection, get(id, 1)).is_none());
        }
        woken.iter().take(4).for_each(drop);
        let first = ahead.next_ready();
        assert!(ahead.admit(0, ANN, 1, get(5, 1)).is_none());
        ahead.forget(ANN);
        woken.recv().unwrap();
        let rest = Vec::from_iter(std::iter::from_fn(|| ahead.next_ready()));
        let is_others = |ready: &&Ready| matches!(ready, Ready::Read(Held::Call(2, _)));
        assert!(rest.iter().all(|ready| is_others(&ready)));
        assert_eq!(first.iter().chain(&rest).filter(is_others).count(), 1);
        assert_eq!(ahead.held_bytes, 0);
    }
}
