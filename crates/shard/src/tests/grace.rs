//! How long a new leader waits before it expires a lease.

use super::*;

#[test]
fn a_hold_that_is_long_past_its_time_is_no_sign_of_an_outage() {
    let (mut rig, hold, resumer, dead) = (Rig::new(), txn(1, 0), txn(2, 0), txn(3, 0));
    let (reading, start_ts) = (rig.now, rig.timestamp());
    rig.lock(dead, Expect::Any);
    rig.send(1, Request::Lock(rig.lock_request(hold, Vec::new(), Wait::No)));
    rig.settle();
    let (saved, secret) = (Bytes::new(), Some(7));
    rig.send(
        1,
        Request::Detach(Detach {
            txn: hold,
            seq: 2,
            reading,
            ttl_ms: 1_000,
            start_ts,
            part: 0,
            saved,
            secret,
            published: Default::default(),
        }),
    );
    rig.settle();
    let (hold, txn, prefixes) = (hold.id, resumer.id, Vec::new());
    rig.send(
        1,
        Request::Resume(Resume { hold, secret: 7, txn, nonce: None, reading, part: 0, address: None, prefixes }),
    );
    assert!(matches!(only_reply(&mut rig), Response::Resumed(_)));

    rig.send(1, Request::Rollback { txn, start_ts });
    rig.settle();
    // This leader does not get to expire the hold.
    rig.now += 4_900;
    let open = |rig: &Rig| [hold, txn, dead.id].map(|it| rig.shard.applied.table.get(it).is_some());
    assert_eq!(open(&rig), [true, false, true]);
    rig.restart();
    rig.advance(400);
    assert_eq!(open(&rig), [false; 3]);
}

#[test]
fn no_lease_is_judged_while_noted_heartbeats_are_unread() {
    let (mut rig, holder) = (Rig::new(), txn(1, 0));
    rig.lock(holder, Expect::Any);
    let is_open = [(true, 20_000), (false, 400)].map(|(has_unread_notes, ms)| {
        rig.has_unread_notes = has_unread_notes;
        rig.advance(ms);
        rig.shard.applied.table.get(holder.id).is_some()
    });
    assert_eq!(is_open, [true, false]);
}

#[test]
fn an_unread_heartbeat_puts_off_only_the_leases_that_it_may_renew() {
    let is_open = [4_000, 6_000].map(|arrived| {
        let (mut rig, holder) = (Rig::new(), txn(1, 0));
        rig.lock(holder, Expect::Any);
        rig.first_unread = Some(rig.now + arrived);
        rig.advance(7_000);
        rig.shard.applied.table.get(holder.id).is_some()
    });
    assert_eq!(is_open, [true, false]);
}

#[test]
fn a_heartbeat_that_comes_through_every_replica_with_its_proof_is_logged_once() {
    let logged = |copies: u64, has_proof: bool| {
        let mut rig = Rig::new();
        (0..100).for_each(|number| rig.send(1, Request::Lock(rig.lock_request(txn(number, 0), Vec::new(), Wait::No))));
        rig.advance(2_000);
        let (reading, numbers) = (rig.now, Vec::from_iter(0..100));
        let noted = Vec::from_iter(has_proof.then(|| (Noted { since: reading, from: reading - 500 }, numbers.clone())));
        let beat = Heartbeat { coordinator: 1, reading, numbers, noted, capped: Vec::new() };
        rig.now += 100;
        for late in 0..copies {
            rig.with(|shard, cx| shard.heartbeat(cx, reply_to(9), beat.clone(), reading + late)).unwrap();
        }
        rig.flush().entry.expect("it renews them").len()
    };
    assert!(logged(1, false) > 100);
    assert_eq!([logged(3, false), logged(1, true)], [logged(1, false); 2]);
}
