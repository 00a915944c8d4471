//! Detached holds that stand beside the sale night, as baskets do whose buyers have gone to pay, or have just gone.

use crate::clock::{Micros, SECOND, duration, in_secs};
use crate::leader::Leader;
use crate::retry::patiently;
use crate::rows::ORDER_BYTES;
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::HoldHandle;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Their ends are spread evenly over this long, so some lapse in every tick.
const LONGEST_TTL: Micros = 3_600 * SECOND;
/// A hold takes 50 ms or more between machines, and a night may want a million.
const AT_ONCE: usize = 4_096;
const SHOWS: u32 = 10_000;
const AUDITED: usize = 1_000;
/// Long enough for every periodic job of a shard to come round.
const IDLE: Micros = 10 * SECOND;

/// Each with a time before which it must not end.
#[derive(Default)]
pub struct Baskets(Vec<(HoldHandle, Micros)>);

impl Baskets {
    /// Also reports what they cost a cluster that has nothing else to do.
    pub async fn detach(leader: &Leader, count: u32) -> Result<Baskets> {
        leader.set("holds", count);
        if count == 0 {
            return Ok(Baskets::default());
        }
        leader.say(format!("detaching {count} holds"));
        let (began, memory) = (leader.clock.now(), leader.server_memory().await);
        let baskets = stream::iter(0..count).map(|number| patiently(move || detach_one(leader, number)));
        let baskets = baskets.buffer_unordered(AT_ONCE).try_collect().await.context("a hold was refused")?;
        let done = leader.clock.now();
        leader.set("holds_per_sec", f64::from(count) / in_secs(done - began));
        let idle = leader.cpu_between(done + IDLE / 2, done + IDLE / 2 + IDLE).await?;
        leader.set("holds_idle_cores", idle.servers.map(|cpu| cpu as f64 / IDLE as f64));
        let grown = leader.server_memory().await.zip(memory).map(|(now, before)| now.saturating_sub(before));
        leader.set("holds_bytes_each", grown.map(|bytes| bytes / u64::from(count)));
        Ok(Baskets(baskets))
    }

    /// Some of those whose time is not up must still be there.
    pub async fn audit(self, leader: &Leader) {
        let step = self.0.len().div_ceil(AUDITED).max(1);
        for (handle, end) in self.0.into_iter().step_by(step) {
            let resumed = patiently(async || leader.db.resume(handle).await?.rollback().await).await;
            if let Some(error) = resumed.err().filter(|_| leader.clock.now() < end) {
                leader.violation(format!("a hold was lost before its time: {error}"));
            }
        }
    }
}

/// Two seats of one show, and an order on another shard. The audit would take locks under `bench/` for leftovers.
async fn detach_one(leader: &Leader, number: u32) -> leasehold::Result<(HoldHandle, Micros)> {
    let (prefix, mut rng) = (format!("bench-holds/{:08x}", leader.run.0), SmallRng::seed_from_u64(number.into()));
    let seats = [0, 1].map(|seat| format!("{prefix}/seat/{{{:04x}}}/{number:08x}-{seat}", number % SHOWS));
    let order = format!("{prefix}/order/{number:08x}");
    let mut txn = leader.db.begin().await?;
    txn.lock(seats.iter().chain([&order])).await?;
    seats.iter().for_each(|seat| txn.put(seat, number.to_le_bytes()));
    txn.put(&order, Vec::from_iter((0..ORDER_BYTES).map(|_| rng.random::<u8>())));
    let ttl = rng.random_range(SECOND..LONGEST_TTL);
    // The time may count from a heartbeat interval before the call.
    let end = leader.clock.now() + ttl - SECOND;
    Ok((txn.detach(duration(ttl)).await?, end))
}
