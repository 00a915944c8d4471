//! A follower misses splits, and comes back with a full disk.

use super::*;
use leasehold_machine::rows::{Hole, Part};
use leasehold_sim::disk::Rot;

/// The others have deleted and collected all its rows. If a shard is `damaged`, one of its rows is left, which only node 3 can read.
fn missing_deletions(shards: u32, damaged: Option<GroupId>, has_entry: bool) -> (Cluster, Option<String>) {
    let mut cluster = Cluster::with_history(1, 3, 1, 5_000);
    let keys = Vec::from_iter((0..20).map(|row| format!("row/{row:0200}")));
    assert!(keys.iter().all(|key| cluster.put(1, key)));
    cluster.pass(1_200);
    if shards > 1 {
        plan(&mut cluster, shards);
    }
    if has_entry {
        // For lack of room, its fork never becomes durable.
        cluster.host(3).disk.medium().stalled_checkpoints = Some(CHILD);
        cluster.wait_for(5_000, |cluster| cluster.replica(3, CHILD).is_some());
        cluster.pass(300);
    }
    cluster.kill(3);
    await_end(&mut cluster, 1, shards);
    cluster.host(3).disk.medium().filled.push(FreeSpace::Exhausted);
    cluster.start(3);
    cluster.pass(2_000);
    let map = map(&mut cluster, 1);
    let kept = damaged.map(|shard| keys.iter().find(|key| map.shard_of(key.as_bytes()) == shard).unwrap());
    for key in keys.iter().filter(|&key| Some(key) != kept) {
        let Some(Response::Timestamp(start_ts)) = cluster.call(1, META, Request::Timestamp) else { panic!() };
        let shard = map.shard_of(key.as_bytes());
        let Request::Commit(mut commit) = cluster.writing(key) else { unreachable!() };
        (commit.txn.primary, commit.start_ts, commit.writes[0].value) = (shard, start_ts, None);
        let answer = cluster.call(1, shard, Request::Commit(commit));
        assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
    }
    assert_eq!(stored(&mut cluster, 3, SHARD).len(), keys.len());
    if let Some((shard, key)) = damaged.zip(kept) {
        (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_row(shard, key));
        // Or the change log would vouch for node 3's row, and the others would mend from it.
        let range = Hole { part: Part::Verdicts, start: vec![u8::MAX; 16].into(), end: vec![u8::MAX; 25].into() };
        let records = Rot { range, spared: 0, found_at: u64::MAX };
        (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_range(shard, records.clone()));
    }
    let left = |cluster: &mut Cluster| (0..shards).map(|shard| stored(cluster, 1, shard).len()).sum::<usize>();
    cluster.wait_for(60_000, |cluster| left(cluster) <= kept.iter().count());
    cluster.pass(40_000);
    (cluster, kept.cloned())
}

#[test]
fn a_full_follower_deletes_a_store_from_before_a_split_once_its_rows_have_gone() {
    for (shards, has_entry) in [(1, false), (2, false), (2, true)] {
        let (mut cluster, _) = missing_deletions(shards, None, has_entry);
        assert!(stored(&mut cluster, 3, SHARD).is_empty(), "the disk stays full");
        cluster.host(3).disk.medium().filled.clear();
        cluster.host(3).disk.medium().stalled_checkpoints = None;
        cluster.wait_for(20_000, |cluster| (0..shards).all(|shard| cluster.replica(3, shard).unwrap().is_current));
    }
}

#[test]
fn it_keeps_one_that_has_the_last_sound_copy_of_a_row_of_either_half() {
    for shard in [SHARD, CHILD] {
        let (mut cluster, kept) = missing_deletions(2, Some(shard), false);
        assert_eq!(cluster.said("shard 0: deletes its store"), 0);
        assert!(stored(&mut cluster, 3, SHARD).contains(&kept.unwrap().into()));
    }
}
