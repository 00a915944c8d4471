//! How much this node delays the work that passes through it, for lack of processor, disk or network.
//!
//! Invariant: a node that is merely busy is not slow.
//!
//! Otherwise a hot shard would be passed from leader to leader. So queues do not count: only the time for which the node
//! could not run, its quickest sync, and its quickest round trip with any peer. A healthy node has one slow link to a sick
//! peer, and a sick one has only slow links. Every message carries its sender's delay, and leaders compare it with theirs.

use crate::timing::{ELECTION_TIMEOUT, MS};

const WINDOW: u64 = 250 * MS;

/// A delay counts once most of these have had it.
const WINDOWS: usize = 7;

/// A stall is remembered for so many.
const WARY_WINDOWS: u8 = 40;

/// A round trip that is too short to tell one node from another.
const NEARBY: u64 = 2 * MS;

/// Where processors are contended a thread is preempted in proportion to its work, so a leader is held up for a few of the
/// scheduler's slices more than its followers are. That is no sickness.
const MARGIN: u64 = 15 * MS;

/// One figure for each of the last windows, the newest first.
#[derive(Default)]
struct Recent([u64; WINDOWS]);

impl Recent {
    fn push(&mut self, figure: u64) {
        self.0.rotate_right(1);
        self.0[0] = figure;
    }

    fn median(&self) -> u64 {
        let mut figures = self.0;
        *figures.select_nth_unstable(WINDOWS / 2).1
    }
}

#[derive(Default)]
pub struct Health {
    window_ends_at: u64,
    longest_hold_up: u64,
    wary_windows: u8,
    quickest_sync: Option<u64>,
    quickest_round_trip: Option<u64>,
    has_distant_peer: bool,
    hold_ups: Recent,
    /// Of the windows that had any. An idle disk has got no better.
    syncs: Recent,
    round_trips: Recent,
    delay: Delay,
    advertised: Delay,
}

/// In microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Delay(u32);

impl Delay {
    pub const MAX: Delay = Delay(u32::MAX);

    /// The link to its node is not down.
    pub fn is_finite(self) -> bool {
        self < Delay::MAX
    }

    /// Enough to take a group away from this node.
    pub fn is_far_above(self, other: Delay) -> bool {
        u64::from(self.0) > 2 * u64::from(other.0) + MARGIN
    }
}

fn lower(least: &mut Option<u64>, sample: u64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}

impl Health {
    pub fn delay(&self) -> Delay {
        self.delay
    }

    /// For how long the node is usually held up.
    pub fn hold_up(&self) -> u64 {
        self.hold_ups.median()
    }

    /// Whether it has lately been held up for a whole election timeout.
    pub fn has_stalled(&self) -> bool {
        self.wary_windows > 0
    }

    /// How long a sync usually takes.
    pub fn sync(&self) -> u64 {
        self.syncs.median()
    }

    pub fn delay_without_disk(&self) -> Delay {
        Delay(u64::from(self.delay.0).saturating_sub(self.syncs.median()) as u32)
    }

    pub fn delay_without_network(&self) -> Delay {
        Delay((self.hold_ups.median() + self.syncs.median()).try_into().unwrap_or(u32::MAX))
    }

    /// What it tells its peers: with its latest round trips, and not its best. When the whole network fills, no node then
    /// looks better than its leader for having noticed later.
    pub(super) fn advertised(&self) -> Delay {
        self.advertised
    }

    pub fn held_up(&mut self, micros: u64) {
        self.longest_hold_up = self.longest_hold_up.max(micros);
        if micros >= ELECTION_TIMEOUT {
            self.wary_windows = WARY_WINDOWS;
        }
    }

    pub fn synced(&mut self, took: u64) {
        lower(&mut self.quickest_sync, took);
    }

    pub(super) fn round_trip(&mut self, took: u64) {
        lower(&mut self.quickest_round_trip, took);
        self.has_distant_peer |= took > MARGIN;
    }

    /// Returns whether to ping other peers, because those that it talks to are all far away, or one is very far. A quick
    /// answer must not end the pings, or the follower of a distant leader would look as distant in every other window.
    pub(super) fn tick(&mut self, now: u64) -> bool {
        if now < self.window_ends_at {
            return false;
        }
        self.window_ends_at = now + WINDOW;
        self.wary_windows = self.wary_windows.saturating_sub(1);
        self.hold_ups.push(std::mem::take(&mut self.longest_hold_up));
        self.quickest_sync.take().into_iter().for_each(|took| self.syncs.push(took));
        self.round_trips.push(self.quickest_round_trip.take().unwrap_or(u64::MAX));
        let measured = || self.round_trips.0.into_iter().filter(|&took| took < u64::MAX);
        let own = self.hold_ups.median() + self.syncs.median();
        let with = |network: Option<u64>| Delay((own + network.unwrap_or(0)).try_into().unwrap_or(u32::MAX));
        (self.delay, self.advertised) = (with(measured().min()), with(measured().next()));
        std::mem::take(&mut self.has_distant_peer) || (NEARBY..u64::MAX).contains(&self.round_trips.0[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after each of `windows`, in milliseconds.
    fn delays(windows: u64, fill: impl Fn(&mut Health, u64)) -> Vec<u32> {
        let mut health = Health::default();
        let after = |window| {
            fill(&mut health, window);
            health.tick(window * WINDOW);
            health.delay().0 / 1_000
        };
        (0..windows).map(after).collect()
    }

    #[test]
    fn one_long_stall_is_no_sickness_and_many_short_ones_are() {
        assert_eq!(delays(5, |health, window| health.held_up(if window == 1 { 900 * MS } else { 0 })), [0; 5]);
        assert_eq!(delays(5, |health, _| health.held_up(20 * MS)), [0, 0, 0, 20, 20]);
    }

    #[test]
    fn a_stall_is_remembered_for_ten_seconds() {
        let mut health = Health::default();
        health.held_up(ELECTION_TIMEOUT);
        let windows = (0..100).take_while(|window| {
            health.held_up(200 * MS);
            health.tick(window * WINDOW);
            health.has_stalled()
        });
        assert_eq!(windows.count(), 39);
    }

    #[test]
    fn peers_hear_at_once_that_its_network_has_filled() {
        let mut health = Health::default();
        for window in 0..8 {
            health.round_trip(if window < 7 { MS } else { 200 * MS });
            health.tick(window * WINDOW);
        }
        assert_eq!((health.delay(), health.advertised()), (Delay(1_000), Delay(200_000)));
    }

    #[test]
    fn queues_and_one_slow_peer_do_not_count() {
        let busy = |health: &mut Health, _| {
            for took in [80 * MS, MS, 30 * MS] {
                health.synced(took);
                health.round_trip(took);
            }
        };
        assert_eq!(delays(8, busy).last(), Some(&2));
    }
}
