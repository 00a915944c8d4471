//! Keeps a reactor from waiting for the disk when the data has outgrown memory.
//!
//! Invariant: it decides only whether a call's rows may be on the disk. The reactor's queue decides when it is served.
//!
//! While a store's rows are coming from the disk, a call first goes to a thread that reads its rows and throws them away. Many
//! calls thus wait for the disk at once, and the reactor then finds their blocks cached. Other stores' calls are not wanted,
//! unless they look up so many rows in one step that the reactor could not afford to find out.
//!
//! Long calls have threads of their own, so a batch job keeps no checkout from the disk.

use super::Schedulers;
use super::by_group::ByGroup;
use super::feed_ahead::FeedAhead;
use super::warming::Warming;
use super::workers::{Priority, Workers};
use leasehold_machine::read_ahead::{Kind, Read, lookups, rows_wanted};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{GroupId, Lookup, Request};
use std::collections::VecDeque;
use std::sync::{Arc, mpsc};

/// For short calls, and as many for long ones.
pub(super) const THREADS: usize = 16;

/// A call that looks up more rows than this in one step is read ahead in any store.
const MOST_ON_TRUST: usize = 128;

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
        let is_risky = |rows| if is_cold { rows > 0 } else { rows > MOST_ON_TRUST && !is_paged(request) };
        is_risky(rows_wanted(request))
            || (self.feed.wants(group, request) && leasehold_proto::format::size(request) <= CHUNK_BYTES)
    }

    fn begin(&mut self, call: Read, page_bytes: usize) {
        let (kind, finish) = (Kind::of(&call.request), self.finish.clone());
        if kind == Kind::Feed {
            return self.feed.begin(call, page_bytes, finish);
        }
        let Some(store) = self.stores.find(call.group) else { return finish(call) };
        let mut wanted = VecDeque::new();
        lookups(&call.request, &mut |lookup| wanted.push_back(lookup.cloned()));
        let threads = if kind == Kind::Long { &store.queues.long_reads } else { &self.workers.queue };
        // Pages may have grown by the time that it is served.
        let most_bytes = if is_paged(&call.request) { CHUNK_BYTES.min(4 * page_bytes) } else { usize::MAX };
        Warming::begin(threads, Arc::downgrade(&store), wanted, most_bytes, move || finish(call));
    }

    fn next_done(&mut self) -> Option<Read> {
        let read = self.done.try_recv().ok()?;
        if read.is_of_feed() {
            self.feed.note_return()
        }
        Some(read)
    }
}

/// Its shard reads a page of it, in slices that end at any long wait for the disk.
fn is_paged(request: &Request) -> bool {
    match request {
        Request::Restoring(lookup) => !matches!(*lookup.0, Lookup::Lock(_)),
        _ => matches!(request, Request::Get(_) | Request::Scan(_) | Request::Verify(_)),
    }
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
    fn only_calls_that_read_rows_are_wanted_and_each_comes_back_once() {
        let (wake, woken) = mpsc::channel();
        let mut ahead = ReadAhead::start(Schedulers::default(), move || wake.send(()).unwrap()).unwrap();
        assert_eq!([get(1), get(1 << 20), Request::Probe].map(|it| ahead.wants(0, 0, &it)), [true, true, false]);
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
