//! Whatever arrives on a connection, the node stays up, stays within its memory and serves the others.

mod server_support;

use leasehold_local::{Cluster, Options};
use leasehold_net::Session;
use leasehold_node::PeerMessage;
use leasehold_proto::wire::{self, Hello, Lane};
use leasehold_proto::{Call, Get, Request, Timestamp, limits};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use server_support::*;
use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

const MEMORY_LIMIT: u64 = 600 << 20;

fn start(nodes: usize) -> (tempfile::TempDir, Cluster) {
    let dir = tempfile::tempdir().unwrap();
    let node_args = vec!["--memory-mib".to_owned(), "64".to_owned()];
    let cluster = Cluster::start(Options { node_args, ..options(dir.path(), nodes) }).unwrap();
    (dir, cluster)
}

fn assert_up(cluster: &mut Cluster) {
    for node in 0..cluster.node_count() {
        let log = std::fs::read_to_string(&cluster.node(node).log).unwrap();
        assert!(cluster.reap(node).is_none() && !log.contains("panicked"), "{log}");
        let memory = cluster.usage(node).memory_bytes;
        assert!(memory < MEMORY_LIMIT, "the node holds {} MiB", memory >> 20);
    }
}

/// Sends the bytes and waits until the node has dealt with all that it wants of them.
fn send(address: &str, bytes: &[u8]) {
    let Ok(stream) = TcpStream::connect(address) else { return };
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| until_closed(&stream));
        let _ = (&stream).write_all(bytes);
        let _ = stream.shutdown(Shutdown::Write);
    });
}

/// A frame that starts with `prefix` and decodes as a `T`, made of small numbers, extreme ones and the `likely` ones.
fn well_formed<T: DeserializeOwned + serde::Serialize>(rng: &mut SmallRng, prefix: &[u8], likely: &[u64]) -> Vec<u8> {
    loop {
        let mut body = prefix.to_vec();
        for _ in 0..48 {
            let number = match rng.random_range(0..20) {
                0..11 => rng.random_range(0..2),
                11..14 => rng.random_range(0..5),
                14 => rng.random_range(0..20),
                15..18 => likely[rng.random_range(0..likely.len())],
                _ => u64::MAX >> [0, 0, 1, 12, 32, 32][rng.random_range(0..6)],
            };
            postcard::to_io(&number, &mut body).unwrap();
        }
        if let Ok(message) = postcard::from_bytes::<T>(&body) {
            return frame(&message);
        }
    }
}

#[test]
fn a_wrong_hello_is_answered_and_the_connection_closed() {
    let (_dir, cluster) = start(1);
    let right = || Hello::new(0, None, Lane::Work);
    for hello in
        [Hello { format: 99, ..right() }, Hello { cluster: 42, ..right() }, Hello { magic: *b"HTTP", ..right() }]
    {
        let mut stream = TcpStream::connect(&cluster.node(0).address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&hello.frame()).unwrap();
        let (theirs, _) = wire::decode::<Hello>(&until_closed(stream)).unwrap().unwrap();
        assert_eq!((theirs.format, theirs.node), (leasehold_proto::format::NEWEST, Some(1)));
    }
    let log = || std::fs::read_to_string(&cluster.node(0).log).unwrap();
    for reason in ["needs format 99", "belongs to cluster 000000000000002a", "does not speak"] {
        eventually(reason, || log().contains(reason));
    }
}

#[test]
fn no_bytes_from_a_client_harm_a_node() {
    let (_dir, mut cluster) = start(1);
    write_and_read(&cluster, "a key that no random call names", b"kept");
    let (address, hello) = (cluster.node(0).address.clone(), Hello::new(0, None, Lane::Work).frame());
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let group = rng.random_range(0..3);
        let mut session = Session::open(&address, None, PATIENCE).unwrap();
        let leasehold_proto::Response::Timestamp(now) = session.call(group, Request::Timestamp).unwrap() else {
            panic!()
        };
        let likely = [now.0, now.0, 2_000, 5_000, group.into(), session.status().unwrap().uptime_ms + 1];

        let mut bytes = hello.clone();
        for _ in 0..200 {
            let group = if rng.random_ratio(1, 10) { leasehold_proto::META } else { group };
            let head = (rng.random_range(0..9u64), group, rng.random::<bool>(), rng.random_range(0..20u32));
            let prefix = postcard::to_stdvec(&head).unwrap();
            bytes.extend(well_formed::<Call>(rng, &prefix[..prefix.len() - usize::from(head.3 > 16)], &likely));
        }
        for _ in 0..seed % 4 {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
        }
        send(&address, &bytes);
        send(&address, &(0..seed * 7).map(|_| rng.random()).collect::<Vec<u8>>());
        assert_up(&mut cluster);
    }
    write_and_read(&cluster, "another key that no random call names", b"new");
    assert_eq!(run(&["get", "a key that no random call names", "--endpoints", &address]).stdout, b"kept\n");
}

#[test]
fn no_bytes_from_a_peer_panic_a_node() {
    let (_dir, mut cluster) = start(3);
    let address = cluster.node(0).address.clone();
    let id = Session::open(&address, None, PATIENCE).unwrap().status().unwrap().cluster;
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut bytes = Hello::new(id, Some(2), Lane::Work).frame();
        for _ in 0..200 {
            let prefix =
                postcard::to_stdvec(&(id, rng.random_range(0..5u64), 1u64, rng.random_range(0..4u32))).unwrap();
            let prefix = &prefix[..prefix.len() - usize::from(rng.random_ratio(3, 4))];
            bytes.extend(well_formed::<PeerMessage>(rng, prefix, &[2, 3, 100]));
        }
        send(&address, &bytes);
        assert_up(&mut cluster);
    }
    Session::open(&address, None, PATIENCE).unwrap().status().unwrap();
}

#[test]
fn frames_that_never_end_take_bounded_memory() {
    let (_dir, mut cluster) = start(1);
    let mut almost = (limits::MAX_FRAME_BYTES as u32).to_le_bytes().to_vec();
    almost.resize(limits::MAX_FRAME_BYTES, 1);
    let streams: Vec<TcpStream> = (0..64).map(|_| connect(&cluster.node(0).address)).collect();
    for mut stream in &streams {
        let _ = stream.write_all(&almost);
        assert_up(&mut cluster);
    }
    write_and_read(&cluster, "seat", b"ann");
}

#[test]
fn clients_that_never_read_their_replies_take_bounded_memory() {
    let (_dir, mut cluster) = start(1);
    write_and_read(&cluster, "poster", &vec![7; limits::MAX_VALUE_BYTES]);
    let address = cluster.node(0).address.clone();
    let group = Session::open(&address, None, PATIENCE).unwrap().map().unwrap().unwrap().shard_of(b"poster");
    let request = Request::Get(Get { at: Timestamp::NONE, keys: vec!["poster".into()] });
    let calls: Vec<u8> = (1..2_000).flat_map(|id| frame(&Call::new(id, group, request.clone()))).collect();
    let streams: Vec<TcpStream> = (0..8).map(|_| connect(&address)).collect();
    streams.iter().for_each(|mut stream| stream.write_all(&calls).unwrap());
    for _ in 0..100 {
        std::thread::sleep(Duration::from_millis(10));
        assert_up(&mut cluster);
    }
    write_and_read(&cluster, "seat", b"ann");
}
