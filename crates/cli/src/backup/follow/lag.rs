//! Says how far behind the cluster a continuous backup is, while that is far.
//!
//! It goes by a timer of its own, since neither the oracle nor the storage may answer then.

use crate::output;
use leasehold::Timestamp;
use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const WORTH_SAYING_SECS: u64 = 10;

pub struct Lag {
    /// The cluster's latest timestamp that is known, and when that was heard.
    oracle: Cell<(Timestamp, Instant)>,
    reached: Cell<Timestamp>,
    commits: Cell<u64>,
}

impl Lag {
    pub fn new(reached: Timestamp) -> Lag {
        Lag { oracle: (reached, Instant::now()).into(), reached: reached.into(), commits: 0.into() }
    }

    pub fn hear_oracle(&self, at: Timestamp) {
        self.oracle.set((at, Instant::now()));
    }

    pub fn advance(&self, reached: Timestamp, commits: u64) {
        self.reached.set(reached);
        self.commits.update(|before| before + commits);
    }

    pub async fn report(&self) -> Infallible {
        let mut said_at: Option<Instant> = None;
        loop {
            sleep(Duration::from_millis(200)).await;
            let (at, heard_at) = self.oracle.get();
            let now = at.tick() + heard_at.elapsed().as_micros() as u64;
            let behind = now.saturating_sub(self.reached.get().tick()) / 1_000_000;
            if behind < WORTH_SAYING_SECS {
                said_at.take_if(|_| behind <= 1).inspect(|_| output::note("It has caught up."));
            } else if said_at.is_none_or(|said| said.elapsed().as_secs() >= WORTH_SAYING_SECS) {
                said_at = Some(Instant::now());
                output::note(format_args!("{behind} s behind the cluster, after {} commits", self.commits.get()));
            }
        }
    }
}
