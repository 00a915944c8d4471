//! A coordinator keeps to the nodes whose maps list the same recoveries as its own.

use leasehold_coordinator::{Answer, Config, Coordinator, Error, Op, Options, Output};
use leasehold_proto::*;
use std::sync::Arc;

fn first_map() -> ClusterMap {
    ClusterMap::new(1, vec![("a:1".into(), String::new())], 1, 1, 60_000).unwrap()
}

fn recovered(group: GroupId, kind: RecoveryKind) -> ClusterMap {
    let mut map = ClusterMap { epoch: 2, ..first_map() };
    map.recoveries.0.push(Recovered { group, term: LEAP, kind });
    map
}

/// Asks for a start timestamp, of a node that has this map and answers every call. Each timestamp is the call's number.
fn begin(coordinator: &mut Coordinator, map: &ClusterMap) -> (Result<Answer, Error>, Vec<Call>) {
    let (handle, mut calls) = (coordinator.begin(Options::default()).unwrap(), Vec::new());
    coordinator.submit(0, handle, Op::StartTs);
    for now in (0..20_000_000).step_by(1_000) {
        while let Some(output) = coordinator.poll() {
            let call = match output {
                Output::Done { result, .. } => return (result, calls),
                Output::Send { call, .. } => call,
                _ => continue,
            };
            let response = match call.request {
                Request::Map => Response::Map(Some(map.clone())),
                _ => Response::Timestamp(Timestamp::from_tick(call.id)),
            };
            let (id, group, issued, recoveries) = (call.id, call.group, call.issued, map.digest());
            let reply = Reply { id, group, term: 0, clock: 0, issued, recoveries, ways: None, response };
            calls.push(call);
            coordinator.receive(now, 1, Notice::Reply(reply));
        }
        coordinator.tick(now);
    }
    panic!("no answer");
}

/// With the timestamp and its old map it could read the disks that were given up.
#[test]
fn a_timestamp_from_a_node_that_has_since_learnt_of_a_recovery_counts_only_with_the_map() {
    let (mut coordinator, map) =
        (Coordinator::new(Config::new(1), Arc::new(first_map()), 0), recovered(0, RecoveryKind::Unsafe));
    let (answer, calls) = begin(&mut coordinator, &map);
    assert!(matches!(answer, Ok(Answer::Timestamp(_))), "{answer:?}");
    assert_eq!((calls.last().unwrap().recoveries, &**coordinator.map()), (map.digest(), &map));
}

#[test]
fn a_node_that_has_missed_a_recovery_gives_no_timestamp() {
    let mut coordinator = Coordinator::new(Config::new(1), Arc::new(recovered(META, RecoveryKind::Renaming)), 0);
    let (answer, _) = begin(&mut coordinator, &ClusterMap { epoch: 9, ..first_map() });
    assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
}

#[test]
fn once_it_has_heard_of_a_new_name_it_says_so_and_takes_nothing_from_the_old_disks_either() {
    let (mut coordinator, map) =
        (Coordinator::new(Config::new(1), Arc::new(first_map()), 0), recovered(META, RecoveryKind::Renaming));
    let step = format!("LEASEHOLD_CLUSTER={}", map.name());
    for map in [map, first_map()] {
        let (answer, _) = begin(&mut coordinator, &map);
        assert!(matches!(&answer, Err(Error::Incompatible(why)) if why.contains(&step)), "{answer:?}");
    }
}
