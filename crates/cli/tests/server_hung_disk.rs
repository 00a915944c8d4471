//! What an operator sees of a disk that hangs.
#![cfg(target_os = "linux")]

mod server_support;

use leasehold_local::Process;
use server_support::*;
use std::process::{Command, Stdio};

#[test]
fn status_and_the_metrics_name_a_hung_disk_until_it_works_again() {
    let (dir, nodes, metrics) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()), free_address());
    let [library, hang] = ["hung_syncs.so", "hang"].map(|name| dir.path().join(name));
    let build = ["--edition=2024", "--crate-type=cdylib", "tests/damage_support/hung_syncs.rs", "-o"];
    assert!(Command::new("rustc").args(build).arg(&library).status().unwrap().success());
    let _running = [0, 1, 2].map(|at| {
        let mut command = Command::new(BINARY);
        command.args(["node", "--cores", "1", "--listen", &nodes[at], "--dir"]).arg(dir.path().join(at.to_string()));
        if at == 2 {
            command.args(["--metrics", &metrics]).env("LD_PRELOAD", &library).env("HANG", &hang);
        }
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(command).unwrap()
    });
    assert!(run(&["init", "--nodes", &nodes.join(","), "--shards", "1"]).status.success());
    let status = || String::from_utf8(run(&["status", "--endpoints", &nodes[0]]).stdout).unwrap();
    let shows = |line| http_get(&metrics, "/metrics").contains(&format!("\nleasehold_{line}\n"));
    let is_well = || {
        status().contains("is healthy")
            && ["disk_hung_seconds 0", "replicas 3", "ready{group=\"0\"} 1"].map(shows) == [true; 3]
    };
    eventually("it is well", is_well);

    std::fs::write(&hang, "").unwrap();
    eventually("the others commit", || run(&["put", "seat", "ann", "--endpoints", &nodes[0]]).status.success());
    eventually("it is named, and not waited for", || {
        let said = status();
        said.contains(&format!("The disk of {} hangs", nodes[2])) && !said.contains("Wait")
    });
    eventually("the metrics agree", || shows("ready{group=\"0\"} 0") && !shows("disk_hung_seconds 0"));
    std::fs::remove_file(&hang).unwrap();
    eventually("it is well again", is_well);
}
