//! Elections on disks that are slow to sync a vote.

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::{NodeId, Response, Verdict};

/// The disks of nodes 2 and 3. A sync covers what was written before it began.
struct Disks {
    sync_ms: [u64; 2],
    syncing: [Option<(u64, u64)>; 2],
}

impl Disks {
    fn new(sync_ms: [u64; 2]) -> Disks {
        Disks { sync_ms, syncing: [None; 2] }
    }

    #[track_caller]
    fn wait_for(&mut self, cluster: &mut Cluster, mut done: impl FnMut(&mut Cluster) -> bool) -> u64 {
        cluster.wait_for(60_000, |cluster| {
            for (id, (syncing, sync_ms)) in (2..).zip(self.syncing.iter_mut().zip(self.sync_ms)) {
                let now = cluster.now_ms;
                cluster.host(id).log_stalled = true;
                if let Some((sequence, _)) = syncing.take_if(|&mut (_, began)| now >= began + sync_ms) {
                    cluster.host(id).disk.medium().sync(sequence);
                    cluster.node(id).synced(now * 1_000, sequence);
                }
                *syncing = syncing.or(cluster.host(id).disk.medium().unsynced().zip(Some(now)));
            }
            done(cluster)
        })
    }
}

fn term(cluster: &Cluster, id: NodeId) -> u64 {
    cluster.replica(id, SHARD).unwrap().term
}

fn has_won(cluster: &Cluster, id: NodeId) -> bool {
    cluster.replica(id, SHARD).unwrap().leader == Some(id)
}

/// Node 1 leads, and all disks have been quick.
fn warm() -> Cluster {
    let mut cluster = Cluster::new(1);
    for row in 0..200 {
        assert!(cluster.put(1, &row.to_string()));
        cluster.pass(10);
    }
    cluster
}

/// The vote and the first entry need a sync each, and each may wait for one more.
#[test]
fn a_failover_waits_for_only_a_few_of_a_slow_voters_syncs() {
    for slow in [10, 700, 1_800, 4_000] {
        for sync_ms in [[0, slow], [slow, 0], [slow, slow]] {
            let mut cluster = warm();
            cluster.kill(1);
            let took = Disks::new(sync_ms).wait_for(&mut cluster, |cluster| cluster.leader(SHARD).is_some());
            assert!(took <= 700 + 4 * slow, "the failover takes {took} ms at {sync_ms:?}");
        }
    }
}

/// A successor would need that disk too.
#[test]
fn a_leader_whose_slow_disk_is_needed_for_a_majority_stays() {
    let (mut cluster, mut disks) = (warm(), Disks::new([1_800, 0]));
    cluster.kill(1);
    disks.wait_for(&mut cluster, |cluster| has_won(cluster, 2));
    let (won_in, write) = (term(&cluster, 2), cluster.writing("seat"));
    let call = cluster.send(2, SHARD, write);
    disks.wait_for(&mut cluster, |cluster| cluster.replies.contains_key(&call));
    assert_eq!(term(&cluster, 2), won_in);
    assert!(matches!(cluster.replies[&call], Response::Decided(Verdict::Committed(_))), "{:?}", cluster.replies);
}

/// The leader is cut off just as its followers' syncs begin to take this long. Returns the elections, and their time.
fn elections_as_disks_slow_down(sync_ms: [u64; 2]) -> (u64, u64) {
    let mut cluster = warm();
    let before = term(&cluster, 1);
    cluster.cuts = vec![(1, 2), (1, 3), (2, 1), (3, 1)];
    let took = Disks::new(sync_ms).wait_for(&mut cluster, |cluster| has_won(cluster, 2) || has_won(cluster, 3));
    (term(&cluster, 2) - before, took)
}

#[test]
fn one_election_is_enough_on_disks_that_have_just_become_slow() {
    for sync_ms in [[100, 100], [100, 200], [200, 200]] {
        assert_eq!(elections_as_disks_slow_down(sync_ms).0, 1, "at {sync_ms:?}");
    }
}

/// The meta group's vote may be just ahead on each disk.
#[test]
fn one_election_is_enough_on_disks_that_have_just_begun_to_stall() {
    for sync_ms in [[300, 300], [50, 300], [300, 50], [350, 600], [600, 350], [1_000, 1_000]] {
        let (elections, took) = elections_as_disks_slow_down(sync_ms);
        assert_eq!(elections, 1, "at {sync_ms:?}");
        assert!(took <= 400 + 2 * sync_ms[0].max(sync_ms[1]), "{took} ms at {sync_ms:?}");
    }
}

/// It could otherwise forget the term that it has led, and vote in it again.
#[test]
fn a_candidate_asks_for_votes_at_once_but_wins_only_when_its_own_is_durable() {
    let mut cluster = warm();
    let before = term(&cluster, 1);
    cluster.host(2).log_stalled = true;
    cluster.kill(1);
    cluster.pass(3_000);
    assert_eq!((term(&cluster, 3), has_won(&cluster, 2)), (before + 1, false));
    cluster.host(2).log_stalled = false;
    cluster.wait_for(2, |cluster| has_won(cluster, 2));
}

/// Node 2 has asked for several before the first comes.
#[test]
fn late_pre_votes_begin_no_further_election() {
    let (mut cluster, mut on_the_way) = (warm(), std::collections::VecDeque::new());
    let before = term(&cluster, 1);
    cluster.cuts = vec![(1, 3)];
    assert!(cluster.put(1, "only node 2 can win"));
    cluster.kill(1);
    cluster.wait_for(10_000, |cluster| {
        let now = cluster.now_ms;
        on_the_way.extend(cluster.in_flight.extract_if(.., |it| it.from == 2).map(|it| (now + 400, it)));
        cluster.in_flight.extend(std::iter::from_fn(|| Some(on_the_way.pop_front_if(|it| it.0 <= now)?.1)));
        has_won(cluster, 2)
    });
    assert_eq!(term(&cluster, 2), before + 1);
}
