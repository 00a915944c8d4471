//! Keeps a reactor from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: it decides only whether a call's rows may be on the disk. The reactor's queue decides when it is served.
//!
//! While a store's rows are coming from the disk, a call first goes to a thread that reads its rows and throws them away. Many
//! calls thus wait for the disk at once, and the reactor then finds their blocks cached. Other stores' calls are not wanted.

use super::Schedulers;
use super::by_group::{self, ByGroup};
use super::feed_ahead::FeedAhead;
use super::part::Part;
use super::values::ValueReader;
use super::version::Version;
use super::workers::{Priority, Workers};
use leasehold_machine::read_ahead::Read;
use leasehold_machine::rows::{NEWEST, ROWS_PER_STEP, Space, verdict_key};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Commit, GroupId, Key, Lock, Prewrite, Request, TxnId};
use std::sync::{Arc, mpsc};

const THREADS: usize = 16;

/// For a larger call the reactor reads for itself.
const MAX_CALL_BYTES: usize = 64 << 10;

/// Hands a read back, and wakes its reactor.
pub(super) type Finish = Arc<dyn Fn(Read) + Send + Sync>;

/// Belongs to one reactor.
pub struct ReadAhead {
    stores: ByGroup,
    finish: Finish,
    done: mpsc::Receiver<Read>,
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
        ReadAhead::on([self.workers.clone(), self.feed.workers.clone()], self.stores.schedulers.clone(), wake)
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
        ReadAhead { stores: ByGroup::new(schedulers), finish, done, workers, feed }
    }
}

impl leasehold_machine::read_ahead::ReadAhead for ReadAhead {
    fn wants(&mut self, micros: u64, group: GroupId, request: &Request) -> bool {
        if let Request::Commit(_) | Request::Resolve { .. } = request {
            self.feed.share.note_commit();
        }
        let is_cold = self.stores.get(micros, group).is_none_or(|store| store.disk_waits.may_be_cold());
        let reads_rows = || matches!(request, Request::Scan(_)) || !keys(request).is_empty();
        (is_cold && reads_rows() && wire_bytes(request) <= MAX_CALL_BYTES)
            || (self.feed.wants(group, request) && wire_bytes(request) <= CHUNK_BYTES)
    }

    fn begin(&mut self, call: Read, page_bytes: usize) {
        if call.is_of_feed() {
            return self.feed.begin(call, page_bytes, self.finish.clone());
        }
        let (schedulers, finish, mut call) = (self.stores.schedulers.clone(), self.finish.clone(), Some(call));
        self.workers.queue.push(Box::new(move || {
            let call = call.take().expect("the task runs once");
            if let Some(store) = by_group::find(&schedulers, call.group).upgrade() {
                // The reactor meets any fault again, and deals with it.
                let _ = store.disk_waits.timed(|| read(&store.tree.version(), &call.request));
                store.disk_waits.note_detour();
            }
            finish(call);
            false
        }));
    }

    fn next_done(&mut self) -> Option<Read> {
        let read = self.done.try_recv().ok()?;
        if read.is_of_feed() {
            self.feed.note_return()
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

fn read(version: &Version, request: &Request) -> crate::error::Result<()> {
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
    use crate::{DataFolder, Options};
    use leasehold_machine::contract::Caller;
    use leasehold_machine::disk::{Disk, StoreId};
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

    #[test]
    fn a_cold_store_costs_only_its_own_calls_a_detour_and_their_early_lookups() {
        let (dir, (wake, woken)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let options = Options { markers: dir.path().into(), ..Options::default() };
        let mut disk = DataFolder::open(&dir.path().join("data"), options, drop).unwrap();
        let _stores = [0, 1].map(|group| disk.open(StoreId { group, generation: 1 }).unwrap());
        let (mut ahead, mut lookups) = (disk.read_ahead(move || wake.send(()).unwrap()).unwrap(), disk.early_lookups());
        let (caller, cold) = (Caller { node: 1, connection: 1 }, ahead.stores.get(0, 1).unwrap());
        let mut detours_of = |group| {
            let detours = (0..1_000).take_while(|&ticket| {
                let is_wanted = ahead.wants(0, group, &get(1));
                if is_wanted {
                    ahead.begin(Read { caller, ticket, group, request: get(1) }, 0);
                    woken.recv().unwrap();
                }
                is_wanted
            });
            detours.count()
        };
        assert!([0, 1].map(&mut detours_of).iter().all(|detours| (64..1_000).contains(detours)));

        cold.disk_waits.note_wait(100_000);
        assert_eq!([0, 1].map(detours_of), [0, 1_000]);
        assert_eq!([0, 1].map(|group| lookups.look_up(0, group, &get(1)).rows.len()), [1, 0]);
    }
}
