//! A primary has refused a commit's opening request, that answer was lost, and it turns the repeat away.

use leasehold_coordinator::*;
use leasehold_proto::*;
use std::sync::Arc;

#[test]
fn a_commit_that_never_had_a_lease_starts_over_and_is_not_told_that_it_expired() {
    let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 2, 1, 60_000).unwrap();
    let key_on = |shard| (0..).map(|it| Key::from(format!("row{it}"))).find(|key| map.shard_of(key) == shard).unwrap();
    let (keys, start_ts, at) = ([0, 1].map(key_on), Timestamp(1 << 20), Timestamp((1 << 20) + 1));
    let mut coordinator = Coordinator::new(Config::new(1), Arc::new(map), 0);
    let handle = coordinator.begin(Options { pinned: true, ..Options::default() }).unwrap();
    keys.into_iter().for_each(|key| coordinator.write(handle, key, Some("ann".into())).unwrap());
    coordinator.submit(0, handle, Op::Commit { wait: 5_000_000 });
    let mut refused = None;
    for now in (0..1_000_000).step_by(10_000) {
        coordinator.tick(now);
        while let Some(output) = coordinator.poll() {
            let (node, Call { id, group, request, .. }) = match output {
                Output::Send { node, call, .. } => (node, call),
                Output::Done { result, .. } => {
                    return assert_eq!((result, refused.is_some()), (Ok(Answer::Timestamp(at)), true));
                }
                Output::Stopped { .. } | Output::InLine(..) | Output::FeedNews => unreachable!(),
            };
            let response = match request {
                Request::Probe => Response::Leader { leader: Some(node), epoch: 1 },
                Request::Timestamp => Response::Timestamp(start_ts),
                Request::Lock(Lock { txn, .. }) if *refused.get_or_insert(txn) == txn => Response::LockLost,
                Request::Lock(Lock { keys, .. }) => {
                    let rows = (0..keys.len() as u32).map(|index| GrantedRow { index, value: Found::Absent }).collect();
                    let (fresh, floor) = (Timestamp::NONE, Timestamp::NONE);
                    Response::Granted(Granted { start_ts, rows, fresh, floor, waited: false, wanted: false })
                }
                Request::Prewrite(_) => Response::Prewritten { min_commit: at },
                Request::Commit(_) => Response::Decided(Verdict::Committed(at)),
                _ => continue,
            };
            let ways = (!matches!(response, Response::Leader { .. })).then(|| Ways::straight_to(node));
            let (issued, recoveries) = Default::default();
            let reply = Reply { id, group, term: 1, clock: 1 + now / 1000, issued, recoveries, ways, response };
            coordinator.receive(now, node, Notice::Reply(reply));
        }
    }
    panic!("the commit never ended");
}
