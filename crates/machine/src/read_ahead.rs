//! How a reactor has a call's rows read by other threads, so that it never waits for the disk itself.
//!
//! Invariant: each read that is begun comes back once, in any order, and the driver then wakes the reactor.

use crate::contract::Caller;
use crate::rows::{NEWEST, ROWS_PER_STEP};
use leasehold_proto::{Commit, Get, GroupId, Key, Lock, Order, Prewrite, Request, Scan, Timestamp, TxnId, Verify};

/// A call that looks up more rows than this is long.
pub const FEW_ROWS: usize = 16;

/// A shard checks no more of a serializable transaction's reads in one call.
const VERIFIED_RANGES: usize = ROWS_PER_STEP / 8;

/// Calls wait for the disk only behind those of their own kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Short,
    Long,
    Feed,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Short, Kind::Long, Kind::Feed];

    pub fn of(request: &Request) -> Kind {
        match rows_wanted(request) {
            _ if request.is_for_feed() => Kind::Feed,
            ..=FEW_ROWS => Kind::Short,
            _ => Kind::Long,
        }
    }
}

/// What a shard asks of its store. Each row's newest version comes first, and then that of the timestamp.
pub enum Lookup<K> {
    Row(K, Timestamp),
    Range {
        start: K,
        end: Option<K>,
        order: Order,
        limit: usize,
        at: Timestamp,
    },
    /// Of a transaction that has no record yet.
    Verdict(TxnId),
}

impl Lookup<&Key> {
    pub fn cloned(self) -> Lookup<Key> {
        match self {
            Lookup::Row(key, at) => Lookup::Row(key.clone(), at),
            Lookup::Range { start, end, order, limit, at } => {
                Lookup::Range { start: start.clone(), end: end.cloned(), order, limit, at }
            }
            Lookup::Verdict(txn) => Lookup::Verdict(txn),
        }
    }
}

/// Shows `visit` what serving the request looks up. A row that is locked has been looked up already.
pub fn lookups<'a>(request: &'a Request, visit: &mut impl FnMut(Lookup<&'a Key>)) {
    use leasehold_proto::Lookup as Restoring;
    let newest = |key| Lookup::Row(key, NEWEST);
    match request {
        Request::Lock(lock) => of_lock(lock, visit),
        Request::Get(get) => of_get(get, visit),
        Request::Scan(scan) => of_scan(scan, visit),
        Request::Verify(verify) => of_verify(verify, visit),
        Request::Restoring(request) => match &*request.0 {
            Restoring::Lock(lock) => of_lock(lock, visit),
            Restoring::Get(get) => of_get(get, visit),
            Restoring::Scan(scan) => of_scan(scan, visit),
            Restoring::Verify(verify) => of_verify(&verify.0, visit),
        },
        Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => {
            if let Request::Commit(Commit { txn, one_shot: true, .. }) = request {
                visit(Lookup::Verdict(txn.id));
            }
            writes.iter().filter(|write| !write.held).for_each(|write| visit(newest(&write.key)));
        }
        Request::Prepare(prepare) => {
            let counters = prepare.rows.iter().filter(|row| row.delta.is_some() && !row.held);
            counters.for_each(|row| visit(newest(&row.key)));
        }
        Request::Available(key) => visit(newest(&key.0)),
        _ => {}
    }
}

/// At most.
pub fn rows_wanted(request: &Request) -> usize {
    let mut rows = 0;
    lookups(request, &mut |lookup| match lookup {
        Lookup::Row(..) => rows += 1,
        Lookup::Range { limit, .. } => rows += limit,
        Lookup::Verdict(_) => {}
    });
    rows
}

fn of_lock<'a>(lock: &'a Lock, visit: &mut impl FnMut(Lookup<&'a Key>)) {
    lock.open.iter().for_each(|_| visit(Lookup::Verdict(lock.txn.id)));
    lock.keys.iter().for_each(|(key, _)| visit(Lookup::Row(key, NEWEST)));
}

fn of_get<'a>(get: &'a Get, visit: &mut impl FnMut(Lookup<&'a Key>)) {
    get.keys.iter().take(ROWS_PER_STEP).for_each(|key| visit(Lookup::Row(key, snapshot(get.at))));
}

fn of_scan<'a>(&Scan { at, ref start, ref end, limit, order }: &'a Scan, visit: &mut impl FnMut(Lookup<&'a Key>)) {
    if end.as_ref().is_none_or(|end| start < end) {
        let limit = ROWS_PER_STEP.min(limit as usize);
        visit(Lookup::Range { start, end: end.as_ref(), order, limit, at: snapshot(at) });
    }
}

fn of_verify<'a>(verify: &'a Verify, visit: &mut impl FnMut(Lookup<&'a Key>)) {
    let ranges = verify.ranges.0.iter().filter(|(start, end)| end.as_ref().is_none_or(|end| start < end));
    for (start, end) in ranges.take(VERIFIED_RANGES) {
        visit(if end.as_ref().is_some_and(|end| end.split_last() == Some((&0, start))) {
            Lookup::Row(start, NEWEST)
        } else {
            Lookup::Range { start, end: end.as_ref(), order: Order::Ascending, limit: ROWS_PER_STEP, at: NEWEST }
        });
    }
}

/// A first read has yet to get its timestamp.
fn snapshot(at: Timestamp) -> Timestamp {
    if at == Timestamp::NONE { NEWEST } else { at }
}

pub struct Read {
    /// These two tell the reactor which call it was.
    pub caller: Caller,
    pub ticket: u64,
    pub group: GroupId,
    /// A call of the change feed comes back with what was read. For the others that is only cached.
    pub request: Request,
}

impl Read {
    pub fn is_of_feed(&self) -> bool {
        self.request.is_for_feed()
    }
}

/// Belongs to one reactor.
pub trait ReadAhead: Send {
    /// Whether serving this may have to wait for the disk. It is asked once about each call that a leader serves.
    fn wants(&mut self, micros: u64, group: GroupId, request: &Request) -> bool;

    /// `page_bytes`: the size at which reads now end their answers.
    fn begin(&mut self, read: Read, page_bytes: usize);

    fn next_done(&mut self) -> Option<Read>;
}
