//! Runs the shards that this node leads on several threads, in the rounds that are long enough to gain from it.
//!
//! The loop's thread is one of the pool's. It starts on the work at once, and does whatever no other has taken.

use leasehold_core::node::Share;
use rayon::prelude::*;

/// Other threads must be able to take this many requests' worth of work, or waking them costs more than it saves.
const MIN_WEIGHT: usize = 48;

/// To be called on the loop's thread.
pub fn start(helpers: usize) -> anyhow::Result<fn(&mut [Share])> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(helpers + 1).thread_name(|_| "shards".to_owned());
    pool.use_current_thread().build_global()?;
    Ok(fork)
}

fn fork(shares: &mut [Share]) {
    let (total, most) =
        shares.iter().map(Share::weight).fold((0, 0), |(total, most), one| (total + one, one.max(most)));
    if total - most < MIN_WEIGHT {
        shares.iter_mut().for_each(Share::run);
    } else {
        shares.par_iter_mut().with_max_len(1).for_each(Share::run);
    }
}
