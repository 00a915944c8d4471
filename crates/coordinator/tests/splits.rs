//! What a coordinator takes for proof that a shard has been born, or that there is no such shard.

use leasehold_coordinator::*;
use leasehold_proto::*;
use std::sync::Arc;

const CHILD: GroupId = 1;
const TXN: TxnId = TxnId { coordinator: 7, number: 1 };

/// With the map in which a split is planned.
fn before_the_plan() -> (Coordinator, ClusterMap) {
    let mut map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 60_000).unwrap();
    let coordinator = Coordinator::new(Config::new(1), Arc::new(map.clone()), 0);
    map.plan_split(0, 0..10);
    (coordinator, ClusterMap { epoch: map.epoch + 1, ..map })
}

fn outputs(coordinator: &mut Coordinator) -> Vec<Output> {
    std::iter::from_fn(|| coordinator.poll()).collect()
}

fn only_call(coordinator: &mut Coordinator) -> Call {
    match &outputs(coordinator)[..] {
        [Output::Send { call, .. }] => call.clone(),
        others => panic!("{others:?}"),
    }
}

fn answer(coordinator: &mut Coordinator, call: &Call, response: Response) {
    let reply = Reply {
        id: call.id,
        group: call.group,
        term: 1,
        clock: 1,
        issued: call.issued,
        recoveries: Default::default(),
        ways: None,
        response,
    };
    coordinator.receive(0, 1, Notice::Reply(reply));
}

#[test]
fn a_birth_counts_once_the_map_has_come_and_outlasts_maps_that_do_not_know_of_it() {
    let (mut coordinator, planned) = before_the_plan();
    coordinator.receive(0, 1, Notice::Leader { group: CHILD, term: 2, leader: Some(1) });
    let fetch = only_call(&mut coordinator);
    assert_eq!((&fetch.request, coordinator.map().layout), (&Request::Map, 1));
    answer(&mut coordinator, &fetch, Response::Map(Some(planned.clone())));
    assert_eq!(coordinator.map().layout, 2);
    coordinator.offer_map(0, &ClusterMap { epoch: 9, ..planned });
    assert_eq!((coordinator.map().epoch, coordinator.map().layout), (9, 2));
}

#[test]
fn another_transactions_primary_is_looked_up_and_proves_no_birth() {
    let (mut coordinator, planned) = before_the_plan();
    coordinator.receive(0, 1, Notice::Superseded(Txn { id: TXN, primary: CHILD, lease_ms: 5_000 }));
    let fetch = only_call(&mut coordinator);
    answer(&mut coordinator, &fetch, Response::Map(Some(planned)));
    let Call { group, request, .. } = only_call(&mut coordinator);
    assert_eq!((group, request), (CHILD, Request::Rollback { txn: TXN, start_ts: Timestamp::NONE }));
    assert_eq!(coordinator.map().layout, 1);
}

#[test]
fn a_token_is_foreign_only_under_a_map_as_new_as_the_meta_leaders() {
    for primary in [CHILD, CHILD + 1] {
        let (mut coordinator, planned) = before_the_plan();
        let (handle, old) = (coordinator.begin(Options::default()).unwrap(), ClusterMap::clone(coordinator.map()));
        let token = Token {
            cluster: Some(1),
            txn: TXN,
            primary,
            start_ts: Timestamp(1),
            opened: true,
            hold: None,
            doubt: Default::default(),
        };
        coordinator.submit(0, handle, Op::Outcome(token));
        let checked = Response::Missing { calls: Vec::new(), in_line: Vec::new(), epoch: planned.epoch };
        for response in [Response::Map(Some(old)), checked.clone(), Response::Map(Some(planned))] {
            let call = only_call(&mut coordinator);
            answer(&mut coordinator, &call, response);
        }
        let call = only_call(&mut coordinator);
        if primary == CHILD {
            assert_eq!((call.group, call.request), (CHILD, Request::Outcome { txn: TXN, unopened: None }));
        } else {
            answer(&mut coordinator, &call, checked);
            let refused = Output::Done { handle, result: Err(Error::ForeignToken { token }) };
            assert_eq!(outputs(&mut coordinator), [refused]);
        }
    }
}

#[test]
fn a_plan_is_fetched_once_and_before_the_birth() {
    let (mut coordinator, planned) = before_the_plan();
    (0..2).for_each(|_| coordinator.receive(0, 1, Notice::SplitPlanned { epoch: planned.epoch }));
    let fetch = only_call(&mut coordinator);
    answer(&mut coordinator, &fetch, Response::Map(Some(planned)));
    assert_eq!(coordinator.map().planned(), Some(CHILD));
    coordinator.receive(0, 1, Notice::Leader { group: CHILD, term: 2, leader: Some(1) });
    assert_eq!(coordinator.map().layout, 2);
}

#[test]
fn a_lost_request_for_the_map_is_repeated() {
    let (mut coordinator, planned) = before_the_plan();
    coordinator.receive(0, 1, Notice::SplitPlanned { epoch: planned.epoch });
    let lost = only_call(&mut coordinator);
    while let Some(at) = coordinator.next_tick() {
        coordinator.tick(at);
    }
    assert_eq!(only_call(&mut coordinator), lost);
}

#[test]
fn the_map_of_an_unsafe_recovery_that_has_lost_a_plan_is_taken() {
    let takes_it = |has_heard_of_the_plan| {
        let (mut coordinator, planned) = before_the_plan();
        // An unsafe recovery leaps the epoch.
        let recovered = ClusterMap { epoch: planned.epoch + (1 << 40), ..ClusterMap::clone(coordinator.map()) };
        if has_heard_of_the_plan {
            coordinator.offer_map(0, &planned);
        }
        coordinator.offer_map(0, &recovered);
        coordinator.map().epoch == recovered.epoch
    };
    assert!(takes_it(false));
    assert!(takes_it(true), "it keeps the map that was given up");
}

/// An open bug: journal/bugs/recovery-loses-a-split.md.
#[test]
#[should_panic(expected = "it calls a shard that is not born")]
fn a_birth_that_an_unsafe_recovery_has_lost_is_forgotten_although_the_same_split_is_planned_anew() {
    let (mut coordinator, planned) = before_the_plan();
    coordinator.offer_map(0, &ClusterMap { layout: 2, ..planned.clone() });
    let anew = ClusterMap { epoch: planned.epoch + (1 << 40), ..planned };
    answer(&mut coordinator, &Call::new(1, META, Request::Map), Response::Map(Some(anew.clone())));
    assert_eq!(coordinator.map().epoch, anew.epoch);
    assert!(coordinator.map().layout == 1, "it calls a shard that is not born");
}

#[test]
fn after_an_unsafe_recovery_has_lost_a_birth_its_transactions_fail_and_the_next_go_to_the_parent() {
    for is_planned_anew in [false, true] {
        let (mut coordinator, planned) = before_the_plan();
        let mut recovered = ClusterMap { epoch: planned.epoch + (1 << 40), ..ClusterMap::clone(coordinator.map()) };
        if is_planned_anew {
            recovered.plan_split(0, 0..20);
        }
        coordinator.offer_map(0, &ClusterMap { layout: 2, ..planned });
        let key = (0..).map(|it| Key::from(format!("{it}"))).find(|key| slot(key) < 10).unwrap();
        let all = Ranges(vec![(Key::new(), None)]);
        let mut feed = Feed::new(coordinator.map(), all, (0, 1), Cursor::after(1, Timestamp(1))).unwrap();
        let read = |coordinator: &mut Coordinator| {
            let handle = coordinator.begin(Options::default()).unwrap();
            coordinator.submit(0, handle, Op::Get(vec![key.clone()]));
            let call = only_call(coordinator);
            (call.group, call.layout)
        };
        assert_eq!(read(&mut coordinator), (CHILD, 2));

        let fetch = Call::new(1, META, Request::Map);
        answer(&mut coordinator, &fetch, Response::Map(Some(recovered.clone())));
        assert!(matches!(outputs(&mut coordinator)[..], [Output::Done { result: Err(Error::Unavailable(_)), .. }]));
        assert_eq!(**coordinator.map(), recovered);
        assert_eq!(read(&mut coordinator), (0, 1));
        feed.follow(coordinator.map());
        assert_eq!((feed.layout(), Vec::from_iter(feed.calls(0).map(|call| call.shard))), (1, vec![0]));
    }
}
