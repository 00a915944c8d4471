//! Spreads a very busy client's transactions over several coordinators.
//!
//! Invariant: a transaction stays with the coordinator that its handle names.
//!
//! One coordinator runs on one core at a time. Each has connections and heartbeats of its own, so the others are used only
//! while one would be too few, and never on a runtime with too few threads to run them.

use crate::dial::Dialer;
use crate::driver::Driver;
use crate::runtime::{Threads, random};
use crate::watchdog::Watchdog;
use crate::{Error, Result};
use leasehold_coordinator::{Config, Handle, LastCommit, RuntimeId};
use leasehold_proto::{ClusterMap, ClusterName};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

const MOST_COORDINATORS: usize = 16;
/// Another coordinator is used for each this many transactions a second.
const RATE: f64 = 20_000.0;
/// The rate is measured over this many.
const SAMPLE: u64 = 4_096;
/// A handle's bits from here up name its coordinator.
const INDEX_SHIFT: u32 = 56;

pub(crate) struct Pool {
    pub drivers: Vec<Arc<Driver>>,
    /// Changes when a shard says that the change feed has something new.
    pub feed_news: tokio::sync::watch::Sender<()>,
    /// How many of the first take new transactions.
    in_use: AtomicUsize,
    begun: AtomicU64,
    sampled_at: Mutex<Instant>,
    watchdog: Watchdog,
}

/// One for all of a process's clients of a cluster, such as a gateway's workers. It outlives them, for those that connect later.
pub(crate) fn last_commit(cluster: u64) -> Arc<LastCommit> {
    static CLUSTERS: Mutex<BTreeMap<u64, Arc<LastCommit>>> = parking_lot::const_mutex(BTreeMap::new());
    CLUSTERS.lock().entry(cluster).or_default().clone()
}

/// Likewise, for those that know the cluster by this name.
fn name_after(name: ClusterName) -> Arc<OnceLock<ClusterName>> {
    static NAMES: Mutex<BTreeMap<ClusterName, Arc<OnceLock<ClusterName>>>> = parking_lot::const_mutex(BTreeMap::new());
    NAMES.lock().entry(name).or_default().clone()
}

impl Pool {
    /// The caller's runtime, if it has one, runs the engines for as long as it is prompt.
    pub fn start(
        config: Config,
        map: ClusterMap,
        dialer: Arc<Dialer>,
        endpoints: Vec<String>,
        threads: Threads,
        hang_timeout: Duration,
    ) -> io::Result<Pool> {
        let (map, application) = (Arc::new(map), tokio::runtime::Handle::try_current().ok());
        let workers = application.as_ref().map_or(1, |application| application.metrics().num_workers());
        let config = Config { last_commit: last_commit(map.cluster), new_name: name_after(map.name()), ..config };
        let feed_news = tokio::sync::watch::Sender::new(());
        let start = |_| {
            let config = Config { id: random(), ..config.clone() };
            Driver::new(config, map.clone(), dialer.clone(), endpoints.clone(), threads.clone(), feed_news.clone())
        };
        let drivers: Vec<_> = (0..(workers / 2).clamp(1, MOST_COORDINATORS)).map(start).collect::<io::Result<_>>()?;
        for driver in &drivers {
            driver.start();
            application.iter().for_each(|application| drop(application.spawn(driver.engine.clone().attend())));
        }
        let watched = Vec::from_iter(drivers.iter().map(Arc::downgrade));
        let watchdog = Watchdog::new(hang_timeout, threads, move |runtime, is| {
            for driver in watched.iter().filter_map(Weak::upgrade) {
                driver.post_urgent(move |state, now| state.coordinator.set_runtime(now, runtime, is));
            }
        });
        let (in_use, begun, sampled_at) = (AtomicUsize::new(1), AtomicU64::new(0), Mutex::new(Instant::now()));
        Ok(Pool { drivers, feed_news, in_use, begun, sampled_at, watchdog })
    }

    /// Returns the caller's runtime, which is watched from now on.
    pub fn before_call(&self) -> Result<Option<RuntimeId>> {
        if self.drivers[0].threads.process.is_ancestor() {
            return Err(Error::Invalid(
                "this client was connected before the process forked: connect a new one".into(),
            ));
        }
        Ok(self.watchdog.watch())
    }

    pub fn new_handle(&self) -> Handle {
        let number = self.begun.fetch_add(1, Relaxed) + 1;
        if number.is_multiple_of(SAMPLE) {
            self.resize();
        }
        Handle((number % self.in_use.load(Relaxed) as u64) << INDEX_SHIFT | number)
    }

    pub fn driver(&self, handle: Handle) -> &Arc<Driver> {
        &self.drivers[(handle.0 >> INDEX_SHIFT) as usize]
    }

    /// As the first coordinator knows it, since that one is always in use.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.drivers[0].update(|state, _| state.coordinator.map().clone())
    }

    /// Gives the first coordinator what the others know.
    pub fn gather_maps(&self) {
        for driver in &self.drivers[1..] {
            let map = driver.update(|state, _| state.coordinator.map().clone());
            self.drivers[0].update(|state, now| state.coordinator.offer_map(now, &map));
        }
    }

    fn resize(&self) {
        let now = Instant::now();
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.sampled_at.lock(), now));
        let wanted = ((SAMPLE as f64 / elapsed.as_secs_f64() / RATE).ceil() as usize).clamp(1, self.drivers.len());
        // All the nodes that an unused one knows of may be gone.
        for driver in self.drivers[..wanted].iter().skip(self.in_use.load(Relaxed)) {
            let map = self.map();
            driver.post(move |state, now| state.coordinator.offer_map(now, &map));
        }
        self.in_use.store(wanted, Relaxed);
    }
}
