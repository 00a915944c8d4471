//! What a coordinator keeps in memory, and what it sends to a shard that has stood still.

use leasehold_coordinator::*;
use leasehold_proto::limits::*;
use leasehold_proto::*;
use std::sync::Arc;

const SECOND: Micros = 1_000_000;

/// One shard on three nodes, led by the first. Every row has the largest value.
struct Rig {
    coordinator: Coordinator,
    now: Micros,
    value: Value,
    /// The calls that the nodes have not read yet.
    unread: Vec<(NodeId, Call)>,
    /// The lane of each heartbeat sent.
    lanes: Vec<wire::Lane>,
    values_sent: usize,
    done: Option<Result<Answer, Error>>,
}

impl Rig {
    fn new() -> Rig {
        Rig::with(Config::new(1))
    }

    fn with(config: Config) -> Rig {
        let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
        let map = Arc::new(ClusterMap::new(1, nodes, 1, 3, 600_000).unwrap());
        let (coordinator, value) = (Coordinator::new(config, map, 0), vec![0; MAX_VALUE_BYTES].into());
        Rig { coordinator, now: 0, value, unread: Vec::new(), lanes: Vec::new(), values_sent: 0, done: None }
    }

    fn collect(&mut self) {
        while let Some(output) = self.coordinator.poll() {
            match output {
                Output::Send { node, lane, call } => {
                    self.lanes.extend(matches!(call.request, Request::Heartbeat(_)).then_some(lane));
                    self.unread.push((node, call));
                }
                Output::Done { result, .. } => self.done = Some(result),
                Output::Stopped { .. } | Output::InLine(..) | Output::FeedNews => unreachable!(),
            }
        }
    }

    fn wait(&mut self, time: Micros) {
        for _ in 0..time / 10_000 {
            self.now += 10_000;
            self.coordinator.tick(self.now);
            self.collect();
        }
    }

    /// Answers what has been sent so far, followers first.
    fn answer(&mut self) {
        let (leader, at) = (self.coordinator.map().replicas(0)[0], Timestamp(1 << 20));
        let mut calls = std::mem::take(&mut self.unread);
        calls.sort_by_key(|(node, _)| *node == leader);
        for (node, Call { id, group, request, .. }) in calls {
            let response = match request {
                Request::Probe => Response::Leader { leader: Some(leader), epoch: 1 },
                Request::Reserve { .. } => Response::Reserved,
                Request::Check { .. } => Response::Missing { calls: Vec::new(), in_line: Vec::new(), epoch: 1 },
                Request::Heartbeat(_) if node == leader => Response::Renewed { ended: Vec::new() },
                Request::Heartbeat(_) => Response::Noted,
                Request::Lock(lock) => {
                    let rows = (0..lock.keys.len() as u32).map(|index| GrantedRow { index, value: Found::Omitted });
                    Response::Granted(Granted {
                        start_ts: at,
                        rows: rows.collect(),
                        fresh: Timestamp::NONE,
                        floor: Timestamp::NONE,
                        waited: false,
                        wanted: false,
                    })
                }
                Request::Get(_) => {
                    self.values_sent += 1;
                    Response::Values { at, values: vec![Some(self.value.clone())] }
                }
                Request::Commit(_) => Response::Decided(Verdict::Committed(Timestamp(2 << 20))),
                Request::Rollback { .. } => {
                    Response::Decided(Verdict::RolledBack { reason: AbortReason::Requested, floor: at })
                }
                _ => Response::Done,
            };
            let is_local = matches!(response, Response::Leader { .. } | Response::Noted);
            let ways = (!is_local).then(|| Ways::straight_to(leader));
            let reply = Reply {
                id,
                group,
                term: 1,
                clock: 1 + self.now / 1_000,
                issued: Issued::default(),
                recoveries: Default::default(),
                ways,
                response,
            };
            self.coordinator.receive(self.now, node, Notice::Reply(reply));
        }
        self.collect();
    }

    fn begin(&mut self) -> Handle {
        self.coordinator.begin(Options::default()).unwrap()
    }

    fn lock(&mut self, handle: Handle, rows: std::ops::Range<usize>) -> Result<(), Error> {
        let keys = rows.map(|row| (row.to_string().into(), Expect::Any)).collect();
        self.run(handle, Op::Lock { keys, wait: 0 })
    }

    fn run(&mut self, handle: Handle, op: Op) -> Result<(), Error> {
        self.coordinator.submit(self.now, handle, op);
        self.collect();
        loop {
            match self.done.take() {
                Some(result) => return result.map(drop),
                None => self.answer(),
            }
        }
    }

    fn unread_heartbeats(&self) -> Vec<&Heartbeat> {
        let requests = self.unread.iter().map(|(_, call)| &call.request);
        requests.filter_map(|request| if let Request::Heartbeat(beat) = request { Some(beat) } else { None }).collect()
    }
}

const MOST_ROWS: usize = MAX_LOCKED_BYTES / MAX_VALUE_BYTES;

#[test]
fn a_lock_call_for_too_many_bytes_stops_at_the_limit_and_takes_nothing() {
    let mut rig = Rig::new();
    let txn = rig.begin();
    rig.lock(txn, 0..10).unwrap();
    assert!(matches!(rig.lock(txn, 10..50_000), Err(Error::Invalid(why)) if why.contains("locked rows")));
    assert_eq!(rig.values_sent, MOST_ROWS + 1);
    assert!(rig.unread.iter().any(|(_, call)| matches!(call.request, Request::Release(_))));
    rig.lock(txn, 10..MOST_ROWS).unwrap();
}

#[test]
fn a_client_full_of_locked_values_has_room_again_once_a_transaction_ends() {
    let mut rig = Rig::new();
    let full: Vec<_> = (0..MAX_CLIENT_LOCKED_BYTES / MAX_LOCKED_BYTES).map(|_| rig.begin()).collect();
    full.iter().for_each(|&txn| rig.lock(txn, 0..MOST_ROWS).unwrap());
    let late = rig.begin();
    assert_eq!(rig.lock(late, 0..1), Err(Overload::ClientMemory.into()));
    rig.coordinator.end(rig.now, full[0]);
    rig.lock(late, 0..MOST_ROWS).unwrap();
}

#[test]
fn a_transaction_that_has_ended_takes_no_room_although_it_is_not_dropped() {
    let detach = Op::Detach { ttl: SECOND, secret: 1, wait: 0, publish: Default::default() };
    for (end, is_cancelled) in
        [(Op::Commit { wait: 0 }, false), (Op::Commit { wait: 0 }, true), (Op::Rollback, false), (detach, false)]
    {
        let mut rig = Rig::new();
        let full: Vec<_> = (0..MAX_CLIENT_LOCKED_BYTES / MAX_LOCKED_BYTES).map(|_| rig.begin()).collect();
        full.iter().for_each(|&txn| rig.lock(txn, 0..MOST_ROWS).unwrap());
        (0..MOST_ROWS).for_each(|row| rig.coordinator.write(full[0], row.to_string().into(), None).unwrap());
        if is_cancelled {
            rig.coordinator.submit(rig.now, full[0], end);
            rig.coordinator.cancel(rig.now, full[0]);
        } else {
            rig.run(full[0], end).unwrap();
        }
        let [late, later] = [rig.begin(), rig.begin()];
        rig.lock(late, 0..MOST_ROWS).unwrap();
        rig.coordinator.end(rig.now, full[0]);
        assert_eq!(rig.lock(later, 0..1), Err(Overload::ClientMemory.into()), "the room is given back once");
    }
}

#[test]
fn a_transaction_takes_no_room_after_a_refused_write_has_failed_its_commit() {
    let mut rig = Rig::new();
    let full: Vec<_> = (0..MAX_CLIENT_LOCKED_BYTES / MAX_LOCKED_BYTES).map(|_| rig.begin()).collect();
    full.iter().for_each(|&txn| rig.lock(txn, 0..MOST_ROWS).unwrap());
    rig.coordinator.write_or_fail_commit(full[0], vec![0; MAX_KEY_BYTES + 1].into(), None, None);
    rig.run(full[0], Op::Commit { wait: 0 }).unwrap_err();
    let late = rig.begin();
    rig.lock(late, 0..MOST_ROWS).unwrap();
}

#[test]
fn a_transaction_takes_no_room_once_it_has_heard_that_another_has_rolled_it_back() {
    let mut rig = Rig::new();
    let full: Vec<_> = (0..MAX_CLIENT_LOCKED_BYTES / MAX_LOCKED_BYTES).map(|_| rig.begin()).collect();
    full.iter().for_each(|&txn| rig.lock(txn, 0..MOST_ROWS).unwrap());
    rig.coordinator.submit(rig.now, full[0], Op::Lock { keys: vec![("more".into(), Expect::Any)], wait: 0 });
    rig.collect();
    let (node, Call { id, group, .. }) = rig.unread.pop().unwrap();
    let response = Response::Decided(Verdict::RolledBack { reason: AbortReason::Aborted, floor: Timestamp(1) });
    let reply = Reply {
        id,
        group,
        term: 1,
        clock: 1,
        issued: Issued::default(),
        recoveries: Default::default(),
        ways: None,
        response,
    };
    rig.coordinator.receive(rig.now, node, Notice::Reply(reply));
    rig.collect();
    assert_eq!(rig.done.take().unwrap().unwrap_err(), Error::RolledBack(AbortReason::Aborted));
    let late = rig.begin();
    rig.lock(late, 0..MOST_ROWS).unwrap();
}

#[test]
fn the_coordinators_of_one_client_share_its_limit_on_locked_values() {
    let config = Config::new(1);
    let (mut first, mut second) = (Rig::with(config.clone()), Rig::with(Config { id: 2, ..config }));
    let full: Vec<_> = (0..MAX_CLIENT_LOCKED_BYTES / MAX_LOCKED_BYTES).map(|_| first.begin()).collect();
    full.iter().for_each(|&txn| first.lock(txn, 0..MOST_ROWS).unwrap());
    let late = second.begin();
    assert_eq!(second.lock(late, 0..1), Err(Overload::ClientMemory.into()));
    first.coordinator.end(first.now, full[0]);
    second.lock(late, 0..MOST_ROWS).unwrap();
}

#[test]
fn a_shard_that_wakes_finds_only_heartbeats_and_gets_one_more() {
    let mut rig = Rig::new();
    let txn = rig.begin();
    rig.lock(txn, 0..1).unwrap();
    rig.answer();
    rig.wait(3 * SECOND + SECOND / 10);
    assert_eq!((rig.unread.len(), rig.unread_heartbeats().len()), (1 + 3 + 3, 1 + 3 + 3));
    rig.answer();
    assert_eq!((rig.unread.len(), rig.unread_heartbeats()[0].reading), (1, 3_101));
}

#[test]
fn a_lease_for_somebody_else_follows_their_signs_of_life() {
    let mut rig = Rig::new();
    let txn = rig.begin();
    rig.coordinator.vouch(0, txn, 0);
    rig.lock(txn, 0..1).unwrap();
    for _ in 0..4 {
        rig.wait(SECOND);
        let [beat] = rig.unread_heartbeats()[..] else { panic!("one heartbeat an interval") };
        assert_eq!((&beat.numbers[..], &beat.capped[..]), (&[][..], &[(50, vec![1])][..]));
        rig.answer();
    }
    // The next turn would come too late.
    rig.wait(SECOND / 2);
    rig.coordinator.vouch(rig.now, txn, SECOND / 10);
    rig.wait(SECOND / 100);
    assert_eq!(rig.unread_heartbeats()[0].capped, [(4_450, vec![1])]);
}

#[test]
fn a_heartbeat_in_parts_counts_only_once_every_part_is_answered() {
    let mut rig = Rig::new();
    rig.value = Value::new();
    let txns: Vec<_> = (0..MAX_ITEMS * 6 / 5).map(|_| rig.begin()).collect();
    txns.iter().for_each(|&txn| rig.lock(txn, 0..1).unwrap());
    let held = |rig: &Rig| {
        txns.iter().filter(|&&txn| rig.coordinator.status(rig.now, txn).unwrap().lease == Lease::Held).count()
    };
    let mut sent = Vec::new();
    for _ in 0..5 {
        rig.wait(SECOND);
        sent.push(rig.unread_heartbeats().len());
        // The second part is lost, and the first is answered twice.
        let first = rig.unread.iter().find(|(node, _)| *node == rig.coordinator.map().replicas(0)[0]).unwrap();
        rig.unread = vec![first.clone(); 2];
        rig.answer();
    }
    assert_eq!(held(&rig), 0);
    assert_eq!(sent, [2, 6, 6, 6, 6], "the followers are tried too");

    rig.wait(SECOND);
    assert!(rig.unread[0].1.id > rig.unread[1].1.id, "a follower would take the second part for a repeat");
    rig.answer();
    assert_eq!(held(&rig), txns.len());
}

#[test]
fn no_lease_is_opened_for_somebody_who_has_fallen_silent() {
    let mut rig = Rig::new();
    let txn = rig.begin();
    rig.coordinator.vouch(0, txn, 0);
    rig.wait(2 * SECOND);
    rig.coordinator.submit(rig.now, txn, Op::Lock { keys: vec![("seat".into(), Expect::Any)], wait: 0 });
    rig.wait(SECOND);
    assert!(rig.unread.is_empty());

    rig.coordinator.vouch(rig.now, txn, 0);
    rig.collect();
    (0..3).for_each(|_| rig.answer());
    assert!(matches!(rig.done, Some(Ok(_))));
}

#[test]
fn heartbeats_ride_on_calls_until_those_are_stuck() {
    use wire::Lane::{Pulse, Work};
    let mut rig = Rig::new();
    rig.value = Value::new();
    let holder = rig.begin();
    rig.lock(holder, 0..1).unwrap();
    let busy = |rig: &mut Rig, time: Micros| {
        for _ in 0..time / 20_000 {
            rig.wait(20_000);
            let (reader, heartbeats) = (rig.begin(), rig.lanes.len());
            assert!(rig.unread.is_empty() || rig.lanes.last() == Some(&Pulse), "a heartbeat left by itself");
            rig.coordinator.submit(rig.now, reader, Op::Get(vec!["price".into()]));
            rig.collect();
            assert!(rig.unread.len() > rig.lanes.len() - heartbeats);
            rig.answer();
            rig.coordinator.end(rig.now, reader);
        }
    };
    busy(&mut rig, 4 * SECOND - 40_000);
    assert_eq!(std::mem::take(&mut rig.lanes), [Work; 3]);

    rig.wait(SECOND * 6 / 10);
    assert_eq!(std::mem::take(&mut rig.lanes), [Work, Pulse]);
    rig.unread.remove(0);
    rig.answer();
    busy(&mut rig, 3 * SECOND);
    assert_eq!(std::mem::take(&mut rig.lanes), [Pulse; 3]);
    assert_eq!(rig.coordinator.status(rig.now, holder).unwrap().lease, Lease::Held);
}

#[test]
fn a_short_silence_of_the_application_brings_no_more_heartbeats() {
    let heartbeats = |silence: Micros| {
        let mut rig = Rig::new();
        let handle = rig.coordinator.begin(Options::default()).unwrap();
        rig.lock(handle, 0..1).unwrap();
        for step in 0..1_000 {
            match step * 10_000 % silence {
                0 => rig.coordinator.set_runtime(rig.now, RuntimeId::CONNECTING, RuntimeState::Runs),
                10_000 => rig.coordinator.set_runtime(rig.now, RuntimeId::CONNECTING, RuntimeState::Hangs),
                _ => {}
            }
            rig.wait(10_000);
            rig.answer();
        }
        rig.lanes.len()
    };
    assert_eq!(heartbeats(700_000), heartbeats(10_000));
    assert!(heartbeats(2_500_000) > heartbeats(10_000), "a long one must");
}
