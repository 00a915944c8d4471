//! A client whose resolver fails. It has a hosts file of its own, and asks nobody else.
#![cfg(target_os = "linux")]

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually};
use std::fs;
use std::process::Command;

#[test]
fn a_client_follows_a_failover_to_a_node_that_it_has_not_met_while_no_name_can_be_looked_up() {
    let mut site = Site::start(3, 1);
    let [hosts, switch] = ["hosts", "nsswitch.conf"].map(|name| site.folder.path().join(name));
    fs::write(&hosts, "127.0.0.1 db\n").unwrap();
    fs::write(switch, "hosts: files\n").unwrap();
    let endpoints = site.cluster.endpoints();
    let routes = Vec::from_iter(endpoints.iter().map(|it| format!("{it}={}", it.replace("127.0.0.1", "db"))));
    let leader = eventually(|| site.cluster.leader(0), Option::is_some).unwrap();

    let mounts = "for name in hosts nsswitch.conf; do mount --bind $name /etc/$name || exit; done";
    let mut command = Command::new("unshare");
    command.args(["-rm", "sh", "-c", &format!("{mounts}; exec \"$0\" shell --json"), BINARY]).current_dir(&site.folder);
    command.env("LEASEHOLD_ENDPOINTS", &endpoints[leader]).env("LEASEHOLD_ROUTES", routes.join(","));
    let mut shell = Talk::start(command);
    shell.ok(&["put seat ann"]);
    let tasks = format!("/proc/{}/task", shell.process.child.id());
    let threads =
        || Vec::from_iter(fs::read_dir(&tasks).unwrap().flat_map(|it| fs::read_to_string(it?.path().join("stat"))));
    // A thread has no name of its own until it has run.
    eventually(threads, |all| all.iter().all(|it| it.contains(") S ") && !it.contains("(resolver)")));

    fs::write(&hosts, "").unwrap();
    site.cluster.kill(leader);
    eventually(|| site.run(&["get", "seat"]), |ran| ran.code == 0);
    eventually(|| shell.ask("put seat bob"), |answer| answer["ok"] == true);
}
