//! Calls whose rows the store is reading on other threads.
//!
//! Invariant: a connection's calls of one [`Kind`] come back in order, so that its waiters join their rows' queues as they came. None comes
//! back after its connection has closed, or a dead waiter would join a queue that it had just been taken out of.
//!
//! So no checkout waits for a batch job that shares its connection, nor for the change feed, which has a limit of its own.

use super::Queued;
use crate::transport::message::Work;
use leasehold_machine::contract::Caller;
use leasehold_machine::read_ahead::{Kind, Read, ReadAhead};
use leasehold_proto::Request;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Enough to keep the store's threads busy for a round. Past this, new work stays in its line, where its wait counts.
const ENOUGH: usize = 256;

/// Past this, the reactor reads a short call's rows itself.
const MAX_BYTES: usize = 32 << 20;

/// Past this, a long call is dropped, to be sent again.
const MAX_BYTES_FOR_LONG: usize = MAX_BYTES / 4 * 3;

pub(crate) enum Parking {
    /// It can be served without a long wait for the disk.
    Needless(Queued),
    Parked,
    NoRoom(Work),
}

struct Place {
    ticket: u64,
    /// Its request is with the store until it `is_read`.
    queued: Queued,
    is_read: bool,
}

#[derive(Default)]
pub(super) struct Parked {
    pub store: Option<Box<dyn ReadAhead>>,
    places: FxHashMap<(Caller, Kind), VecDeque<Place>>,
    due: VecDeque<Queued>,
    next_ticket: u64,
    /// Of those that the store has, without the feed's.
    reading: usize,
    bytes: usize,
}

impl Parked {
    pub fn has_room(&self) -> bool {
        self.reading + self.due.len() < ENOUGH
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn park(&mut self, now: u64, mut queued: Queued, page_bytes: usize) -> Parking {
        let (Some(store), Work::Call(_, request, _)) = (&mut self.store, &queued.work) else {
            return Parking::Needless(queued);
        };
        if !store.wants(now, queued.group, request) {
            return Parking::Needless(queued);
        }
        let kind = Kind::of(request);
        if kind == Kind::Long && self.bytes >= MAX_BYTES_FOR_LONG {
            return Parking::NoRoom(queued.work);
        } else if self.bytes >= MAX_BYTES {
            return Parking::Needless(queued);
        }
        self.bytes += queued.measure();
        let (caller, ticket, group) = (queued.caller(), self.next_ticket, queued.group);
        let request = std::mem::replace(request_of(&mut queued), Request::Probe);
        let read = Read { caller, ticket, group, request };
        (self.next_ticket, self.reading) = (ticket + 1, self.reading + usize::from(!read.is_of_feed()));
        let place = Place { ticket, queued, is_read: false };
        self.places.entry((caller, kind)).or_default().push_back(place);
        store.begin(read, page_bytes);
        Parking::Parked
    }

    pub fn next_due(&mut self) -> Option<Queued> {
        self.collect();
        self.due.pop_front().inspect(|queued| self.bytes -= queued.bytes)
    }

    /// Takes reads back from the store until a call is due.
    pub fn collect(&mut self) {
        while self.due.is_empty()
            && let Some(read) = self.store.as_mut().and_then(|store| store.next_done())
        {
            self.reading -= usize::from(!read.is_of_feed());
            let key = (read.caller, Kind::of(&read.request));
            let Some(places) = self.places.get_mut(&key) else { continue };
            let Ok(index) = places.binary_search_by_key(&read.ticket, |place| place.ticket) else { continue };
            (*request_of(&mut places[index].queued), places[index].is_read) = (read.request, true);
            self.due.extend(std::iter::from_fn(|| Some(places.pop_front_if(|place| place.is_read)?.queued)));
            if places.is_empty() {
                self.places.remove(&key);
            }
        }
    }

    pub fn forget(&mut self, caller: Caller) {
        let places = Kind::ALL.into_iter().filter_map(|kind| self.places.remove(&(caller, kind)));
        self.bytes -= places.flatten().map(|place| place.queued.bytes).sum::<usize>();
        self.bytes -= self.due.iter().filter(|it| it.caller() == caller).map(|it| it.bytes).sum::<usize>();
        self.due.retain(|queued| queued.caller() != caller);
    }
}

fn request_of(queued: &mut Queued) -> &mut Request {
    let Work::Call(_, request, _) = &mut queued.work else { unreachable!("only calls are parked") };
    request
}

#[cfg(test)]
mod tests {
    use super::super::tests::{call, call_of, id};
    use super::*;
    use leasehold_proto::{Get, GroupId, Timestamp};

    /// Finishes the last read first.
    struct Backwards(Vec<Read>);

    impl ReadAhead for Backwards {
        fn wants(&mut self, _: u64, _: GroupId, _: &Request) -> bool {
            true
        }

        fn begin(&mut self, read: Read, _: usize) {
            self.0.push(read);
        }

        fn next_done(&mut self) -> Option<Read> {
            self.0.pop()
        }
    }

    fn parks(parked: &mut Parked, call: Queued) -> bool {
        matches!(parked.park(0, call, 0), Parking::Parked)
    }

    fn long(id: u64, key_bytes: usize) -> Queued {
        call_of(0, 1, id, Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; key_bytes].into(); 256] }))
    }

    fn with(calls: &[(u64, u64)]) -> Parked {
        let mut parked = Parked { store: Some(Box::new(Backwards(Vec::new()))), ..Parked::default() };
        calls.iter().for_each(|&(connection, id)| assert!(parks(&mut parked, call(0, connection, id))));
        parked
    }

    fn drain(parked: &mut Parked) -> Vec<u64> {
        let ids = Vec::from_iter(std::iter::from_fn(|| Some(id(&parked.next_due()?))));
        assert_eq!((parked.bytes, parked.reading, parked.places.len()), (0, 0, 0));
        ids
    }

    #[test]
    fn each_waits_only_for_the_earlier_calls_of_its_own_connection() {
        assert_eq!(drain(&mut with(&[(1, 10), (2, 20), (1, 11)])), [20, 10, 11]);
    }

    #[test]
    fn a_short_call_does_not_wait_for_a_long_one_of_its_connection() {
        let mut parked = with(&[]);
        assert!(parks(&mut parked, long(10, 1)) && parks(&mut parked, call(0, 1, 11)));
        assert_eq!(parked.next_due().as_ref().map(id), Some(11));
    }

    #[test]
    fn long_calls_leave_room_for_short_ones_and_are_never_left_to_the_reactor() {
        let mut parked = with(&[]);
        assert_eq!((0..100).take_while(|&id| parks(&mut parked, long(id, 4_096))).count(), 24);
        assert!(matches!(parked.park(0, long(100, 1), 0), Parking::NoRoom(_)));
        assert!(parks(&mut parked, call(0, 1, 101)));
    }

    #[test]
    fn no_call_comes_back_once_its_connection_has_closed() {
        let mut parked = with(&[(2, 20), (1, 10), (1, 11)]);
        assert_eq!(parked.next_due().as_ref().map(id), Some(10));
        assert!(parks(&mut parked, call(0, 1, 12)));
        parked.forget(call(0, 1, 0).caller());
        assert_eq!(drain(&mut parked), [20]);
    }

    #[test]
    fn calls_are_parked_within_bounds() {
        let (mut parked, large) = (with(&[]), Request::Echo(vec![0; 1 << 20].into()));
        assert_eq!((0..100).take_while(|&id| parks(&mut parked, call_of(0, 1, id, large.clone()))).count(), 32);
        assert!(drain(&mut parked).into_iter().eq(0..32));
        assert!(with(&[(1, 1); ENOUGH - 1]).has_room() && !with(&[(1, 1); ENOUGH]).has_room());
    }
}
