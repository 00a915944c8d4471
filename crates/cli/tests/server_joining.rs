//! An empty node joins the cluster that its machine remembers or that an operator names, and no other.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually};
use leasehold_local::{Cluster, Options};
use leasehold_net::Session;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

fn cluster_at(address: &str) -> u64 {
    Session::open(address, None, Duration::from_secs(30)).unwrap().status().unwrap().cluster
}

fn node(dir: &Path, address: &str, flags: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["node", "--cores=1", "--listen", address, "--dir"]).arg(dir).args(flags);
    command
}

fn start(command: Command) -> Talk {
    let mut node = Talk::start(command);
    node.listening_on();
    node
}

/// Stops the node, and removes all that its machine knew.
fn lose_machine(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    fs::remove_dir_all(&cluster.node(node).dir).unwrap();
    fs::remove_file(cluster.node(node).dir.with_extension("cluster")).unwrap();
}

#[test]
fn a_replacement_machine_waits_for_add_node_which_needs_no_meta_group() {
    let mut site = Site::start(3, 1);
    let (new, id) = (site.cluster.node(0).clone(), cluster_at(&site.cluster.node(1).address));
    lose_machine(&mut site.cluster, 0);
    site.cluster.restart(0).unwrap();
    eventually(|| fs::read_to_string(&new.log).unwrap(), |log| log.contains(&format!("--cluster {id:016x}")));
    assert_eq!(cluster_at(&new.address), 0);
    let status = site.run(&["status"]).out;
    assert!(
        status.contains(&format!("add-node {}", new.address)) && status.contains(&format!("{id:016x}")),
        "{status}"
    );

    site.cluster.kill(1);
    eventually(|| site.report(&["status"]), |status| status["meta"]["leader"].is_null());
    assert!(site.ok(&["add-node", &new.address]).contains("takes the place"));
    // It remembers that before it answers.
    assert_eq!(fs::read_to_string(new.dir.with_extension("cluster")).unwrap(), format!("{id:016x}\n"));
    eventually(|| cluster_at(&new.address), |&joined| joined == id);
}

#[test]
fn a_flag_names_the_cluster_once_and_a_file_remembers_it_through_every_emptying() {
    let mut site = Site::start(3, 1);
    let (address, id) = (site.cluster.node(0).address.clone(), cluster_at(&site.cluster.node(1).address));
    site.cluster.kill(0);
    let (dir, file, name) = (site.folder.path().join("new"), site.folder.path().join("id"), format!("{id:016x}"));
    let join = |command| {
        let _node = start(command);
        eventually(|| cluster_at(&address), |&joined| joined == id);
        // Its answer shows that the round in which it joined has ended.
        cluster_at(&address);
    };
    // As under the systemd unit.
    let with_file = || {
        let mut command = node(&dir, &address, &[]);
        command.env("LEASEHOLD_CLUSTER_FILE", &file);
        command
    };
    join(node(&dir, &address, &["--cluster", &name]));
    fs::remove_dir_all(&dir).unwrap();
    join(node(&dir.join(""), &address, &[]));

    // A member that has no such file, as after an upgrade, writes it when it starts.
    fs::remove_file(dir.with_extension("cluster")).unwrap();
    join(with_file());
    fs::remove_dir_all(&dir).unwrap();
    join(with_file());
    assert!(!dir.with_extension("cluster").exists());
}

#[test]
fn a_node_whose_flag_names_another_cluster_is_put_into_none() {
    let mut site = Site::start(1, 1);
    let addresses = Vec::from_iter(leasehold_local::free_ports(2).unwrap().iter().map(|it| format!("127.0.0.1:{it}")));
    let other = ["--cluster", "00000000000000ab"];
    let _nodes = [(0, &other[..]), (1, &[])]
        .map(|(index, flags)| start(node(&site.folder.path().join(index.to_string()), &addresses[index], flags)));
    for command in [&["add-node", &addresses[0]][..], &["init", "--replicas=1", "--nodes", &addresses.join(",")]] {
        assert!(site.refused(command).contains("was started with --cluster 00000000000000ab"));
    }
    assert_eq!([0, 1].map(|index| cluster_at(&addresses[index])), [0, 0]);
    assert_eq!(site.report(&["status"])["nodes"].as_array().unwrap().len(), 1);

    site.cluster.kill(0);
    let member = site.cluster.node(0);
    for (flags, said) in
        [(other, "not the one that --cluster names"), (["--cluster", "ab"], "expected a cluster's name")]
    {
        let ran = cli_support::run(node(&member.dir, &member.address, &flags), b"");
        assert!(ran.code != 0 && ran.err.contains(said), "{ran:?}");
    }
}

#[test]
fn a_local_cluster_takes_back_a_node_that_remembers_nothing() {
    let Site { mut cluster, folder } = Site::start(3, 1);
    lose_machine(&mut cluster, 0);
    cluster.stop();
    let options = Options { binary: Some(BINARY.into()), ..Options::new(folder.path().join("cluster")) };
    let cluster = Cluster::start(options).unwrap();
    assert_eq!(cluster_at(&cluster.node(0).address), cluster_at(&cluster.node(1).address));
}
