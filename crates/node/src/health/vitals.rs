//! How much this node delays the work that passes through it, for lack of processor, disk or network.
//!
//! Invariant: a node that is merely busy is not slow.
//!
//! Otherwise a hot shard would be passed from leader to leader. A node's *delay* is the time for which it could not run, its
//! quickest sync, and its quickest round trip with any peer: a healthy node has one slow link to a sick peer, and a sick one
//! has only slow links. Every message carries its sender's delay.
//!
//! Load still adds to all three, and so does a virtual machine's host now and then. So a leader compares its followers' delay
//! only with its own *sickness*, the part of its delay that neither can explain.

use leasehold_machine::timing::{ELECTION_TIMEOUT, MS};

const WINDOW: u64 = 250 * MS;

/// A delay counts once most of these have had it.
const WINDOWS: usize = 7;

/// A node whose tick is this late has stood still, and gives its peers as long to be heard again.
const WAKING: u64 = 120 * MS;

/// A sick processor loses this much of each window. A host that takes some tens of milliseconds now and then takes less.
const SICK_LOSS: u64 = WINDOW * 3 / 10;

/// A thread that shares its cores with the rest of its load waits for up to so many times as long as it works.
const CONTENTION: u64 = 3;

/// That is no excuse while calls wait this long. The node then lacks the time that it loses, and a follower may have it.
const BEHIND: u64 = 100 * MS;

/// The most that hold-ups add to an election.
const MAX_LOST: u64 = 5_000 * MS;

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
        self.nth_lowest(WINDOWS / 2)
    }

    fn nth_lowest(&self, n: usize) -> u64 {
        let mut figures = self.0;
        *figures.select_nth_unstable(n).1
    }
}

#[derive(Default)]
pub struct Vitals {
    window_ends_at: u64,
    waking_until: u64,
    longest_hold_up: u64,
    /// The sum of this window's hold-ups, and of those that its own work does not explain.
    lost: u64,
    unexplained: u64,
    shortest_queue: Option<u64>,
    wary_windows: u8,
    quickest_sync: Option<u64>,
    quickest_round_trip: Option<u64>,
    has_distant_peer: bool,
    hold_ups: Recent,
    losses: Recent,
    /// The least that calls have waited for the reactor. So have its peers' messages.
    queues: Recent,
    /// Of the windows that had any. An idle disk has got no better.
    syncs: Recent,
    round_trips: Recent,
    /// The usual one.
    hold_up: u64,
    delay: Delay,
    advertised: Delay,
}

/// In microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Delay(u32);

impl Delay {
    pub const MAX: Delay = Delay(u32::MAX);

    pub(super) fn of(micros: u64) -> Delay {
        Delay(micros.try_into().unwrap_or(u32::MAX))
    }

    /// The link to its node is not down.
    pub fn is_finite(self) -> bool {
        self < Delay::MAX
    }

    /// Enough to take a group away from this node.
    pub fn is_far_above(self, other: Delay) -> bool {
        u64::from(self.0) > 2 * u64::from(other.0) + MARGIN
    }
}

/// In microseconds.
#[derive(Clone, Copy)]
pub struct Sickness {
    pub processor: u64,
    pub disk: u64,
    pub network: u64,
}

impl Sickness {
    pub fn total(self) -> Delay {
        Delay::of(self.processor + self.disk + self.network)
    }
}

fn lower(least: &mut Option<u64>, sample: u64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}

impl Vitals {
    pub fn delay(&self) -> Delay {
        self.delay
    }

    pub fn sickness(&self) -> Sickness {
        let windows = self.round_trips.0.into_iter().zip(self.queues.0).filter(|&(took, _)| took < u64::MAX);
        let ways = windows.map(|(took, queue)| took.saturating_sub(queue));
        Sickness {
            processor: if self.losses.nth_lowest(1) >= SICK_LOSS { self.hold_up } else { 0 },
            disk: self.syncs.nth_lowest(0),
            // A queue on its link comes and goes, so as much as the round trips vary may be one.
            network: (2 * ways.clone().min().unwrap_or(0)).saturating_sub(ways.max().unwrap_or(0)),
        }
    }

    /// The node has just been standing still, so it takes nobody's silence for a failure.
    pub fn is_waking(&self, now: u64) -> bool {
        now < self.waking_until
    }

    /// What an election takes longer among nodes that are held up like this one. It has several rounds on each, and one that
    /// is given up too soon must begin again.
    pub fn lost_in_election(&self) -> u64 {
        (6 * self.hold_up).min(MAX_LOST)
    }

    /// How much longer than usual it lets a peer be silent. Its own stalls look like silence, and where all have them, an
    /// election timeout would depose each leader before it had done anything. None for hold-ups that fit into that timeout.
    ///
    /// While no stall lasts that long, a silence needs room only for the peer's, its own and one to spare.
    pub fn slack(&self) -> u64 {
        let timeout = if self.has_stalled() { self.lost_in_election() } else { 3 * self.hold_up };
        timeout.saturating_sub(ELECTION_TIMEOUT)
    }

    /// Whether it has lately been held up for a whole election timeout.
    fn has_stalled(&self) -> bool {
        self.wary_windows > 0
    }

    /// How long a sync usually takes.
    pub fn sync(&self) -> u64 {
        self.syncs.median()
    }

    /// What it tells its peers: with its latest round trips, and not its best. When the whole network fills, no node then
    /// looks better than its leader for having noticed later.
    pub fn advertised(&self) -> Delay {
        self.advertised
    }

    pub fn held_up(&mut self, micros: u64, worked: u64) {
        self.lost += micros;
        if micros > MARGIN.max(CONTENTION * worked) {
            self.unexplained += micros;
        }
        self.longest_hold_up = self.longest_hold_up.max(micros);
        if micros >= ELECTION_TIMEOUT {
            self.wary_windows = WARY_WINDOWS;
        }
    }

    pub fn synced(&mut self, took: u64) {
        lower(&mut self.quickest_sync, took);
    }

    pub fn round_trip(&mut self, took: u64) {
        lower(&mut self.quickest_round_trip, took);
        self.has_distant_peer |= took > MARGIN;
    }

    /// Returns whether to ping other peers, because those that it talks to are all far away, or one is very far. A quick
    /// answer must not end the pings, or the follower of a distant leader would look as distant in every other window.
    ///
    /// The tick was `due` then, and calls now wait for `queue`.
    pub fn tick(&mut self, now: u64, due: u64, queue: u64) -> bool {
        // When a whole machine stalls, its nodes would otherwise all wake to an election.
        if now >= due + WAKING && now >= self.waking_until + 4 * WAKING {
            self.waking_until = now + WAKING;
        }
        lower(&mut self.shortest_queue, queue);
        if now < self.window_ends_at {
            return false;
        }
        self.window_ends_at = now + WINDOW;
        self.wary_windows = self.wary_windows.saturating_sub(1);
        self.hold_ups.push(std::mem::take(&mut self.longest_hold_up));
        self.queues.push(self.shortest_queue.take().unwrap_or(0));
        self.losses.push(if self.queues.0[0] >= BEHIND { self.lost } else { self.unexplained });
        (self.lost, self.unexplained) = (0, 0);
        self.quickest_sync.take().into_iter().for_each(|took| self.syncs.push(took));
        self.round_trips.push(self.quickest_round_trip.take().unwrap_or(u64::MAX));
        let measured = || self.round_trips.0.into_iter().filter(|&took| took < u64::MAX);
        self.hold_up = self.hold_ups.median();
        let own = self.hold_up + self.syncs.median();
        let with = |network: Option<u64>| Delay::of(own + network.unwrap_or(0));
        (self.delay, self.advertised) = (with(measured().min()), with(measured().next()));
        std::mem::take(&mut self.has_distant_peer) || (NEARBY..u64::MAX).contains(&self.round_trips.0[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after each of `windows`, in milliseconds.
    fn delays(windows: u64, fill: impl Fn(&mut Vitals, u64)) -> Vec<u32> {
        let mut vitals = Vitals::default();
        let after = |window| {
            fill(&mut vitals, window);
            vitals.tick(window * WINDOW, window * WINDOW, 0);
            vitals.delay().0 / 1_000
        };
        (0..windows).map(after).collect()
    }

    #[test]
    fn one_long_stall_is_no_sickness_and_many_short_ones_are() {
        assert_eq!(delays(5, |vitals, window| vitals.held_up(if window == 1 { 900 * MS } else { 0 }, 0)), [0; 5]);
        assert_eq!(delays(5, |vitals, _| vitals.held_up(20 * MS, 0)), [0, 0, 0, 20, 20]);
    }

    #[test]
    fn a_stall_is_remembered_for_ten_seconds() {
        let mut vitals = Vitals::default();
        vitals.held_up(ELECTION_TIMEOUT, 0);
        let windows = (0..100).take_while(|window| {
            vitals.held_up(200 * MS, 0);
            vitals.tick(window * WINDOW, window * WINDOW, 0);
            vitals.has_stalled()
        });
        assert_eq!(windows.count(), 39);
    }

    #[test]
    fn peers_hear_at_once_that_its_network_has_filled() {
        let mut vitals = Vitals::default();
        for window in 0..8 {
            vitals.round_trip(if window < 7 { MS } else { 200 * MS });
            vitals.tick(window * WINDOW, window * WINDOW, 0);
        }
        assert_eq!((vitals.delay(), vitals.advertised()), (Delay(1_000), Delay(200_000)));
    }

    #[test]
    fn a_long_way_is_a_sickness_and_a_queue_is_not() {
        let sickness = |round_trip: fn(u64) -> u64, queue| {
            let mut vitals = Vitals::default();
            for window in 0..8 {
                vitals.round_trip(round_trip(window) * MS);
                vitals.tick(window * WINDOW, window * WINDOW, queue * MS);
            }
            vitals.sickness().network / MS
        };
        assert_eq!(sickness(|window| 31 + window % 2, 0), 30);
        assert_eq!(sickness(|window| 30 + window % 4 * 10, 0), 0, "on its link");
        assert_eq!(sickness(|_| 32, 30), 2, "in its reactor");
    }

    #[test]
    fn queues_and_one_slow_peer_do_not_count() {
        let busy = |vitals: &mut Vitals, _| {
            for took in [80 * MS, MS, 30 * MS] {
                vitals.synced(took);
                vitals.round_trip(took);
            }
        };
        assert_eq!(delays(8, busy).last(), Some(&2));
    }
}
