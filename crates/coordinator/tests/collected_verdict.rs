//! A coordinator that slept for longer than verdicts are kept, before or after it sent a commit.

use leasehold_coordinator::*;
use leasehold_proto::*;
use std::sync::Arc;

/// What a primary makes up when a stray lock is watched after the real verdict has been collected.
const STAND_IN: Verdict = Verdict::RolledBack { reason: AbortReason::NeverOpened, floor: Timestamp(9 << 20) };

/// Locks one key, writes another, sleeps and commits, against a shard that answers as `late` does once the
/// record is open.
fn commit(sleep: Micros, late: impl Fn(&Request) -> Option<Response>) -> Result<Answer, Error> {
    let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 60_000).unwrap();
    let mut coordinator = Coordinator::new(Config::new(1), Arc::new(map), 0);
    let handle = coordinator.begin(Options::default()).unwrap();
    coordinator.write(handle, "order".into(), Some("ann".into())).unwrap();
    coordinator.submit(0, handle, Op::Lock { keys: vec![("seat".into(), Expect::Any)], wait: 0 });
    let mut now = 0;
    while now < sleep + 20_000_000 {
        now += 10_000;
        coordinator.tick(now);
        while let Some(output) = coordinator.poll() {
            let (node, Call { id, group, request, .. }) = match output {
                Output::Send { node, call, .. } => (node, call),
                Output::Done { result: Ok(Answer::Values(_)), .. } => {
                    now += sleep;
                    coordinator.submit(now, handle, Op::Commit { wait: 5_000_000 });
                    continue;
                }
                Output::Done { result, .. } => return result,
                Output::Stopped { .. } | Output::InLine(..) | Output::FeedNews => unreachable!(),
            };
            let response = match request {
                Request::Probe => Some(Response::Leader { leader: Some(node), epoch: 1 }),
                Request::Check { calls } => Some(Response::Missing { calls, in_line: Vec::new(), epoch: 1 }),
                Request::Lock(Lock { open: Some(_), .. }) => {
                    let rows = vec![GrantedRow { index: 0, value: Found::Absent }];
                    Some(Response::Granted(Granted {
                        start_ts: Timestamp(1 << 20),
                        rows,
                        fresh: Timestamp::NONE,
                        floor: Timestamp::NONE,
                        waited: false,
                        wanted: false,
                    }))
                }
                Request::Rollback { .. } => Some(Response::TooOld),
                request => late(&request),
            };
            if let Some(response) = response {
                let is_local = matches!(response, Response::Leader { .. } | Response::Noted);
                let ways = (!is_local).then(|| Ways::straight_to(node));
                let reply = Reply {
                    id,
                    group,
                    term: 1,
                    clock: 1 + now / 1000,
                    issued: Issued::default(),
                    recoveries: Default::default(),
                    ways,
                    response,
                };
                coordinator.receive(now, node, Notice::Reply(reply));
            }
        }
    }
    panic!("the commit never ended");
}

#[test]
fn a_heartbeat_does_not_turn_it_into_a_rollback() {
    let result = commit(0, |request| match request {
        Request::Heartbeat(beat) => {
            Some(Response::Renewed { ended: vec![(beat.listed().next().unwrap().1, STAND_IN)] })
        }
        _ => None,
    });
    assert!(matches!(result, Err(Error::Unknown { .. })), "{result:?}");
}

#[test]
fn nor_does_the_lock_call_that_follows_a_blocked_copy_of_the_commit() {
    let result = commit(0, |request| match request {
        Request::Commit(_) => {
            let holder = Holder { txn: TxnId { coordinator: 9, number: 9 }, primary: 0, name: None };
            Some(Response::Blocked { key: "order".into(), holder: holder.into() })
        }
        Request::Lock(_) => Some(Response::Decided(STAND_IN)),
        _ => None,
    });
    assert!(matches!(result, Err(Error::Unknown { .. })), "{result:?}");
}

#[test]
fn a_zombie_that_had_sent_no_commit_knows_that_it_has_not_committed() {
    let result = commit(3_600_000_000, |request| {
        matches!(request, Request::Commit(_) | Request::Outcome { .. }).then_some(Response::TooOld)
    });
    assert_eq!(result, Err(Error::RolledBack(AbortReason::Expired)));
}

#[test]
fn one_whose_record_is_still_open_commits() {
    let at = Timestamp(2 << 20);
    let result = commit(3_600_000_000, |request| match request {
        Request::Outcome { .. } => Some(Response::Undecided),
        Request::Commit(_) => Some(Response::Decided(Verdict::Committed(at))),
        _ => None,
    });
    assert_eq!(result, Ok(Answer::Timestamp(at)));
}
