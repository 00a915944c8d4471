//! Detaches a worker's share of a sale night's holds.

use crate::clock::{Micros, SECOND, duration};
use crate::messages::{Detach, Setup};
use crate::retry::patiently;
use crate::rows::ORDER_BYTES;
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::{Client, HoldHandle};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Their ends are spread evenly over this long, so some lapse in every tick.
const LONGEST_TTL: Micros = 3_600 * SECOND;
const SHOWS: u32 = 10_000;

pub async fn detach(db: &Client, setup: &Setup, task: Detach) -> Result<Vec<(String, Micros)>> {
    let detach = |number: u32| async move {
        let (handle, end) = patiently(|| detach_one(db, setup, number)).await?;
        anyhow::Ok(number.is_multiple_of(task.audit_every).then(|| (handle.to_string(), end)))
    };
    let holds = stream::iter(task.numbers).map(detach).buffer_unordered(task.at_once.max(1) as usize);
    let holds: Vec<_> = holds.try_collect().await.context("a hold was refused")?;
    Ok(holds.into_iter().flatten().collect())
}

/// Two seats of one show, and an order on another shard. The audit would take locks under `bench/` for leftovers.
async fn detach_one(db: &Client, setup: &Setup, number: u32) -> leasehold::Result<(HoldHandle, Micros)> {
    let (prefix, mut rng) = (format!("bench-holds/{:08x}", setup.run.0), SmallRng::seed_from_u64(number.into()));
    let seats = [0, 1].map(|seat| format!("{prefix}/seat/{{{:04x}}}/{number:08x}-{seat}", number % SHOWS));
    let order = format!("{prefix}/order/{number:08x}");
    let mut txn = db.begin().await?;
    txn.lock(seats.iter().chain([&order])).await?;
    seats.iter().for_each(|seat| txn.put(seat, number.to_le_bytes()));
    txn.put(&order, Vec::from_iter((0..ORDER_BYTES).map(|_| rng.random::<u8>())));
    let ttl = rng.random_range(SECOND..LONGEST_TTL);
    // The time may count from a heartbeat interval before the call.
    let end = setup.clock.now() + ttl - SECOND;
    Ok((txn.detach(duration(ttl)).await?, end))
}
