//! The requests that wait for anything but a row.
//!
//! Invariant: they are bounded in number and in bytes, and reads cannot take the room of other requests.
//!
//! Each lies under the event that wakes it. Woken requests then take turns, so that many of them make no long step.

use super::{Call, Line, Until};
use leasehold_machine::contract::Caller;
use leasehold_machine::prefetch::{BATCH, prefetch};
use leasehold_machine::timing::TICK;
use leasehold_proto::{Lock, Request, Timestamp, TxnId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

/// For reads, and for other requests. New work is refused past this many. Past twice as many, requests are dropped, to
/// be sent again.
const MAX_PARKED: usize = 20_000;

/// What the large ones of each kind may take together. Any more are dropped too, but no small one is for their sake.
const MAX_BYTES: usize = 64 << 20;
const SMALL_BYTES: usize = 2 << 10;

/// Each holds a part of its reply. Past this many, a read of rows is answered with what one slice has found.
const MAX_UNFINISHED: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// The oracle answers this ticket.
    Ticket(u64),
    /// The oracle answers anything, or the leader has had this many ticks.
    AnswerOrTick(u64),
    /// The shard commits published rows or their deletions, for which it needs a timestamp too.
    Paid,
    /// The transaction gets its verdict here, or a promise from its primary.
    News(TxnId),
    GraceEnds,
    /// The lock table finishes a job that took several steps.
    TableReady,
    Applied(u64),
    StoreAdvances,
    /// A hole in the store closes, or turns out to be lost.
    Mended,
}

/// A request, and its memory if it is large.
type Item = (Box<Call>, usize);

/// What the requests of one kind take.
#[derive(Default)]
struct Load {
    calls: usize,
    bytes: usize,
}

#[derive(Default)]
struct Loads([Load; 2]);

impl Loads {
    fn admit(&mut self, call: Box<Call>) -> Option<Item> {
        let load = &mut self.0[usize::from(call.is_read())];
        let bytes = Some(call.memory()).filter(|&bytes| bytes > SMALL_BYTES).unwrap_or(0);
        (load.calls < 2 * MAX_PARKED && (bytes == 0 || load.bytes < MAX_BYTES)).then(|| {
            (load.calls, load.bytes) = (load.calls + 1, load.bytes + bytes);
            (call, bytes)
        })
    }

    fn remove(&mut self, (call, bytes): &Item) {
        let load = &mut self.0[usize::from(call.is_read())];
        (load.calls, load.bytes) = (load.calls - 1, load.bytes - bytes);
    }
}

#[derive(Default)]
pub struct Parked {
    asleep: BTreeMap<Event, Vec<Item>>,
    /// When a request that lies under an event stops waiting for it.
    alarms: BTreeSet<(u64, Event)>,
    /// By [`Line`].
    woken: [VecDeque<Item>; 3],
    /// First locks that have got their timestamps. They pile up while the oracle is away, so all others pass them.
    newcomers: VecDeque<Item>,
    loads: Loads,
    /// Reads that have had a slice, and need more. One is finished before the next goes on.
    unfinished: [VecDeque<Item>; 3],
}

impl Parked {
    pub fn is_crowded(&self, reads: bool) -> bool {
        self.loads.0[usize::from(reads)].calls >= MAX_PARKED
    }

    /// Without an event it only waits for its turn.
    pub fn park(&mut self, event: Option<Event>, call: Box<Call>) {
        let Some(item) = self.loads.admit(call) else { return };
        self.alarms.extend(alarm(&item.0).zip(event));
        match (event, item.0.slices) {
            (Some(event), _) => self.asleep.entry(event).or_default().push(item),
            (None, 0) => self.woken[item.0.line() as usize].push_back(item),
            (None, 1) => self.unfinished[item.0.line() as usize].push_back(item),
            (None, _) => self.unfinished[item.0.line() as usize].push_front(item),
        }
    }

    pub fn wake(&mut self, event: Event) {
        if !self.asleep.is_empty() {
            self.wake_all(event..=event, None);
        }
    }

    /// `fresh` is the timestamp that they have waited for, if they have.
    pub fn wake_all(&mut self, events: RangeInclusive<Event>, fresh: Option<Timestamp>) {
        for (_, calls) in self.asleep.extract_if(events, |_, _| true) {
            calls.iter().take(BATCH).for_each(|(call, _)| prefetch(&**call));
            for (mut call, bytes) in calls {
                call.fresh = fresh.or(call.fresh);
                match (&call.request, &call.waited) {
                    (Request::Lock(Lock { open: Some(_), .. }), Some(Until::Timestamp)) => {
                        self.newcomers.push_back((call, bytes))
                    }
                    _ => self.woken[call.line() as usize].push_back((call, bytes)),
                }
            }
        }
    }

    /// They are served afresh, whatever they were waiting for.
    pub fn wake_if(&mut self, chosen: impl Fn(&Call) -> bool) {
        for (call, bytes) in self.asleep.values_mut().flat_map(|calls| calls.extract_if(.., |(call, _)| chosen(call))) {
            self.woken[call.line() as usize].push_back((Box::new(Call { waited: None, ..*call }), bytes));
        }
        self.asleep.retain(|_, calls| !calls.is_empty());
    }

    pub fn tick(&mut self, micros: u64) {
        for (_, event) in self.alarms.extract_if(.., |&(at, _)| at <= micros) {
            let Some(calls) = self.asleep.get_mut(&event) else { continue };
            for item in calls.extract_if(.., |(call, _)| alarm(call).is_some_and(|at| at <= micros)) {
                self.woken[item.0.line() as usize].push_back(item);
            }
            if calls.is_empty() {
                self.asleep.remove(&event);
            }
        }
    }

    /// Who waits for this transaction's promise.
    pub fn readers_of(&self, txn: TxnId) -> impl Iterator<Item = Caller> {
        self.asleep.get(&Event::News(txn)).into_iter().flatten().filter_map(|(call, _)| match &call.waited {
            Some(Until::Resolved { .. } | Until::WordOf(_)) => Some(call.from.caller),
            _ => None,
        })
    }

    /// Who waits for the oracle, once for each request.
    pub fn in_need_of_timestamp(&self) -> impl Iterator<Item = Caller> {
        let calls = self.asleep.range(Event::Ticket(0)..=Event::Paid).flat_map(|(_, calls)| calls);
        calls.map(|(call, _)| call.from.caller)
    }

    pub fn has_woken(&self) -> bool {
        self.woken.iter().chain([&self.newcomers]).chain(&self.unfinished).any(|calls| !calls.is_empty())
    }

    /// Those that are not reads, but for the newcomers.
    pub fn woken(&self) -> impl Iterator<Item = &Call> + Clone {
        self.woken[Line::Others as usize].iter().map(|(call, _)| &**call)
    }

    pub fn next_woken(&mut self, line: Line) -> Option<Box<Call>> {
        let item =
            self.woken[line as usize].pop_front().or_else(|| self.newcomers.pop_front_if(|_| line == Line::Others));
        item.inspect(|item| self.loads.remove(item)).map(|(call, _)| call)
    }

    pub fn has_room_for_unfinished(&self) -> bool {
        self.unfinished.iter().map(VecDeque::len).sum::<usize>() < MAX_UNFINISHED
    }

    pub fn next_unfinished(&mut self, line: Line) -> Option<Box<Call>> {
        self.unfinished[line as usize].pop_front().inspect(|item| self.loads.remove(item)).map(|(call, _)| call)
    }

    pub fn listings(&self) -> usize {
        self.unfinished.iter().flatten().filter(|(call, _)| matches!(call.request, Request::Locks { .. })).count()
    }

    /// A commit goes ahead without its caller, as one that had not waited would.
    pub fn forget(&mut self, caller: Caller) {
        let mut stays = |item @ (call, _): &Item| {
            let stays = call.from.caller != caller || matches!(call.request, Request::Commit(_));
            if !stays {
                self.loads.remove(item);
            }
            stays
        };
        self.woken
            .iter_mut()
            .chain([&mut self.newcomers])
            .chain(&mut self.unfinished)
            .for_each(|calls| calls.retain(&mut stays));
        self.asleep.values_mut().for_each(|calls| calls.retain(&mut stays));
    }
}

/// Those of one tick share an alarm.
fn alarm(call: &Call) -> Option<u64> {
    match call.waited {
        Some(Until::WordOf(_)) => Some(call.patient_until().next_multiple_of(TICK)),
        Some(Until::Courier { until, .. } | Until::EarlierAttempt { until, .. } | Until::Turn { until, .. }) => {
            Some(until.next_multiple_of(TICK))
        }
        _ => None,
    }
}
