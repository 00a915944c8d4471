//! One budget for what a node keeps in memory on its way to the disk: its log, and the writes that overflow its memtables.
//!
//! Invariant: what followers hold is freed by the node's own disk alone, and leaders never take all of their room.
//!
//! | Part | Has | When it is used up |
//! |---|---|---|
//! | Applied log | An eighth, in equal shares | Old entries are read from the disk |
//! | Followers' stores | Half of the followers' room | Those that are behind stop applying |
//! | Followers | Three eighths, and at least a sixteenth | They take no entries, and their leaders send those again |
//! | Leaders | The rest. New work is refused from half of it on | Those whose stores are behind stop applying |
//!
//! So no two nodes can wait for each other. A store that is behind has a flush under way, entries that are committed are
//! applied after that, and the others leave memory once they are durable.
//!
//! The replicas that hold most are held back first, so one that catches up or has lost its majority stops no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const LEADERS: usize = 0;
const FOLLOWERS_LOGS: usize = 1;
const FOLLOWERS_STORES: usize = 2;

/// All of a node's reactors share it.
pub(super) struct Budget {
    bytes: usize,
    replicas: AtomicUsize,
    used: [AtomicUsize; 3],
}

impl Budget {
    pub fn new(bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { bytes, replicas: 0.into(), used: Default::default() })
    }

    /// An equal share of this fraction of it.
    fn share(&self, fraction: usize) -> usize {
        self.bytes / (fraction * self.replicas.load(Relaxed))
    }

    /// What they use, and their room.
    fn of_leaders(&self) -> (usize, usize) {
        let (eighth, [leaders, logs, stores]) = (self.bytes / 8, self.used.each_ref().map(|it| it.load(Relaxed)));
        (leaders, (7 * eighth).saturating_sub(logs + stores).max(eighth))
    }

    /// A leader that is deposed may bring far more overflow than stores have room for. That keeps no entry out.
    fn of_followers(&self) -> (usize, usize) {
        let (eighth, [leaders, logs, stores]) = (self.bytes / 8, self.used.each_ref().map(|it| it.load(Relaxed)));
        let others = leaders + stores.saturating_sub(3 * eighth / 2);
        let room = (7 * eighth).saturating_sub(others).clamp(eighth / 2, 3 * eighth);
        (logs + stores.min(room / 2), room)
    }
}

/// One replica's use of the budget.
pub(super) struct Holding {
    budget: Arc<Budget>,
    leads: bool,
    /// Beyond [`Holding::cache_bytes`].
    log: usize,
    store: usize,
    /// What the budget has been told. Small changes are kept back, since other threads read it all the time.
    counted: [usize; 3],
}

impl Holding {
    pub fn new(budget: Arc<Budget>) -> Holding {
        budget.replicas.fetch_add(1, Relaxed);
        Holding { budget, leads: false, log: 0, store: 0, counted: [0; 3] }
    }

    /// How much applied log it may keep.
    pub fn cache_bytes(&self) -> usize {
        self.budget.share(8)
    }

    pub fn set_log(&mut self, leads: bool, bytes: usize) {
        (self.leads, self.log) = (leads, bytes);
        self.count();
    }

    pub fn set_store(&mut self, overflow: usize) {
        self.store = overflow;
        self.count();
    }

    fn count(&mut self) {
        let mut held = [0; 3];
        held[if self.leads { LEADERS } else { FOLLOWERS_LOGS }] += self.log;
        held[if self.leads { LEADERS } else { FOLLOWERS_STORES }] += self.store;
        for ((held, counted), used) in held.into_iter().zip(&mut self.counted).zip(&self.budget.used) {
            if held != *counted && (held == 0 || held.abs_diff(*counted) > self.budget.share(256)) {
                used.fetch_add(held.wrapping_sub(std::mem::replace(counted, held)), Relaxed);
            }
        }
    }

    /// Whether it is a follower with more than its share of the log, while the followers' room is nearly used up.
    pub fn has_too_much_log(&self) -> bool {
        let (used, room) = self.budget.of_followers();
        !self.leads && used > room / 8 * 7 && self.log > room / 8 / self.budget.replicas.load(Relaxed)
    }

    pub fn takes_entries(&self) -> bool {
        let (used, room) = self.budget.of_followers();
        used <= room && !self.has_too_much_log()
    }

    pub fn may_put_off_applying(&self) -> bool {
        let (used, room) = self.budget.of_followers();
        used < room / 2
    }

    /// Whether a store of this replica's that has this overflow must take no more writes.
    pub fn stops_store(&self, overflow: usize) -> bool {
        let stores = || (self.budget.used[FOLLOWERS_STORES].load(Relaxed), self.budget.of_followers().1 / 2);
        let is_spent = |(used, room)| used > room;
        overflow > 0 && is_spent(if self.leads { self.budget.of_leaders() } else { stores() })
    }

    /// For a leader: a level, and the limit from which it refuses new work.
    pub fn backlog(&self) -> (usize, usize) {
        let (used, room) = self.budget.of_leaders();
        let holds_much = used > room / 2 && self.log + self.store > self.budget.share(16);
        (used, if holds_much { room / 2 } else { room })
    }

    /// Whether it would refuse work if it led.
    pub fn is_too_large_to_lead(&self) -> bool {
        self.log + self.store > self.budget.of_leaders().1 / 2
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        (self.log, self.store) = (0, 0);
        self.count();
        self.budget.replicas.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 256 << 20;

    fn replicas(count: usize) -> Vec<Holding> {
        let budget = Budget::new(BYTES);
        (0..count).map(|_| Holding::new(budget.clone())).collect()
    }

    /// Each takes a message and then writes a step, in turn, until none may.
    fn fill(followers: &mut [Holding], step: usize) -> usize {
        let held = |followers: &[Holding]| followers.iter().map(|it| it.log + it.store).sum();
        for _ in 0..200 {
            for it in &mut *followers {
                it.set_log(false, it.log + if it.takes_entries() { step } else { 0 });
                it.set_store(it.store + if it.stops_store(it.store) { 0 } else { 1 << 10 });
            }
        }
        held(followers)
    }

    #[test]
    fn followers_hold_no_more_for_being_many() {
        for count in [1, 12, 1_000] {
            let held = fill(&mut replicas(count), 1 << 20);
            assert!((BYTES / 4..BYTES / 8 * 5).contains(&held), "{count} hold {held}");
        }
    }

    #[test]
    fn neither_leaders_nor_a_follower_that_is_stuck_keep_the_other_followers_from_their_entries() {
        let mut all = replicas(3);
        all[0].set_log(true, 2 * BYTES);
        all[1].set_store(BYTES);
        fill(&mut all[1..2], 256 << 10);
        assert!(!all[1].takes_entries() && all[2].takes_entries() && !all[2].stops_store(0));
    }

    #[test]
    fn the_leader_that_holds_most_refuses_first_and_followers_make_none_refuse() {
        let mut all = replicas(3);
        let refusing = |all: &[Holding]| [0, 1].map(|it| all[it].backlog()).map(|(level, limit)| level > limit);
        fill(&mut all[2..], 1 << 20);
        all[..2].iter_mut().for_each(|it| it.set_log(true, 1 << 20));
        assert_eq!(refusing(&all), [false, false]);
        all[0].set_store(BYTES / 3);
        assert_eq!((refusing(&all), all[0].stops_store(1)), ([true, false], false));
        all[0].set_store(BYTES);
        assert_eq!((refusing(&all), all[0].stops_store(1)), ([true, true], true));
        all[0] = Holding::new(all[1].budget.clone());
        assert_eq!(refusing(&all), [false, false]);
    }
}
