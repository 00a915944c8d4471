//! What a run's nonce costs, and whom it can end.

use super::*;

/// Asks for the seat without waiting, under a certificate of this scope.
fn attempt(rig: &mut Rig, scope: u64, attempt: u32) -> Response {
    let permissions = Permissions::new(false, vec![SEAT]).with_scope(scope).unwrap_or(Permissions::ALL);
    let txn = txn(permissions.number(1 + u64::from(attempt)), 0);
    let terms = Terms { attempt: Some(Nonce { random: 7, attempt }), ..Terms::default() };
    rig.send(1, Request::Lock(Lock { terms, ..rig.lock_request(txn, vec![(SEAT, Expect::Any)], Wait::Never) }));
    only_reply(rig)
}

#[test]
fn a_run_id_ends_nothing_that_began_under_other_prefixes() {
    let mut rig = Rig::new();
    assert!(matches!(attempt(&mut rig, 5, 0), Response::Granted(_)));
    for (stranger, number) in [(6, 1), (0, 2)] {
        assert!(matches!(attempt(&mut rig, stranger, number), Response::Blocked { .. }));
    }
    rig.restart();
    rig.advance(1_000);
    assert!(matches!(attempt(&mut rig, 5, 3), Response::Granted(_)));
}

#[test]
fn a_nonce_costs_no_entry() {
    let [mut plain, mut named] = [Rig::new(), Rig::new()];
    plain.lock(txn(1, 0), Expect::Any);
    plain.settle();
    attempt(&mut named, 0, 0);
    assert_eq!(named.entries, plain.entries);
}

#[test]
fn a_retry_finds_its_own_reservation_in_a_crowd_under_any_leader() {
    const TICKETS: u64 = 100;
    let mut rig = Rig::new();
    let stock = Mutation { key: SEAT, value: Some(TICKETS.to_string().into()), delta: None, held: false, ttl: None };
    rig.send(1, Request::Commit(rig.commit_request(txn(0, 0), vec![stock], true)));
    rig.advance(100);
    let take = |rig: &mut Rig, random, attempt| {
        let (txn, keys) = (txn(10 * random + u64::from(attempt), 0), vec![(SEAT, Expect::Share(1))]);
        let terms = Terms { attempt: Some(Nonce { random, attempt }), ..Terms::default() };
        rig.send(1, Request::Lock(Lock { terms, ..rig.lock_request(txn, keys, Wait::Never) }));
        matches!(only_reply(rig), Response::Granted(_))
    };
    assert!((1..=TICKETS).all(|run| take(&mut rig, run, 0)));
    assert!(!take(&mut rig, TICKETS + 1, 1) && take(&mut rig, 7, 1));
    rig.restart();
    rig.advance(1_000);
    assert!(!take(&mut rig, TICKETS + 1, 2) && take(&mut rig, 7, 2) && take(&mut rig, 8, 1));
}
