//! Orderly stops on three nodes, where no witness is left while one is dead and a second is away.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::{power_off, sell};
use leasehold_proto::*;

fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    sell(&mut cluster, "first");
    cluster.pass(500);
    cluster
}

/// As the server does it: each node begins after its delay. If it expects to lose its marker, it exits once its receipts are kept,
/// or after a second.
fn stop(cluster: &mut Cluster, delays: &[(NodeId, u64)], keeps_marker: impl Fn(NodeId) -> bool) {
    for ms in 0..2_000 {
        for &(id, delay) in delays.iter().filter(|(_, delay)| ms >= *delay) {
            let Some(node) = cluster.host(id).node.as_mut() else { continue };
            node.transfer_leaders();
            (!keeps_marker(id)).then(|| node.give_receipts());
            if node.receipts_kept() || ms >= delay + 1_000 {
                cluster.kill(id);
            }
        }
        cluster.step();
    }
}

fn start(cluster: &mut Cluster, id: NodeId, has_marker: bool) {
    (!has_marker).then(|| power_off(cluster, id));
    cluster.start(id);
}

fn serves(cluster: &Cluster) -> bool {
    cluster.leader(SHARD).and(cluster.leader(META)).is_some()
}

#[test]
fn beside_a_dead_node_each_survivor_stops_and_rejoins_with_or_without_its_marker() {
    let markers = [(true, true), (false, false), (false, true)];
    for (dead, dead_for, (expects_marker, has_marker)) in
        (1..=3).flat_map(|dead| [0, 200, 3_000].into_iter().flat_map(move |ms| markers.map(|it| (dead, ms, it))))
    {
        let mut cluster = settled(dead);
        power_off(&mut cluster, dead);
        cluster.pass(dead_for);
        for (round, id) in [1, 2, 3, 1, 2, 3].into_iter().filter(|&id| id != dead).enumerate() {
            stop(&mut cluster, &[(id, 0)], |_| expects_marker);
            start(&mut cluster, id, has_marker);
            cluster.wait_for(2_000, |cluster| serves(cluster));
            sell(&mut cluster, &format!("seat{round}"));
            cluster.pass(100);
        }
    }
}

#[test]
fn nodes_that_stop_together_come_back() {
    let delays = [0, 1, 5, 150, 400];
    for (second, third) in delays.into_iter().flat_map(|second| delays.map(|third| (second, third))) {
        for markers in [[true; 3], [false; 3], [true, false, true], [false, true, false]] {
            let mut cluster = settled(second + third);
            stop(&mut cluster, &[(1, 0), (2, second), (3, third)], |id| markers[id as usize - 1] && second % 2 == 0);
            (1..=3).zip(markers).for_each(|(id, has_marker)| start(&mut cluster, id, has_marker));
            cluster.wait_for(3_000, |cluster| serves(cluster));
            cluster.pass(500);
            // No bond is left.
            cluster.kill(1 + second % 3);
            sell(&mut cluster, "second");
        }
        let mut cluster = settled(second + third);
        power_off(&mut cluster, 3);
        stop(&mut cluster, &[(1, second), (2, third)], |_| true);
        [1, 2].into_iter().for_each(|id| cluster.start(id));
        sell(&mut cluster, "second");
    }
}

/// Node 2 stops while node 3 is cut off, and is killed after so long. A snapshot of its disk is taken. It starts by its marker,
/// and works with one peer alone if it can. Then it boots on the snapshot, and hears only the other.
#[test]
fn a_snapshot_of_a_stopped_node_loses_nothing_wherever_the_stop_is_cut_short() {
    let mut sales = 0;
    for (lasts, (partner, other)) in (0..12).chain([500]).flat_map(|ms| [(ms, (3, 1)), (ms, (1, 3))]) {
        let mut cluster = settled(lasts);
        let isolate = |id| Vec::from_iter((1..=3).flat_map(|peer| [(id, peer), (peer, id)]));
        cluster.cuts = isolate(3);
        cluster.pass(800);
        cluster.node(2).give_receipts();
        cluster.pass(lasts);
        cluster.kill(2);
        cluster.pass(10);
        let snapshot = cluster.host(2).disk.medium().folder.clone();
        cluster.cuts = isolate(other);
        cluster.start(2);
        cluster.pass(2_000);
        let is_sold = serves(&cluster);
        is_sold.then(|| sell(&mut cluster, "seat"));
        sales += u32::from(is_sold && partner == 3);
        power_off(&mut cluster, 2);
        cluster.host(2).disk.medium().folder = snapshot;
        cluster.cuts = isolate(partner);
        cluster.start(2);
        cluster.pass(3_000);
        let leads = |group| [2, other].into_iter().any(|id| cluster.replica(id, group).unwrap().role == Role::Leader);
        assert!(!is_sold || !leads(SHARD) && !leads(META), "it serves without the sale, after a stop of {lasts} ms");
        cluster.cuts.clear();
        sell(&mut cluster, "last");
        let leader = cluster.leader(SHARD).unwrap();
        assert_eq!(cluster.has(leader, "seat"), is_sold);
    }
    assert!((1..12).contains(&sales), "the stops are cut short both before and after the receipt: {sales}");
}

#[test]
fn a_node_that_stopped_among_both_peers_goes_on_by_its_marker_with_either() {
    for (stopped, dead) in (1..=3).flat_map(|id| [(id, id % 3 + 1), (id, (id + 1) % 3 + 1)]) {
        let mut cluster = settled(stopped);
        stop(&mut cluster, &[(stopped, 0)], |_| true);
        power_off(&mut cluster, dead);
        cluster.start(stopped);
        cluster.wait_for(1_500, |cluster| serves(cluster));
        sell(&mut cluster, "second");
    }
}
