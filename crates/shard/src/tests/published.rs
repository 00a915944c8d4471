//! Rows that holds publish.

use super::*;
use crate::mvcc::versions::Row;
use leasehold_proto::format::{New, Since};

pub(super) const LAPSED: Verdict = Verdict::RolledBack { reason: AbortReason::Expired, floor: Timestamp::NONE };

impl Rig {
    pub(super) fn prepare_to_publish(&mut self, txn: Txn, key: Key, ttl_ms: u32) {
        self.send(1, Request::Lock(self.lock_request(txn, vec![(key.clone(), Expect::Absent)], Wait::No)));
        self.prepare(txn, key, ttl_ms);
    }

    fn prepare(&mut self, txn: Txn, key: Key, ttl_ms: u32) {
        let publish =
            Publish { start_ts: self.timestamp(), rows: vec![(key, "held".into())], order: Default::default() };
        let (terms, rows, publish) = (Terms::default(), Vec::new(), Since(Some(publish.into())));
        self.send(
            1,
            Request::Prepare(Prepare {
                txn,
                terms,
                rows,
                writes: 1,
                write_bytes: 16,
                ttl_ms,
                publish,
                nets: Since(true),
            }),
        );
    }

    /// The seat's hold has lapsed, and the shard has yet to get a timestamp for the deletion.
    pub(super) fn owing_a_deletion() -> Rig {
        let mut rig = Rig::new();
        rig.prepare_to_publish(txn(1, 1), SEAT, 60_000);
        rig.advance(2 * limits::KEEP_RECENT_MS);
        rig.resolve(txn(1, 1), LAPSED, None);
        rig.with(|shard, cx| shard.tick(cx)).unwrap();
        rig.flush();
        assert!(rig.shows(&SEAT) && rig.shard.applied.debts.has(&SEAT));
        rig
    }

    pub(super) fn shows(&self, key: &Key) -> bool {
        self.row(key).is_some_and(|row| row.bytes().is_some())
    }

    fn row(&self, key: &Key) -> Option<Row> {
        let stored = self.rows.get(Space::Rows, key, leasehold_machine::rows::NEWEST).unwrap();
        stored.map(|stored| Row::parse(stored).unwrap())
    }
}

#[test]
fn a_new_leader_deletes_a_row_that_the_old_one_owed() {
    let mut rig = Rig::owing_a_deletion();
    rig.restart();
    rig.advance(100);
    assert!(!rig.shows(&SEAT));
}

#[test]
fn a_new_leader_deletes_a_row_that_the_old_one_published() {
    let mut rig = Rig::new();
    rig.prepare_to_publish(txn(1, 1), SEAT, 60_000);
    rig.settle();
    rig.restart();
    rig.advance(100);
    assert!(rig.shows(&SEAT));
    rig.resolve(txn(1, 1), LAPSED, None);
    rig.advance(100);
    assert!(!rig.shows(&SEAT));
}

/// Otherwise its deletion could be below the snapshot too, and a late copy of the request would find the row unchanged.
#[test]
fn a_published_row_is_newer_than_a_snapshot_that_the_shard_has_not_heard_of() {
    let mut rig = Rig::new();
    rig.prepare_to_publish(txn(1, 1), "other".into(), 60_000);
    rig.send(1, Request::Lock(rig.lock_request(txn(2, 1), vec![(SEAT, Expect::Absent)], Wait::No)));
    rig.settle();
    rig.now += 1;
    let start_ts = rig.timestamp();
    rig.prepare(txn(2, 1), SEAT, 60_000);
    rig.flush();
    assert!(rig.row(&SEAT).expect("its timestamp is recent").version > start_ts);
}

/// A row lags behind a change, even on the primary.
#[test]
fn a_search_gives_the_value_of_the_detach_whose_secret_it_gives() {
    let (mut rig, txn) = (Rig::new(), txn(1, 0));
    rig.prepare_to_publish(txn, SEAT, 60_000);
    rig.settle();
    let (reading, start_ts, saved, secret) = (rig.now, rig.timestamp(), Bytes::new(), Some(7));
    let published = Since(vec![(SEAT, "changed".into())]);
    rig.send(
        1,
        Request::Detach(Detach { txn, seq: 2, reading, ttl_ms: 60_000, start_ts, part: 0, saved, secret, published }),
    );
    rig.settle();
    rig.send(1, Request::FindHold(New(FindHold { hold: txn.id, key: SEAT, prefixes: Vec::new() }.into())));
    let Response::Found(New(Some(basket))) = only_reply(&mut rig) else { panic!("nothing was found") };
    assert_eq!((&basket.value[..], basket.secret), (&b"changed"[..], 7));

    // Nothing shows that it is within these.
    rig.send(1, Request::FindHold(New(FindHold { hold: txn.id, key: SEAT, prefixes: vec![SEAT] }.into())));
    assert_eq!(only_reply(&mut rig), Response::BeyondPrefixes);
}

/// This is one shard with all of 100,000 lapses a minute, and every verdict that it has not asked for is lost.
#[test]
fn a_crowd_of_baskets_lapses_in_time_and_in_few_entries() {
    const BASKETS: u64 = 20_000;
    let (mut rig, seat) = (Rig::new(), |number| Key::from(format!("seat{number}")));
    let mut ends = Vec::new();
    for number in 0..BASKETS {
        let ttl_ms = 15_000 + number * 60_000 / 100_000;
        rig.prepare_to_publish(txn(number, 1), seat(number), ttl_ms as u32);
        ends.push(rig.now + ttl_ms);
        if number % 1_000 == 0 {
            rig.settle();
        }
    }
    let (before, mut shown) = (rig.entries, 0);
    while shown < BASKETS {
        let asked = asked(&rig.advance(100));
        let status = |end| if end <= rig.now { Status::Decided(LAPSED, Vec::new()) } else { Status::OpenUntil(end) };
        rig.answer(asked.iter().map(|&(_, txn, _)| (txn, status(ends[txn.number as usize]))).collect());
        shown = (shown..BASKETS).find(|&number| rig.shows(&seat(number))).unwrap_or(BASKETS);
        assert!(shown == 0 || ends[shown as usize - 1] <= rig.now, "basket {shown} has gone early");
        assert!(ends.get(shown as usize).is_none_or(|end| rig.now < end + 1_500), "basket {shown} is late");
    }
    assert!(rig.entries - before <= 600, "{} entries in 27 s", rig.entries - before);
}

#[test]
fn the_end_of_a_basket_from_before_finalize_is_no_write_once_a_restore_has_asked() {
    for has_asked in [false, true] {
        let mut rig = Rig::new();
        rig.map.format = 8;
        rig.prepare_to_publish(txn(1, 1), SEAT, 60_000);
        rig.advance(100);
        rig.map.format = 9;
        if has_asked {
            rig.send(2, Request::Lost(New(None)));
        }
        rig.settle();
        rig.restart();
        rig.resolve(txn(1, 1), LAPSED, None);
        rig.advance(100);
        let row = rig.row(&SEAT).unwrap();
        assert_eq!((row.bytes(), row.written() < row.version), (None, has_asked));
    }
}
