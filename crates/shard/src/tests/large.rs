//! What the largest transactions cost the others.

use super::*;
use crate::table::budget::Shares;
use leasehold_proto::limits::*;

const ROWS: usize = 20_000;

fn key(number: usize) -> Key {
    format!("row/{number:06}").into()
}

/// Locks the keys, a thousand at a time, and returns the first refusal.
fn lock(rig: &mut Rig, txn: Txn, keys: impl Iterator<Item = Key>) -> Option<Response> {
    let keys: Vec<_> = keys.map(|key| (key, Expect::Any)).collect();
    (1..).zip(keys.chunks(1_000)).find_map(|(seq, keys)| {
        rig.send(1, Request::Lock(Lock { seq, ..rig.lock_request(txn, keys.into(), Wait::No) }));
        Some(only_reply(rig)).filter(|reply| !matches!(reply, Response::Granted(_)))
    })
}

fn prewrite(rig: &mut Rig, txn: Txn) {
    let write = |number| Mutation { key: key(number), value: Some("new".into()), delta: None, held: false, ttl: None };
    for writes in Vec::from_iter((0..ROWS).map(write)).chunks(1_000) {
        rig.prewrite(txn, writes.into());
        assert!(matches!(only_reply(rig), Response::Prewritten { .. }));
    }
    rig.advance(10);
}

#[test]
fn a_large_commit_is_applied_in_steps_and_seen_whole_even_by_a_new_leader() {
    let (mut rig, large) = (Rig::new(), txn(1, 1));
    prewrite(&mut rig, large);
    rig.resolve(large, Verdict::Committed(rig.timestamp()), Some(vec![]));
    rig.flush();
    rig.restart();
    let (at, keys) = (rig.timestamp(), vec![key(0), key(ROWS - 1)]);
    rig.send(1, Request::Get(Get { at, keys }));
    assert_eq!(only_reply(&mut rig), Response::Values { at, values: vec![Some("new".into()); 2] });
    assert_eq!(rig.rows.keys(), ROWS);
    assert!(rig.most_puts <= 2_500, "{} rows in one entry", rig.most_puts);
}

#[test]
fn a_lock_that_would_not_wait_is_not_refused_for_a_commit_that_is_being_applied() {
    let (mut rig, large) = (Rig::new(), txn(1, 1));
    prewrite(&mut rig, large);
    rig.resolve(large, Verdict::Committed(rig.timestamp()), Some(vec![]));
    assert_eq!(lock(&mut rig, txn(2, 0), [key(0)].into_iter()), None);
}

/// Commits 12,000 locked rows, of which it writes the first so many, and stops after the entry that has the verdict.
fn start_large_commit(rig: &mut Rig, written: usize) {
    let large = txn(1, 0);
    assert_eq!(lock(rig, large, (0..12_000).map(key)), None);
    let write = |number| Mutation { key: key(number), value: Some("new".into()), delta: None, held: true, ttl: None };
    for writes in Vec::from_iter((1_000..written).map(write)).chunks(1_000) {
        rig.prewrite(large, writes.into());
        rig.settle();
    }
    let (start_ts, writes, carried, others) = (rig.timestamp(), (0..1_000).map(write).collect(), vec![], vec![]);
    let min_commit = start_ts;
    let commit = Commit {
        txn: large,
        start_ts,
        min_commit,
        writes,
        carried,
        patience_ms: 0,
        others,
        one_shot: false,
        packed: None,
    };
    rig.send(1, Request::Commit(commit));
    rig.flush();
    assert!(rig.shard.applied.table.decided().is_some());
}

#[test]
fn a_pinned_lock_beside_a_large_commit_conflicts_only_on_its_keys() {
    for (written, wanted, is_granted) in [(12_000, SEAT, true), (1_000, SEAT, true), (1_000, key(1_000), false)] {
        let mut rig = Rig::new();
        let pinned =
            Lock { pinned: Pinned::Wholly, ..rig.lock_request(txn(2, 0), vec![(wanted, Expect::Any)], Wait::No) };
        start_large_commit(&mut rig, written);
        rig.send(2, Request::Lock(pinned));
        let reply = only_reply(&mut rig);
        let is_conflict = matches!(reply, Response::Conflict { .. });
        assert_eq!((matches!(reply, Response::Granted(_)), is_conflict), (is_granted, !is_granted), "{reply:?}");
        assert_eq!(rig.shard.applied.unwritten.last_commit(&key(0)), Timestamp::NONE, "that row was written");
    }
}

#[test]
fn a_pinned_waiter_whose_turn_comes_beside_a_large_commit_conflicts_only_on_its_keys() {
    for (wanted, is_granted) in [(vec![SEAT], true), (vec![SEAT, key(1_000)], false)] {
        let (mut rig, holder) = (Rig::new(), txn(2, 0));
        rig.lock(holder, Expect::Any);
        let keys = wanted.into_iter().map(|key| (key, Expect::Any)).collect();
        let pinned = Lock { pinned: Pinned::Wholly, ..rig.lock_request(txn(3, 0), keys, in_line(Holding::Nothing)) };
        rig.send(3, Request::Lock(pinned));
        rig.lock(txn(4, 0), Expect::Any);
        rig.advance(10);
        start_large_commit(&mut rig, 1_000);
        rig.send(2, Request::Rollback { txn: holder.id, start_ts: Timestamp::NONE });
        let outputs = rig.settle();
        let to_waiters = Vec::from_iter(replies(&outputs).into_iter().filter(|(to, _)| *to > 2));
        match to_waiters[..] {
            [(3, Response::Granted(_))] if is_granted => {}
            [(3, Response::Conflict { key: held }), (4, Response::Granted(_))] if !is_granted => {
                assert_eq!(*held, key(1_000))
            }
            _ => panic!("{to_waiters:?}"),
        }
    }
}

#[test]
fn a_large_rollback_frees_a_wanted_row_in_its_first_entry() {
    let (mut rig, large) = (Rig::new(), txn(1, 1));
    assert_eq!(lock(&mut rig, large, std::iter::once(SEAT).chain((0..ROWS).map(key))), None);
    rig.lock(txn(2, 0), Expect::Any);
    rig.advance(10);
    let verdict = Verdict::RolledBack { reason: AbortReason::Expired, floor: rig.timestamp() };
    rig.resolve(large, verdict, None);
    assert!(matches!(replies(&rig.flush().after_commit)[..], [(2, Response::Granted(_))]));
    assert!(rig.shard.applied.table.totals().locks > ROWS / 2, "the rest is cleared later");
    rig.settle();
    rig.send(1, Request::Locks { prefix: Key::new(), limit: 10 });
    let Response::Locks(locks) = only_reply(&mut rig) else { panic!() };
    assert_eq!(Vec::from_iter(locks.iter().map(|lock| (&lock.key, lock.holder.number))), [(&SEAT, 2)]);
}

#[test]
fn a_checkpoint_comes_in_pieces_and_misses_what_followed_it() {
    let (mut rig, large) = (Rig::new(), txn(1, 0));
    assert_eq!(lock(&mut rig, large, (0..ROWS).map(key)), None);
    let checkpoint = rig.shard.checkpoint();
    rig.send(1, Request::Rollback { txn: large.id, start_ts: Timestamp::NONE });
    rig.settle();
    let pieces: Vec<_> = checkpoint.0.collect();
    assert!(pieces.len() > 5, "{} pieces", pieces.len());
    rig.shard.restore(&pieces.concat()).unwrap();
    rig.with(|shard, cx| shard.lead(cx));
    assert!(!rig.shard.leader.as_ref().unwrap().state().table.is_indexed(), "it takes office in steps");
    let refusal = lock(&mut rig, txn(2, 0), [key(ROWS - 1)].into_iter());
    assert!(matches!(refusal, Some(Response::Blocked { key: blocked, .. }) if blocked == key(ROWS - 1)));
}

#[test]
fn a_client_that_takes_all_the_lock_memory_it_can_leaves_room_for_others() {
    let mut rig = Rig::new();
    let long_keys = |txn: u64| (0..20_000).map(move |n| Key::from([&key(n)[..], &[txn as u8; 4_000]].concat()));
    let Some(Response::Invalid(why)) = lock(&mut rig, txn(1, 1), long_keys(1)) else { panic!() };
    assert!(why.ends_with(&format!("bytes of locked keys is over the limit of {MAX_KEYS_BYTES}")), "{why}");
    let refusals: Vec<_> = (2..6).map(|number| lock(&mut rig, txn(number, 1), long_keys(number))).collect();
    assert_eq!(refusals[3], Some(Response::LockMemoryFull));
    assert_eq!([0, 10_000].map(|later| rig.shard.activity(rig.now + later).lacks_lock_memory.0), [true, false]);
    assert!(rig.shard.applied.table.totals().memory.total() < 220 << 20);

    let stranger = Txn { id: TxnId { coordinator: 2, number: 1 }, ..txn(0, 0) };
    assert_eq!(lock(&mut rig, stranger, (0..ROWS).map(key)), None);
}

/// A leader on a node whose other shards hold these MiB for these coordinators.
fn beside(holders: impl IntoIterator<Item = (u64, usize)>) -> (Rig, Charge) {
    let (mut rig, mut shares, tuning) = (Rig::new(), Shares::default(), TableTuning::default());
    let mut followed = Charge::new(tuning.budget.clone());
    holders.into_iter().for_each(|(coordinator, mib)| shares.change(TxnId { coordinator, number: 7 }, 0, mib << 20));
    followed.set(&[&shares]);
    rig.shard.charge = Charge::new(tuning.budget);
    rig.with(|shard, cx| shard.lead(cx));
    (rig, followed)
}

fn of(coordinator: u64) -> Txn {
    Txn { id: TxnId { coordinator, number: 1 }, ..txn(0, 0) }
}

/// About 16 MiB of them.
fn long_keys(coordinator: u8) -> impl Iterator<Item = Key> {
    (0..4_000).map(move |n| Key::from([&key(n)[..], &[coordinator; 4_000]].concat()))
}

#[test]
fn a_client_that_holds_nothing_finds_room_on_a_node_whose_followers_are_full() {
    let (mut rig, _followed) = beside([(9, 700)]);
    assert_eq!(lock(&mut rig, of(9), [key(0)].into_iter()), Some(Response::LockMemoryFull));
    assert_eq!(lock(&mut rig, of(1), [SEAT].into_iter()), None, "a client that holds nothing is refused");
    assert_eq!(lock(&mut rig, of(2), long_keys(2)), Some(Response::LockMemoryFull));
}

#[test]
fn the_reserve_has_a_bound_too() {
    let (mut rig, _followed) = beside((10..90).map(|coordinator| (coordinator, 1)).chain([(9, 700)]));
    assert_eq!(lock(&mut rig, of(1), [SEAT].into_iter()), Some(Response::LockMemoryFull));
}

#[test]
fn a_clients_share_counts_on_all_the_shards_of_a_node_until_it_is_freed() {
    let (mut rig, followed) = beside([(9, 330)]);
    assert_eq!(lock(&mut rig, of(9), [SEAT].into_iter()), Some(Response::LockMemoryFull));
    assert_eq!(lock(&mut rig, of(1), long_keys(1)), None);
    drop(followed);
    assert_eq!(lock(&mut rig, of(9), long_keys(9)), None);
}

#[test]
fn a_transaction_is_not_refused_for_what_it_holds_itself_on_other_shards() {
    let (mut rig, _followed) = beside([(9, 400)]);
    let spread = Txn { id: TxnId { coordinator: 9, number: 7 }, ..of(9) };
    assert_eq!(lock(&mut rig, spread, long_keys(9)), None);
    assert_eq!(lock(&mut rig, of(9), [SEAT].into_iter()), Some(Response::LockMemoryFull));
}
