//! What a coordinator refuses by itself, against a model of a shard behind a network.

use leasehold_coordinator::*;
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::*;
use std::collections::VecDeque;
use std::sync::Arc;

const MS: Micros = 1_000;

/// What came of the transactions in some time.
#[derive(Debug, Default)]
struct Tally {
    granted: u32,
    /// By the shard or by the coordinator.
    refused: u32,
    refused_by_shard: u32,
}

/// One shard, whose calls and replies pass through one queue. Each transaction locks a row, and ends.
struct Rig {
    coordinator: Coordinator,
    now: Micros,
    /// With the time at which each was sent.
    queue: VecDeque<(Micros, NodeId, Call)>,
    /// Locks that get through in a millisecond.
    capacity: u32,
    round_trip: Micros,
    shed: Shed,
    window: Option<u32>,
    /// Locks are told that they stand in line, and never granted.
    held: bool,
}

impl Rig {
    fn new() -> Rig {
        let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
        let map = Arc::new(ClusterMap::new(1, nodes, 1, 3, 600_000).unwrap());
        let coordinator = Coordinator::new(Config::new(1), map, 0);
        let queue = VecDeque::new();
        let mut rig = Rig {
            coordinator,
            now: 0,
            queue,
            capacity: 8,
            round_trip: 2 * MS,
            shed: Shed::NONE,
            window: None,
            held: false,
        };
        rig.run(100, 1);
        rig
    }

    /// Begins `rate` transactions in each of `ms` milliseconds.
    fn run(&mut self, ms: u32, rate: u32) -> Tally {
        let mut tally = Tally::default();
        for _ in 0..ms {
            self.now += MS;
            for _ in 0..rate {
                let handle = self.coordinator.begin(Options::default()).unwrap();
                let keys = vec![(handle.0.to_string().into(), Expect::Any)];
                self.coordinator.submit(self.now, handle, Op::Lock { keys, wait: 60_000 * MS });
            }
            self.answer(&mut tally);
            self.coordinator.tick(self.now);
            while let Some(output) = self.coordinator.poll() {
                match output {
                    Output::Send { node, call, .. } => self.queue.push_back((self.now, node, call)),
                    Output::Done { handle, result } => {
                        tally.granted += u32::from(result.is_ok());
                        tally.refused += u32::from(matches!(result, Err(Error::Overloaded { .. })));
                        self.coordinator.end(self.now, handle);
                    }
                    Output::Stopped { .. } | Output::InLine(..) | Output::FeedNews => unreachable!(),
                }
            }
        }
        tally
    }

    fn answer(&mut self, tally: &mut Tally) {
        let (leader, start_ts, mut room) = (self.coordinator.map().replicas(0)[0], Timestamp(1 << 20), self.capacity);
        while let Some((_, node, Call { id, group, request, .. })) =
            self.queue.pop_front_if(|(sent, ..)| room > 0 && *sent + self.round_trip <= self.now)
        {
            room -= u32::from(matches!(request, Request::Lock(_)));
            let response = match request {
                Request::Probe => Response::Leader { leader: Some(leader), epoch: 1 },
                Request::Check { .. } if self.held => {
                    Response::Missing { calls: Vec::new(), in_line: Vec::new(), epoch: 1 }
                }
                Request::Check { calls } => Response::Missing { calls, in_line: Vec::new(), epoch: 1 },
                Request::Heartbeat(_) => Response::Renewed { ended: Vec::new() },
                Request::Lock(lock) if self.shed.refuses(Priority::of(lock.txn.id)) => Response::Overloaded,
                Request::Lock(_) if self.held => {
                    Response::Queued { start_ts, behind: 0, holder: None, place: Place::default() }
                }
                Request::Lock(_) => {
                    let rows = vec![GrantedRow { index: 0, value: Found::Absent }];
                    Response::Granted(Granted {
                        start_ts,
                        rows,
                        fresh: Timestamp::NONE,
                        floor: Timestamp::NONE,
                        waited: false,
                        wanted: false,
                    })
                }
                _ => Response::Done,
            };
            tally.refused_by_shard += u32::from(response == Response::Overloaded);
            let is_local = matches!(response, Response::Leader { .. } | Response::Noted);
            let ways = (!is_local).then(|| Ways { shed: self.shed, window: self.window, ..Ways::straight_to(leader) });
            let reply = Reply {
                id,
                group,
                term: 1,
                clock: 1 + self.now / MS,
                issued: Issued::default(),
                recoveries: Default::default(),
                ways,
                response,
            };
            self.coordinator.receive(self.now, node, Notice::Reply(reply));
        }
    }

    fn oldest_ms(&self) -> Micros {
        self.queue.front().map_or(0, |(sent, ..)| (self.now - sent) / MS)
    }
}

#[test]
fn a_shards_refusals_spare_it_most_others_and_are_soon_forgotten() {
    let mut rig = Rig::new();
    rig.shed = Shed::of(0.75);
    let tally = rig.run(2_000, 4);
    assert!(tally.granted.abs_diff(2_000) < 20 && tally.refused > 5_900 && tally.refused_by_shard < 300, "{tally:?}");
    rig.shed = Shed::NONE;
    rig.run(1_000, 4);
    assert_eq!(rig.run(1_000, 4).refused, 0);
}

#[test]
fn a_saturated_network_is_kept_full_with_a_short_queue() {
    for rate in [3, 8, 20] {
        let mut rig = Rig::new();
        rig.capacity = 2;
        rig.run(12_000, rate);
        for _ in 0..10 {
            let tally = rig.run(1_000, rate);
            assert!(tally.granted > 1_600 && rig.oldest_ms() < 400, "{rate}: {tally:?}, {} ms", rig.oldest_ms());
        }
        rig.run(5_000, 1);
        assert_eq!(rig.run(1_000, 1).refused, 0);
    }
}

#[test]
fn a_growing_queue_is_throttled_before_its_calls_wait_for_long() {
    for rate in [3, 8, 20] {
        let mut rig = Rig::new();
        rig.capacity = 2;
        let refused = (0..4_000).any(|_| rig.run(1, rate).refused > 0);
        assert!(refused && rig.oldest_ms() < 1_300, "{rate}: {} ms", rig.oldest_ms());
    }
}

#[test]
fn a_stall_is_not_overload() {
    for (round_trip_ms, stall_ms) in [(2, 400), (2, 3_000), (200, 400), (200, 3_000)] {
        let mut rig = Rig::new();
        rig.round_trip = round_trip_ms * MS;
        let before = rig.run(5_000, 1);
        rig.capacity = 0;
        let during = rig.run(stall_ms, 1);
        rig.capacity = 100;
        let refused = [before, during, rig.run(3_000, 1)].map(|tally| tally.refused);
        assert_eq!(refused, [0; 3], "{stall_ms} ms at a round trip of {round_trip_ms}");
    }
}

#[test]
fn waiting_in_line_is_not_overload() {
    let mut rig = Rig::new();
    rig.held = true;
    let waiting = rig.run(3_000, 1);
    rig.held = false;
    let granted = rig.run(3_000, 1);
    assert!(waiting.refused + granted.refused == 0 && granted.granted > 5_900, "{waiting:?}, {granted:?}");
}

#[test]
fn a_machine_that_loses_most_of_its_time_in_bursts_is_not_overloaded() {
    for (starved_ms, capacity) in [(100, 0), (400, 1), (900, 1), (1_500, 2)] {
        let mut rig = Rig::new();
        for _ in 0..8 {
            rig.capacity = capacity;
            let starved = rig.run(starved_ms, 4);
            rig.capacity = 8;
            assert_eq!(starved.refused + rig.run(starved_ms + 100, 4).refused, 0, "{starved_ms} ms at {capacity}");
        }
    }
}

#[test]
fn a_fixed_number_of_tasks_is_never_refused() {
    let mut rig = Rig::new();
    let mut ended = rig.run(1, 5_000).granted;
    for ms in 0..20_000 {
        rig.capacity = 8 - (ms / 500).min(7);
        let tally = rig.run(1, ended);
        assert_eq!(tally.refused, 0, "after {ms} ms");
        ended = tally.granted;
    }
    assert!(rig.oldest_ms() > 2_000);
}

#[test]
fn a_delay_that_refusing_does_not_shorten_is_put_up_with() {
    let mut rig = Rig::new();
    let slowing = (1..=80).map(|step| {
        rig.round_trip = step * 20 * MS;
        rig.run(50, 1).refused
    });
    assert!(slowing.sum::<u32>() > 0);
    rig.run(15_000, 1);
    assert_eq!(rig.run(10_000, 1).refused, 0);
}

#[test]
fn a_leaders_window_holds_back_reads_but_not_the_feed() {
    let ranges = Ranges(vec![(Key::new(), None)]);
    let list = ListWrites { txns: Vec::new(), ranges, page: 1, resume: None, prefetched: None };
    for (request, sent) in [(Request::ListWrites(list), 3), (Request::Timestamp, 1)] {
        let mut rig = Rig::new();
        rig.window = Some(CALL_BYTES);
        rig.run(10, 1);
        rig.run(100, 0);
        for _ in 0..3 {
            let handle = rig.coordinator.begin(Options::default()).unwrap();
            rig.coordinator.submit(rig.now, handle, Op::Raw { group: 0, layout: 0, request: request.clone() });
        }
        let outputs = std::iter::from_fn(|| rig.coordinator.poll());
        assert_eq!(
            outputs.filter(|it| matches!(it, Output::Send { call, .. } if call.request == request)).count(),
            sent
        );
    }
}

/// The leader grants a window, and is slow for half of each second.
fn run_on_a_busy_machine(rig: &mut Rig, seconds: u32, rate: u32) -> Vec<u32> {
    rig.window = Some(20 * CALL_BYTES);
    let mut half_a_second = |capacity| {
        rig.capacity = capacity;
        rig.run(500, rate).refused
    };
    (0..seconds).map(|_| half_a_second(1) + half_a_second(8)).collect()
}

#[test]
fn a_load_that_only_waited_before_a_burst_only_waits_after_it() {
    for last_ms in [0, 20, 40, 60, 80] {
        let mut rig = Rig::new();
        assert_eq!(run_on_a_busy_machine(&mut rig, 5, 2), [0; 5]);
        assert!(run_on_a_busy_machine(&mut rig, 6, 12)[5] > 5_000);
        rig.run(last_ms, 12);
        assert_eq!(run_on_a_busy_machine(&mut rig, 10, 2)[1..], [0; 9], "{last_ms}");
    }
}

#[test]
fn a_pause_in_a_burst_does_not_let_its_queue_grow_again() {
    let mut rig = Rig::new();
    run_on_a_busy_machine(&mut rig, 6, 12);
    run_on_a_busy_machine(&mut rig, 1, 0);
    assert!(run_on_a_busy_machine(&mut rig, 1, 12)[0] > 4_000);
}

#[test]
fn nothing_is_refused_after_a_mild_burst() {
    let mut rig = Rig::new();
    assert_eq!(run_on_a_busy_machine(&mut rig, 3, 2), [0; 3]);
    assert!(run_on_a_busy_machine(&mut rig, 30, 5)[29] > 0);
    assert_eq!(run_on_a_busy_machine(&mut rig, 10, 2)[5..], [0; 5], "the gate stays cut");
}

#[test]
fn a_network_that_has_drained_after_a_burst_is_soon_used_in_full() {
    let mut rig = Rig::new();
    // What was admitted earlier takes most of it.
    rig.capacity = 1;
    rig.run(25_000, 12);
    rig.capacity = 8;
    rig.run(1_000, 3);
    assert_eq!(rig.run(3_000, 3).refused, 0);
}
