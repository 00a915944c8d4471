//! Where a client's tasks run, and how they know that its application does.
//!
//! Invariant: a renewal waits behind none of the application's tasks, and a lease counts from no later than a moment
//! after the application's runtime last ran one.
//!
//! All the clients of a process share a runtime of their own. Each leaves one task on the application's, its *beacon*.

use crate::driver::Driver;
use crate::{Error, Result};
use leasehold_coordinator::SIGN_OF_LIFE;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) fn shared() -> Result<Handle> {
    static RUNTIME: LazyLock<std::io::Result<Runtime>> =
        LazyLock::new(|| Builder::new_multi_thread().thread_name("leasehold").enable_all().build());
    let runtime = RUNTIME.as_ref().map_err(|error| Error::Unavailable(format!("cannot start its threads: {error}")))?;
    Ok(runtime.handle().clone())
}

#[derive(Default)]
pub(crate) struct Beacon {
    is_lit: Arc<AtomicBool>,
}

/// Goes with the beacon's task, also when its runtime shuts down.
struct Lit(Arc<AtomicBool>);

impl Drop for Lit {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl Beacon {
    /// Starts it on the caller's runtime, unless it runs on one.
    pub fn light(&self, drivers: &[Arc<Driver>]) {
        if !self.is_lit.load(Relaxed)
            && let Ok(application) = Handle::try_current()
            && !self.is_lit.swap(true, Relaxed)
        {
            drivers.iter().for_each(signal);
            application.spawn(shine(Lit(self.is_lit.clone()), drivers.iter().map(Arc::downgrade).collect()));
        }
    }
}

fn signal(driver: &Arc<Driver>) {
    driver.post(|state, now| state.coordinator.application_runs(now));
}

async fn shine(_lit: Lit, drivers: Vec<Weak<Driver>>) {
    while drivers.iter().filter_map(Weak::upgrade).inspect(signal).count() > 0 {
        tokio::time::sleep(Duration::from_micros(SIGN_OF_LIFE)).await;
    }
}
