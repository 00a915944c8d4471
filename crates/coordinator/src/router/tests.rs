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
                router.reply(
                    node,
                    &Reply { id: call.id, group: call.group, term: 2, clock: 0, issued: Issued::default(), response },
                );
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

/// Prewrites at this pace that take this long, and then a verdict. Gives the router, with what that sent.
fn told_after_prewrites(pace: Micros, took: Micros) -> Router {
    let mut router = router(0);
    for _ in 0..60 {
        let id = router.open(Owner::Txn(Handle(1)), Target::Leader(SHARD), Request::Probe);
        router.now += took;
        let response = Response::Prewritten { min_commit: Timestamp::NONE };
        router.reply(1, &Reply { id, group: SHARD, term: 0, clock: 0, issued: Issued::default(), response });
        router.now += pace - took;
        router.tick();
    }
    router.outputs.clear();
    let (txn, verdict) = (TxnId { coordinator: 0, number: 1 }, Verdict::Committed(Timestamp::NONE));
    router.tell_soon(SHARD, Request::Resolve { txn, verdict, carried: None });
    router
}

fn verdict_is_first(router: &Router) -> bool {
    matches!(router.outputs.front(), Some(Output::Send { call: Call { request: Request::Resolve { .. }, .. }, .. }))
}

#[test]
fn a_verdict_waits_only_on_a_slow_network_or_a_busy_connection_until_a_call_a_waiter_or_a_tenth_of_a_second() {
    assert!(verdict_is_first(&told_after_prewrites(20 * MS, MS)));
    let busy = told_after_prewrites(MS, MS / 2);
    assert!(busy.outputs.is_empty() && busy.next_tick() < Some(busy.now + 4 * MS));
    let releases: [fn(&mut Router); 3] = [
        |router| _ = router.open(Owner::Txn(Handle(1)), Target::Leader(SHARD), Request::Probe),
        |router| router.hurry(SHARD),
        |router| {
            let limit = router.now + 100 * MS;
            while let Some(due) = router.next_tick().filter(|&due| due < limit) {
                router.now = due;
                router.tick();
            }
        },
    ];
    for release in releases {
        let mut router = told_after_prewrites(20 * MS, 8 * MS);
        assert!(router.outputs.is_empty() && router.has_unowned_calls());
        release(&mut router);
        assert!(verdict_is_first(&router) && !router.has_unowned_calls());
    }
}

/// The nodes that are sent `request` in this time, while only node 1 answers, and only probes.
fn asked_for(router: &mut Router, millis: u64, request: &Request, epoch: u64) -> Vec<NodeId> {
    let mut asked = Vec::new();
    for _ in 0..millis {
        router.now += MS;
        for output in std::mem::take(&mut router.outputs) {
            let Output::Send { node, call, .. } = output else { unreachable!() };
            asked.extend((call.request == *request).then_some(node));
            if (node, call.request) == (1, Request::Probe) {
                let response = Response::Leader { leader: None, epoch };
                router.heard(node);
                router.reply(
                    node,
                    &Reply { id: call.id, group: call.group, term: 0, clock: 0, issued: Issued::default(), response },
                );
            }
        }
        router.tick();
    }
    asked
}

#[test]
fn suspects_are_asked_in_turn_however_many_shards_one_of_them_led() {
    let nodes = (1..=3).map(|node| (format!("n{node}:1"), String::new())).collect();
    let mut router = Router::new(Arc::new(ClusterMap::new(1, nodes, 12, 3, 60_000).unwrap()), 0, 10_000 * MS);
    (0..12).for_each(|shard| router.hint(2, shard, 1, Some(2)));
    (1..=3).for_each(|node| router.suspect(node));
    router.open(Owner::Txn(Handle(1)), Target::AnyNode, Request::Timestamp);
    assert!(asked_for(&mut router, 700, &Request::Timestamp, 1).contains(&1));
}

/// Node 1 is cut from its peers. Earlier cuts have left the others suspect, and all four connections to them dead.
#[test]
fn a_timestamp_comes_within_a_second_when_only_suspects_can_give_one() {
    let mut router = router(0);
    let mut dead = vec![(2, Lane::Work), (2, Lane::Pulse), (3, Lane::Work), (3, Lane::Pulse)];
    (2..=3).for_each(|node| router.suspect(node));
    router.open(Owner::Txn(Handle(1)), Target::AnyNode, Request::Timestamp);
    for _ in 0..1_000 {
        router.now += MS;
        for output in std::mem::take(&mut router.outputs) {
            let Output::Send { node, lane, call } = output else { unreachable!() };
            let response = match call.request {
                _ if dead.extract_if(.., |link| *link == (node, lane)).count() > 0 => {
                    router.suspect(node);
                    continue;
                }
                Request::Timestamp if node == 1 => continue,
                Request::Timestamp => Response::Timestamp(Timestamp(1)),
                _ => Response::Leader { leader: None, epoch: 1 },
            };
            router.heard(node);
            router.reply(
                node,
                &Reply { id: call.id, group: call.group, term: 0, clock: 0, issued: Issued::default(), response },
            );
        }
        router.tick();
    }
    assert!(router.calls.is_empty());
}

#[test]
fn a_node_that_gives_no_timestamp_is_not_asked_again_before_the_others() {
    let nodes = (1..=4).map(|node| (format!("n{node}:1"), String::new())).collect();
    let mut router = Router::new(Arc::new(ClusterMap::new(1, nodes, 2, 3, 60_000).unwrap()), 0, 10_000 * MS);
    router.open(Owner::Txn(Handle(1)), Target::AnyNode, Request::Timestamp);
    let mut asked = asked_for(&mut router, 1_500, &Request::Timestamp, 1);
    asked.truncate(4);
    asked.sort_unstable();
    assert_eq!(asked, [1, 2, 3, 4]);
}

#[test]
fn a_long_search_does_not_keep_the_map_from_being_asked_of_a_node_that_has_a_newer_one() {
    let mut router = router(1);
    (2..=3).for_each(|node| router.suspect(node));
    router.lose(SHARD);
    asked_for(&mut router, 3_000, &Request::Map, 1);
    assert!(asked_for(&mut router, 500, &Request::Map, 2).contains(&1));
}

#[test]
fn a_relay_that_has_lost_its_replica_is_given_up() {
    let mut router = router(1);
    router.suspect(1);
    router.hint(2, SHARD, 2, Some(1));
    assert_eq!(router.path(SHARD), Some((2, true)));
    router.hint(2, SHARD, 0, Some(1));
    router.hint(3, SHARD, 2, Some(1));
    assert_eq!(router.path(SHARD), Some((3, true)));
}

/// The relays that are given a call in this time. The leader is silent, and both followers answer probes.
fn relays_used(millis: u64, relayed_answer: Option<Response>) -> Vec<NodeId> {
    let mut router = router(1);
    let mut relays = Vec::new();
    for _ in 0..millis {
        router.now += MS;
        for output in std::mem::take(&mut router.outputs) {
            let Output::Send { node, call, .. } = output else { unreachable!() };
            relays.extend(call.relay.then_some(node));
            let names_leader = Some(Response::Leader { leader: Some(1), epoch: 1 });
            let answer = if call.relay { relayed_answer.clone() } else { names_leader };
            if let Some(response) = answer.filter(|_| node != 1) {
                router.heard(node);
                router.reply(
                    node,
                    &Reply { id: call.id, group: call.group, term: 2, clock: 0, issued: Issued::default(), response },
                );
            }
        }
        router.tick();
    }
    relays
}

#[test]
fn a_relay_that_answers_probes_but_delivers_nothing_is_changed_within_a_second() {
    assert_eq!(relays_used(1_050, None).last(), Some(&3));
    assert!(relays_used(10_000, None).len() < 25, "a storm");
}

#[test]
fn a_relay_through_which_a_waiter_is_answered_is_kept() {
    assert_eq!(relays_used(3_000, Some(Response::Queued { start_ts: Timestamp::NONE })), [2, 2, 2]);
}

#[test]
fn the_node_that_gave_no_timestamp_is_passed_over_even_if_its_route_has_changed() {
    let mut router = router(0);
    router.open(Owner::Txn(Handle(1)), Target::AnyNode, Request::Timestamp);
    router.hint(2, SHARD, 2, Some(2));
    router.hint(1, META, 2, Some(1));
    assert_eq!(asked_for(&mut router, 600, &Request::Timestamp, 1), [1, 2]);
}

#[test]
fn a_third_node_is_asked_for_a_timestamp_as_soon_as_the_second() {
    let mut router = router(0);
    router.open(Owner::Txn(Handle(1)), Target::AnyNode, Request::Timestamp);
    assert_eq!(asked_for(&mut router, 1_100, &Request::Timestamp, 1), [1, 2, 3]);
}

/// Runs a call of a large and a small transaction each 100 ms, while the ways to the nodes in `holes` lose large packets.
/// Gives the longest time that a small one and a large one took, and the node that answered last.
fn through_black_holes(router: &mut Router, millis: u64, holes: &[NodeId]) -> ([Micros; 2], NodeId) {
    let (mut jammed, mut opened, mut longest, mut last) = (BTreeMap::new(), BTreeMap::new(), [0; 2], 0);
    for ms in 0..millis {
        router.now += MS;
        for large in [false, true].into_iter().filter(|_| ms % 100 == 0 && ms + 1_000 < millis) {
            let get = Get { at: Timestamp::NONE, keys: vec![vec![1; if large { 2_000 } else { 1 }].into()] };
            let id = router.open(Owner::Txn(Handle(1)), Target::Leader(SHARD), Request::Get(get));
            opened.insert(id, (usize::from(large), router.now));
        }
        for ((node, lane), _) in jammed.extract_if(.., |_, since| router.now - *since >= 2_000 * MS).collect::<Vec<_>>()
        {
            if lane != Lane::Bulk {
                router.suspect(node);
            }
        }
        for output in std::mem::take(&mut router.outputs) {
            let Output::Send { node, lane, call } = output else { unreachable!() };
            if holes.contains(&node) && postcard::to_stdvec(&call).unwrap().len() > 1_000 {
                jammed.entry((node, lane)).or_insert(router.now);
            }
            let response = match call.request {
                _ if jammed.contains_key(&(node, lane)) => continue,
                Request::Echo(bytes) => Response::Echo(bytes),
                Request::Get(_) if node == 1 || call.relay => Response::Done,
                _ => Response::Leader { leader: Some(1), epoch: 1 },
            };
            router.heard(node);
            let reply =
                Reply { id: call.id, group: call.group, term: 2, clock: 0, issued: Issued::default(), response };
            if router.reply(node, &reply).is_some() {
                opened.remove(&call.id);
                last = node;
            }
        }
        router.tick();
        opened.values().for_each(|&(kind, at)| longest[kind] = longest[kind].max(router.now - at));
    }
    (longest, last)
}

#[test]
fn a_way_that_loses_only_large_packets_is_left_within_a_second_and_taken_again_once_it_works() {
    let mut router = router(0);
    let (longest, via) = through_black_holes(&mut router, 3_000, &[1]);
    assert!(longest.iter().all(|&took| took < 1_000 * MS) && via != 1, "{longest:?} through {via}");
    let (longest, via) = through_black_holes(&mut router, 20_000, &[1]);
    assert!(longest.iter().all(|&took| took < 10 * MS) && via != 1, "{longest:?} through {via}");
    assert_eq!(through_black_holes(&mut router, 3_000, &[]).1, 1);
}

#[test]
fn a_relay_that_loses_large_packets_too_is_left_as_well() {
    for holes in [[1, 2], [1, 3]] {
        let mut router = router(0);
        let (longest, via) = through_black_holes(&mut router, 10_000, &holes);
        assert!(longest.iter().all(|&took| took < 1_500 * MS) && !holes.contains(&via), "{longest:?} through {via}");
    }
}

#[test]
fn with_no_better_way_there_is_no_storm() {
    let mut router = router(0);
    through_black_holes(&mut router, 5_000, &[1, 2, 3]);
    assert!(router.stats.messages < 700, "{:?}", router.stats);
}

#[test]
fn a_verdict_is_not_sent_for_a_call_to_another_reactor() {
    let mut router = told_after_prewrites(MS, MS / 2);
    router.set_reactors(1, 2);
    router.pick_up(1, SHARD + 1);
    assert!(router.outputs.is_empty());
    router.pick_up(1, SHARD + 2);
    assert!(verdict_is_first(&router));
}
