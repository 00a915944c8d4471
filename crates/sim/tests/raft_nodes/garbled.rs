//! Changes bytes of real traffic, which reaches far more of a node than random bytes would.

use crate::cluster::{Cluster, SHARD};
use leasehold_node::PeerMessage;
use leasehold_proto::*;
use rand::{Rng, rngs::SmallRng};

/// Set `SEEDS` for a longer run.
const SEEDS: u64 = 150;

/// The message with a few bytes changed, if it still decodes.
fn garble(rng: &mut SmallRng, message: &PeerMessage) -> Option<PeerMessage> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame);
    let mut body = frame.split_off(4);
    for _ in 0..rng.random_range(1..=3) {
        let at = rng.random_range(0..body.len());
        match rng.random_range(0..6) {
            0 => body[at] = 0,
            1 => body[at] = body[at].wrapping_add(1),
            2 => body[at] = body[at].wrapping_sub(1),
            3 => body[at] = rng.random_range(0..20),
            4 => body[at] = rng.random(),
            // The largest number.
            _ => drop(body.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
        }
    }
    // The header's last byte has the format.
    let frame = [&(body.len() as u32).to_le_bytes()[..3], &frame[3..], &body].concat();
    Some(wire::decode(&frame).ok()??.0)
}

/// Something that makes nodes talk.
fn stir(cluster: &mut Cluster) {
    let id = cluster.rng.random_range(1..=4);
    let request = match cluster.rng.random_range(0..1_000) {
        0 => return cluster.wipe(id),
        1..4 => {
            cluster.kill(id);
            return cluster.start(id);
        }
        4..6 => return cluster.cuts = (1..=4).map(|from| (from, id)).collect(),
        6..12 => return cluster.cuts.clear(),
        12..100 => cluster.writing(&format!("row{}", cluster.now_ms)),
        100..130 => Request::Get(Get { at: Timestamp::NONE, keys: vec![Bytes::from("row")] }),
        130..150 => Request::Heartbeat(Heartbeat {
            coordinator: 1,
            reading: 1,
            numbers: vec![1, 2],
            capped: vec![(1, vec![3])],
            noted: vec![(Noted { since: 1, from: 2 }, vec![2])],
        }),
        _ => return,
    };
    cluster.send(id, SHARD, request);
}

fn run(seed: u64) -> u64 {
    let mut cluster = Cluster::new(seed);
    cluster.add_node();
    cluster.command(1, Command::Drain { node: seed % 3 + 1 });
    let (odds, mut delivered, mut old) = ([2, 10, 100][(seed / 3 % 3) as usize], 0, Vec::new());
    for _ in 0..3_000 {
        stir(&mut cluster);
        for at in 0..cluster.in_flight.len() {
            if cluster.rng.random_ratio(1, odds) {
                old.push(cluster.in_flight[at].clone());
                let original =
                    if cluster.rng.random() { old.len() - 1 } else { cluster.rng.random_range(0..old.len()) };
                let garbled = garble(&mut cluster.rng, &old[original]);
                delivered += u64::from(garbled.is_some());
                // Before the real one, which would make it a harmless repeat.
                cluster.in_flight.splice(0..0, garbled);
            }
        }
        cluster.step();
    }
    delivered
}

#[test]
fn no_message_from_a_peer_panics_a_node() {
    let seeds = std::env::var("SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let runs: Vec<_> = (0..seeds).map(|seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed)).collect();
    let panicked: Vec<_> = runs.iter().filter_map(|run| run.err()).collect();
    assert!(panicked.is_empty(), "these seeds panicked: {panicked:?}");
    let delivered: u64 = runs.into_iter().flatten().sum();
    println!("{delivered} garbled messages were delivered");
    assert!(delivered > seeds * 100);
}
