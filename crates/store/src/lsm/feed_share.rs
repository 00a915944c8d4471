//! Makes consumers that are catching up give way to transactions.
//!
//! Invariant: while a reactor serves many commits, the feed's threads work for it only a fraction of the time.
//!
//! Reading a commit costs under a sixth of what making it did, so two consumers still gain on a reactor that is full. Their pages also
//! come one by one then, and not in bursts.

use rustix::time::{ClockId, clock_gettime};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// One part in this many of a core.
const SHARE: u32 = 2;
const BUSY_COMMITS_PER_SEC: f64 = 200.0;
const WINDOW: Duration = Duration::from_millis(200);

/// Belongs to one reactor.
pub struct FeedShare {
    commits: u64,
    counted_since: Instant,
    is_busy: bool,
    /// When the work so far will have been paid for.
    paid_at: Arc<Mutex<Instant>>,
}

impl FeedShare {
    pub fn new(now: Instant) -> FeedShare {
        FeedShare { commits: 0, counted_since: now, is_busy: false, paid_at: Arc::new(now.into()) }
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// For one page. `None` if it need not wait.
    pub fn bill(&mut self, now: Instant) -> Option<Bill> {
        if now - self.counted_since >= WINDOW {
            let counted = now - std::mem::replace(&mut self.counted_since, now);
            self.is_busy = std::mem::take(&mut self.commits) as f64 >= BUSY_COMMITS_PER_SEC * counted.as_secs_f64();
        }
        self.is_busy.then(|| Bill(self.paid_at.clone()))
    }
}

pub struct Bill(Arc<Mutex<Instant>>);

impl Bill {
    /// Does the work, and sleeps until it is paid for. Waiting for the disk is free.
    pub fn pay_for(self, work: impl FnOnce()) {
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began, before) = (Instant::now(), used());
        work();
        std::thread::sleep(self.due(began, used().saturating_sub(before)) - Instant::now());
    }

    fn due(self, began: Instant, worked: Duration) -> Instant {
        let mut paid_at = self.0.lock().unwrap();
        *paid_at = began.max(*paid_at) + worked * SHARE;
        *paid_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_spread_out_only_while_there_are_many_commits() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut share = FeedShare::new(start);
        let mut waits = |second: u64, commits| {
            let now = start + ms(second * 1_000);
            (0..commits).for_each(|_| share.note_commit());
            [(); 3].map(|()| share.bill(now).map_or(0, |bill| (bill.due(now, ms(10)) - now).as_millis()))
        };
        assert_eq!(
            [waits(1, 50), waits(2, 500), waits(3, 500), waits(4, 0)],
            [[0; 3], [20, 40, 60], [20, 40, 60], [0; 3]]
        );
    }

    /// Each reads the commits of one second, which takes a sixth of that.
    fn gain(consumers: usize) -> bool {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let (mut share, now) = (FeedShare::new(start), start + second);
        (0..10_000).for_each(|_| share.note_commit());
        (0..consumers).all(|_| share.bill(now).is_none_or(|bill| bill.due(now, second / 6) < now + second))
    }

    #[test]
    fn two_consumers_that_are_behind_gain_on_a_reactor_that_is_full() {
        assert!(gain(1) && gain(2), "they fall further behind");
    }

    /// An open bug: journal/bugs/consumers-fall-further-behind.md.
    #[test]
    #[should_panic(expected = "they fall further behind")]
    fn four_consumers_that_are_behind_gain_on_a_reactor_that_is_full() {
        assert!(gain(4), "they fall further behind");
    }
}
