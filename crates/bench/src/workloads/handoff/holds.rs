//! Holds that are detached, aborted and listed.

use crate::clock::{self, Micros, SECOND, in_ms};
use crate::latency::Latencies;
use crate::leader::Leader;
use crate::rows::STAGED;
use anyhow::{Result, ensure};
use leasehold::{Key, Range, Transaction};
use leasehold_proto::{Request, Txn};
use std::collections::BTreeMap;
use std::time::Duration;

const ROUNDS: u32 = 200;
const TTL: Micros = SECOND;
/// Locks beside the seat map's, on its shard.
const OTHER_LOCKS: u32 = 100_000;

/// The latencies of each kind of call.
struct Timings<'a>(&'a Leader, BTreeMap<&'static str, Latencies>);

impl Timings<'_> {
    async fn of<T>(&mut self, name: &'static str, call: impl Future<Output = T>) -> T {
        let (began, result) = (self.0.clock.now(), call.await);
        self.1.entry(name).or_default().record(self.0.clock.now() - began);
        result
    }

    fn report(self) {
        for (name, latencies) in self.1 {
            self.0.set(&format!("{name}_p50_ms"), latencies.ms(0.5));
            self.0.set(&format!("{name}_max_ms"), latencies.ms(1.0));
        }
    }
}

/// A checkout with a row on each of three shards.
async fn checkout(leader: &Leader) -> Result<(Transaction, u32, Vec<Key>)> {
    let (scene, mut txn) = (leader.new_scene(), leader.db.begin().await?);
    let keys: Vec<Key> =
        (0..3.min(leader.shards())).map(|shard| leader.run.prop(scene, leader.row_on(scene, shard))).collect();
    txn.lock(&keys).await?;
    keys.iter().for_each(|key| txn.put(key, STAGED));
    Ok((txn, scene, keys))
}

pub async fn detached(leader: &Leader) -> Result<()> {
    let mut timings = Timings(leader, BTreeMap::new());
    for _ in 0..ROUNDS {
        let (mut txn, scene, keys) = checkout(leader).await?;
        let handle = timings.of("detach", txn.detach(Duration::from_secs(30))).await?;
        timings.of("resume", leader.db.resume(handle)).await?.commit().await?;
        leader.expect_staged(scene, keys.len() as u64).await?;
    }
    timings.report();
    let mut latest = 0;
    for _ in 0..3 {
        let (mut txn, scene, keys) = checkout(leader).await?;
        let end = leader.clock.now() + TTL;
        txn.detach(clock::duration(TTL)).await?;
        let late = leader.when_granted(&keys, end + 10 * SECOND).await?.map_or(10 * SECOND, |granted| granted - end);
        if !(-SECOND / 10..=2 * SECOND).contains(&late) {
            leader.violation(format!("a detached hold was handed on {:.0} ms after its time", in_ms(late)));
        }
        leader.expect_staged(scene, 0).await?;
        latest = latest.max(late);
    }
    leader.set("detached_freed_after_ttl_ms", in_ms(latest));
    Ok(())
}

/// Only the primary is told, so the other shards hear through their watches.
pub async fn aborted(leader: &Leader) -> Result<()> {
    let mut timings = Timings(leader, BTreeMap::new());
    for _ in 0..ROUNDS / 10 {
        let (txn, _, keys) = checkout(leader).await?;
        let Txn { id, primary, .. } = txn.identity().expect("it holds locks");
        let handoff = async {
            leader.db.call_leader(primary, Request::Abort { txn: id }).await?;
            leader.when_granted(&keys, leader.clock.now() + 2 * SECOND).await
        };
        if timings.of("abort_to_grant", handoff).await?.is_none() || txn.commit().await.is_ok() {
            leader.violation(format!("{id} was aborted, and kept its locks"));
        }
    }
    timings.report();
    Ok(())
}

/// A block of 1,000 seats, of which a tenth are sold and a tenth held.
pub async fn seat_map(leader: &Leader) -> Result<()> {
    let show = [&leader.run.scene(leader.new_scene())[..], b"{show}/"].concat();
    let seat = |seat: u32| Key::from([&show[..], format!("{seat:06}").as_bytes()].concat());
    let (mut sale, mut crowd) = (leader.db.begin().await?, leader.db.begin().await?);
    (0..1_000).step_by(10).for_each(|sold| sale.put(seat(sold), STAGED));
    sale.commit().await?;
    let held: Vec<Key> = (5..1_000).step_by(10).map(seat).collect();
    crowd.lock(held.iter().cloned().chain((1_000..OTHER_LOCKS).map(seat))).await?;
    let (block, mut timings) = (Range::from(seat(0)..seat(1_000)), Timings(leader, BTreeMap::new()));
    for round in 0..ROUNDS {
        let name = if round == 0 { "first_held" } else { "held" };
        ensure!(timings.of(name, leader.db.held(block.clone(), 1_000)).await? == held, "the held seats are wrong");
        let scan = async { leader.db.begin().await?.scan(block.clone(), 1_000).await };
        ensure!(timings.of("scan", scan).await?.len() == 100, "the sold seats are wrong");
    }
    timings.report();
    Ok(crowd.rollback().await?)
}
