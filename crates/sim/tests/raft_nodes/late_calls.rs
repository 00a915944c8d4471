//! A copy of a call to the meta group arrives after its caller has gone on, and undoes nothing.

use crate::cluster::Cluster;
use crate::last_store::ask;
use crate::lost_ranges::now;
use leasehold_proto::*;

fn started() -> Cluster {
    let mut cluster = Cluster::new(1);
    assert!(cluster.put(1, "seat"));
    cluster
}

fn elect_another(cluster: &mut Cluster) {
    let old = cluster.leader(META).unwrap();
    cluster.kill(old);
    cluster.wait_for(5_000, |cluster| cluster.leader(META).is_some());
    cluster.start(old);
    cluster.pass(3_000);
}

fn change(cluster: &mut Cluster, at: Timestamp, keep_ms: Option<u64>) -> Request {
    let change = NameChange { name: "night".into(), at, keep_ms, heard: now(cluster) };
    let request = Request::Snapshot(0, SnapshotCall::Change(format::New(change)).into());
    match ask(cluster, META, request.clone()) {
        Some(Response::Timestamp(_)) => self::change(cluster, at, keep_ms),
        Some(Response::Done) => request,
        other => panic!("{other:?}"),
    }
}

fn is_named(cluster: &mut Cluster) -> bool {
    let list = ask(cluster, META, Request::Snapshot(0, SnapshotCall::List.into()));
    let Some(Response::Snapshots(names)) = list else { panic!("no list") };
    !names.is_empty()
}

#[test]
fn a_name_stays_as_the_last_keep_or_drop_has_left_it() {
    for changes_leader in [false, true] {
        let (cluster, mut earlier) = (&mut started(), Vec::new());
        let at = now(cluster);
        for keep_ms in [Some(DEFAULT_KEEP_MS), None, Some(DEFAULT_KEEP_MS), None] {
            let last = change(cluster, at, keep_ms);
            if changes_leader {
                elect_another(cluster);
            }
            earlier.push(last);
            for copy in &earlier {
                assert!(ask(cluster, META, copy.clone()).is_some());
                assert_eq!(is_named(cluster), keep_ms.is_some(), "after {copy:?}");
            }
        }
    }
}

#[test]
fn a_late_drop_spares_a_consumers_next_run() {
    let (cluster, name, start) = (&mut started(), "outbox".to_owned(), Key::new());
    let who = Subscriber {
        name,
        named: true,
        part: (0, 1),
        start,
        end: None,
        keep_ms: DEFAULT_KEEP_MS,
        owner: 0,
        program: Default::default(),
    };
    let opening = Request::Subscribe(who.clone().into(), Subscribe::Open(None));
    let open = |cluster: &mut Cluster| match ask(cluster, META, opening.clone()) {
        Some(Response::Bookmark(bookmark, ..)) => bookmark.place,
        other => panic!("{other:?}"),
    };
    let first = open(cluster);
    let command = Request::Command(Command::DropConsumerUnlessStale(format::New((who.name, now(cluster)))).into());
    assert_eq!(ask(cluster, META, command.clone()), Some(Response::Done));
    let second = open(cluster);
    assert!(second > first);
    assert!(matches!(ask(cluster, META, command), Some(Response::Invalid(_))));
    assert_eq!(open(cluster), second);
}
