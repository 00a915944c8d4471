//! The README's known issues that need a split.

use super::repairs::patient;
use super::*;

/// journal/splits.md, "What remains".
#[test]
#[should_panic(expected = "the repair never ends")]
fn a_repair_ends_although_its_disk_has_a_splits_entry_and_not_its_map() {
    let serves = |misses_the_map: bool| {
        let mut cluster = patient(5);
        let leaders = [SHARD, META].map(|group| cluster.leader(group).unwrap());
        let kept = (1..=3).find(|id| !leaders.contains(id)).unwrap();
        cluster.send(2, META, Request::Command(Command::Split(Cut::To(2)).into()));
        cluster.wait_for(1_000, |cluster| {
            cluster.in_flight.iter().any(|it| it.from == kept && format!("{it:?}").contains("Fit {"))
        });
        let paused = cluster.host(kept).node.take();
        await_birth(&mut cluster);
        let entry = cluster.replica(leaders[0], SHARD).unwrap().last_index;
        cluster.host(kept).node = paused;
        cluster.wait_for(5_000, |cluster| {
            let has_the_map = |text: String| text.contains("Map") || text.contains(&META.to_string());
            cluster.in_flight.retain(|it| !(misses_the_map && it.to == kept && has_the_map(format!("{it:?}"))));
            cluster.replica(kept, SHARD).unwrap().last_index >= entry
        });
        assert_eq!(map(&mut cluster, kept).shards.len(), if misses_the_map { 1 } else { 2 });

        let lost = Vec::from_iter((1..=3).filter(|&id| id != kept));
        lost.iter().for_each(|&id| cluster.wipe(id));
        cluster.in_flight.clear();
        (0..30).any(|_| {
            cluster.pass(2_000);
            let risk = Risk { unix_micros: 1_800_000_000_000_000 + cluster.now_ms * 1_000, ..Risk::default() };
            lost.iter().for_each(|&id| _ = cluster.command(id, Command::AcceptRisk(risk)));
            cluster.layout = map(&mut cluster, kept).layout;
            let count = |shard| match cluster.call(kept, shard, scan_all()) {
                Some(Response::Rows { rows, .. }) => rows.len(),
                _ => 0,
            };
            [SHARD, CHILD].map(count).iter().sum::<usize>() == ROWS
        })
    };
    assert!(serves(false));
    assert!(serves(true), "the repair never ends");
}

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
