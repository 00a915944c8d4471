//! A cluster that still has the format of 0.4.0, and what `finalize` waits for there.

mod backup_support;
mod cli_support;

use backup_support::{MARKER, import, interrupt, local};
use cli_support::{Site, eventually};
use leasehold_proto::wire::{Hello, Lane};
use leasehold_proto::{Build, ClusterMap, Command, Founding, META, Request, Response, format};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// It is named `night`.
fn with_a_backup() -> Site {
    let site = Site::start(1, 1);
    site.script("put gate 1\nput seat ann\n");
    site.ok(&["backup", "night"]);
    site
}

/// An empty cluster, as it is between an upgrade with a stop from 0.4.0 and `finalize`.
fn unfinalized() -> Site {
    let mut site = Site::start(1, 1);
    site.cluster.kill(0);
    fs::remove_dir_all(&site.cluster.node(0).dir).unwrap();
    site.cluster.restart(0).unwrap();
    let (address, patience) = (site.cluster.node(0).address.clone(), Duration::from_secs(60));
    let mut session = leasehold_net::Session::open(&address, None, patience).unwrap();
    let Response::Status(status) = session.call(META, Request::Status).unwrap() else { panic!("no status") };
    let mut map =
        ClusterMap::new(rand::random_range(1..u64::MAX), vec![(address, String::new())], 1, 1, 600_000).unwrap();
    map.format = 6;
    let init = Command::Init(Founding { map, starts: vec![status.start] });
    assert_eq!(session.call(META, Request::Command(init.into())).unwrap(), Response::Done);
    site.cluster.wait_until_serving(patience).unwrap();
    site
}

#[test]
fn a_restore_from_before_finalize_calls_no_row_absent() {
    let (source, target) = (with_a_backup(), unfinalized());
    let night = &local(&source, "night");
    for flags in [&[][..], &["--overwrite"]] {
        assert!(target.refused(&[&["restore", night], flags].concat()).contains("`leasehold finalize`"));
        assert_eq!(target.ok(&["scan"]), "");
    }
    target.ok(&["finalize", "--ignore-silent-clients"]);
    interrupt(&target, night, &[]);
    assert_eq!(target.report(&["get", "gate"])["kind"], "damaged");
}

/// The marker is put there by hand, as a restore of 0.4.0 would leave it.
#[test]
fn no_cluster_is_finalized_with_an_unfinished_restore_that_has_closed_no_shard() {
    let (source, half) = (with_a_backup(), Site::start(1, 1));
    let night = &local(&source, "night");
    interrupt(&half, night, &[]);
    let row = half.ok(&["get", MARKER, "--raw"]);
    // The target's timestamps may be behind those of the cluster that it comes from.
    let (head, _) = row.split_once(r#""owner""#).unwrap();
    let row = format!(r#"{head}"owner":"1","deadline":"1","base_lanes":2,"stage":0,"done":[]}}"#);
    let marker = serde_json::json!({ "key": MARKER, "value": row }).to_string();
    for cure in [&["restore", night, "--overwrite"], &["delete", "--prefix", MARKER]] {
        let (target, finalize) = (unfinalized(), &["finalize", "--ignore-silent-clients"]);
        import(&target, &marker);
        assert!(target.refused(finalize).contains("A restore is unfinished"));
        target.ok(cure);
        target.ok(finalize);
    }
}

/// All that an idle Rust client of the release before does. Gives its connection, once `finalize` has named it.
fn connect_as_old(site: &Site) -> TcpStream {
    let hello = Hello { build: Build { format: format::OLDEST, ..Build::own() }, ..Hello::new(0, None, Lane::Work) };
    let mut stream = TcpStream::connect(&site.cluster.node(0).address).unwrap();
    stream.write_all(&hello.frame()).unwrap();
    eventually(|| site.run(&["finalize", "--dry-run"]), |ran| ran.err.contains("Upgrade or stop it"));
    stream
}

fn restart(site: &mut Site) {
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    site.cluster.wait_until_serving(Duration::from_secs(60)).unwrap();
}

#[test]
fn finalize_gives_old_clients_time_to_dial_nodes_that_have_restarted() {
    let (mut site, stopped) = (unfinalized(), Instant::now());
    restart(&mut site);
    eventually(|| site.run(&["finalize", "--dry-run"]), |ran| ran.code == 0);
    assert!(stopped.elapsed() >= Duration::from_secs(5), "it has gone ahead after {:?}", stopped.elapsed());
    connect_as_old(&site);
}
