use super::*;

const SHARD: GroupId = 0;

/// A router for one shard on three nodes, with `calls` open calls to it.
fn router(calls: usize) -> Router {
    let nodes = (1..=3).map(|node| (format!("n{node}:1"), String::new())).collect();
    let mut router = Router::new(Arc::new(ClusterMap::new(1, nodes, 1, 3, 60_000).unwrap()), 0, 10_000 * MS);
    for _ in 0..calls {
        router.open(Owner::Txn(Handle(1)), Target::Leader(SHARD), Request::Probe);
    }
    router
}

/// Lets time pass, while every node answers every call within a millisecond, or never.
fn run(router: &mut Router, millis: u64, answer: impl Fn(NodeId) -> Option<Response>) {
    for _ in 0..millis {
        router.now += MS;
        for output in std::mem::take(&mut router.outputs) {
            let Output::Send { node, call, .. } = output else { unreachable!() };
            if let Some(response) = answer(node) {
                router.heard(node);
                router.reply(node, &Reply { id: call.id, group: call.group, term: 2, clock: 0, response });
            }
        }
        router.tick();
        assert!(router.outputs.len() < 100, "a storm");
    }
}

#[test]
fn a_leader_that_does_not_serve_yet_causes_no_storm() {
    let mut router = router(5);
    run(&mut router, 1_000, |_| Some(Response::Leader { leader: Some(1), epoch: 1 }));
    assert!((50..200).contains(&router.stats.messages), "{:?}", router.stats);
}

#[test]
fn nodes_that_name_each_other_cause_no_storm() {
    let mut router = router(5);
    run(&mut router, 1_000, |node| Some(Response::NotLeader { leader: Some(node % 3 + 1), epoch: 1 }));
    assert!((50..400).contains(&router.stats.messages), "{:?}", router.stats);
}

#[test]
fn a_stalled_cluster_is_asked_less_and_less() {
    let mut router = router(1);
    run(&mut router, 3_000, |_| None);
    assert!((10..35).contains(&router.stats.messages), "{:?}", router.stats);
}

#[test]
fn a_silent_leader_is_bypassed_within_a_third_of_a_second() {
    let mut router = router(1);
    run(&mut router, 330, |node| (node != 1).then_some(Response::Leader { leader: Some(1), epoch: 1 }));
    assert!(router.stats.relayed > 0);
}
