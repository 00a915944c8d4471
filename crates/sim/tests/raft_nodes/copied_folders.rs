//! Nodes start on copies of their files, which they tell from the originals.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::{power_off, sell};
use leasehold_proto::*;
use leasehold_sim::disk::Folder;
use rand::Rng;

fn folder(cluster: &mut Cluster, id: NodeId) -> Folder {
    cluster.host(id).disk.medium().folder.clone()
}

/// The node is down.
fn put_back_a_copy(cluster: &mut Cluster, id: NodeId, of: Folder) {
    let inode = cluster.rng.random();
    cluster.host(id).disk.medium().folder = Folder { inode, ..of };
}

fn move_to_a_new_machine(cluster: &mut Cluster, id: NodeId) {
    power_off(cluster, id);
    let original = folder(cluster, id);
    put_back_a_copy(cluster, id, original);
}

fn shut_down(cluster: &mut Cluster, id: NodeId) {
    cluster.node(id).give_receipts();
    cluster.wait_for(1_000, |cluster| cluster.node(id).receipts_kept());
    cluster.pass(10);
    power_off(cluster, id);
}

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    sell(&mut cluster, "first");
    cluster.pass(500);
    cluster
}

fn says(cluster: &Cluster, id: NodeId, what: &str) -> bool {
    cluster.replica(id, SHARD).unwrap().waiting.is_some_and(|why| why.contains(what))
}

/// Node 3 is down. Node 2 shuts down, and starts on its folder or on a copy. If it can, it sells a seat with node 1. Then that
/// one gets an old copy, and node 2 the other of its two folders.
#[test]
fn a_receipt_that_was_used_on_a_copy_loses_nothing_although_every_witness_goes_back() {
    for starts_on_the_copy in [true, false] {
        let mut cluster = settled(1);
        cluster.kill(3);
        cluster.pass(500);
        shut_down(&mut cluster, 2);
        let [first, second] = [1, 2].map(|id| folder(&mut cluster, id));
        starts_on_the_copy.then(|| put_back_a_copy(&mut cluster, 2, second.clone()));
        cluster.start(2);
        cluster.pass(2_000);
        let is_sold = cluster.put(1, "seat");
        [1, 2].into_iter().for_each(|id| power_off(&mut cluster, id));
        put_back_a_copy(&mut cluster, 1, first);
        match starts_on_the_copy {
            true => cluster.host(2).disk.medium().folder = second,
            false => put_back_a_copy(&mut cluster, 2, second),
        }
        (1..=3).for_each(|id| cluster.start(id));
        cluster.pass(3_000);
        assert!(!is_sold || cluster.leader(SHARD).is_none() || cluster.has(1, "seat"), "the sold seat is free");
        assert_eq!(is_sold, !starts_on_the_copy);
    }
}

#[test]
fn two_copies_beside_an_original_wait_through_restarts_until_an_operator_vouches_for_them() {
    for original_boots in [false, true] {
        let mut cluster = settled(2);
        [1, 2].into_iter().for_each(|id| move_to_a_new_machine(&mut cluster, id));
        if original_boots {
            power_off(&mut cluster, 3);
            cluster.start(3);
        }
        for boots in [false, true, false] {
            [1, 2].into_iter().for_each(|id| cluster.start(id));
            cluster.pass(2_000);
            assert!(cluster.leader(SHARD).is_none() && says(&cluster, 1, "node 1 and node 2 are copies"));
            [1, 2].into_iter().for_each(|id| if boots { power_off(&mut cluster, id) } else { cluster.kill(id) });
        }
        [1, 2].into_iter().for_each(|id| cluster.start(id));
        cluster.pass(1_000);
        assert_eq!(
            cluster.command(1, Command::AcceptRisk(Risk { intact: true, ..Risk::default() })),
            Some(Response::Done)
        );
        cluster.wait_for(5_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
        assert!(cluster.has(1, "first"));
    }
}

/// It has a start without proof behind it, so it writes nothing else at this one.
#[test]
fn a_copy_of_a_folder_that_was_rejoining_is_still_a_copy_after_a_crash() {
    let mut cluster = settled(3);
    (1..=3).for_each(|id| power_off(&mut cluster, id));
    for id in [1, 2] {
        for is_moved in [true, false] {
            cluster.start(id);
            cluster.pass(5);
            if is_moved { move_to_a_new_machine(&mut cluster, id) } else { power_off(&mut cluster, id) }
        }
    }
    (1..=3).for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    assert!(cluster.leader(SHARD).is_none() && says(&cluster, 1, "are copies"));
}

#[test]
fn a_whole_cluster_that_is_copied_starts_by_itself_in_any_order() {
    for (seed, gap_ms) in (0..4).flat_map(|seed| [(seed, 0), (seed, 30), (seed, 700)]) {
        let mut cluster = settled(seed);
        (1..=3).for_each(|id| move_to_a_new_machine(&mut cluster, id));
        for id in (0..3).map(|turn| (seed + turn) % 3 + 1) {
            cluster.start(id);
            cluster.pass(gap_ms);
        }
        cluster.wait_for(3_000, |cluster| (1..=3).all(|id| cluster.replica(id, SHARD).unwrap().waiting.is_none()));
        assert!(cluster.has(1, "first"));
    }
}

#[test]
fn a_copy_that_has_caught_up_is_an_original() {
    let mut cluster = settled(4);
    for id in [1, 2] {
        move_to_a_new_machine(&mut cluster, id);
        cluster.start(id);
        cluster.pass(2_000);
    }
    cluster.kill(3);
    cluster.pass(1_000);
    shut_down(&mut cluster, 2);
    cluster.start(2);
    sell(&mut cluster, "second");
}

#[test]
fn copies_that_their_markers_prove_current_wait_for_nobody() {
    let mut cluster = settled(5);
    (1..=3).for_each(|id| cluster.kill(id));
    for id in [1, 2] {
        let original = folder(&mut cluster, id);
        put_back_a_copy(&mut cluster, id, original);
        cluster.start(id);
    }
    sell(&mut cluster, "second");
}

#[test]
fn two_copies_that_are_put_back_over_their_folders_lose_nothing() {
    let mut cluster = settled(8);
    let copies = [1, 2].map(|id| (id, folder(&mut cluster, id)));
    power_off(&mut cluster, 3);
    sell(&mut cluster, "seat");
    for (id, copy) in copies {
        power_off(&mut cluster, id);
        cluster.host(id).disk.medium().folder = Folder { is_overwritten: true, ..copy };
    }
    (1..=3).for_each(|id| cluster.start(id));
    cluster.pass(3_000);
    assert!(cluster.leader(SHARD).is_none() && says(&cluster, 1, "node 1 and node 2 are copies"));
}

#[test]
fn a_power_cut_after_finalize_needs_no_operator() {
    let mut cluster = Cluster::unborn(9, 3, |tuning| tuning.newest_format = format::OLDEST).founded(9, 1, 600_000);
    cluster.tuning.newest_format = format::NEWEST;
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    sell(&mut cluster, "first");
    assert_eq!(cluster.command(1, Command::Finalize(format::NEWEST)), Some(Response::Done));
    cluster.pass(1_000);
    [1, 2].into_iter().for_each(|id| power_off(&mut cluster, id));
    [1, 2].into_iter().for_each(|id| cluster.start(id));
    sell(&mut cluster, "second");
}

/// What `finalize` waits for.
fn unfinalized(cluster: &mut Cluster) -> Vec<(NodeId, GroupId)> {
    let map = cluster.node(1).info().map().unwrap().clone();
    let replicas = (1..=3).flat_map(|id| [SHARD, META].map(|group| (id, cluster.replica(id, group))));
    let replicas = Vec::from_iter(replicas.filter_map(|(id, status)| Some((id, status?))));
    map.unfinalized(|id, group| replicas.iter().find(|(of, it)| (*of, it.group) == (id, group)).map(|(_, it)| it))
}

/// The third node loses power in the very step in which `finalize` succeeds.
fn put_back_two_copies_from_before_finalize(seed: u64, third_misses_it: bool) {
    let mut cluster =
        Cluster::unborn(seed, 3, |tuning| tuning.newest_format = format::OLDEST).founded(seed, 1, 600_000);
    cluster.tuning.newest_format = format::NEWEST;
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.pass(3_000);
    let copies = [1, 2].map(|id| (id, folder(&mut cluster, id)));
    if third_misses_it {
        cluster.kill(3);
        cluster.pass(2_000);
    }
    assert_eq!(cluster.command(1, Command::Finalize(format::NEWEST)), Some(Response::Done));
    if third_misses_it {
        cluster.pass(2_000);
        assert_eq!(unfinalized(&mut cluster), [(3, SHARD), (3, META)]);
        cluster.start(3);
    }
    cluster.wait_for(2_000, |cluster| unfinalized(cluster).is_empty());
    power_off(&mut cluster, 3);
    sell(&mut cluster, "seat");
    for (id, copy) in copies {
        power_off(&mut cluster, id);
        put_back_a_copy(&mut cluster, id, copy);
    }
    (1..=3).for_each(|id| cluster.start(id));
    cluster.pass(3_000);
    assert!(cluster.leader(SHARD).is_none() || cluster.has(1, "seat"), "the sold seat is free with seed {seed}");
}

#[test]
fn two_copies_from_before_finalize_lose_nothing_after_it() {
    (0..12).for_each(|seed| put_back_two_copies_from_before_finalize(seed, false));
}

#[test]
fn two_copies_from_before_finalize_lose_nothing_although_the_third_node_missed_it() {
    (0..12).for_each(|seed| put_back_two_copies_from_before_finalize(seed, true));
}

/// Node 3's removal needs three of four voters, so it or node 2's left folder knows that the two are no majority.
#[test]
fn a_folder_that_was_left_does_not_serve_with_a_replica_that_was_removed_before() {
    for absent in [2, 3] {
        let mut cluster = settled(7);
        cluster.kill(absent);
        cluster.wait_for(2_000, |cluster| cluster.leader(META).is_some());
        let address = cluster.add_host();
        assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
        assert_eq!(cluster.command(1, Command::Drain { node: 3 }), Some(Response::Done));
        cluster.wait_for(20_000, |cluster| cluster.replica(1, SHARD).unwrap().voters == [1, 2, 4]);
        cluster.kill(5 - absent);
        let left = (folder(&mut cluster, 2), cluster.host(2).disk.medium().tmpfs.clone());
        move_to_a_new_machine(&mut cluster, 2);
        cluster.start(2);
        cluster.wait_for(10_000, |cluster| cluster.replica(2, SHARD).is_some_and(|it| it.waiting.is_none()));
        [1, 2, 4].into_iter().for_each(|id| cluster.kill(id));
        let disk = cluster.host(2).disk.clone();
        disk.medium().folder = left.0;
        disk.medium().tmpfs = left.1;
        [2, 3].into_iter().for_each(|id| cluster.start(id));
        assert!([2, 3].iter().all(|&id| cluster.replica(id, SHARD).unwrap().waiting.is_none()), "both look current");
        cluster.pass(5_000);
        assert_eq!(cluster.leader(SHARD), None);
    }
}
