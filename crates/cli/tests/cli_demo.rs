//! `leasehold demo`.

mod cli_support;

use cli_support::{BINARY, Talk, run};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

fn demo(temporary: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("demo").env("TMPDIR", temporary).current_dir(temporary);
    // An operator's shell has it set for another cluster.
    command.env("LEASEHOLD_TLS", "no-such-folder");
    command
}

/// The demo's processes inherit its working folder.
fn assert_nothing_is_left(temporary: &Path) {
    assert_eq!(temporary.read_dir().unwrap().count(), 0);
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    assert_eq!(processes.filter(|one| one.path().join("cwd").read_link().is_ok_and(|cwd| cwd == temporary)).count(), 0);
}

#[test]
fn it_shows_the_handoff_the_zombie_and_the_books() {
    let temporary = tempfile::tempdir().unwrap();
    let ran = run(demo(temporary.path()), b"");
    assert_eq!(ran.code, 0, "{ran:?}");
    let delay: f64 = ran.out.split_once("passes to Bob ").unwrap().1.split(' ').next().unwrap().parse().unwrap();
    assert!((3.0..7.0).contains(&delay), "{}", ran.out);
    assert_eq!(ran.out.matches("commit is refused").count(), 2, "{}", ran.out);
    assert!(ran.out.contains("The books balance."));
    assert_nothing_is_left(temporary.path());
}

#[test]
fn it_cleans_up_when_interrupted() {
    for moment in ["Starting a cluster", "network is cut"] {
        let temporary = tempfile::tempdir().unwrap();
        let mut demo = Talk::start(demo(temporary.path()));
        while !demo.line().contains(moment) {}
        demo.process.terminate();
        assert_eq!(demo.process.wait(Duration::from_secs(30)).unwrap().code(), Some(143));
        assert_nothing_is_left(temporary.path());
    }
}
