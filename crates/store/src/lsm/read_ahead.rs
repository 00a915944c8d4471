//! Keeps a reactor from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: it decides only whether a call's rows may be on the disk. The reactor's queue decides when it is served.
//!
//! While rows are coming from the disk, a call first goes to a thread that reads its rows and throws them away. Many calls
//! thus wait for the disk at once, and the reactor then finds their blocks cached. While the rows are in memory, none is wanted.

use super::feed_ahead::FeedAhead;
use super::miss_detector::MissDetector;
use super::part::Part;
use super::values::ValueReader;
use super::workers::{Priority, Workers};
use super::{Schedulers, disk_waits};
use leasehold_machine::read_ahead::Read;
use leasehold_machine::rows::{NEWEST, ROWS_PER_STEP, Space, verdict_key};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Commit, GroupId, Key, Lock, Prewrite, Request, TxnId};
use std::sync::{Arc, Weak, mpsc};

const THREADS: usize = 16;

/// For a larger call the reactor reads for itself.
const MAX_CALL_BYTES: usize = 64 << 10;

/// Hands a read back, and wakes its reactor.
pub(super) type Finish = Arc<dyn Fn(Read) + Send + Sync>;

/// Belongs to one reactor.
pub struct ReadAhead {
    schedulers: Schedulers,
    finish: Finish,
    done: mpsc::Receiver<Read>,
    misses: MissDetector,
    workers: Arc<Workers>,
    feed: FeedAhead,
}

impl ReadAhead {
    pub(super) fn start(schedulers: Schedulers, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        let workers = Workers::start("read-ahead", THREADS, Priority::Normal)?.into();
        Ok(ReadAhead::on([workers, FeedAhead::start_workers()?], schedulers, wake))
    }

    /// For another reactor. They share the threads, as they do the disk.
    pub fn sibling(&self, wake: impl Fn() + Send + Sync + 'static) -> ReadAhead {
        ReadAhead::on([self.workers.clone(), self.feed.workers.clone()], self.schedulers.clone(), wake)
    }

    fn on(
        [workers, for_feed]: [Arc<Workers>; 2],
        schedulers: Schedulers,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> ReadAhead {
        let (sender, done) = mpsc::channel();
        let finish = Arc::new(move |read| {
            let _ = sender.send(read);
            wake();
        });
        let feed = FeedAhead::new(for_feed, schedulers.clone());
        ReadAhead { schedulers, finish, done, misses: MissDetector::default(), workers, feed }
    }
}

impl leasehold_machine::read_ahead::ReadAhead for ReadAhead {
    fn wants(&mut self, micros: u64, group: GroupId, request: &Request) -> bool {
        if let Request::Commit(_) | Request::Resolve { .. } = request {
            self.feed.share.note_commit();
        }
        let is_cold = self.misses.is_cold(micros, disk_waits::total_micros());
        let reads_rows = || matches!(request, Request::Scan(_)) || !keys(request).is_empty();
        (is_cold && reads_rows() && wire_bytes(request) <= MAX_CALL_BYTES)
            || (self.feed.wants(group, request) && wire_bytes(request) <= CHUNK_BYTES)
    }

    fn begin(&mut self, call: Read, page_bytes: usize) {
        if call.is_of_feed() {
            return self.feed.begin(call, page_bytes, self.finish.clone());
        }
        let (schedulers, finish, mut call) = (self.schedulers.clone(), self.finish.clone(), Some(call));
        self.workers.queue.push(Box::new(move || {
            let call = call.take().expect("the task runs once");
            // The reactor meets any fault again, and deals with it.
            let _ = disk_waits::timed(|| read(&schedulers, call.group, &call.request));
            finish(call);
            false
        }));
    }

    fn next_done(&mut self) -> Option<Read> {
        let read = self.done.try_recv().ok()?;
        if read.is_of_feed() {
            self.feed.note_return()
        } else {
            self.misses.note_return()
        }
        Some(read)
    }
}

/// The rows that the request looks up. A row that is locked has been looked up already.
pub(super) fn keys(request: &Request) -> Vec<&Key> {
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
pub(super) fn newcomer(request: &Request) -> Option<TxnId> {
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
    use leasehold_machine::contract::Caller;
    use leasehold_machine::read_ahead::ReadAhead as _;
    use leasehold_proto::{Get, Timestamp};

    fn get(key_bytes: usize) -> Request {
        Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; key_bytes].into()] })
    }

    #[test]
    fn only_small_calls_that_read_rows_are_wanted_and_each_comes_back_once() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Schedulers::default(), move || wake.send(()).unwrap()).unwrap();
        assert_eq!(
            [get(1), get(MAX_CALL_BYTES), Request::Probe].map(|it| ahead.wants(0, 0, &it)),
            [true, false, false]
        );
        let caller = Caller { node: 1, connection: 1 };
        (0..100).for_each(|ticket| ahead.begin(Read { caller, ticket, group: 0, request: get(ticket as usize) }, 0));
        woken.iter().take(100).for_each(drop);
        let mut done = Vec::from_iter(std::iter::from_fn(|| ahead.next_done()).map(|it| (it.ticket, it.request)));
        done.sort_by_key(|&(ticket, _)| ticket);
        assert!(done.into_iter().eq((0..100).map(|ticket| (ticket, get(ticket as usize)))));
    }
}
