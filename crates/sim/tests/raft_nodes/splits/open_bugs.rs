//! The README's known issues that need a split.

use super::*;

/// journal/full-disks.md, "Left".
#[test]
#[should_panic(expected = "the disk stays full")]
fn a_full_follower_deletes_a_store_from_before_a_split_once_its_rows_have_gone() {
    let deletes = |splits: bool| {
        let mut cluster = Cluster::with_history(1, 3, 1, 5_000);
        let keys = Vec::from_iter((0..20).map(|row| format!("row/{row:0200}")));
        assert!(keys.iter().all(|key| cluster.put(1, key)));
        cluster.pass(1_200);
        if splits {
            plan(&mut cluster, 2);
        }
        cluster.kill(3);
        await_end(&mut cluster, 1, 1 + Layout::from(splits));
        cluster.host(3).disk.medium().filled.push(Room::Exhausted);
        cluster.start(3);
        cluster.pass(2_000);
        for key in &keys {
            let Some(Response::Timestamp(start_ts)) = cluster.call(1, META, Request::Timestamp) else { panic!() };
            let shard = map(&mut cluster, 1).shard_of(key.as_bytes());
            let Request::Commit(mut commit) = cluster.writing(key) else { unreachable!() };
            (commit.txn.primary, commit.start_ts, commit.writes[0].value) = (shard, start_ts, None);
            let answer = cluster.call(1, shard, Request::Commit(commit));
            assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
        }
        assert_eq!(stored(&mut cluster, 3, SHARD).len(), keys.len());
        cluster.wait_for(60_000, |cluster| [SHARD, CHILD].iter().all(|&shard| stored(cluster, 1, shard).is_empty()));
        cluster.pass(40_000);
        stored(&mut cluster, 3, SHARD).is_empty()
    };
    assert!(deletes(false));
    assert!(deletes(true), "the disk stays full");
}
