//! How soon a cycle of waits is broken, and what cycles cost the transactions around them.

use crate::clock::{Micros, SECOND, in_ms};
use crate::leader::Leader;
use crate::rows::STAGED;
use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold::{Error, Key, Transaction, Value};
use leasehold_proto::GroupId;

const CLIENTS: u64 = 8;

pub async fn deadlock(leader: &Leader) -> Result<()> {
    for (name, stride) in [("deadlock_one_shard_ms", 0), ("deadlock_broken_ms", 1)] {
        let mut slowest = 0;
        for round in 0..12 {
            slowest = slowest.max(cycle(leader, round, stride, 2 + round % 3).await?);
        }
        leader.aim(name, in_ms(slowest), ..=50.0);
    }
    Ok(())
}

/// Each transaction holds a row and asks for the next one's. All then commit, which shows that none lost a lock.
async fn cycle(leader: &Leader, first_shard: u32, stride: u32, length: u32) -> Result<Micros> {
    let scene = leader.new_scene();
    let row = |place: u32| leader.rows_on(scene, (first_shard + place * stride) % leader.shards()).nth(place as usize);
    let keys: Vec<Key> = (0..length).filter_map(row).map(|row| leader.run.prop(scene, row)).collect();
    let mut txns = Vec::new();
    for key in &keys {
        let mut txn = leader.db.begin().await?;
        txn.lock([key]).await?;
        txns.push(txn);
    }
    let began = leader.clock.now();
    let close = async |(place, mut txn): (usize, Transaction)| {
        let failed = match txn.lock([&keys[(place + 1) % keys.len()]]).await {
            Err(Error::Deadlock) => Some(leader.clock.now() - began),
            grant => grant.map(|_| None)?,
        };
        txn.put(&keys[place], STAGED);
        txn.commit().await?;
        anyhow::Ok(failed)
    };
    let failures: Vec<Micros> =
        try_join_all(txns.into_iter().enumerate().map(close)).await?.into_iter().flatten().collect();
    if failures.len() != 1 {
        leader.violation(format!("{} requests of one cycle failed, not one", failures.len()));
    }
    leader.expect_staged(scene, length.into()).await?;
    Ok(failures.into_iter().max().unwrap_or(0))
}

/// Runs with and without reversals take turns, so that a drift of the machine is not taken for their cost.
pub async fn reverse_order(leader: &Leader, secs: u32) -> Result<()> {
    for (name, shard) in [("reverse_order_one_shard", 0), ("reverse_order", 1)] {
        let mut commits = [0; 2];
        for reversals in [false, true, true, false] {
            commits[usize::from(reversals)] += lock_pairs(leader, shard, reversals, secs).await?;
        }
        leader.set(&format!("{name}_per_sec"), commits.map(|commits| commits / u64::from(2 * secs)));
        leader.aim(&format!("{name}_ratio"), commits[1] as f64 / commits[0] as f64, 0.9..);
    }
    Ok(())
}

/// Clients lock the same two rows in two calls, and count their commits in both. A call that fails to break a cycle is
/// tried again in the same order.
async fn lock_pairs(leader: &Leader, second_shard: GroupId, reversals: bool, secs: u32) -> Result<u64> {
    let scene = leader.new_scene();
    let rows = [leader.rows_on(scene, 0).next(), leader.rows_on(scene, second_shard).nth(1)];
    let keys: Vec<Key> = rows.into_iter().flatten().map(|row| leader.run.prop(scene, row)).collect();
    let until = leader.clock.now() + Micros::from(secs) * SECOND;
    let raise = async |order: [&Key; 2]| {
        let mut txn = leader.db.begin().await?;
        for key in order {
            let count = count_in(txn.lock([key]).await?.remove(0));
            txn.put(key, (count + 1).to_le_bytes());
        }
        txn.commit().await
    };
    let client = async |client: u64| {
        let mut commits = 0;
        while leader.clock.now() < until {
            let reversed = usize::from(reversals && (commits + client * 100 / CLIENTS) % 100 == 99);
            match raise([&keys[reversed], &keys[1 - reversed]]).await {
                Err(Error::Deadlock) => {}
                result => commits += result.map(|_| 1)?,
            }
        }
        anyhow::Ok(commits)
    };
    let commits = try_join_all((0..CLIENTS).map(client)).await?.into_iter().sum();
    let counts: Vec<_> = leader.db.snapshot().await?.batch_get(&keys).await?.into_iter().map(count_in).collect();
    if counts != [commits; 2] {
        leader.violation(format!("{commits} commits raised two rows to {counts:?}"));
    }
    Ok(commits)
}

fn count_in(value: Option<Value>) -> u64 {
    value.and_then(|value| value[..].try_into().ok()).map_or(0, u64::from_le_bytes)
}
