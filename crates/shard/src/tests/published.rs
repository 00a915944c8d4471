//! Rows that other primaries' holds publish here.

use super::*;

const LAPSED: Verdict = Verdict::RolledBack { reason: AbortReason::Expired, floor: Timestamp::NONE };

impl Rig {
    fn prepare_to_publish(&mut self, txn: Txn, key: Key, ttl_ms: u32) {
        self.send(1, Request::Lock(self.lock_request(txn, vec![(key.clone(), Expect::Absent)], Wait::No)));
        let publish = Publish { start_ts: self.timestamp(), rows: vec![(key, "held".into())] };
        let (terms, rows, publish) =
            (Terms::default(), Vec::new(), leasehold_proto::format::Since(Some(publish.into())));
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
                nets: Default::default(),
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
        let stored = self.rows.get(Space::Rows, key, leasehold_machine::rows::NEWEST).unwrap();
        stored.is_some_and(|stored| crate::mvcc::versions::Row::parse(stored).unwrap().bytes().is_some())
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
