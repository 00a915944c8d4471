//! Repeats what has failed because a node or the storage is away.

use crate::output;
use anyhow::{Result, ensure};
use leasehold::Error;
use leasehold_backup::{Refused, Unreachable};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a step may fail before a backup gives up, or a continuous one says that it waits.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// An attempt that took longer to be refused has mostly waited for something else.
const LONGEST_REFUSAL: Duration = Duration::from_secs(15);

/// What to do about an outage that lasts.
#[derive(Clone, Copy, PartialEq)]
pub enum Outage {
    Fail,
    Wait,
}

pub fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<Unreachable>() || error.is::<Refused>() || error.downcast_ref().is_some_and(Error::is_transient)
}

impl Outage {
    pub async fn repeat<T, F: Future<Output = Result<T>>>(self, mut step: impl FnMut() -> F) -> Result<T> {
        let (mut first_failure, mut refused_for, mut has_said) = (None, Duration::ZERO, false);
        let mut last_failure = Instant::now();
        loop {
            let error = match step().await {
                Err(error) if may_pass(&error) => error,
                outcome => return outcome,
            };
            let took = std::mem::replace(&mut last_failure, Instant::now()).elapsed();
            // Refusals add up, since attempts may take turns between a node that is refused and one that is down.
            refused_for += if error.is::<Refused>() { took.min(LONGEST_REFUSAL) } else { Duration::ZERO };
            if first_failure.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
                // A service that ends may get new credentials when it is restarted.
                ensure!(self == Outage::Wait && refused_for < PATIENCE, error);
                if !std::mem::replace(&mut has_said, true) {
                    output::note(format_args!("Still trying: {}", output::message(&error)));
                }
            }
            sleep(Duration::from_millis(200)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_followers_copy_outlasts_a_long_outage() {
        let outlasts = async |outage: Outage, down: Duration, error: Error| {
            let back = Instant::now() + down;
            let read = || std::future::ready(if Instant::now() < back { Err(error.clone().into()) } else { Ok(()) });
            outage.repeat(read).await.is_ok()
        };
        assert!(outlasts(Outage::Fail, PATIENCE / 2, Error::from(leasehold_proto::Overload::Limit)).await);
        assert!(!outlasts(Outage::Fail, PATIENCE * 3, Error::from(leasehold_proto::Overload::Limit)).await);
        assert!(outlasts(Outage::Wait, PATIENCE * 3, Error::from(leasehold_proto::Overload::Limit)).await);
        assert!(!outlasts(Outage::Wait, PATIENCE / 2, Error::TooOld).await);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_minute_of_refusals_ends_a_follower() {
        // Each letter lasts for a third of the patience: the storage is down, or it refuses.
        let cases = [("ddddr", true), ("rddddr", true), ("rrrr", false), ("ddddrrrr", false), ("rdrdrdr", false)];
        for (phases, outlasts) in cases {
            let start = Instant::now();
            let write = || async {
                match phases.chars().nth(start.elapsed().div_duration_f64(PATIENCE / 3) as usize) {
                    Some('d') => anyhow::bail!(Unreachable("503".into())),
                    Some(_) => anyhow::bail!(Refused("403".into())),
                    None => Ok(()),
                }
            };
            assert_eq!(Outage::Wait.repeat(write).await.is_ok(), outlasts, "{phases}");
        }
    }
}
