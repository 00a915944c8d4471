//! The expiry queue lists the shard's own rows, and no key that it has lost.

use super::*;
use crate::mvcc::expiry_queue::{Position, rows_in};
use leasehold_machine::rows::{Hole, Part};

const DAY: u32 = 86_400;

fn key(row: usize) -> Key {
    format!("row/{row:03}").into()
}

impl Rig {
    /// A pass takes a step for each record.
    fn with_small_steps() -> Rig {
        let mut rig = Rig { shard: Shard::new(0, TableTuning { step_bytes: 512, ..Default::default() }), ..Rig::new() };
        rig.restart();
        rig.settle();
        rig
    }

    /// With a ttl of so many seconds, or none for zero. `None` deletes.
    pub(super) fn write_rows(&mut self, keys: impl IntoIterator<Item = Key>, secs: Option<u32>) {
        let (value, ttl) = (secs.map(|_| Value::from("ann")), secs.and_then(Ttl::new));
        let writes = keys.into_iter().map(|key| Mutation { key, value: value.clone(), ttl, delta: None, held: false });
        self.send(1, Request::Commit(self.commit_request(txn(self.now, 0), writes.collect(), true)));
        assert!(matches!(only_reply(self), Response::Decided(Verdict::Committed(_))));
        self.advance(100);
    }

    /// Each key with the time at which it is due.
    pub(super) fn queued(&self) -> Vec<(Key, u64)> {
        let records = self.rows.entries.iter().filter_map(|((_, key), all)| Some((Position::of(key)?, all.last()?)));
        let rows =
            records.flat_map(|(at, record)| rows_in(record).unwrap().into_iter().map(move |row| (row.1, at.due)));
        let mut rows = Vec::from_iter(rows.map(|(key, due)| (Key::copy_from_slice(&key), due)));
        rows.sort();
        rows
    }

    fn advance_through_elections(&mut self, ms: u64) {
        for _ in 0..ms / 50 {
            self.restart();
            self.advance(50);
        }
    }
}

#[test]
fn deleted_keys_leave_the_queue_through_elections_and_the_others_stay_due_as_they_were() {
    let mut rig = Rig::with_small_steps();
    rig.write_rows((0..300).map(key), Some(DAY));
    let before = rig.queued();
    rig.write_rows((1..100).step_by(2).map(key), Some(0));
    rig.write_rows((1..300).step_by(2).map(key), None);
    rig.advance_through_elections(3_000);
    assert_eq!(rig.queued(), Vec::from_iter(before.into_iter().step_by(2)));
}

#[test]
fn a_pass_looks_up_only_the_keys_that_were_deleted() {
    let mut rig = Rig::new();
    rig.write_rows((0..900).map(key), Some(DAY));
    rig.advance(2_000);
    rig.write_rows([key(7)], None);
    rig.write_rows([key(8)], None);
    let before = rig.rows.lookups.get();
    rig.advance_through_elections(2_000);
    assert_eq!((rig.queued().len(), rig.rows.lookups.get() - before), (898, 1));
}

#[test]
fn a_key_that_expires_leaves_no_record_of_its_earlier_and_longer_ttl() {
    let mut rig = Rig::new();
    rig.write_rows([SEAT], Some(DAY));
    rig.write_rows([SEAT], Some(1));
    assert_eq!(rig.queued().len(), 2);
    rig.advance(8_000);
    assert_eq!(rig.queued(), []);
}

#[test]
fn the_halves_of_a_split_drop_each_others_keys() {
    let mut rig = Rig::with_small_steps();
    rig.write_rows([key(1), SEAT], Some(DAY));
    let before = rig.queued();
    let after = rig.halves().map(|mut half| {
        half.advance(1_000);
        half.queued()
    });
    assert_eq!(after, [&before[..1], &before[1..]]);
}

#[test]
fn rows_whose_records_were_given_up_get_their_whole_ttl_again() {
    let mut rig = Rig::with_small_steps();
    rig.write_rows((0..40).map(key), Some(20));
    rig.write_rows([key(40)], Some(0));
    rig.advance(10_000);
    let record = rig.rows.entries.keys().find(|(_, key)| Position::of(key).is_some()).unwrap().clone();
    rig.rows.entries.remove(&record);
    let lost = Hole { part: Part::Verdicts, ..Hole::of_key(record.0, &record.1) };
    rig.with(|shard, cx| shard.give_up(cx, reply_to(1), lost, Vec::new())).unwrap();
    rig.settle();
    let mut left_after = |ms| {
        rig.advance(ms);
        let rows = rig.rows.entries.iter().filter(|((space, _), _)| *space == Space::Rows);
        (rows.filter(|(_, versions)| versions.len() == 1).count(), rig.queued().len())
    };
    assert_eq!([9_000, 11_000, 6_000].map(&mut left_after), [(41, 48), (33, 32), (1, 0)]);
}
