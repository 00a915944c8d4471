//! Folders and clusters that a node cannot tell from the right ones by itself.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::{power_off, sell};
use leasehold_node::{Event, Expected};
use leasehold_proto::{ClusterName, Command, Founding, Response, format::New};

/// Node 3 is down. Node 2 rejoins by its receipt, on a copy of its folder, and sells a seat with node 1. Then that one's disk
/// goes back, and node 2 starts on its original folder, at first so many times alone. All are snapshots of whole disks.
fn use_a_receipt_on_a_copy(mut cluster: Cluster, lone_starts: usize) {
    cluster.pass(500);
    cluster.kill(3);
    cluster.pass(500);
    cluster.node(2).give_receipts();
    cluster.wait_for(1_000, |cluster| cluster.node(2).receipts_kept());
    cluster.pass(10);
    power_off(&mut cluster, 2);
    let folders = [1, 2].map(|id| (id, cluster.host(id).disk.medium().folder.clone()));
    cluster.start(2);
    sell(&mut cluster, "seat");
    for (id, folder) in folders {
        power_off(&mut cluster, id);
        cluster.host(id).disk.medium().folder = folder;
    }
    cluster.pass(10);
    (0..lone_starts).for_each(|_| start_in_vain(&mut cluster, 2));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.pass(3_000);
    assert!(cluster.leader(SHARD).is_none() || cluster.has(1, "seat"), "the sold seat is free");
}

fn start_in_vain(cluster: &mut Cluster, id: leasehold_proto::NodeId) {
    cluster.cuts = Vec::from_iter((4..=6).map(|meta| (id, meta)));
    cluster.start(id);
    cluster.pass(700);
    cluster.kill(id);
    cluster.pass(10);
    cluster.cuts.clear();
}

/// Node 3 has seen a later start of node 2, with proof or without. Node 1 has forgotten that, and may hear the vain starts.
#[test]
fn an_old_folder_is_known_however_often_it_has_been_started() {
    for (starts, boots, is_heard) in
        [1, 2, 5].into_iter().flat_map(|n| [(n, true, false), (n, false, false), (n, true, true)])
    {
        let mut cluster = Cluster::new(1);
        cluster.pass(500);
        if boots {
            power_off(&mut cluster, 2)
        } else {
            cluster.kill(2)
        }
        let folders = [1, 2].map(|id| (id, cluster.host(id).disk.medium().folder.clone()));
        cluster.start(2);
        cluster.pass(1_000);
        cluster.kill(3);
        sell(&mut cluster, "seat");
        for (id, folder) in folders {
            power_off(&mut cluster, id);
            cluster.host(id).disk.medium().folder = folder;
        }
        cluster.pass(10);
        is_heard.then(|| cluster.start(1));
        (0..starts).for_each(|_| start_in_vain(&mut cluster, 2));
        (1 + u64::from(is_heard)..=3).for_each(|id| cluster.start(id));
        cluster.pass(3_000);
        assert_eq!(cluster.leader(SHARD), None, "neither disk has the sale, after {starts} starts");
        assert!(cluster.replica(2, SHARD).unwrap().waiting.unwrap().contains("empty or old"));
    }
}

#[test]
fn true_folders_rejoin_however_often_they_have_been_started() {
    let mut cluster = Cluster::new(1);
    sell(&mut cluster, "seat");
    (1..=3).for_each(|id| power_off(&mut cluster, id));
    [1, 2, 2, 3].into_iter().for_each(|id| start_in_vain(&mut cluster, id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).is_some());
    assert!(cluster.has(1, "seat"));
}

#[test]
fn a_meta_group_on_other_nodes_remembers_that_a_receipt_was_used_on_a_copy() {
    for lone_starts in [0, 2] {
        (0..8).for_each(|seed| use_a_receipt_on_a_copy(Cluster::with_nodes(seed, 6, 1), lone_starts));
    }
}

fn dial_from_both(old: &mut Cluster, new: &mut Cluster) {
    for _ in 0..5_000 {
        old.step();
        new.in_flight.extend(old.in_flight.iter().filter(|message| message.to == 1).cloned());
        new.step();
    }
}

#[test]
fn an_empty_node_joins_no_earlier_cluster_that_still_serves() {
    for delay in (0..1_000).step_by(100) {
        let (mut old, mut new) = (Cluster::new(41), Cluster::new(42));
        old.kill(1);
        old.pass(5_000 + delay);
        new.kill(1);
        new.pass(4_500);
        new.wipe(1);
        dial_from_both(&mut old, &mut new);
        assert_ne!(new.node(1).identity(), Some((42, 1)), "it has joined the earlier cluster");
        new.wait_for(5_000, |new| new.node(1).identity() == Some((43, 1)));
    }
}

#[test]
fn an_empty_node_joins_no_earlier_cluster_while_it_is_cut_off_from_its_own() {
    let (mut old, mut new) = (Cluster::new(41), Cluster::new(42));
    old.kill(1);
    new.cuts = vec![(2, 1), (3, 1)];
    new.wipe(1);
    for _ in 0..5_000 {
        old.step();
        let (micros, offers) = (new.now_ms * 1_000, old.in_flight.iter().filter(|message| message.to == 1));
        offers.for_each(|message| new.node(1).peer(micros, message.clone()));
        new.step();
    }
    assert_ne!(new.node(1).identity(), Some((42, 1)), "it has joined the earlier cluster");
}

fn name(id: u64) -> ClusterName {
    ClusterName { id, recovery: 0 }
}

#[test]
fn an_empty_node_that_is_told_nothing_waits_and_says_why_until_it_is_admitted() {
    let mut cluster = Cluster::new(41);
    sell(&mut cluster, "seat");
    cluster.expected = Expected::None;
    cluster.wipe(1);
    cluster.pass(4_000);
    assert_eq!(cluster.node(1).identity(), None);
    assert_eq!(cluster.events.iter().filter(|it| **it == (1, Event::Uninvited { cluster: name(42) })).count(), 1);

    // It needs no leader for that.
    cluster.kill(2);
    assert_eq!(cluster.command(1, Command::Admit(New(name(42)))), Some(Response::Done));
    cluster.wait_for(2_000, |cluster| cluster.node(1).identity() == Some((42, 1)));
    assert!(matches!(cluster.command(1, Command::Admit(New(name(43)))), Some(Response::Invalid(_))));
}

#[test]
fn an_operators_command_overrides_what_a_machine_remembers_but_not_its_flag() {
    let mut cluster = Cluster::new(41);
    let map = cluster.node(1).map().unwrap().clone();
    cluster.expected = Expected::Required(name(7));
    cluster.wipe(1);
    let founding = Founding { map, starts: vec![cluster.node(1).status().start, 0, 0] };
    for command in [Command::Admit(New(name(42))), Command::Init(founding)] {
        assert!(matches!(cluster.command(1, command), Some(Response::Invalid(why)) if why.contains("--cluster")));
    }
    cluster.expected = Expected::Remembered(name(7));
    cluster.wipe(1);
    cluster.pass(2_000);
    assert_eq!(cluster.node(1).identity(), None);
    assert_eq!(cluster.command(1, Command::Admit(New(name(42)))), Some(Response::Done));
    cluster.wait_for(2_000, |cluster| cluster.node(1).identity() == Some((42, 1)));
}
