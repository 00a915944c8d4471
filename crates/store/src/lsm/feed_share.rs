//! Makes consumers that are catching up give way to transactions.
//!
//! Invariant: while a reactor serves many commits, the feed's threads take over half a core for it only if a consumer
//! needs that to gain, and the machine has it to spare.
//!
//! Reading a commit costs under a sixth of what making it did, so two consumers gain on a full reactor with that half. Their pages
//! also come one by one then, and not in bursts.

use leasehold_proto::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const CORES: RangeInclusive<f64> = 0.5..=8.0;
const BUSY_COMMITS_PER_SEC: f64 = 200.0;
const WINDOW: Duration = Duration::from_millis(200);

/// How often the share is adjusted.
const REVIEW: Duration = Duration::from_secs(1);
/// The last consumer should read the commits of this many seconds in one.
const LEAST_PACE: f64 = 1.25;
/// No core is spare if the threads wait for one for this part of the time that they work.
const CROWDED: f64 = 0.25;

/// Belongs to one reactor.
pub struct FeedShare {
    commits: u64,
    counted_since: Instant,
    is_busy: bool,
    reviewed_at: Instant,
    /// Where the last consumer has read since then, and before, and when.
    last_places: [Option<(Timestamp, Instant)>; 2],
    account: Arc<Mutex<Account>>,
}

struct Account {
    cores: f64,
    /// When the work so far will have been paid for.
    paid_at: Instant,
    /// Since the last review.
    spent: Times,
}

#[derive(Clone, Copy, Default)]
struct Times {
    worked: Duration,
    /// For a core.
    waited: Duration,
}

impl Times {
    /// Without Linux's count, a thread seems to wait as long as it works.
    fn of_thread() -> Times {
        let worked = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let waited = counts.split(' ').nth(1).and_then(|nanos| nanos.parse().ok());
        Times { worked, waited: waited.map_or(worked, Duration::from_nanos) }
    }
}

impl FeedShare {
    pub fn new(now: Instant) -> FeedShare {
        let account = Arc::new(Account { cores: *CORES.start(), paid_at: now, spent: Times::default() }.into());
        FeedShare { commits: 0, counted_since: now, is_busy: false, reviewed_at: now, last_places: [None; 2], account }
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// For one page of the commits `after` that. `None` if it need not wait.
    pub fn bill(&mut self, now: Instant, after: Timestamp) -> Option<Bill> {
        if now - self.counted_since >= WINDOW {
            let counted = now - std::mem::replace(&mut self.counted_since, now);
            self.is_busy = std::mem::take(&mut self.commits) as f64 >= BUSY_COMMITS_PER_SEC * counted.as_secs_f64();
        }
        if now - self.reviewed_at >= REVIEW {
            self.review(now);
        }
        self.last_places[0] = self.last_places[0].into_iter().chain([(after, now)]).min();
        self.is_busy.then(|| Bill(self.account.clone()))
    }

    fn review(&mut self, now: Instant) {
        let passed = now - std::mem::replace(&mut self.reviewed_at, now);
        let [place, earlier] = self.last_places;
        self.last_places = [None, place];
        let lags = place.zip(earlier).is_some_and(|((to, reached), (from, left))| {
            Duration::from_micros(to.tick().saturating_sub(from.tick())) < (reached - left).mul_f64(LEAST_PACE)
        });

        let Account { cores, spent, .. } = &mut *self.account.lock().unwrap();
        let Times { worked, waited } = std::mem::take(spent);
        let used = worked.div_duration_f64(passed);
        let wanted = match (waited >= worked.mul_f64(CROWDED), lags) {
            (true, _) => used.min(*cores) / 2.0,
            (false, true) => used.min(*cores) * 1.5,
            (false, false) => used.min(*cores) * 0.9,
        };
        *cores = wanted.clamp(*CORES.start(), *CORES.end());
    }
}

pub struct Bill(Arc<Mutex<Account>>);

impl Bill {
    /// Does the work, and sleeps until it is paid for. Waiting for the disk is free.
    pub fn pay_for(self, work: impl FnOnce()) {
        let (began, before) = (Instant::now(), Times::of_thread());
        work();
        let Times { worked, waited } = Times::of_thread();
        let spent =
            Times { worked: worked.saturating_sub(before.worked), waited: waited.saturating_sub(before.waited) };
        std::thread::sleep(self.due(began, spent) - Instant::now());
    }

    fn due(self, began: Instant, Times { worked, waited }: Times) -> Instant {
        let Account { cores, paid_at, spent } = &mut *self.0.lock().unwrap();
        *spent = Times { worked: spent.worked + worked, waited: spent.waited + waited };
        *paid_at = began.max(*paid_at) + worked.div_f64(*cores);
        *paid_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_spread_out_only_while_there_are_many_commits() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let (mut share, page) = (FeedShare::new(start), Times { worked: ms(10), waited: ms(0) });
        let mut waits = |second: u64, commits| {
            let now = start + ms(second * 1_000);
            (0..commits).for_each(|_| share.note_commit());
            [(); 3].map(|()| share.bill(now, Timestamp::NONE).map_or(0, |bill| (bill.due(now, page) - now).as_millis()))
        };
        assert_eq!(
            [waits(1, 50), waits(2, 500), waits(3, 500), waits(4, 0)],
            [[0; 3], [20, 40, 60], [20, 40, 60], [0; 3]]
        );
    }

    /// For half a minute they take turns with pages of 30 ms of commits, each of which takes a sixth of that. Returns how many
    /// seconds each has read in one, and the cores that all have taken.
    fn pace(consumers: u32, spare_cores: f64) -> (f64, f64) {
        let (start, span, time) = (Instant::now(), Duration::from_millis(30), Duration::from_secs(30));
        let (mut share, mut now, mut pages) = (FeedShare::new(start), start + WINDOW, 0);
        while now < start + WINDOW + time {
            (0..100).for_each(|_| share.note_commit());
            let is_crowded = share.account.lock().unwrap().cores > spare_cores;
            let page = Times { worked: span / 6, waited: span / 6 * u32::from(is_crowded) };
            let after = Timestamp::from_tick((span * (pages / consumers)).as_micros() as u64);
            (now, pages) = (share.bill(now, after).expect("the reactor is busy").due(now, page), pages + 1);
        }
        let read = (span * pages).div_duration_f64(time);
        (read / f64::from(consumers), read / 6.0)
    }

    #[test]
    fn two_consumers_that_are_behind_gain_on_a_reactor_that_is_full() {
        for (consumers, spare_cores) in [(1, 0.0), (2, 0.0), (1, 8.0), (2, 8.0)] {
            let (pace, cores) = pace(consumers, spare_cores);
            assert!(pace > 1.0 && cores < 0.51, "{pace} with {cores} cores");
        }
    }

    #[test]
    fn four_consumers_that_are_behind_gain_on_a_reactor_that_is_full() {
        assert!(pace(4, 1.5).0 > 1.2 && pace(16, 8.0).0 > 1.1, "they fall further behind");
    }

    #[test]
    fn many_consumers_take_only_the_cores_that_are_spare() {
        assert!(pace(64, 0.0).1 < 0.51 && pace(64, 2.0).1 < 2.0);
    }
}
