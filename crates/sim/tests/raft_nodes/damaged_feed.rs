//! The change feed, when each replica is damaged in another place.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::sell;
use leasehold_coordinator::{Cursor, Feed};
use leasehold_machine::rows::Space;
use leasehold_proto::*;

fn key(row: u64) -> Vec<u8> {
    format!("{row:0100}").into()
}

fn change_record(number: u64) -> Vec<u8> {
    [&[u8::MAX; 16][..], &number.to_be_bytes()].concat()
}

/// The keys that a consumer is given of a hundred sales.
fn consumed(damaged: [Vec<u8>; 3]) -> Vec<Key> {
    let mut cluster = Cluster::new(23);
    sell(&mut cluster, "first");
    let meta = cluster.leader(META).unwrap();
    let Some(Response::Timestamp(since)) = cluster.call(meta, META, Request::Timestamp) else { panic!() };
    let Some(Response::Map(Some(map))) = cluster.call(meta, META, Request::Map) else { panic!() };
    (0..100).for_each(|row| sell(&mut cluster, str::from_utf8(&key(row)).unwrap()));
    cluster.pass(100);
    let space = if damaged[0][0] == u8::MAX { Space::Verdicts } else { Space::Rows };
    (1..).zip(damaged).for_each(|(id, key)| cluster.host(id).disk.medium().damage_key(SHARD, space, &key));

    let (all, cursor) = (Ranges(vec![(Key::new(), None)]), Cursor::after(map.cluster, since));
    let (mut feed, mut keys) = (Feed::new(&map, all, (0, 1), cursor).unwrap(), Vec::new());
    for _ in 0..400 {
        for call in Vec::from_iter(feed.calls(0)) {
            let (shard, Some(request)) = (call.shard, feed.request(call)) else { continue };
            match cluster.leader(shard).and_then(|leader| cluster.call(leader, shard, request)) {
                Some(response @ (Response::Commits(_) | Response::Writes(_))) => feed.answer(call, response).unwrap(),
                _ => cluster.pass(100),
            }
        }
        keys.extend(feed.take().into_iter().flatten().flat_map(|commit| commit.writes).map(|(key, _)| key));
    }
    keys
}

#[test]
fn a_consumer_gets_every_commit_that_some_replica_can_read() {
    let sold = Vec::from_iter((0..100).map(key));
    assert!(consumed([52, 51, 50].map(key)) == sold);
    assert!(consumed([38, 70, 86].map(change_record)) == sold, "a search of the change log looks at those");
    for place in [key, change_record] {
        assert!(consumed([10, 20, 30].map(place)) == sold);
        let given = consumed([20; 3].map(place));
        assert!(given.len() <= 20 && given == sold[..given.len()], "a commit was skipped");
    }
}

#[test]
fn a_consumer_passes_neighbouring_change_records_that_are_damaged_on_different_replicas() {
    assert!(consumed([52, 51, 50].map(change_record)).len() == 100, "the feed stands still");
}
