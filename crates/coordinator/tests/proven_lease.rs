//! A lease is called held only for as long as the shard's answers prove it.

use leasehold_coordinator::*;
use leasehold_proto::*;
use std::sync::Arc;

const SECOND: Micros = 1_000_000;
const NO_RECORD: Verdict = Verdict::RolledBack { reason: AbortReason::NeverOpened, floor: Timestamp::NONE };

/// One transaction that has asked for a lock, and a shard whose answers the test chooses.
struct Rig {
    coordinator: Coordinator,
    handle: Handle,
    now: Micros,
    /// The lock and the heartbeats that have not been answered.
    asked: Vec<(NodeId, Call)>,
}

impl Rig {
    fn new(options: Options) -> Rig {
        Rig::with_replicas(1, options)
    }

    fn with_replicas(replicas: usize, options: Options) -> Rig {
        let nodes = (1..=replicas).map(|node| (format!("n:{node}"), String::new())).collect();
        let map = ClusterMap::new(1, nodes, 1, replicas as _, 60_000).unwrap();
        let mut coordinator = Coordinator::new(Config::new(1), Arc::new(map), 0);
        let handle = coordinator.begin(options).unwrap();
        coordinator.submit(0, handle, Op::Lock { keys: vec![("seat".into(), Expect::Any)], wait: 60 * SECOND });
        let mut rig = Rig { coordinator, handle, now: 0, asked: Vec::new() };
        rig.run_until(0, |_| {});
        rig
    }

    fn holding(options: Options) -> Rig {
        let mut rig = Rig::new(options);
        rig.grant();
        rig
    }

    fn run_until(&mut self, end: Micros, each_step: impl Fn(&mut Rig)) {
        loop {
            self.coordinator.tick(self.now);
            while let Some(output) = self.coordinator.poll() {
                match output {
                    Output::Send { node, call, .. } if matches!(call.request, Request::Probe) => {
                        self.answer(node, &call, Response::Leader { leader: Some(node), epoch: 1 });
                    }
                    Output::Send { node, call, .. } => self.asked.push((node, call)),
                    _ => {}
                }
            }
            each_step(self);
            if self.now >= end {
                return;
            }
            self.now += 10_000;
        }
    }

    fn answer(&mut self, node: NodeId, &Call { id, group, .. }: &Call, response: Response) {
        let ways = (!matches!(response, Response::Leader { .. })).then(|| Ways::straight_to(node));
        let reply = Reply {
            id,
            group,
            term: 1,
            clock: 1 + self.now / 1000,
            issued: Issued::default(),
            recoveries: Default::default(),
            ways,
            response,
        };
        self.coordinator.receive(self.now, node, Notice::Reply(reply));
    }

    fn take(&mut self, wanted: impl Fn(&Request) -> bool) -> Vec<(NodeId, Call)> {
        self.asked.extract_if(.., |(_, call)| wanted(&call.request)).collect()
    }

    fn grant(&mut self) {
        let (node, call) = self.take(|request| matches!(request, Request::Lock(_))).pop().unwrap();
        let (rows, none) = (vec![GrantedRow { index: 0, value: Found::Absent }], Timestamp::NONE);
        let granted =
            Granted { start_ts: Timestamp(1 << 20), rows, fresh: none, floor: none, waited: false, wanted: false };
        self.answer(node, &call, Response::Granted(granted));
        assert_eq!(self.lease(), Lease::Held);
    }

    fn answer_heartbeats(&mut self, verdict: Option<Verdict>) {
        for (node, call) in self.take(|request| matches!(request, Request::Heartbeat(_))) {
            let Request::Heartbeat(beat) = &call.request else { unreachable!() };
            let ended = beat.listed().filter_map(|(_, txn)| Some((txn, verdict?))).collect();
            self.answer(node, &call, Response::Renewed { ended });
        }
    }

    fn renew(&mut self) {
        self.answer_heartbeats(None);
    }

    fn lease(&self) -> Lease {
        self.coordinator.status(self.now, self.handle).unwrap().lease
    }
}

#[test]
fn a_record_that_is_gone_is_lost_for_good() {
    let mut rig = Rig::holding(Options::default());
    rig.run_until(2 * SECOND, |rig| rig.answer_heartbeats(Some(NO_RECORD)));
    rig.run_until(4 * SECOND, Rig::renew);
    assert_eq!(rig.lease(), Lease::Lost);
}

#[test]
fn a_heartbeat_that_overtakes_the_opening_neither_ends_nor_renews_the_lease() {
    let mut rig = Rig::new(Options::default());
    rig.run_until(SECOND * 11 / 10, |_| {});
    rig.grant();
    rig.answer_heartbeats(Some(NO_RECORD));
    assert_eq!(rig.lease(), Lease::Held);
    rig.run_until(5 * SECOND, |_| {});
    assert_eq!(rig.lease(), Lease::InDoubt);
    rig.run_until(7 * SECOND, Rig::renew);
    assert_eq!(rig.lease(), Lease::Held);
}

#[test]
fn an_opening_may_have_counted_from_an_interval_before_it_was_sent() {
    let mut rig = Rig::holding(Options::default());
    assert_eq!(rig.coordinator.status(0, rig.handle).unwrap().lease_left, 4 * SECOND);
    rig.run_until(4 * SECOND, |_| {});
    assert_eq!(rig.lease(), Lease::InDoubt);
}

#[test]
fn no_renewal_proves_it_past_max_hold() {
    let mut rig = Rig::holding(Options { max_hold_ms: Some(7_500), ..Options::default() });
    rig.run_until(SECOND * 74 / 10, Rig::renew);
    assert_eq!(rig.lease(), Lease::Held);
    rig.run_until(SECOND * 75 / 10, Rig::renew);
    assert_eq!(rig.lease(), Lease::InDoubt);
}

#[test]
fn a_sign_of_life_counts_once_the_shard_has_answered_it() {
    let mut rig = Rig::holding(Options::default());
    rig.coordinator.vouch(0, rig.handle, 0);
    rig.run_until(SECOND * 35 / 10, Rig::renew);
    rig.coordinator.vouch(rig.now, rig.handle, 0);
    rig.run_until(5 * SECOND, |_| {});
    assert_eq!(rig.lease(), Lease::InDoubt);
}

#[test]
fn every_call_times_out_although_every_tick_is_late() {
    let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 60_000).unwrap();
    let mut coordinator = Coordinator::new(Config::new(1), Arc::new(map), 0);
    for _ in 0..1_000 {
        let handle = coordinator.begin(Options::default()).unwrap();
        coordinator.submit(0, handle, Op::Get(vec!["seat".into()]));
    }
    (1..=7).for_each(|ticks| coordinator.tick(ticks * 2 * SECOND + SECOND));
    let ended = std::iter::from_fn(|| coordinator.poll()).filter(|output| matches!(output, Output::Done { .. }));
    assert_eq!(ended.count(), 1_000);
}

#[test]
fn heartbeats_are_pressed_only_while_an_unanswered_lease_runs_out() {
    for (lease_ms, interval) in [(2_000, SECOND * 4 / 10), (5_000, SECOND), (30_000, SECOND)] {
        let (mut rig, lease) = (Rig::holding(Options { lease_ms, ..Options::default() }), lease_ms as Micros * 1_000);
        rig.run_until(2 * lease, |rig| {
            rig.renew();
            assert_eq!(rig.coordinator.pressed_for(), 0);
        });
        rig.run_until(3 * lease - 2 * interval, |_| {});
        rig.run_until(3 * lease, |rig| assert!(rig.coordinator.pressed_for() > 0));
        rig.run_until(3 * lease + 3 * interval, |_| {});
        rig.run_until(5 * lease, |rig| assert_eq!(rig.coordinator.pressed_for(), 0));
    }
}

#[test]
fn a_hung_applications_lease_counts_from_at_most_300_ms_after_its_last_sign_of_life() {
    for hangs_at in (2 * SECOND..3 * SECOND).step_by(10_000) {
        let mut rig = Rig::holding(Options::default());
        rig.run_until(hangs_at, |rig| rig.renew());
        rig.coordinator.set_runtime(rig.now, RuntimeId::CONNECTING, RuntimeState::Hangs);
        rig.run_until(10 * SECOND, |rig| {
            for (_, call) in &rig.asked {
                let Request::Heartbeat(beat) = &call.request else { continue };
                let counts_from = beat.listed().map(|(cap, _)| cap.min(rig.now / 1_000)).max().unwrap();
                assert!(counts_from <= hangs_at / 1_000 + 300, "hung at {hangs_at}, renewed from {counts_from}");
            }
            rig.renew();
        });
    }
}

#[test]
fn a_long_leases_opening_may_have_counted_from_a_fifth_of_it_before_it_was_sent() {
    let rig = Rig::holding(Options { lease_ms: 30_000, ..Options::default() });
    assert_eq!(rig.coordinator.status(0, rig.handle).unwrap().lease_left, 24 * SECOND);
}

#[test]
fn slow_answers_prove_a_lease_for_no_longer_than_the_shard_counts_it() {
    let mut rig = Rig::holding(Options { lease_ms: 30_000, ..Options::default() });
    // By the latest reading that has been echoed, on the shard's clock.
    let mut ends_at = 30 * SECOND;
    for _ in 0..30 {
        let asked = rig.take(|request| matches!(request, Request::Heartbeat(_)));
        rig.run_until(rig.now + 3 * SECOND, |_| {});
        for (node, call) in asked {
            let Request::Heartbeat(beat) = &call.request else { unreachable!() };
            ends_at = ends_at.max(beat.reading * 1_000 + 31 * SECOND);
            rig.answer(node, &call, Response::Renewed { ended: Vec::new() });
        }
        let status = rig.coordinator.status(rig.now, rig.handle).unwrap();
        assert_eq!(status.lease, Lease::Held);
        assert!(rig.now + status.lease_left <= ends_at);
    }
}

/// When a lease of 5 s ends whose owner gives signs of life at the times that `is_alive`, and whose shard stands still from
/// `stops_at` until it reads what has waited for it.
fn end_after_standstill(is_alive: impl Fn(Micros) -> bool, stops_at: Micros, wakes_at: Micros) -> Micros {
    let (mut rig, ends_at) = (Rig::holding(Options::default()), std::cell::Cell::new(5_001));
    rig.coordinator.vouch(0, rig.handle, 0);
    rig.run_until(wakes_at, |rig| {
        if is_alive(rig.now) {
            rig.coordinator.vouch(rig.now, rig.handle, 0);
        }
        if (stops_at..wakes_at).contains(&rig.now) {
            return;
        }
        for (node, call) in rig.take(|request| matches!(request, Request::Heartbeat(_))) {
            let (Request::Heartbeat(beat), arrived) = (&call.request, 1 + rig.now / 1_000) else { unreachable!() };
            let renew =
                |since, from: LeaseTime| ends_at.update(|end| if since <= end { end.max(from + 5_000) } else { end });
            beat.noted().for_each(|(noted, _)| renew(noted.since, noted.from.min(arrived)));
            beat.listed()
                .for_each(|(cap, _)| renew(arrived, limits::counts_from(5_000, beat.reading, arrived).min(cap)));
            if rig.now < wakes_at {
                rig.answer(node, &call, Response::Renewed { ended: Vec::new() });
            }
        }
    });
    ends_at.get() * 1_000
}

#[test]
fn a_lease_that_is_run_for_another_outlasts_a_standstill_of_all_but_one_interval() {
    for phase in (0..SECOND).step_by(100_000) {
        for stops_at in (4 * SECOND..5 * SECOND).step_by(100_000) {
            let wakes_at = stops_at + SECOND * 39 / 10;
            assert!(
                end_after_standstill(|now| now % SECOND == phase, stops_at, wakes_at) > wakes_at,
                "{phase} {stops_at}"
            );
        }
    }
}

#[test]
fn later_signs_of_life_add_to_a_noted_heartbeat_only_up_to_a_silence() {
    let proven = |is_alive: fn(Micros) -> bool| {
        let mut rig = Rig::holding(Options::default());
        rig.run_until(8 * SECOND, |rig| {
            if rig.now % SECOND == SECOND / 10 && is_alive(rig.now / SECOND) {
                rig.coordinator.vouch(rig.now, rig.handle, 0);
            }
            if rig.now < SECOND * 45 / 10 {
                let beats = rig.take(|request| matches!(request, Request::Heartbeat(_)));
                beats.iter().for_each(|(node, call)| rig.answer(*node, call, Response::Noted));
            }
        });
        let proofs = rig.asked.iter().filter_map(|(_, call)| match &call.request {
            Request::Heartbeat(beat) => beat.noted().map(|(noted, _)| noted.from).max(),
            _ => None,
        });
        proofs.max().unwrap()
    };
    assert!((3_500..=4_500).contains(&proven(|_| true)));
    assert_eq!(proven(|second| second <= 3), 3_150);
    assert_eq!(proven(|second| second <= 3 || second >= 6), 3_150);
}

#[test]
fn a_replica_that_is_down_is_soon_sent_the_heartbeat_again_and_the_silent_ones_are_not() {
    let mut rig = Rig::with_replicas(3, Options::default());
    rig.grant();
    rig.run_until(SECOND * 32 / 10, |_| {});
    for _ in 0..3 {
        rig.asked.clear();
        rig.coordinator.disconnected(rig.now, 2, wire::Lane::Pulse);
        rig.run_until(rig.now + SECOND / 10, |_| {});
        let beats = rig.take(|request| matches!(request, Request::Heartbeat(_)));
        assert_eq!(Vec::from_iter(beats.iter().map(|(node, _)| *node)), [2]);
    }
}

#[test]
fn a_sign_of_life_after_a_silence_adds_nothing_to_the_heartbeats_before_it() {
    let (last_sign, wakes_at) = (SECOND * 21 / 10, 8 * SECOND);
    for back_at in [SECOND * 72 / 10, Micros::MAX] {
        let is_alive = |now| now % 100_000 == 0 && (now <= last_sign || now >= back_at);
        assert!(end_after_standstill(is_alive, SECOND * 65 / 10, wakes_at) <= last_sign + 5 * SECOND + 50_000);
    }
}

#[test]
fn a_commit_that_is_under_way_says_why_its_client_is_shut_out() {
    let Rig { mut coordinator, handle, now, .. } = Rig::holding(Options::default());
    coordinator.write(handle, "seat".into(), Some("ann".into())).unwrap();
    coordinator.submit(now, handle, Op::Commit { wait: 0 });
    coordinator.set_shut_out(now, Some(Error::Incompatible("it needs format 7".into())));
    let failure = |output| if let Output::Done { result, .. } = output { result.err() } else { None };
    let error = std::iter::from_fn(|| coordinator.poll()).find_map(failure).unwrap();
    assert!(error.to_string().contains("format 7"), "the cause is hidden: {error}");
}

#[test]
fn a_commit_says_why_its_client_is_shut_out() {
    let Rig { mut coordinator, handle, now, .. } = Rig::holding(Options::default());
    let cause = Error::Incompatible("it needs format 7".into());
    coordinator.write(handle, "seat".into(), Some("ann".into())).unwrap();
    coordinator.set_shut_out(now, Some(cause.clone()));
    let other = coordinator.begin(Options::default()).unwrap();
    let [of_read, of_commit] = [(other, Op::StartTs), (handle, Op::Commit { wait: 0 })].map(|(handle, op)| {
        coordinator.submit(now, handle, op);
        let failure = |output| if let Output::Done { result, .. } = output { result.err() } else { None };
        std::iter::from_fn(|| coordinator.poll()).find_map(failure).unwrap()
    });
    assert_eq!(of_read, cause);
    assert_eq!((of_commit, coordinator.commit_error(handle)), (cause, None));
}

/// The simulator does so to aim a fault at a step.
#[test]
fn freezing_a_transaction_for_no_time_loses_none_of_its_noted_heartbeats() {
    let last_heartbeat = |freezes| {
        let mut rig = Rig::holding(Options::default());
        rig.run_until(SECOND * 65 / 10, |rig| {
            let beats = rig.take(|request| matches!(request, Request::Heartbeat(_)));
            beats.iter().for_each(|(node, call)| rig.answer(*node, call, Response::Noted));
        });
        if freezes {
            rig.coordinator.freeze(rig.handle);
            rig.coordinator.thaw(rig.now, rig.handle);
        }
        rig.run_until(8 * SECOND, |_| {});
        let (_, call) = rig.take(|request| matches!(request, Request::Heartbeat(_))).pop().unwrap();
        if let Request::Heartbeat(beat) = call.request { beat.noted } else { unreachable!() }
    };
    assert_eq!(last_heartbeat(false).len(), 1);
    assert_eq!(last_heartbeat(true), last_heartbeat(false));
}
