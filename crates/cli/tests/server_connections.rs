//! Connections reach the node that was meant, and find room there.

mod server_support;

use leasehold_net::Session;
use leasehold_proto::wire::{self, Hello, Lane, Purpose, Refusal};
use server_support::*;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// A node or gateway with room for 128 connections.
fn start(args: &[&str], listen: &str) -> Process {
    let mut command = Command::new("prlimit");
    command.args(["--nofile=256:256", BINARY]).args(args).args(["--listen", listen]);
    let process = Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("it listens", || TcpStream::connect(listen).is_ok());
    process
}

fn node(dir: &Path, listen: &str, more: &[&str]) -> Process {
    start(&[&["node", "--dir", dir.join(listen).to_str().unwrap()], more].concat(), listen)
}

fn alone(dir: &Path, listen: &str) -> Process {
    let node = node(dir, listen, &[]);
    assert!(run(&["init", "--nodes", listen, "--shards", "1", "--replicas", "1"]).status.success());
    node
}

/// Stands for a name: each new connection to `address` leads where it then points.
struct Name {
    address: String,
    target: Arc<Mutex<String>>,
}

impl Name {
    fn new(target: &str) -> Name {
        let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(target.to_owned())));
        let name = Name { address: listener.local_addr().unwrap().to_string(), target: target.clone() };
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&*target.lock().unwrap()) else { continue };
                for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                    std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                }
            }
        });
        name
    }
}

fn greet(address: &str, hello: &Hello) -> Result<TcpStream, Refusal> {
    let (mut stream, mut bytes) = (TcpStream::connect(address).unwrap(), Vec::new());
    stream.write_all(&hello.frame()).unwrap();
    loop {
        if let Some((theirs, _)) = wire::decode::<Hello>(&bytes).unwrap() {
            return theirs.check(hello).map(|()| stream);
        }
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        bytes.extend(byte);
    }
}

fn writes(endpoints: &str) -> bool {
    run(&["put", "seat", "ann", "--endpoints", endpoints]).status.success()
}

#[test]
fn nodes_whose_names_led_to_each_other_find_each_other_once_the_names_are_right() {
    let (dir, places) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()));
    let names = places.each_ref().map(|place| Name::new(place));
    let start = || [0, 1, 2].map(|at| node(dir.path(), &places[at], &["--advertise", &names[at].address]));
    let point =
        |shift: usize| (0..3).for_each(|at| names[at].target.lock().unwrap().clone_from(&places[(at + shift) % 3]));
    let nodes = start();
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "3"]).status.success());
    drop(nodes);

    // One of them has also lost its disk, and must not take the number of the node whose name leads to it.
    std::fs::remove_dir_all(dir.path().join(&places[2])).unwrap();
    point(1);
    let _nodes = start();
    std::thread::sleep(std::time::Duration::from_millis(1_500));
    point(0);
    eventually("it serves", || writes(&places.join(",")));
    eventually("the empty node has its own number", || {
        Session::open(&places[2], None, PATIENCE).unwrap().status().unwrap().node == 3
    });
}

#[test]
fn applications_leave_room_for_gateways_operators_and_peers() {
    let (dir, places, metrics) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()), free_address());
    let start = |at: usize| node(dir.path(), &places[at], &["--metrics", &metrics][..if at == 0 { 2 } else { 0 }]);
    let [first, _second, _third] = [0, 1, 2].map(start);
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "3"]).status.success());
    drop(first);

    let fill = |address: &str, purpose| {
        let hello = Hello { purpose, ..Hello::new(0, None, Lane::Work) };
        let open: Vec<_> = (0..200).map_while(|_| greet(address, &hello).ok()).collect();
        assert_eq!(greet(address, &hello).err(), Some(Refusal::Full));
        assert!(open.len() >= 8, "{purpose:?} had room for {}", open.len());
        open
    };
    let _open = [1, 2].map(|at| [Purpose::Application, Purpose::Gateway].map(|purpose| fill(&places[at], purpose)));
    let _silent = [1, 2].map(|at| [(); 40].map(|()| TcpStream::connect(&places[at]).unwrap()));
    let _first = start(0);
    eventually("it is ready", || {
        TcpStream::connect(&metrics).is_ok() && http_get(&metrics, "/ready").contains(" 200 ")
    });
    eventually("all are healthy", || run(&["status", "--endpoints", &places[1]]).status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_a_full_node_has_accepted_once_reaches_all_its_reactors() {
    let (dir, place) = (tempfile::tempdir().unwrap(), free_address());
    let _node = node(dir.path(), &place, &["--cores", "14"]);
    assert!(run(&["init", "--nodes", &place, "--shards", "2", "--replicas", "1"]).status.success());
    let db = leasehold::Client::connect([&place]).await.unwrap();
    db.snapshot().await.unwrap();
    let hello = Hello::new(0, None, Lane::Work);
    let _open: Vec<_> = (0..200).map_while(|_| greet(&place, &hello).ok()).collect();
    assert_eq!(greet(&place, &hello).err(), Some(Refusal::Full));

    let mut txn = db.begin().await.unwrap();
    let keys = Vec::from_iter((0..20).map(|number| format!("row/{number}")));
    txn.lock(&keys).await.unwrap();
    keys.iter().for_each(|key| txn.put(key, "sold"));
    txn.commit().await.unwrap();
}

#[test]
fn a_node_that_hears_its_leaders_but_cannot_answer_them_is_not_ready() {
    let (dir, places, metrics) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()), free_address());
    let names = [1, 2].map(|at| Name::new(&places[at]));
    let _others = [1, 2].map(|at| node(dir.path(), &places[at], &["--advertise", &names[at - 1].address]));
    let start = || node(dir.path(), &places[0], &["--metrics", &metrics]);
    let first = start();
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "3"]).status.success());
    assert!(writes(&places[1]));

    // It will be behind on every shard, and unable to catch up.
    drop(first);
    (0..20).for_each(|key| assert!(run(&["put", &key.to_string(), "ann", "--endpoints", &places[1]]).status.success()));

    // The other two keep the connections that they have.
    let nowhere = TcpListener::bind("127.0.0.1:0").unwrap();
    names.iter().for_each(|name| *name.target.lock().unwrap() = nowhere.local_addr().unwrap().to_string());
    let _first = start();
    let says = |words| TcpStream::connect(&metrics).is_ok() && http_get(&metrics, "/ready").contains(words);
    eventually("it says why not", || says("cannot connect to its leader"));
    names.iter().zip(&places[1..]).for_each(|(name, place)| name.target.lock().unwrap().clone_from(place));
    eventually("it is ready", || says(" 200 "));
}

#[test]
fn a_gateway_that_applications_have_filled_still_reaches_its_nodes_and_outlives_a_hangup() {
    let (dir, [place, listen, metrics]) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()));
    let first = alone(dir.path(), &place);
    let gateway = start(&["gateway", "--endpoints", &place, "--threads", "1", "--metrics", &metrics], &listen);
    let says = |code| TcpStream::connect(&metrics).is_ok() && http_get(&metrics, "/ready").contains(code);
    eventually("it is ready", || says(" 200 "));
    drop(first);
    let _applications = [(); 300].map(|()| TcpStream::connect(&listen).unwrap());
    eventually("it misses the node", || says(" 503 "));
    let second = node(dir.path(), &place, &[]);
    [&gateway, &second].into_iter().for_each(|process| hang_up(process.0.id()));
    eventually("it is ready again", || says(" 200 "));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_says_at_once_that_its_cluster_has_been_replaced() {
    let (dirs, place) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), free_address());
    let old = alone(dirs[0].path(), &place);
    let db = leasehold::Client::builder().timeout(PATIENCE).connect([&place]).await.unwrap();
    db.timestamp().await.unwrap();
    drop(old);
    let _new = alone(dirs[1].path(), &place);
    let error = db.timestamp().await.unwrap_err();
    assert!(matches!(&error, leasehold::Error::Incompatible(why) if why.contains("another cluster")), "{error}");
    assert!(!error.is_transient());

    // What the new cluster gives out is not at fault.
    let new = leasehold::Client::connect([&place]).await.unwrap();
    let mut txn = new.begin().await.unwrap();
    txn.lock(["seat"]).await.unwrap();
    let (token, handle) = (txn.token().await.unwrap(), txn.detach(PATIENCE).await.unwrap());
    let cursor = new.watch(.., leasehold::Since::Now).await.unwrap().cursor();
    let options = leasehold::WatchOptions::default().name("outbox");
    for refusal in [
        db.resume(handle).await.err(),
        db.outcome(token).await.err(),
        db.settle(token).await.err(),
        db.watch(.., cursor).await.err(),
        db.acknowledge((..).into(), options, None, cursor, cursor, None).await.err(),
    ] {
        assert!(matches!(refusal, Some(leasehold::Error::Incompatible(_))), "{refusal:?}");
    }
}

#[test]
fn status_tells_a_node_that_refuses_from_one_that_is_down() {
    let (dir, places) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()));
    let [_first, _second, third] = places.each_ref().map(|place| node(dir.path(), place, &[]));
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "1"]).status.success());
    drop(third);
    let older = TcpListener::bind(&places[2]).unwrap();
    std::thread::spawn(move || {
        for mut stream in older.incoming().flatten() {
            // All that a hello of version 3 holds.
            let mut hello = frame(&(wire::MAGIC, 3u16, 0u64, Some(3u64), Lane::Work));
            // A hello's header names no format.
            hello[3] = 0;
            let _ = stream.write_all(&hello);
            std::thread::spawn(move || std::io::copy(&mut stream, &mut std::io::sink()));
        }
    });
    let hello = Hello { purpose: Purpose::Operator, ..Hello::new(0, None, Lane::Work) };
    let _open: Vec<_> = (0..200).map_while(|_| greet(&places[1], &hello).ok()).collect();

    let report = String::from_utf8(run(&["status", "--endpoints", &places[0]]).stdout).unwrap();
    assert!(report.contains("no free connection") && report.contains("runs a build of format 3,"), "{report}");
    assert!(!report.contains("down") && !report.contains("drain"), "{report}");
    assert!(refusal(&["get", "seat", "--endpoints", &places[2]]).contains("incompatible"));
    let version = String::from_utf8(run(&["--version"]).stdout).unwrap();
    assert!(version.contains(&format!(" {})", leasehold_proto::format::NEWEST)), "{version}");
}

/// The established connections that were dialled to this port on loopback.
fn connections_to(address: &str) -> usize {
    let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
    let far_end = format!("0100007F:{port:04X}");
    let is_one = |line: &&str| line.split_whitespace().skip(2).take(2).eq([&far_end, "01"]);
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_one).count()
}

#[test]
fn two_nodes_share_a_connection_for_each_lane_also_after_a_restart() {
    let (dir, places) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()));
    let start = |at: usize| node(dir.path(), &places[at], &["--cores", "1"]);
    let mut nodes = [0, 1, 2].map(start);
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "3"]).status.success());
    for restarted in [0, 2, 1] {
        assert!(writes(&places.join(",")));
        // Each node has a liveness connection from both others, and work and pulse from those before it.
        eventually("they share", || places.each_ref().map(|place| connections_to(place)) == [2, 4, 6]);
        nodes[restarted].0.kill().and_then(|()| nodes[restarted].0.wait()).unwrap();
        nodes[restarted] = start(restarted);
    }
}

#[test]
fn init_dials_every_node_before_any_has_answered() {
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let places = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
    let _init = Process(Command::new(BINARY).args(["init", "--nodes", &places.join(",")]).spawn().unwrap());
    for listener in &listeners {
        listener.set_nonblocking(true).unwrap();
    }
    let mut accepted = Vec::new();
    eventually("all are dialled", || {
        accepted.extend(listeners.iter().flat_map(TcpListener::accept));
        accepted.len() == 3
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn warming_up_connects_to_followers_too() {
    let (dir, places) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| free_address()));
    let _nodes = places.each_ref().map(|place| node(dir.path(), place, &["--cores", "1"]));
    assert!(run(&["init", "--nodes", &places.join(","), "--shards", "1"]).status.success());
    let (names, entry) = (places.each_ref().map(|place| Name::new(place)), Name::new(&places[0]));
    let routes = places.iter().zip(&names);
    let builder = routes.fold(leasehold::Client::builder(), |it, (place, name)| it.route(place, &name.address));
    let db = builder.connect([entry.address]).await.unwrap();
    eventually("it is connected to all", || {
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(db.warm_up()));
        names.iter().all(|name| connections_to(&name.address) > 0)
    });
}
