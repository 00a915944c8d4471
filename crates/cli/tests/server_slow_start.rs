//! Nodes that take longer than a lease to read their WALs.
#![cfg(target_os = "linux")]

mod client_support;

use client_support::*;
use leasehold::{Client, Error};
use leasehold_local::{Flow, Options, Process};
use leasehold_proto::wire::{Hello, Lane};
use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use tokio::time::sleep;

const LEASE: Duration = Duration::from_secs(8);

/// Whoever opens that segment of the WAL waits until this is dropped.
#[allow(unsafe_code, reason = "two system calls on its own descriptor")]
fn hold_up_wal(dir: &Path, segment: u64) -> File {
    let file = File::open(dir.join(format!("log/{segment:010}.segment"))).unwrap();
    // Without an owner, nobody gets the signal that asks for the file back.
    for (command, argument) in [(libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETOWN, 0)] {
        assert_eq!(
            unsafe { libc::fcntl(file.as_raw_fd(), command, argument) },
            0,
            "{}",
            std::io::Error::last_os_error()
        );
    }
    file
}

fn is_greeted(caller: &mut TcpStream, patience: Duration) -> bool {
    caller.set_read_timeout(Some(patience)).unwrap();
    caller.read(&mut [0]).is_ok_and(|count| count == 1)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn live_leases_outlast_a_start_in_which_only_heartbeats_are_answered_and_a_silent_one_does_not() {
    let node_args = ["--cores", "8"].map(String::from).into();
    let mut store = Store::start(|options| Options { node_args, ..options }).await;
    for row in 0..150 {
        store.put(&format!("row/{row}"), &".".repeat(80_000)).await;
    }
    let db = store.connect(Client::builder().lease(LEASE)).await;
    let (bobs, links) = store.connect_through_proxies(Client::builder().lease(LEASE)).await;
    let mut holders = Vec::new();
    for (db, seat) in (0..SHARDS).map(|shard| (&db, store.key("seat", shard))).chain([(&bobs, "bob".into())]) {
        let mut txn = db.begin().await.unwrap();
        txn.lock([seat.as_str()]).await.unwrap();
        txn.put(seat.as_str(), "sold");
        holders.push(txn);
    }
    let second_begins = |node| store.cluster.node(node).dir.join("log/0000000002.segment").exists();
    while !(0..3).all(second_begins) {
        store.put("filler", &".".repeat(80_000)).await;
    }

    (0..3).for_each(|node| store.cluster.kill(node));
    let nodes = [0, 1, 2].map(|node| store.cluster.node(node));
    let wals = nodes.map(|node| hold_up_wal(&node.dir, 0));
    let ends = nodes.map(|node| hold_up_wal(&node.dir, 2));
    let _starting = nodes.map(|node| {
        let mut command = Command::new(&node.argv[0]);
        command.args(&node.argv[1..]).stdout(Stdio::null());
        Process::spawn(command).unwrap()
    });
    let call = |first: &[u8]| {
        let connected = (0..3_000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            TcpStream::connect(&nodes[0].address).ok()
        });
        let mut caller = connected.expect("it listens");
        caller.write_all(first).unwrap();
        caller
    };
    let mut early = call(&Hello::new(0, None, Lane::Pulse).frame());
    assert!(!is_greeted(&mut early, Duration::from_millis(200)), "it does not know who it is");
    drop(ends);
    assert!(is_greeted(&mut early, LEASE), "a hello that came before it knew is never answered");
    sleep(LEASE / 4).await;
    links.set(Flow::Drop, Flow::Drop);
    let mut others = [Hello::new(0, None, Lane::Work), Hello::new(0, Some(2), Lane::Pulse)].map(|it| call(&it.frame()));
    sleep(LEASE).await;
    assert!(!others.iter_mut().any(|it| is_greeted(it, Duration::from_millis(1))), "its disk has not been judged");
    assert!(is_greeted(&mut call(b"GET / HTTP/1.1\r\n\r\n"), LEASE), "a stranger is refused meanwhile");
    drop(wals);
    sleep(LEASE / 4).await;
    links.heal();

    let outcome = holders.pop().unwrap().commit().await;
    assert!(matches!(outcome, Err(Error::RolledBack(_))), "{outcome:?}");
    for holder in holders {
        holder.commit().await.unwrap();
    }
}
