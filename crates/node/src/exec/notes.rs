//! The lease heartbeats that a replica has noted, until the log has them.
//!
//! Invariant: while there is room, each coordinator's last two heartbeats to each replica are kept, with all their parts.
//!
//! A heartbeat says what was [noted](Noted) before it, so those bridge an outage of any length. The last alone would not,
//! if it set out before the answer to the one before had come.

use crate::transport::message::LeaseHeartbeat;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// A note goes once the log has got this far past it, and as long again has passed. The first entries of a leader that
/// follows an outage are past all notes, and have none of them.
const KEEP: u64 = 3_000 * MS;

/// Notes may take this much, and more for each transaction of the shard. Beyond that the oldest go.
const BUDGET: usize = 8 << 20;
/// Two heartbeats to each of three replicas take three quarters of this. It is half of what the lock table charges.
const BUDGET_FOR_TXN: usize = 256;

/// A replica that has stood still reads a coordinator's repeats this close together. They count as one heartbeat.
const AT_ONCE: u64 = 10 * MS;

/// The coordinator, the replica that the heartbeat came to, and the call's id. The parts of a long one have falling ids.
type NoteId = (u64, NodeId, u64);

struct Note {
    from: ReplyTo,
    beat: Heartbeat,
    noted_at: u64,
    /// On the lease clock, once the replica that it came to has a reading.
    arrived: Option<LeaseTime>,
    /// It came to another replica.
    elsewhere: bool,
    is_first_part: bool,
    /// Each copy of a heartbeat gets one chance to bring an answer.
    was_sent: bool,
    /// Until it has been delivered: it may save the leases that ran until then. It says what those did that it has replaced.
    owed_since: Option<LeaseTime>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Queue {
    /// For the leader, which may be this replica.
    #[default]
    Unsent,
    /// A leader has read these, and may be the only one to have them.
    Uncopied,
}

impl Note {
    fn arrival(&self, micros: u64, now: LeaseTime) -> LeaseTime {
        self.arrived.unwrap_or(now.saturating_sub((micros - self.noted_at) / MS))
    }

    fn owed_since(&self, micros: u64, now: LeaseTime) -> Option<LeaseTime> {
        Some(self.owed_since?.min(self.arrival(micros, now)))
    }

    fn heartbeat(&mut self, micros: u64, now: LeaseTime) -> LeaseHeartbeat {
        let arrived = *self.arrived.insert(self.arrival(micros, now));
        LeaseHeartbeat { from: self.from, beat: self.beat.clone(), arrived }
    }

    fn size(&self) -> usize {
        let capped = self.beat.capped.iter().map(|group| size_of_val(group) + size_of_val(&group.1[..]));
        let noted = self.beat.noted.iter().map(|group| size_of_val(group) + size_of_val(&group.1[..]));
        size_of::<(NoteId, Note)>() + size_of_val(&self.beat.numbers[..]) + capped.chain(noted).sum::<usize>()
    }
}

#[derive(Default)]
pub struct Notes {
    notes: BTreeMap<NoteId, Note>,
    /// Some in these three may have gone.
    unsent: VecDeque<NoteId>,
    uncopied: VecDeque<NoteId>,
    on_the_way: (Queue, Vec<NoteId>),
    pub bytes: usize,
    /// What has been sent since this was last reset.
    pub sent_bytes: usize,
    transactions: usize,
    /// When the last applied entry was written, as it was last looked up, and when that was.
    logged: (u64, u64),
}

impl Notes {
    /// `arrived` is known for one that came to another replica. One that is not `owed_since` any time is only kept.
    pub fn add(
        &mut self,
        now: u64,
        (from, beat): (ReplyTo, Heartbeat),
        arrived: Option<LeaseTime>,
        mut owed_since: Option<LeaseTime>,
    ) {
        let id @ (coordinator, node, _) = (beat.coordinator, from.caller.node, from.id);
        if self.notes.contains_key(&id) {
            return;
        }
        let last_part = self.notes.range(id..=(coordinator, node, u64::MAX)).next().map(|(_, note)| note.owed_since);
        let (is_first_part, mut inherited) = (last_part.is_none(), last_part.flatten());
        if is_first_part {
            let earlier = self.notes.range((coordinator, node, 0)..id).rev();
            let is_repeat = |(_, last): (_, &Note)| arrived.is_none() && now <= last.noted_at + AT_ONCE;
            let (stays, mut age) = (if earlier.clone().next().is_some_and(is_repeat) { 2 } else { 1 }, 0);
            let superseded = Vec::from_iter(earlier.filter(|(_, note)| {
                age += usize::from(note.is_first_part);
                age != stays
            }));
            inherited = superseded.iter().filter_map(|(_, note)| note.owed_since).min();
            Vec::from_iter(superseded.into_iter().map(|(&id, _)| id)).into_iter().for_each(|id| self.remove(id));
        }
        if let Some(inherited) = inherited {
            let heirs = self.notes.range_mut((coordinator, node, 0)..id).map(|(_, note)| &mut note.owed_since);
            heirs.chain([&mut owed_since]).flatten().for_each(|since| *since = inherited.min(*since));
        }
        let (elsewhere, was_sent) = (arrived.is_some(), owed_since.is_none());
        let note = Note { from, beat, noted_at: now, arrived, elsewhere, is_first_part, was_sent, owed_since };
        self.bytes += note.size();
        self.notes.insert(id, note);
        self.unsent.extend(owed_since.map(|_| id));
        self.make_room();
    }

    fn remove(&mut self, id: NoteId) {
        self.bytes -= self.notes.remove(&id).map_or(0, |note| note.size());
    }

    /// For more than one note, since this takes a pass over all.
    fn make_room(&mut self) {
        let room = BUDGET + self.transactions * BUDGET_FOR_TXN;
        if self.bytes > room {
            let mut by_age = Vec::from_iter(self.notes.iter().map(|(&id, note)| (note.noted_at, id)));
            by_age.sort_unstable_by(|a, b| b.cmp(a));
            while let Some((_, id)) = by_age.pop_if(|_| self.bytes > room / 8 * 7) {
                self.remove(id);
            }
        }
        for queue in [&mut self.unsent, &mut self.uncopied].into_iter().filter(|it| it.len() > 2 * self.notes.len()) {
            queue.retain(|id| self.notes.contains_key(id));
        }
    }

    /// `logged_at`: when the last applied entry was written. It left so many transactions in the shard.
    pub fn expire(&mut self, now: u64, logged_at: u64, transactions: usize) {
        self.transactions = transactions;
        if now >= self.logged.1 + KEEP {
            let (earlier, _) = std::mem::replace(&mut self.logged, (logged_at, now));
            let logged = self.notes.extract_if(.., |_, note| note.noted_at + KEEP < earlier);
            self.bytes -= logged.map(|(_, note)| note.size()).sum::<usize>();
        }
    }

    /// Sends all again, but of a heartbeat that came to several replicas only the first to arrive. Its lease counts from
    /// no earlier than its coordinator believes.
    pub fn send_again(&mut self) {
        let mut first = FxHashMap::default();
        for (&(coordinator, _, call), note) in self.notes.iter().filter(|(_, note)| note.was_sent) {
            let arrived = first.entry((coordinator, call)).or_insert(note.arrived);
            *arrived = note.arrived.min(*arrived);
        }
        (self.unsent, self.uncopied, self.on_the_way) = Default::default();
        for (&id, note) in &mut self.notes {
            note.owed_since = (!note.was_sent || first[&(id.0, id.2)] == note.arrived).then_some(0);
            self.unsent.extend(note.owed_since.map(|_| id));
        }
    }

    /// Each after the time at which it was noted.
    pub fn into_unsent(mut self) -> impl Iterator<Item = (u64, ReplyTo, Heartbeat)> {
        self.unsent.into_iter().filter_map(move |id| self.notes.remove(&id)).map(|it| (it.noted_at, it.from, it.beat))
    }

    /// Whether any that was noted by then has yet to be sent.
    pub fn has_unsent(&self, noted_by: u64) -> bool {
        self.unsent.iter().any(|id| self.notes.get(id).is_some_and(|note| note.noted_at <= noted_by))
    }

    pub fn has_any(&self, queue: Queue) -> bool {
        !(if queue == Queue::Unsent { &self.unsent } else { &self.uncopied }).is_empty()
    }

    /// The earliest end of a lease that those may save which have yet to be sent.
    pub fn first_unsent(&self, micros: u64, now: LeaseTime) -> Option<LeaseTime> {
        self.unsent.iter().filter_map(|id| self.notes.get(id)?.owed_since(micros, now)).min()
    }

    /// The same, with those that are on their way.
    pub fn first_undelivered(&self, micros: u64, now: LeaseTime) -> Option<LeaseTime> {
        let on_the_way = self.on_the_way.1.iter().filter_map(|id| self.notes.get(id)?.owed_since(micros, now));
        on_the_way.chain(self.first_unsent(micros, now)).min()
    }

    /// About so many bytes of them, and first those that have waited longest.
    fn take(&mut self, micros: u64, now: LeaseTime, queue: Queue, mut bytes: usize) -> Vec<NoteId> {
        let ids = if queue == Queue::Unsent { &mut self.unsent } else { &mut self.uncopied };
        // Each renews only a lease that the one before it kept alive.
        let turn = |note: &Note| (note.owed_since(micros, now), note.arrival(micros, now));
        ids.make_contiguous().sort_by_cached_key(|id| self.notes.get(id).map(turn));
        let mut taken = Vec::new();
        while bytes > 0
            && let Some(id @ (coordinator, node, call)) = ids.pop_front()
        {
            let mut coordinators = self.notes.range((coordinator, 0, 0)..=(coordinator, NodeId::MAX, u64::MAX));
            if queue == Queue::Uncopied && coordinators.any(|(other, _)| other.1 != node && other.2 == call) {
                continue;
            }
            let Some(note) = self.notes.get_mut(&id) else { continue };
            (bytes, note.was_sent) = (bytes.saturating_sub(note.size()), true);
            self.sent_bytes += note.size();
            taken.push(id);
        }
        taken
    }

    /// Unsent ones that need no answer, each with whether it came to another replica. Its own may be `copied` later.
    pub fn next_slice(
        &mut self,
        micros: u64,
        now: LeaseTime,
        bytes: usize,
        copied: bool,
    ) -> Vec<(LeaseHeartbeat, bool)> {
        let taken = self.take(micros, now, Queue::Unsent, bytes).into_iter().map(|id| {
            let note = self.notes.get_mut(&id).expect("it was just taken");
            note.owed_since = None;
            self.uncopied.extend((copied && !note.elsewhere).then_some(id));
            (note.heartbeat(micros, now), note.elsewhere)
        });
        taken.collect()
    }

    /// These are on their way until they have been delivered or taken back.
    pub fn next_batch(&mut self, micros: u64, now: LeaseTime, queue: Queue, bytes: usize) -> Vec<LeaseHeartbeat> {
        self.on_the_way = (queue, self.take(micros, now, queue, bytes));
        self.on_the_way.1.iter().filter_map(|id| Some(self.notes.get_mut(id)?.heartbeat(micros, now))).collect()
    }

    pub fn delivered(&mut self) {
        for id in self.on_the_way.1.drain(..) {
            self.notes.entry(id).and_modify(|note| note.owed_since = None);
        }
    }

    pub fn take_back(&mut self) {
        let (queue, ids) = std::mem::take(&mut self.on_the_way);
        (if queue == Queue::Unsent { &mut self.unsent } else { &mut self.uncopied }).extend(ids);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_machine::contract::Caller;

    fn call(node: NodeId, id: u64) -> ReplyTo {
        ReplyTo { caller: Caller { node, connection: 1 }, id }
    }

    fn beat(coordinator: u64, transactions: usize) -> Heartbeat {
        let (numbers, noted) = (vec![1; transactions], vec![(Noted { since: 1, from: 1 }, vec![1]); transactions / 2]);
        Heartbeat { coordinator, numbers, noted, ..Heartbeat::default() }
    }

    fn add(notes: &mut Notes, now: u64, from: ReplyTo, beat: Heartbeat, arrived: Option<LeaseTime>) {
        notes.add(now, (from, beat), arrived, arrived.or(Some(now / MS)));
    }

    fn send(notes: &mut Notes, bytes: usize) -> Vec<LeaseHeartbeat> {
        notes.next_slice(1_000_000 * MS, 1_000_000, bytes, false).into_iter().map(|(heartbeat, _)| heartbeat).collect()
    }

    fn calls(notes: &mut Notes) -> Vec<u64> {
        assert_eq!(notes.bytes, notes.notes.values().map(Note::size).sum());
        send(notes, usize::MAX).iter().map(|heartbeat| heartbeat.from.id).collect()
    }

    #[test]
    fn repeats_that_are_read_at_once_do_not_supersede_the_heartbeat_before_them() {
        let mut notes = Notes::default();
        for (id, ms) in [(1, 0), (2, 1_000), (3, 4_000), (4, 4_000), (5, 4_001)] {
            add(&mut notes, ms * MS, call(1, id), beat(1, 1), None);
        }
        assert_eq!(calls(&mut notes), [2, 5]);
    }

    #[test]
    fn a_new_leader_gets_only_the_first_copy_of_each_heartbeat_to_arrive() {
        let mut notes = Notes::default();
        for (node, id, arrived) in [(1, 1, 12), (2, 1, 10), (3, 1, 11), (1, 2, 20)] {
            add(&mut notes, 0, call(node, id), beat(1, 1), Some(arrived));
        }
        assert_eq!(calls(&mut notes), [1, 1, 1, 2]);
        add(&mut notes, 0, call(2, 2), beat(1, 1), Some(21));
        notes.send_again();
        let arrivals = Vec::from_iter(send(&mut notes, usize::MAX).iter().map(|heartbeat| heartbeat.arrived));
        assert_eq!(arrivals, [10, 20, 21], "the last was never sent");
    }

    #[test]
    fn a_note_that_replaces_an_undelivered_one_is_owed_since_that_came() {
        let (mut notes, first) = (Notes::default(), |it: &Notes| it.first_undelivered(9_000 * MS, 9_000));
        add(&mut notes, 1_000 * MS, call(1, 1), beat(1, 1), None);
        assert_eq!(notes.next_batch(1_000 * MS, 1_000, Queue::Unsent, 1).len(), 1);
        add(&mut notes, 1_500 * MS, call(1, 1), beat(2, 1), None);
        (2..=5).for_each(|id| add(&mut notes, id * 1_000 * MS, call(1, id), beat(1, 1), None));
        notes.take_back();
        let sent = [(); 3].map(|()| {
            let batch = notes.next_batch(9_000 * MS, 9_000, Queue::Unsent, 1);
            let owed_since = first(&notes);
            notes.delivered();
            (batch[0].from.id, owed_since)
        });
        assert_eq!((sent, first(&notes)), ([(4, Some(1_000)), (5, Some(1_000)), (1, Some(1_500))], None));
    }

    #[test]
    fn a_leader_copies_only_the_heartbeats_that_no_follower_has_sent_it() {
        let mut notes = Notes::default();
        (1..=2).for_each(|coordinator| add(&mut notes, 0, call(1, 7), beat(coordinator, 1), None));
        add(&mut notes, 0, call(2, 7), beat(1, 1), Some(5));
        assert_eq!(notes.next_slice(0, 5, usize::MAX, true).len(), 3);
        let copies = notes.next_batch(0, 5, Queue::Uncopied, usize::MAX);
        assert_eq!(Vec::from_iter(copies.iter().map(|it| it.beat.coordinator)), [2]);
    }

    #[test]
    fn a_note_goes_only_well_after_the_log_has_passed_it() {
        let mut notes = Notes::default();
        add(&mut notes, KEEP, call(1, 1), beat(1, 1), None);
        let kept = [(10, 0), (20, 2), (30, 30), (31, 31)].map(|(now, logged_at)| {
            notes.expire(now * KEEP, logged_at * KEEP, 1);
            notes.notes.len()
        });
        assert_eq!((kept, notes.bytes), ([1, 1, 1, 0], 0));
    }

    /// The second coordinator has a long lease, and is heard only once.
    #[test]
    fn notes_bridge_an_outage_of_any_length() {
        for transactions in [10, 4_000, 300_000] {
            let mut notes = Notes::default();
            add(&mut notes, 0, call(1, 0), beat(2, 1), None);
            for id in 1..600 {
                let beat = Heartbeat { coordinator: 1, numbers: vec![1; transactions], ..Heartbeat::default() };
                add(&mut notes, id * 1_000 * MS, call(1, id), beat, None);
                notes.expire(id * 1_000 * MS, 0, 0);
                assert!(notes.unsent.len() <= 6 && notes.bytes <= BUDGET);
            }
            assert_eq!(calls(&mut notes), [0, 598, 599]);
        }
    }

    /// Thirty coordinators tell every replica of 10,000 transactions each, three times.
    fn crowd(transactions_in_shard: usize) -> Notes {
        let mut notes = Notes::default();
        notes.expire(0, 0, transactions_in_shard);
        for (id, node) in (1..=3).flat_map(|id| [(id, 1), (id, 2), (id, 3)]) {
            (0..30).for_each(|coordinator| add(&mut notes, id, call(node, id), beat(coordinator, 10_000), Some(id)));
        }
        notes
    }

    #[test]
    fn each_coordinators_last_note_is_kept_however_many_transactions_a_shard_has() {
        assert_eq!(calls(&mut crowd(300_000)), [[2; 90], [3; 90]].concat());
    }

    #[test]
    fn heartbeats_of_transactions_that_the_shard_lacks_take_little_memory() {
        assert!(crowd(0).bytes <= BUDGET);
    }

    #[test]
    fn notes_are_sent_in_slices_and_the_earliest_first() {
        let mut notes = Notes::default();
        (0..10).for_each(|coordinator| add(&mut notes, 0, call(2, 1), beat(coordinator, 100), Some(100 - coordinator)));
        let slices = std::iter::from_fn(|| notes.has_unsent(0).then(|| send(&mut notes, 12_000)));
        let coordinators = slices.map(|slice| Vec::from_iter(slice.iter().map(|it| it.beat.coordinator)));
        assert_eq!(Vec::from_iter(coordinators), [vec![9, 8, 7, 6], vec![5, 4, 3, 2], vec![1, 0]]);
    }

    #[test]
    fn every_part_of_a_long_heartbeat_is_kept_once() {
        let mut notes = Notes::default();
        for id in [3, 2, 1, 6, 5, 4, 6, 5, 4, 9, 8, 7] {
            add(&mut notes, 0, call(2, id), beat(1, 1), Some(8));
        }
        assert_eq!(calls(&mut notes), [6, 5, 4, 9, 8, 7]);
    }
}
