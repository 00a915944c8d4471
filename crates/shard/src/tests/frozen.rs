//! Snapshots that are read without the shard.

use super::*;
use crate::frozen::Settled;
use std::task::Poll;

/// The seat's value in the snapshot.
fn freeze(rig: &Rig, at: Timestamp) -> Poll<Option<Vec<u8>>> {
    let tables = Memory { entries: rig.rows.entries.clone(), ..Memory::default() };
    let frozen = rig.shard.freeze(Settled { shard: 0, layout: 2, term: 1, at }, || Poll::Ready(Some(Box::new(tables))));
    frozen.map(|frozen| {
        let mut values = Vec::new();
        let visit = |_: &[u8], value: &[u8], _| {
            values.extend(value);
            true
        };
        frozen?.scan(&[], None, visit).unwrap();
        Some(values)
    })
}

fn sell(rig: &mut Rig, number: u64, buyer: Option<&'static str>) -> Timestamp {
    rig.commit(txn(number, 0), buyer, true);
    rig.advance(20);
    let at = rig.timestamp();
    rig.advance(20);
    at
}

#[test]
fn a_snapshot_is_frozen_only_once_the_store_has_every_commit_below_it() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.send(1, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    rig.lock(ann, Expect::Any);
    rig.advance(10);
    let at = rig.timestamp();
    rig.send(9, Request::Scan(Scan { at, start: Key::new(), end: None, limit: 0, order: Order::Ascending }));
    assert_eq!(replies(&rig.advance(50)), []);

    let write = Mutation { key: SEAT, value: Some("ann".into()), delta: None, ttl: None, held: true };
    rig.resolve(ann, Verdict::Committed(at), Some(vec![write]));
    assert!(matches!(only_reply(&mut rig), Response::Rows { .. }));
    assert_eq!(freeze(&rig, at), Poll::Pending);
    rig.advance(10);
    assert_eq!(freeze(&rig, at), Poll::Ready(Some("ann".into())));
}

#[test]
fn it_shows_the_versions_of_its_time_unless_those_have_gone() {
    let mut rig = Rig::new();
    let [ann, nobody, bob] =
        [(1, Some("ann")), (2, None), (3, Some("bob"))].map(|(number, buyer)| sell(&mut rig, number, buyer));
    assert_eq!(
        [ann, nobody, bob].map(|at| freeze(&rig, at)),
        ["ann", "", "bob"].map(|it| Poll::Ready(Some(it.into())))
    );

    let mut after = |change: &dyn Fn(&mut State), at| {
        change(&mut rig.shard.applied);
        rig.restart();
        freeze(&rig, at)
    };
    assert_eq!(after(&|state| state.header.retention = Retention::at(nobody), ann), Poll::Ready(None));
    assert_eq!(after(&|state| state.lineage.slots = Some(Slots::default()), bob), Poll::Ready(Some("".into())));
    assert_eq!(after(&|state| state.lineage.layout = 3, bob), Poll::Ready(None));
}
