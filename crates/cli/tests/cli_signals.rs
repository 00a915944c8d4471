//! Services outlive a hangup and end well when told to. Other commands outlive it only under `nohup`.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually, timestamp};
use std::process::Command;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(30);

fn hang_up(talk: &Talk) {
    assert!(
        Command::new("sh").args(["-c", &format!("kill -HUP {}", talk.process.child.id())]).status().unwrap().success()
    );
}

#[test]
fn a_follower_waits_for_the_nodes_and_services_outlive_a_hangup() {
    let mut site = Site::start(1, 1);
    site.cluster.kill(0);
    let log = site.folder.path().join("log");
    let mut command = site.command(&["backup", "--follow", "kept"]);
    command.stderr(std::fs::File::create(&log).unwrap());
    let mut services = [command, site.command(&["dashboard", "--listen", "127.0.0.1:0"])].map(Talk::start);
    eventually(|| std::fs::read_to_string(&log).unwrap(), |said| said.contains("Waiting for the cluster"));
    site.cluster.restart(0).unwrap();
    for service in &mut services {
        service.line();
        hang_up(service);
    }
    let at = timestamp(&site.report(&["put", "seat", "ann"])["commit_ts"]);
    eventually(|| site.report(&["restore", "kept", "--check"]), |report| timestamp(&report["timestamp"]) >= at);
    for mut service in services {
        assert_eq!(service.process.exit_status(), None);
        service.process.terminate();
        assert_eq!(service.process.wait(PATIENCE).unwrap().code(), Some(0));
    }
}

/// The systemd unit sends it.
#[test]
fn sigusr1_stops_a_node_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["node", "--listen", "127.0.0.1:0", "--dir"]).arg(folder.path().join("node"));
    let mut node = Talk::start(command);
    node.line();
    assert!(Command::new("sh").args(["-c", &format!("kill -USR1 {}", node.process.pid())]).status().unwrap().success());
    assert_eq!(node.process.wait(PATIENCE).unwrap().code(), Some(0));
}

#[test]
fn a_hangup_ends_a_command_unless_it_runs_under_nohup() {
    let site = Site::start(1, 1);
    let [mut plain, mut under_nohup] = [&["env", "--default-signal=HUP"][..], &["nohup"]].map(|wrapper| {
        let mut command = Command::new(wrapper[0]);
        command.args(&wrapper[1..]).args([
            BINARY,
            "shell",
            "--json",
            "--endpoints",
            &site.cluster.endpoints().join(","),
        ]);
        let mut shell = Talk::start(command);
        shell.ok(&["begin"]);
        hang_up(&shell);
        shell
    });
    assert_eq!(plain.process.wait(PATIENCE).unwrap().code(), Some(143));
    under_nohup.ok(&["put seat ann", "commit"]);
}

/// As a container's first process it would never get one that it does not catch.
#[test]
fn watch_catches_the_signal_that_ends_it() {
    let site = Site::start(1, 1);
    let mut watch = Talk::start(site.command(&["watch", "--progress"]));
    watch.line();
    watch.process.terminate();
    assert_eq!(watch.process.wait(PATIENCE).unwrap().code(), Some(143));
}
