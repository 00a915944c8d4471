//! Machines reboot while a peer is dead.

mod cli_support;

use cli_support::{Site, eventually};
use leasehold_check::chaos::machines::{serves, take_markers};
use leasehold_local::{Cluster, Options};

fn put(site: &Site, key: &str) {
    eventually(|| site.run(&["put", key, "sold"]), |ran| ran.code == 0);
}

fn boot(site: &mut Site, node: usize) {
    take_markers(&site.cluster.node(node).dir).unwrap();
    site.cluster.restart(node).unwrap();
}

#[test]
fn an_orderly_reboot_needs_no_operator_and_a_power_cut_does() {
    lose_markers_beside_a_dead_node(Site::start(3, 4), Cluster::shut_down);
}

#[test]
fn a_new_container_needs_no_operator_after_sigterm() {
    let node_args = vec!["--keeps-shm=false".into()];
    lose_markers_beside_a_dead_node(
        Site::with(|options| Options { shards: 4, node_args, ..options }),
        Cluster::terminate,
    );
}

fn lose_markers_beside_a_dead_node(mut site: Site, stop: fn(&mut Cluster, usize) -> anyhow::Result<()>) {
    site.cluster.kill(2);
    for (round, node) in [0, 1, 0].into_iter().enumerate() {
        (0..4).for_each(|seat| put(&site, &format!("seat/{round}/{seat}")));
        // A replica that is still catching up gives no receipt.
        eventually(|| site.run(&["status"]), |ran| ran.code == 0 && !ran.out.contains("recovering"));
        stop(&mut site.cluster, node).unwrap();
        boot(&mut site, node);
    }
    assert_eq!(eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out.lines().count(), 12);

    site.cluster.kill(0);
    boot(&mut site, 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    let status = site.run(&["status"]);
    assert!(status.code == 1 && status.out.contains("waits to hear from"), "{status:?}");
}

#[test]
fn beside_a_dead_node_the_others_restart_together_on_their_markers() {
    let mut site = Site::start(3, 4);
    site.cluster.kill(2);
    put(&site, "seat/1");
    [0, 1].into_iter().for_each(|node| site.cluster.terminate(node).unwrap());
    [0, 1].into_iter().for_each(|node| site.cluster.restart(node).unwrap());
    put(&site, "seat/2");
}

#[test]
fn any_two_nodes_serve_after_all_three_have_stopped_in_turn() {
    let mut site = Site::start(3, 2);
    for (round, absent) in [1, 0, 2].into_iter().enumerate() {
        eventually(|| site.run(&["status"]), |ran| ran.code == 0 && !ran.out.contains("recovering"));
        [2, 0, 1].into_iter().for_each(|node| site.cluster.terminate(node).unwrap());
        (0..3).filter(|&node| node != absent).for_each(|node| site.cluster.restart(node).unwrap());
        put(&site, &format!("seat/{round}"));
        site.cluster.restart(absent).unwrap();
    }
    assert_eq!(eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out.lines().count(), 3);
}

#[test]
fn a_node_that_stopped_beside_a_dead_peer_serves_with_that_one_once_the_other_dies() {
    let mut site = Site::start(3, 2);
    site.cluster.kill(2);
    put(&site, "seat/1");
    site.cluster.terminate(0).unwrap();
    site.cluster.kill(1);
    [0, 2].into_iter().for_each(|node| site.cluster.restart(node).unwrap());
    put(&site, "seat/2");
    assert_eq!(eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out.lines().count(), 2);
}

fn copy(from: &std::path::Path, to: &std::path::Path) {
    assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn two_old_copies_of_folders_wait_for_an_operator_and_three_copies_do_not() {
    let mut site = Site::start(3, 1);
    put(&site, "seat/1");
    let dirs = [0, 1, 2].map(|node| site.cluster.node(node).dir.clone());
    let swap = |node: usize| {
        let [own, other, spare] = ["", "other", "spare"].map(|it| dirs[node].with_extension(it));
        [(&own, &spare), (&other, &own), (&spare, &other)]
            .iter()
            .for_each(|(from, to)| std::fs::rename(from, to).unwrap());
    };
    let restart_on_the_others = |site: &mut Site, swapped: &[usize]| {
        (0..3).for_each(|node| site.cluster.kill(node));
        swapped.iter().copied().for_each(swap);
        (0..3).for_each(|node| boot(site, node));
    };
    (0..3).for_each(|node| site.cluster.kill(node));
    dirs.iter().for_each(|dir| copy(dir, &dir.with_extension("other")));
    restart_on_the_others(&mut site, &[0, 1, 2]);
    put(&site, "seat/2");
    eventually(|| site.run(&["status"]), |ran| ran.code == 0 && !ran.out.contains("recovering"));

    // Nodes 0 and 1 sell a seat that their backups lack.
    (0..3).for_each(|node| site.cluster.kill(node));
    for node in [0, 1] {
        std::fs::remove_dir_all(dirs[node].with_extension("other")).unwrap();
        copy(&dirs[node], &dirs[node].with_extension("other"));
        site.cluster.restart(node).unwrap();
    }
    put(&site, "seat/3");
    restart_on_the_others(&mut site, &[0, 1]);
    let status = eventually(|| site.run(&["status"]), |ran| ran.code == 0 || ran.out.contains("are copies"));
    assert!(status.code == 1 && status.out.contains("--intact"), "{status:?}");
}

#[test]
fn a_power_cut_needs_no_operator_while_the_meta_group_has_a_majority() {
    let mut site = Site::start(5, 4);
    let status = |site: &Site| serde_json::from_str::<serde_json::Value>(&site.run(&["status", "--json"]).out).unwrap();
    let before = eventually(|| status(&site), |status| status["healthy"] == true);
    let nodes = |group: &serde_json::Value| {
        let replicas = group["replicas"].as_array().unwrap();
        Vec::from_iter(
            (0..5).filter(|&node| replicas.iter().any(|it| it["address"] == site.cluster.node(node).address)),
        )
    };
    let meta = nodes(&before["meta"]);
    let mut shard = before["shards"].as_array().unwrap().iter().map(nodes).find(|nodes| *nodes != meta).unwrap();
    shard.sort_by_key(|node| meta.contains(node));
    site.cluster.kill(shard[0]);
    (0..12).for_each(|seat| put(&site, &format!("seat/{seat}")));
    eventually(|| status(&site), serves);
    std::thread::sleep(std::time::Duration::from_secs(3));

    site.cluster.kill(shard[1]);
    boot(&mut site, shard[1]);
    assert_eq!(eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out.lines().count(), 12);
}
