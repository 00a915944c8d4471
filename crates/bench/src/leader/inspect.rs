//! What the shards say of their locks, and rows chosen by where they fall.

use super::Leader;
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::retry::patiently;
use crate::rows::STAGED;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use leasehold::{Error, Key, Range};
use leasehold_proto::{Counters, GroupId, LockInfo, Request, Response};
use std::sync::atomic::Ordering::Relaxed;

pub(super) const POLL: Micros = 25 * MILLISECOND;

/// Each shard's counters, as its leader has them.
pub struct Counts {
    now: Vec<Counters>,
    before: Vec<Counters>,
}

impl Counts {
    /// Too low for a shard whose leader changed meanwhile.
    pub fn since(self, before: Counts) -> Counts {
        Counts { before: before.now, ..self }
    }

    fn each(&self, counter: impl Fn(&Counters) -> u64) -> impl Iterator<Item = u64> {
        self.now.iter().zip(&self.before).map(move |(now, before)| counter(now).saturating_sub(counter(before)))
    }

    pub fn sum(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.each(counter).sum()
    }

    pub fn max(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.each(counter).max().unwrap_or(0)
    }
}

impl Leader {
    pub async fn counters(&self) -> Result<Counts> {
        let mut now = Vec::new();
        for response in self.ask_every_shard(Request::Activity).await? {
            let Response::Activity(activity) = response else {
                bail!("a shard did not give its counters: {response:?}")
            };
            now.push(activity.counters);
        }
        Ok(Counts { before: vec![Counters::default(); now.len()], now })
    }

    /// Returns once `count` requests stand in line for the scene's rows.
    pub async fn until_waiting(&self, scene: u32, count: u32) -> Result<()> {
        let deadline = self.clock.now() + 30 * SECOND;
        while self.locks(self.run.scene(scene), 10_000).await?.iter().map(|lock| lock.waiting).sum::<u32>() < count {
            ensure!(self.clock.now() < deadline, "{count} waiters did not line up");
            clock::sleep(POLL).await;
        }
        Ok(())
    }

    /// Returns just after the lease on one of the scene's rows has been renewed, which is the worst time for a cut.
    pub async fn until_renewed(&self, scene: u32) -> Result<()> {
        let lock = self.locks(self.run.scene(scene), 1).await?.pop().context("a live coordinator lost its locks")?;
        let mut least = u64::MAX;
        loop {
            let ask = || self.db.call_leader(lock.primary, Request::Leases { txns: vec![lock.holder] });
            let Response::Leases(leases) = patiently(ask).await?.response else {
                bail!("a shard did not list its leases")
            };
            let left = leases.first().context("a live coordinator lost its lease")?.left_ms;
            if left > least {
                return Ok(());
            }
            least = left;
            clock::sleep(5 * MILLISECOND).await;
        }
    }

    /// It is a violation unless just `count` of the scene's rows have been written.
    pub async fn expect_staged(&self, scene: u32, count: u64) -> Result<()> {
        let rows = Range::prefix(self.run.scene(scene));
        let rows =
            patiently(|| async { self.db.snapshot().await?.scan(rows.clone(), count as usize + 1).await }).await?;
        if rows.len() as u64 != count || rows.iter().any(|(_, value)| value != STAGED) {
            self.violation(format!("{count} rows were committed, but {} are there", rows.len()));
        }
        Ok(())
    }

    pub fn shards(&self) -> GroupId {
        self.db.map().layout
    }

    async fn ask_every_shard(&self, request: Request) -> Result<Vec<Response>> {
        let ask = async |portion| patiently(|| self.db.call_portions(vec![portion], request.clone())).await;
        Ok(try_join_all(self.db.portions().into_iter().map(ask)).await?.concat())
    }

    /// The first `limit` locks of each shard.
    pub async fn locks(&self, prefix: Key, limit: u32) -> Result<Vec<LockInfo>> {
        let mut all = Vec::new();
        for response in self.ask_every_shard(Request::Locks { prefix, limit }).await? {
            let Response::Locks(locks) = response else { bail!("a shard did not list its locks: {response:?}") };
            all.extend(locks);
        }
        Ok(all)
    }

    /// When no lock under `prefix` was first seen to be left, if that was by `deadline`. Looking frees nothing.
    pub async fn when_unlocked(&self, prefix: Key, deadline: Micros) -> Result<Option<Micros>> {
        loop {
            let asked = self.clock.now();
            if self.locks(prefix.clone(), 1).await?.is_empty() {
                return Ok(Some(self.clock.now()));
            }
            if asked > deadline {
                return Ok(None);
            }
            clock::sleep(POLL).await;
        }
    }

    /// Waits in line for all the keys, and lets go. Gives the moment of the grant, if it came by `deadline`.
    pub async fn when_granted(&self, keys: &[Key], deadline: Micros) -> Result<Option<Micros>> {
        self.stand_in_line(keys, deadline, |_| {}).await
    }

    pub(super) async fn stand_in_line(
        &self,
        keys: &[Key],
        deadline: Micros,
        failed: impl Fn(&Error),
    ) -> Result<Option<Micros>> {
        let queue = || async {
            let mut txn = self.db.begin().await?;
            txn.lock(keys).wait(clock::duration((deadline - self.clock.now()).max(1))).await.inspect_err(&failed)?;
            Ok(self.clock.now())
        };
        match patiently(queue).await {
            Err(Error::LockTimeout { .. }) => Ok(None),
            granted => Ok(Some(granted?)),
        }
    }

    /// A set of rows that nothing has touched.
    pub fn new_scene(&self) -> u32 {
        self.scenes.fetch_add(1, Relaxed)
    }

    /// The scene's rows that fall on `shard`.
    pub fn rows_on(&self, scene: u32, shard: GroupId) -> impl Iterator<Item = u32> {
        let (map, run) = (self.db.map(), self.run);
        (0..).filter(move |&row| map.shard_of(&run.prop(scene, row)) == shard)
    }

    pub fn row_on(&self, scene: u32, shard: GroupId) -> u32 {
        self.rows_on(scene, shard).next().expect("every shard has some slot")
    }
}
