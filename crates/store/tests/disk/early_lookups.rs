//! Rows that were looked up for a call read as they do without, whatever has become of the store since.

use crate::harness::*;
use crate::model::*;
use bytes::Bytes;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::holes::Batch;
use leasehold_machine::prefetch::BATCH;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, LookedUp, NEWEST, Part, Put, Space};
use leasehold_proto::{Get, Request, SLOTS, Timestamp};
use rand::prelude::*;

fn look_up(node: &Node, store: StoreId, keys: &[Bytes]) -> LookedUp {
    let request = Request::Get(Get { at: Timestamp::NONE, keys: keys.to_vec() });
    node.disk.early_lookups().look_up(0, store.group, &request)
}

fn row(key: &'static str, at: u64) -> Put {
    Put { space: Space::Rows, key: key.into(), value: value(false, at, key.as_bytes()) }
}

#[test]
fn a_result_is_used_until_the_tables_change_and_never_before_a_memtable() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.write(1, vec![row("seat", 1), row("show", 1)]);
    checkpoint(&mut *store, 1);
    let mut found = look_up(&node, STORE, &["seat".into(), "none".into()]);
    assert_eq!(Vec::from_iter(found.rows.iter().map(|it| it.newest.clone())), [Some(row("seat", 1).value), None]);

    let forged = Some(row("show", 5).value);
    found.rows[0].newest = forged.clone();
    store.offer(found);
    // The rest of its batch.
    (1..BATCH).for_each(|call| store.offer(look_up(&node, STORE, &vec![call.to_string().into(); 6])));
    let get = |store: &dyn Store, at| store.get(Space::Rows, b"seat", at).unwrap();
    assert_eq!(get(&*store, NEWEST), forged);
    assert_eq!(get(&*store, Timestamp(4)), Some(row("seat", 1).value));
    store.write(2, vec![row("seat", 2)]);
    assert_eq!(get(&*store, NEWEST), Some(row("seat", 2).value));
    checkpoint(&mut *store, 2);
    assert_eq!(get(&*store, NEWEST), Some(row("seat", 2).value));
}

#[test]
fn a_result_from_before_a_mend_an_erasure_or_a_split_is_not_used_after_it() {
    let (root, child) = (tempfile::tempdir().unwrap(), StoreId { group: 4, generation: 1 });
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let hole = Hole { part: Part::Plain, start: "a".into(), end: "b".into() };
    store.fill(Batch { puts: vec![row("ann", 1), row("bob", 1), row("eve", 1)], holes: vec![hole.clone()] });
    checkpoint(&mut *store, 1);
    let get = |store: &dyn Store, key: &str| store.get(Space::Rows, key.as_bytes(), NEWEST);

    let keys = ["bob", "abe"].map(Bytes::from);
    store.offer(look_up(&node, STORE, &keys));
    assert!(get(&*store, "abe").is_err(), "a row in a hole must not be absent");
    let mut mend = store.begin_mend(hole);
    mend.add(Batch { puts: vec![row("abe", 1), row("ann", 1)], holes: Vec::new() });
    finish(&mut *mend).unwrap();
    assert_eq!(get(&*store, "abe"), Ok(Some(row("abe", 1).value)));

    store.offer(look_up(&node, STORE, &keys));
    store.erase(2, Hole { part: Part::Plain, start: "b".into(), end: "c".into() }, Vec::new());
    eventually("it is erased", || store.visible() == 2);
    assert_eq!(get(&*store, "bob"), Ok(None));

    let mut fork = store.fork(child).unwrap();
    fork.write(1, vec![row("eve", 7)]);
    checkpoint(&mut *fork, 1);
    fork.offer(look_up(&node, STORE, &["eve".into()]));
    store.offer(look_up(&node, child, &["eve".into()]));
    assert_eq!([get(&*store, "eve"), get(&*fork, "eve")], [1, 7].map(|at| Ok(Some(row("eve", at).value))));
}

#[test]
fn results_of_any_age_from_another_thread_agree_with_the_model_across_flushes_and_compactions() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let (mut model, mut rng) = (StoreModel::default(), SmallRng::seed_from_u64(1));
    let (lookups, (sender, results)) = (node.disk.early_lookups(), std::sync::mpsc::sync_channel(64));
    let mut found_rows = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut rng = SmallRng::seed_from_u64(2);
            loop {
                let keys = (0..8).map(|index| draw_key(&mut rng, index)).collect();
                let request = Request::Get(Get { at: Timestamp::NONE, keys });
                if sender.send(lookups.clone().look_up(u64::MAX / 2, STORE.group, &request)).is_err() {
                    break;
                }
            }
        });
        let results: std::sync::mpsc::Receiver<LookedUp> = results;
        for index in 1..=1_500 {
            store.write(index, entry(1, index));
            model.apply(entry(1, index));
            if index % 300 == 0 {
                store.set_slots(&(0..SLOTS).collect());
                model.retention = Retention { safe_point: Timestamp(index - 50), ..Retention::default() };
                store.set_retention(&model.retention);
                checkpoint(&mut *store, index);
            }
            let result = results.recv().unwrap();
            let keys = Vec::from_iter(result.rows.iter().map(|row| row.key.clone()));
            found_rows += result.rows.iter().filter(|row| row.newest.is_some()).count();
            store.offer(result);
            for key in keys {
                let at =
                    if rng.random() { NEWEST } else { Timestamp(rng.random_range(index.saturating_sub(50)..=index)) };
                let wanted = model.spaces[0].get(&key).and_then(|versions| Some(versions.range(..=at).next_back()?.1));
                let got = store.get(Space::Rows, &key, at).unwrap();
                let is_gone = |value| leasehold_machine::rows::expired(value, model.retention.lone_expiry(Space::Rows));
                assert!(
                    got.as_ref() == wanted || got.is_none() && wanted.is_some_and(|it| is_gone(it)),
                    "{key:?} at {at:?}"
                );
            }
        }
    });
    assert!(found_rows > 1_000, "only {found_rows} were found in tables");
}
