//! Log entries and checkpoints in the layout of version 1, spelled here as tuples.

use super::*;
use serde::Serialize;

fn bytes(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

const NONE: Timestamp = Timestamp::NONE;

#[test]
fn a_checkpoint_has_its_deadlines_with_or_without_the_renewed_ones() {
    for renewed in [false, true] {
        let (mut rig, ann) = (Rig::new(), txn(1, 0));
        let record = Some((if renewed { 0 } else { rig.now + 4_000 }, "ann", rig.timestamp(), NONE));
        let holder = (ann, record, rig.now, rig.timestamp(), 1u32, vec![SEAT], [(); 0].as_slice(), 0u32, NONE);
        let state = (1u8, rig.now, NONE, NONE, vec![(ann.id, holder)], vec![(SEAT, (ann.id, 1u32, NONE))], 0u32);
        let deadlines = renewed.then(|| bytes(vec![(1u64, vec![(1u64, (rig.now + 4_000, 5_000u32))])]));
        rig.shard.restore(&[bytes(state), deadlines.unwrap_or_default()].concat()).unwrap();
        rig.with(|shard, cx| shard.lead(cx));
        rig.send(1, Request::Leases { txns: vec![ann.id] });
        let lease = LeaseInfo {
            txn: ann.id,
            name: "ann".into(),
            lease_ms: 5_000,
            left_ms: 4_000,
            age_ms: 0,
            address: None,
            detached: false,
        };
        assert_eq!(only_reply(&mut rig), Response::Leases(vec![lease]));
        rig.lock(txn(2, 0), Expect::Any);
        assert!(matches!(replies(&rig.advance(10))[..], [(2, Response::Queued { .. })]));
    }
}

#[test]
fn a_transaction_that_began_in_old_entries_ends_in_new_ones() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    let at = rig.timestamp();
    rig.shard.follow();
    let effects = [
        bytes((0u8, ann, rig.now, at, None::<()>)),
        bytes((2u8, ann.id, 1u32, at, vec![("a", NONE), ("b", NONE), ("c", NONE)])),
        bytes((2u8, ann.id, 2u32, at, vec![("b", NONE)])),
        bytes((3u8, ann.id, 3u32, vec!["a"])),
        bytes((4u8, ann.id, at, vec![("c", Some("1"), None::<&str>), ("d", Some("2"), None)])),
    ];
    effects.iter().for_each(|effect| rig.apply(&[&[1][..], &rig.now.to_le_bytes(), effect].concat()));
    rig.with(|shard, cx| shard.lead(cx));
    rig.send(1, Request::Locks { prefix: Key::new(), limit: 10 });
    let Response::Locks(locks) = only_reply(&mut rig) else { panic!() };
    let locks: Vec<_> = locks.iter().map(|lock| (lock.key[0], lock.prewritten)).collect();
    assert_eq!(locks, [(b'b', false), (b'c', true), (b'd', true)]);

    rig.send(0, Request::Resolve { txn: ann.id, verdict: Verdict::Committed(at), carried: None });
    rig.send(1, Request::Scan(Scan { at, start: Key::new(), end: None, limit: 10, order: Order::Ascending }));
    let rows = vec![("c".into(), "1".into()), ("d".into(), "2".into())];
    assert_eq!(only_reply(&mut rig), Response::Rows { at, rows, ttls: Vec::new(), resume: None });
}

#[test]
fn the_feed_cannot_begin_below_a_commit_of_version_1() {
    let (mut rig, ann) = (Rig::new(), txn(1, 0));
    let at = rig.timestamp();
    rig.shard.follow();
    rig.apply(&[&[1][..], &rig.now.to_le_bytes(), &bytes((5u8, ann.id, Verdict::Committed(at), true))].concat());
    rig.with(|shard, cx| shard.lead(cx));
    let mut list = |after| {
        rig.send(
            1,
            Request::ListCommits(ListCommits {
                after,
                ranges: Ranges(vec![(Key::new(), None)]),
                page: u32::MAX,
                prefetched: None,
            }),
        );
        replies(&rig.advance(20))[0].1.clone()
    };
    assert_eq!(list(Timestamp(at.0 - 1)), Response::TooOld);
    assert!(matches!(list(at), Response::Commits(Commits { commits, .. }) if commits.is_empty()));
}
