use super::*;

const SHARD: GroupId = 0;

/// A router for one shard on three nodes, of which the first leads, and a model of them that answers in a millisecond.
struct Rig {
    router: Router,
    leader: NodeId,
    term: u64,
    followers: [(NodeId, u8); 2],
    window: Option<u32>,
    epoch: u64,
    /// Nodes that answer nothing, and followers that answer for themselves but pass nothing on.
    silent: Vec<NodeId>,
    deaf_relays: Vec<NodeId>,
    /// The ways that lose large packets, and since when each has been jammed by one.
    black_holes: Vec<NodeId>,
    jammed: BTreeMap<NodeId, Micros>,
    /// The leader takes calls, and keeps them here unanswered.
    parked: Option<Vec<u64>>,
    /// Overrides what a node says.
    says: fn(NodeId, &Request) -> Option<Option<Response>>,
    /// All that has been sent, but for the router's own questions.
    sent: Vec<(NodeId, Request)>,
    answered_by: NodeId,
}

fn get(bytes: usize) -> Request {
    Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![1; bytes].into()] })
}

fn router(nodes: u64, shards: u32) -> Router {
    let nodes = (1..=nodes).map(|node| (format!("n{node}:1"), String::new())).collect();
    Router::new(Arc::new(ClusterMap::new(1, nodes, shards, 3, 60_000).unwrap()), 0, 10_000 * MS)
}

#[test]
fn timestamps_follow_the_leaders_to_a_better_zone() {
    let nodes = (1..=3).map(|node| (format!("n{node}:1"), format!("z{node}"))).collect();
    let map = ClusterMap::new(1, nodes, 1, 3, 60_000).unwrap();
    let mut rig = Rig::new(Router::new(Arc::new(map.clone()), 0, 10_000 * MS));
    let asked = |rig: &mut Rig| {
        for request in [get(1), Request::Timestamp] {
            rig.open(request);
            rig.run(200);
        }
        rig.answered_by
    };
    (rig.leader, rig.term) = (2, 3);
    assert_eq!(asked(&mut rig), 1, "with no list, any node will do");
    rig.router.adopt_map(&ClusterMap { epoch: 2, ..map.led_from(vec!["z2".into()]).unwrap() });
    assert_eq!(asked(&mut rig), 2);
}

/// Nothing else tells one that has no lease to renew, and whose leaders stay where they are.
#[test]
fn a_busy_coordinator_hears_that_an_upgrade_is_finalized() {
    let asks = |format| {
        let map = ClusterMap { format, ..(*router(3, 1).map).clone() };
        let mut rig = Rig::new(Router::new(Arc::new(map), 0, 10_000 * MS));
        let work = |rig: &mut Rig| {
            for _ in 0..500 {
                rig.open(get(1));
                rig.run(5);
            }
        };
        work(&mut rig);
        rig.epoch += 1;
        work(&mut rig);
        rig.sent.iter().any(|(_, request)| *request == Request::Map)
    };
    assert!(asks(format::OLDEST));
    assert!(!asks(format::NEWEST), "a finalized cluster pays for it");
}

impl Rig {
    fn new(router: Router) -> Rig {
        let (followers, silent, deaf_relays, black_holes, jammed, parked, sent, answered_by) = Default::default();
        let (leader, term, epoch, says) = (1, 2, 1, |_, _: &_| None);
        Rig {
            router,
            leader,
            term,
            followers,
            window: None,
            epoch,
            silent,
            deaf_relays,
            black_holes,
            jammed,
            parked,
            says,
            sent,
            answered_by,
        }
    }

    fn with_calls(calls: usize) -> Rig {
        let mut rig = Rig::new(router(3, 1));
        (0..calls).for_each(|_| _ = rig.open(get(1)));
        rig
    }

    fn open(&mut self, request: Request) -> u64 {
        let target = if request == Request::Timestamp { Target::AnyNode } else { Target::Leader(SHARD) };
        self.router.open(Owner::Txn(Handle(1)), target, request)
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.router.now += MS;
            let now = self.router.now;
            for (node, _) in Vec::from_iter(self.jammed.extract_if(.., |_, since| now - *since >= 2_000 * MS)) {
                self.router.disconnected(node, Lane::Work);
            }
            for output in std::mem::take(&mut self.router.outputs) {
                let Output::Send { node, call, .. } = output else { unreachable!() };
                self.deliver(node, call);
            }
            self.router.tick();
            assert!(self.router.outputs.len() < 100, "a storm");
        }
    }

    fn deliver(&mut self, node: NodeId, Call { id, group, relay, request, .. }: Call) {
        if !matches!(request, Request::Probe | Request::Check { .. } | Request::Echo(_)) {
            self.sent.push((node, request.clone()));
        }
        if self.black_holes.contains(&node) && Size::of(&request).bytes > 1_000 {
            self.jammed.entry(node).or_insert(self.router.now);
        }
        let (leader, epoch) = (Some(self.leader), self.epoch);
        let reaches = !self.silent.contains(&self.leader) && !self.deaf_relays.contains(&node);
        let mut ways = None;
        let response = match ((self.says)(node, &request), request) {
            _ if self.silent.contains(&node) || self.jammed.contains_key(&node) => None,
            (Some(said), _) => said,
            (_, Request::Probe) => Some(Response::Leader { leader, epoch }),
            (_, Request::Echo(bytes)) => Some(Response::Echo(bytes)),
            (_, Request::Timestamp) => Some(Response::Timestamp(Timestamp(1))),
            _ if node != self.leader && !relay => Some(Response::NotLeader { leader, epoch }),
            _ if !reaches => None,
            (_, request) => {
                ways = Some(Ways {
                    leader: self.leader,
                    followers: self.followers,
                    window: self.window,
                    ..Ways::default()
                });
                match (request, &mut self.parked) {
                    (Request::Check { mut calls }, parked) => {
                        calls.retain(|id| !parked.iter().flatten().any(|other| other == id));
                        Some(Response::Missing { calls, in_line: Vec::new(), epoch })
                    }
                    (_, Some(parked)) => return parked.push(id),
                    (Request::Reserve { .. }, _) => Some(Response::Reserved),
                    _ => Some(Response::Done),
                }
            }
        };
        let Some(response) = response.filter(|_| id != 0) else { return };
        self.router.heard(node);
        let reply = Reply {
            id,
            group,
            term: self.term,
            clock: 1,
            issued: Issued::default(),
            recoveries: Default::default(),
            ways,
            response,
        };
        if self.router.reply(node, &reply).is_some() {
            self.answered_by = node;
        }
    }

    fn nodes_sent_to(&self) -> Vec<NodeId> {
        self.sent.iter().map(|&(node, _)| node).collect()
    }

    /// Makes a small and a large call each 100 ms, but in the last second. Gives the longest time that one took.
    fn flow(&mut self, millis: u64) -> Micros {
        let (mut opened, mut longest) = (Vec::new(), 0);
        for ms in 0..millis {
            for bytes in [1, 2_000].into_iter().filter(|_| ms % 100 == 0 && ms + 1_000 < millis) {
                opened.push((self.open(get(bytes)), self.router.now));
            }
            self.run(1);
            opened.retain(|(id, _)| self.router.calls.contains_key(id));
            longest = opened.iter().map(|(_, at)| self.router.now - at).fold(longest, Ord::max);
        }
        longest
    }
}

#[test]
fn a_leader_that_does_not_serve_yet_causes_no_storm() {
    let mut rig = Rig::with_calls(5);
    rig.says = |_, _| Some(Some(Response::NotLeader { leader: Some(1), epoch: 1 }));
    rig.run(1_000);
    assert!((10..40).contains(&rig.router.stats.messages), "{:?}", rig.router.stats);
}

#[test]
fn nodes_that_name_each_other_cause_no_storm() {
    let mut rig = Rig::with_calls(5);
    rig.says = |node, _| Some(Some(Response::NotLeader { leader: Some(node % 3 + 1), epoch: 1 }));
    rig.run(1_000);
    assert!((10..40).contains(&rig.router.stats.messages), "{:?}", rig.router.stats);
}

#[test]
fn a_stalled_cluster_gets_no_repeat_and_five_questions_a_second() {
    let mut rig = Rig::with_calls(1);
    rig.silent = vec![1, 2, 3];
    rig.run(3_000);
    assert!((10..=26).contains(&rig.router.stats.messages) && rig.sent.len() == 1, "{:?}", rig.router.stats);
}

#[test]
fn a_leader_that_stands_still_is_waited_for_until_a_follower_names_its_successor() {
    let mut rig = Rig::with_calls(1);
    rig.silent = vec![1];
    rig.run(2_000);
    (rig.leader, rig.term) = (2, 3);
    rig.router.hint(3, SHARD, 3, Some(2));
    rig.run(1);
    assert_eq!((rig.nodes_sent_to(), rig.answered_by), (vec![1, 2], 2));
}

#[test]
fn a_silent_way_to_the_leader_is_bypassed_within_a_third_of_a_second() {
    let mut rig = Rig::with_calls(1);
    rig.says = |node, _| (node == 1).then_some(None);
    rig.run(330);
    assert!(rig.router.stats.relayed > 0 && rig.router.calls.is_empty());
}

#[test]
fn a_call_that_the_leader_has_is_not_repeated_and_one_that_it_lacks_is() {
    let mut rig = Rig::with_calls(3);
    rig.parked = Some(Vec::new());
    rig.run(5_000);
    assert!(rig.sent.len() == 3 && rig.router.stats.probes <= 13, "{:?}", rig.router.stats);
    rig.parked.as_mut().unwrap().pop();
    rig.run(2_000);
    assert_eq!(rig.sent.len(), 4);
}

#[test]
fn a_relay_that_delivers_nothing_is_changed_within_a_second_and_one_that_has_a_waiter_is_kept() {
    let mut rig = Rig::with_calls(1);
    rig.says = |node, _| (node == 1).then_some(None);
    rig.parked = Some(Vec::new());
    rig.run(3_000);
    assert_eq!(rig.nodes_sent_to(), [1, 2]);
    rig.deaf_relays = vec![2];
    rig.run(1_000);
    assert_eq!(rig.nodes_sent_to(), [1, 2, 3]);
    rig.deaf_relays = vec![2, 3];
    rig.run(10_000);
    assert_eq!(rig.sent.len(), 3, "a storm");
}

#[test]
fn a_relay_that_has_lost_its_replica_is_given_up() {
    let mut rig = Rig::with_calls(1);
    rig.says = |node, _| (node == 1).then_some(None);
    rig.parked = Some(Vec::new());
    rig.run(1_000);
    rig.router.hint(2, SHARD, 0, Some(1));
    rig.deaf_relays = vec![2];
    rig.run(150);
    assert_eq!(rig.nodes_sent_to(), [1, 2, 3]);
}

#[test]
fn a_coordinator_goes_where_the_leader_sends_it_and_no_call_overtakes_another() {
    let mut rig = Rig::with_calls(1);
    rig.followers = [(3, ROUTING_BUCKETS), (2, 0)];
    rig.run(1);
    rig.router.tell(SHARD, Request::Activity);
    rig.open(get(2));
    let waiting = Vec::from_iter(&rig.router.outputs);
    assert!(matches!(waiting[..], [Output::Send { node: 1, call: Call { request: Request::Check { .. }, .. }, .. }]));
    rig.run(2);
    assert_eq!(rig.sent, [(1, get(1)), (3, Request::Activity), (3, get(2))]);
    rig.followers = Default::default();
    assert!(rig.flow(2_000) < 10 * MS && rig.answered_by == 1 && rig.router.stats.resends == 0);
}

#[test]
fn a_coordinator_stays_with_its_follower_through_an_election_and_needs_no_search() {
    let mut rig = Rig::with_calls(0);
    rig.followers = [(3, ROUTING_BUCKETS), (2, 0)];
    rig.flow(2_000);
    (rig.silent, rig.sent) = (vec![1], Vec::new());
    rig.open(get(1));
    rig.run(50);
    let probes = rig.router.stats.probes;
    (rig.leader, rig.term) = (2, 3);
    rig.router.hint(3, SHARD, 3, Some(2));
    rig.run(1);
    assert_eq!((rig.nodes_sent_to(), rig.router.calls.len(), rig.router.stats.probes), (vec![3, 3], 0, probes));
}

#[test]
fn a_follower_that_the_coordinator_cannot_reach_costs_it_one_delay() {
    let mut rig = Rig::with_calls(0);
    (rig.followers, rig.silent) = ([(3, ROUTING_BUCKETS), (2, 0)], vec![3]);
    assert!(rig.flow(2_000) < 400 * MS);
    assert!(rig.flow(10_000) < 10 * MS && rig.answered_by == 1);
}

#[test]
fn a_coordinator_that_is_cut_from_its_follower_and_the_leader_is_delayed_once_even_after_a_slow_call() {
    let mut rig = Rig::with_calls(0);
    rig.followers = [(3, ROUTING_BUCKETS), (2, 0)];
    rig.flow(2_000);
    rig.open(get(1));
    rig.router.now += 4_000 * MS;
    rig.run(1);
    rig.says = |node, _| (node != 2).then_some(None);
    assert!(rig.flow(1_500) < 600 * MS && rig.answered_by == 2);
    let repeats = rig.router.stats.resends;
    assert!(rig.flow(5_000) < 10 * MS && rig.router.stats.resends == repeats);
    assert!(rig.sent.iter().skip(1).filter(|(node, _)| *node == 1).count() <= 1);
}

#[test]
fn the_window_of_a_leader_that_is_gone_holds_nobody_back_for_long() {
    let mut rig = Rig::with_calls(1);
    rig.window = Some(CALL_BYTES);
    rig.run(1);
    rig.router.disconnected(1, Lane::Work);
    assert!(rig.router.holds_back(Handle(7), &[SHARD], Micros::MAX));
    rig.run(1_100);
    assert!(rig.router.next_turn().is_some() && matches!(rig.router.turn_of(Handle(7)), Some(Turn::Begins(_))));
}

#[test]
fn calls_past_the_window_wait_here_in_order_and_new_transactions_are_refused_while_they_wait_long() {
    let mut rig = Rig::with_calls(1);
    rig.window = Some(2 * CALL_BYTES + 100);
    rig.run(1);
    (1..=7_100).for_each(|bytes| _ = rig.open(get(bytes % 40)));
    assert!(rig.router.holds_back(Handle(7), &[SHARD], Micros::MAX));
    rig.run(3_000);
    assert_eq!(rig.router.next_turn(), None);
    assert!(rig.sent.len() == 6_001 && rig.router.shed(SHARD) == shed::Shed::NONE);
    rig.run(400);
    assert_eq!(rig.router.shed(SHARD), shed::Shed::ALL);
    rig.window = None;
    let Some(Output::Send { node, call, .. }) = rig.router.outputs.pop_front() else { unreachable!() };
    rig.deliver(node, call);
    assert!(
        rig.router.next_turn() == Some(Handle(7)) && matches!(rig.router.turn_of(Handle(7)), Some(Turn::Begins(_)))
    );
    assert!(rig.router.outputs.len() == 299 && rig.router.shed(SHARD) == shed::Shed::NONE);
    assert!(rig.sent[1..].iter().zip(1..).all(|((_, request), bytes)| *request == get(bytes % 40)));
}

#[test]
fn a_large_call_waits_for_room_and_gives_it_back() {
    let mut rig = Rig::with_calls(0);
    let call = rig.open(get(LARGE_BYTES));
    rig.run(3);
    let sent = Vec::from_iter(rig.sent.into_iter().map(|(_, request)| request));
    assert!(matches!(sent[0], Request::Reserve { .. }));
    assert_eq!(sent[1..], [get(LARGE_BYTES), Request::Unreserve { call }]);
}

#[test]
fn a_way_that_loses_only_large_packets_is_left_within_a_second_and_taken_again_once_it_works() {
    let mut rig = Rig::with_calls(0);
    rig.black_holes = vec![1];
    assert!(rig.flow(3_000) < 1_000 * MS && rig.answered_by != 1);
    assert!(rig.flow(20_000) < 10 * MS && rig.answered_by != 1);
    (rig.black_holes, rig.jammed) = Default::default();
    rig.flow(3_000);
    assert_eq!(rig.answered_by, 1);
}

#[test]
fn a_relay_that_loses_large_packets_too_is_left_as_well() {
    for holes in [[1, 2], [1, 3]] {
        let mut rig = Rig::with_calls(0);
        rig.black_holes = holes.into();
        assert!(rig.flow(10_000) < 1_500 * MS && !holes.contains(&rig.answered_by));
    }
}

#[test]
fn with_no_better_way_there_is_no_storm() {
    let mut rig = Rig::with_calls(0);
    rig.black_holes = vec![1, 2, 3];
    rig.flow(5_000);
    assert!(rig.router.stats.messages < 700, "{:?}", rig.router.stats);
}

#[test]
fn a_timestamp_comes_within_a_second_from_whichever_of_seven_nodes_can_give_one() {
    for able in 1..=7 {
        let mut rig = Rig::new(router(7, 2));
        rig.silent = (1..=7).filter(|&node| node != able).collect();
        (2..=3).for_each(|node| rig.router.disconnected(node, Lane::Work));
        rig.open(Request::Timestamp);
        rig.run(1_000);
        assert_eq!(rig.answered_by, able);
    }
}

#[test]
fn a_long_search_asks_other_nodes_and_takes_the_map_from_one_that_has_a_newer() {
    let mut rig = Rig::new(router(4, 1));
    rig.silent = rig.router.map.replicas(SHARD).into();
    rig.open(get(1));
    rig.run(3_000);
    rig.epoch = 2;
    rig.run(700);
    assert!(rig.sent.contains(&(4, Request::Map)));
}

#[test]
fn the_map_is_asked_for_only_while_the_leader_names_a_follower_that_it_lacks_and_at_most_five_times_a_second() {
    for (follower, expected) in [(0, 0..=0), (3, 0..=0), (4, 1..=5)] {
        let mut rig = Rig::with_calls(0);
        rig.followers = [(2, 0), (follower, 0)];
        rig.flow(2_000);
        let asked = rig.sent.iter().filter(|(_, request)| *request == Request::Map).count();
        assert!(expected.contains(&asked), "{asked} times for {follower}");
    }
}

/// Prewrites at this pace that take this long, and then a verdict. Gives the router, with what that sent.
fn told_after_prewrites(pace: Micros, took: Micros) -> Router {
    let mut router = router(3, 1);
    for _ in 0..60 {
        let id = router.open(Owner::Txn(Handle(1)), Target::Leader(SHARD), Request::Probe);
        router.now += took;
        let response = Response::Prewritten { min_commit: Timestamp::NONE };
        router.reply(
            1,
            &Reply {
                id,
                group: SHARD,
                term: 0,
                clock: 0,
                issued: Issued::default(),
                recoveries: Default::default(),
                ways: None,
                response,
            },
        );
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

#[test]
fn a_verdict_is_not_sent_for_a_call_to_another_reactor() {
    let mut router = told_after_prewrites(MS, MS / 2);
    router.set_reactors(1, 2);
    router.pick_up(1, SHARD + 1);
    assert!(router.outputs.is_empty());
    router.pick_up(1, SHARD + 2);
    assert!(verdict_is_first(&router));
}

#[test]
fn a_reading_goes_back_only_for_a_call_that_was_made_after_it() {
    let mut router = router(3, 1);
    let hear = |router: &mut Router, id, clock| {
        router.now += 1_000 * MS;
        let response = Response::Done;
        router.reply(
            1,
            &Reply {
                id,
                group: SHARD,
                term: 1,
                clock,
                issued: Issued::default(),
                recoveries: Default::default(),
                ways: None,
                response,
            },
        );
        router.reading(SHARD).clock
    };
    let (early, heartbeat) = (router.next_id(), router.next_id());
    assert_eq!(hear(&mut router, heartbeat, 20_000), 20_000);
    assert_eq!(hear(&mut router, early, 5_000), 20_000, "it has waited in a backlog");
    let later = router.next_id();
    assert_eq!(hear(&mut router, later, 6_000), 6_000, "the other was of an abandoned era");
}

#[test]
fn a_new_leader_is_obeyed_at_once_although_the_search_for_it_has_spent_the_budget() {
    let mut rig = Rig::with_calls(1);
    rig.silent = vec![1];
    rig.run(600);
    (rig.leader, rig.term, rig.followers) = (2, 3, [(3, ROUTING_BUCKETS), (1, 0)]);
    rig.router.hint(2, SHARD, 3, Some(2));
    rig.run(5);
    assert_eq!(rig.router.route(SHARD).via, 3);
}

#[test]
fn a_follower_that_was_there_for_the_election_goes_on_relaying() {
    let mut rig = Rig::with_calls(1);
    rig.followers = [(3, ROUTING_BUCKETS), (2, 0)];
    rig.run(5);
    rig.silent = vec![1];
    rig.open(get(1));
    rig.run(300);
    rig.router.hint(3, SHARD, 3, None);
    rig.router.hint(2, SHARD, 3, Some(2));
    assert_eq!(rig.router.route(SHARD).via, 3);
}

/// The first search was just too early, and the next is not due for a while.
#[test]
fn calls_go_on_as_soon_as_a_relay_has_heard_of_the_new_leader_too() {
    let mut rig = Rig::with_calls(1);
    rig.followers = [(3, ROUTING_BUCKETS), (2, 0)];
    rig.run(200);
    rig.open(get(1));
    rig.router.hint(3, SHARD, 2, None);
    rig.router.outputs.clear();
    (rig.leader, rig.term, rig.followers) = (2, 3, [(3, ROUTING_BUCKETS), (1, 0)]);
    rig.router.hint(3, SHARD, 3, None);
    rig.router.hint(2, SHARD, 3, Some(2));
    rig.router.hint(3, SHARD, 3, None);
    rig.router.hint(3, SHARD, 3, Some(2));
    rig.open(get(1));
    rig.run(2);
    assert!(rig.router.calls.is_empty() && rig.answered_by == 3);
}

#[test]
fn a_child_that_its_parents_relay_leads_is_reached_through_its_parents_leader() {
    let mut map = ClusterMap::clone(&router(3, 1).map);
    map.plan_split(SHARD, [0]);
    let mut rig = Rig::new(Router::new(Arc::new(map), 0, 10_000 * MS));
    rig.followers = [(2, ROUTING_BUCKETS), (3, 0)];
    rig.open(get(1));
    rig.run(5);
    assert_eq!(rig.router.route(SHARD).via, 2);

    let child = 1;
    rig.router.raise_layout(child + 1);
    (rig.leader, rig.followers) = (2, Default::default());
    rig.router.hint(2, child, rig.term, Some(2));
    rig.says = |node, _| (node != 1).then_some(None);
    rig.router.open(Owner::Txn(Handle(1)), Target::Leader(child), get(1));
    rig.run(1_000);
    assert!(rig.router.calls.is_empty(), "{:?}", rig.nodes_sent_to());
}

#[test]
fn ticks_pass_over_waiters_who_are_still_checked_and_repeated() {
    let mut rig = Rig::with_calls(0);
    rig.parked = Some(Vec::new());
    let waiters = Vec::from_iter((1..=50).map(|bytes| rig.open(get(bytes))));
    rig.run(1);
    for &id in &waiters {
        let response = Response::Queued { start_ts: Timestamp::NONE, behind: 0, place: Place::default(), holder: None };
        let (ways, issued) = (Some(Ways { leader: 1, ..Ways::default() }), Issued::default());
        rig.router.reply(
            1,
            &Reply {
                id,
                group: SHARD,
                term: rig.term,
                clock: 1,
                issued,
                recoveries: Default::default(),
                ways,
                response,
            },
        );
    }
    let mut repeats_after = |trouble: fn(&mut Rig)| {
        rig.sent.clear();
        trouble(&mut rig);
        rig.run(4_000);
        assert_eq!(rig.router.calls.len(), 0, "each tick looks at these");
        std::mem::take(&mut rig.sent)
    };
    let all_to = |node| Vec::from_iter((1..=50).map(|bytes| (node, get(bytes))));
    assert_eq!(repeats_after(|_| {}), []);
    assert_eq!(repeats_after(|rig| _ = rig.parked.as_mut().unwrap().remove(6)), [(1, get(7))], "a lost grant");
    assert_eq!(repeats_after(|rig| rig.router.disconnected(1, Lane::Work)), all_to(1));
    assert_eq!(repeats_after(|rig| (rig.leader, rig.term) = (2, 3)), all_to(2));
    assert_eq!(repeats_after(|rig| rig.followers = [(3, ROUTING_BUCKETS), (1, 0)]), all_to(3));
    waiters.into_iter().for_each(|id| rig.router.close(id));
    rig.run(100);
    assert_eq!(rig.router.next_tick(), None);
}

#[test]
fn no_answer_counts_from_before_an_unsafe_recovery_that_it_has_seen() {
    let mut rig = Rig::with_calls(1);
    for (term, unanswered) in [(LEAP, 0), (2, 1), (LEAP + 1, 0)] {
        rig.term = term;
        rig.open(get(1));
        rig.run(5_000);
        assert_eq!(rig.router.calls.len(), unanswered, "term {term}");
    }
}

#[test]
fn a_successor_that_is_cut_off_is_gone_round_as_soon_after_a_slow_leader_as_after_a_quick_one() {
    let millis = |round_trip| {
        let mut rig = Rig::with_calls(1);
        rig.run(100);
        (0..50).for_each(|_| rig.router.route(SHARD).timed(round_trip));
        (rig.leader, rig.term) = (2, 3);
        rig.says = |node, _| (node != 3).then_some(None);
        rig.router.hint(3, SHARD, 3, Some(2));
        rig.open(get(1));
        let answered = (0..5_000).position(|_| {
            rig.run(1);
            rig.answered_by == 3
        });
        answered.unwrap()
    };
    assert_eq!(millis(150 * MS), millis(MS));
}

/// Thirty shards each get a call a second and have a lease to renew. Returns the checks and heartbeats of the last ten seconds.
fn upkeep_with_answers_after(round_trip: Micros) -> (u64, u64) {
    let (mut router, mut heartbeats) = (router(30, 30), crate::heartbeats::Heartbeats::new(1));
    for primary in 0..30 {
        let txn = Txn { id: TxnId { coordinator: 1, number: primary.into() }, primary, lease_ms: 5_000 };
        heartbeats.join(router.now, Handle(1), txn, router.now, None);
    }
    let mut on_the_way = VecDeque::new();
    for ms in 0..20_000 {
        router.now += MS;
        if ms == 10_000 {
            router.stats = Stats::default();
        } else if ms % 33 == 0 {
            router.open(Owner::Txn(Handle(1)), Target::Leader(ms / 33 % 30), get(1));
        }
        router.tick();
        heartbeats.tick(&mut router);
        on_the_way.extend(router.outputs.drain(..).map(|output| (router.now + round_trip, output)));
        while let Some((_, Output::Send { node, call, .. })) = on_the_way.pop_front_if(|(at, _)| *at <= router.now) {
            let (leader, epoch) = (router.map.replicas(call.group)[0], router.map.epoch);
            let response = match call.request {
                Request::Check { .. } => Response::Missing { calls: vec![], in_line: vec![], epoch },
                Request::Heartbeat(_) => Response::Renewed { ended: vec![] },
                _ => Response::Done,
            };
            let (issued, recoveries, ways) = (Issued::default(), Default::default(), Some(Ways::straight_to(leader)));
            let reply = Reply { id: call.id, group: call.group, term: 1, clock: 0, issued, recoveries, ways, response };
            router.reply(node, &reply);
            heartbeats.reply(&mut router, node, &reply);
        }
    }
    (router.stats.probes, router.stats.heartbeats)
}

#[test]
fn a_client_whose_every_answer_is_late_sends_no_more_for_that() {
    let [(_, usual), (checks, heartbeats)] = [MS, 3_000 * MS].map(upkeep_with_answers_after);
    assert!(checks < 100 && heartbeats <= usual + 30, "{checks} checks, and {heartbeats} heartbeats for {usual}");
}
