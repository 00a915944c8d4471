//! Patience for the work around a measurement, such as loading and auditing.

use leasehold::{Error, Result};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(90);

/// Repeats work that is harmless to do twice, for as long as the store is busy or away.
pub async fn patiently<T, F: Future<Output = Result<T>>>(mut work: impl FnMut() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match work().await {
            Err(error) if is_passing(&error) && Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(rand::random_range(10..100))).await;
            }
            result => return result,
        }
    }
}

fn is_passing(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Unknown { .. })
}
