//! One budget for all of a client's new connections, but for its first to each node.
//!
//! Invariant: however many links it has, a client whose connections fail opens only a few a second.
//!
//! A starved client cannot tell its own delay from a thousand dead nodes, and a thousand handshakes keep it starved. So each
//! attempt has a price, and one that succeeds quickly pays for two more. A cut that heals is still found in a few round trips.

use leasehold_proto::NodeId;
use leasehold_proto::wire::Lane;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Prices are in the time that it takes to earn them. A knock is one packet, and an attempt may be a whole handshake.
const KNOCK: Duration = Duration::from_millis(8);
const ATTEMPT: Duration = Duration::from_millis(64);
const MOST_SAVED: Duration = Duration::from_millis(128 * 64);
/// This part is kept for the links that have worked until now, so that dead nodes delay no connection to a live one.
const KEPT: Duration = Duration::from_millis(64 * 64);
/// A handshake that takes longer shows a queue, which more of them would lengthen.
const QUICK: Duration = Duration::from_millis(400);
/// Those that wait look again after the first of these, and no two within the second.
const LOOKS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_micros(250));

/// What is known of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Past {
    Untried,
    Worked,
    TimedOut,
}

pub(crate) struct Redials(Mutex<Budget>);

struct Budget {
    saved: Duration,
    counted_at: Instant,
    last_look: Instant,
    links: HashMap<(NodeId, Lane), Past>,
}

impl Default for Redials {
    fn default() -> Redials {
        let now = Instant::now();
        Redials(Mutex::new(Budget { saved: MOST_SAVED, counted_at: now, last_look: now, links: HashMap::new() }))
    }
}

impl Budget {
    fn spend(&mut self, price: Duration, kept: Duration) -> bool {
        let now = Instant::now();
        self.saved = MOST_SAVED.min(self.saved + (now - std::mem::replace(&mut self.counted_at, now)));
        // The same for every price, or the cheap would take it all.
        let is_enough = self.saved >= kept + ATTEMPT;
        self.saved -= if is_enough { price } else { Duration::ZERO };
        is_enough
    }
}

impl Redials {
    pub fn past(&self, link: (NodeId, Lane)) -> Past {
        self.0.lock().links.get(&link).copied().unwrap_or(Past::Untried)
    }

    pub fn note(&self, link: (NodeId, Lane), past: Past) {
        self.0.lock().links.insert(link, past);
    }

    /// Returns once an attempt may begin.
    pub async fn pay(&self, past: Past) {
        let kept = match past {
            Past::Untried => return,
            Past::Worked => Duration::ZERO,
            Past::TimedOut => KEPT,
        };
        while !self.0.lock().spend(ATTEMPT, kept) {
            sleep_until(self.next_look()).await;
        }
    }

    fn next_look(&self) -> Instant {
        let mut budget = self.0.lock();
        budget.last_look = (Instant::now() + LOOKS.0).max(budget.last_look + LOOKS.1);
        budget.last_look
    }

    /// An attempt that is refused at once has burdened nobody, and gets its price back.
    pub fn ended(&self, took: Duration, has_connected: bool) {
        let mut budget = self.0.lock();
        budget.saved = MOST_SAVED.min(budget.saved + ATTEMPT * (u32::from(took < QUICK) + u32::from(has_connected)));
    }

    pub fn may_knock(&self) -> bool {
        self.0.lock().spend(KNOCK, KEPT)
    }

    /// Whether a connection that may yet recover can be given up. Its successor pays as well.
    pub fn may_hang_up(&self) -> bool {
        self.0.lock().spend(ATTEMPT, KEPT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn two_thousand_dead_links_cost_few_attempts_delay_no_live_one_and_return_within_a_second() {
        let (redials, is_healed) = (Arc::new(Redials::default()), Arc::new(AtomicBool::new(false)));
        let (attempts, mut links) = (Arc::new(AtomicU32::new(0)), tokio::task::JoinSet::new());
        for _ in 0..2_000 {
            let (redials, is_healed, attempts) = (redials.clone(), is_healed.clone(), attempts.clone());
            links.spawn(async move {
                while {
                    redials.pay(Past::TimedOut).await;
                    attempts.fetch_add(1, Relaxed);
                    let is_lost = !is_healed.load(Relaxed);
                    sleep(Duration::from_millis(if is_lost { 500 } else { 20 })).await;
                    is_lost
                } {}
                redials.ended(Duration::from_millis(20), true);
            });
        }
        sleep(Duration::from_secs(20)).await;
        assert!((300..400).contains(&attempts.load(Relaxed)), "{attempts:?}");
        assert!((0..100).filter(|_| redials.may_knock()).count() < 10);
        let began = Instant::now();
        redials.pay(Past::Worked).await;
        assert_eq!(began.elapsed(), Duration::ZERO);

        is_healed.store(true, Relaxed);
        links.join_all().await;
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    }
}
