//! The measure: how long work waits and takes at a reactor, for lack of processor, disk or network, or behind other work.
//!
//! Invariant: a node judges itself by its best recent moments, and is judged by its usual ones.
//!
//! So nodes that are equally slow never relieve each other. The *delay* is the sum of what the processor time that it loses adds
//! to a burst of work, its quickest sync, its quickest round trip with any fellow replica, and its calls' shortest wait. A healthy node
//! has one slow link to a sick peer, and a sick one has only slow links. Every message carries its sender's delay.
//!
//! Its *sickness* is what has lasted of the first three, and so would meet any group that it led.

use super::Strain;
use leasehold_machine::timing::{ELECTION_TIMEOUT, FAILOVER, MS};
use leasehold_proto::NodeId;

const WINDOW: u64 = 250 * MS;

/// A delay counts once most of these have had it.
const WINDOWS: usize = 7;

/// A node whose tick is this late has stood still, and gives its peers as long to be heard again.
const WAKING: u64 = 120 * MS;

/// Lost processor time counts as what it adds to this much work. From 28% on that is over the [`MARGIN`].
const BURST: u64 = 40 * MS;

/// In percent. Beyond it one node is as bad as another.
const MOST_LOSS: u64 = 90;

/// A thread that shares its cores with the rest of its load waits for up to so many percent of the time that it works.
const CONTENTION: u64 = 150;

/// A machine that wants less processor time in a window has too few ticks to judge its steal time by, and lacks little.
const LEAST_WANTED: u64 = WINDOW / 4;

/// Calls that wait for this long may soon be refused.
pub const LONG_QUEUE: u64 = 100 * MS;

/// In percent. Chance does not overload a reactor by this much for two windows.
const STEEP: u64 = 20;

/// A node that was slow as a leader is taken to be so for this long.
const MEMORY: u64 = 300_000 * MS;

/// What a node still loses this long after a group has left, it does not lose because of that group.
const RELIEF: u64 = 3 * WINDOW;

/// The most that hold-ups add to an election.
const MAX_LOST: u64 = 5_000 * MS;

/// Half of all spells of steal are over within so many.
const SHORT_SPELL: u8 = 32;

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

    /// It rises sooner than the median.
    fn usual(&self) -> u64 {
        self.median().max(self.least(2))
    }

    /// Of the last so many windows.
    fn least(&self, windows: usize) -> u64 {
        self.0[..windows].iter().copied().min().unwrap_or(0)
    }

    fn nth_lowest(&self, n: usize) -> u64 {
        let mut figures = self.0;
        *figures.select_nth_unstable(n).1
    }
}

/// Of the sickness for which a node last gave up a group. It ends if that shows without the group too.
#[derive(Clone, Copy)]
struct Memory {
    sickness: Delay,
    /// Of processor time, in percent.
    loss: u64,
    at: u64,
}

#[derive(Default)]
pub struct Vitals {
    window_ends_at: u64,
    waking_until: u64,
    longest_hold_up: u64,
    /// This window's hold-ups, and its work meanwhile.
    held: u64,
    worked: u64,
    /// In percent, as last sampled.
    steal: u64,
    leads: u16,
    as_leader: Option<Memory>,
    shortest_queue: Option<u64>,
    /// The sum of this window's samples, and their number.
    waited: (u64, u64),
    wary_windows: u8,
    /// For how many its host has taken enough to matter.
    stolen_windows: u8,
    quickest_sync: Option<u64>,
    quickest_round_trip: Option<u64>,
    has_distant_peer: bool,
    /// The peers that share a group with it. No commit is quicker for any other being near.
    fellows: Vec<NodeId>,
    hold_ups: Recent,
    /// Of processor time, in percent, and the same for steal time alone.
    losses: Recent,
    steals: Recent,
    /// The least that calls have waited for the reactor. So have its peers' messages.
    queues: Recent,
    /// The mean.
    waits: Recent,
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

    pub fn of(micros: u64) -> Delay {
        Delay(micros.try_into().unwrap_or(u32::MAX))
    }

    pub fn micros(self) -> u64 {
        self.0.into()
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

/// The share of the processor time that a machine wants which its host takes. A node of format 7 leaves it out of its delay.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Steal {
    percent: u8,
    /// How many groups the reactor leads.
    leads: u16,
}

impl Steal {
    pub fn delay(self) -> Delay {
        Delay::of(stretch(self.percent.into()))
    }

    pub fn percent(self) -> u8 {
        self.percent
    }

    pub fn leads(self) -> usize {
        self.leads.into()
    }

    /// Enough to relay for `leader` only in need.
    pub fn is_worse_than(self, leader: Steal) -> bool {
        self.percent >= 30.max(leader.percent.saturating_add(10))
    }
}

/// What the loss of so many percent of its time adds to a [`BURST`].
pub(super) fn stretch(loss: u64) -> u64 {
    let loss = loss.min(MOST_LOSS);
    BURST * loss / (100 - loss)
}

fn lower(least: &mut Option<u64>, sample: u64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}

impl Vitals {
    pub fn delay(&self) -> Delay {
        self.delay
    }

    pub fn sickness(&self, with_network: bool) -> Delay {
        Delay::of(self.syncs.nth_lowest(0) + self.hidden_sickness(with_network))
    }

    /// Without the disk, which has the same work in a follower, and so shows whether it has got better.
    fn hidden_sickness(&self, with_network: bool) -> u64 {
        let windows = self.round_trips.0.into_iter().zip(self.queues.0).filter(|&(took, _)| took < u64::MAX);
        let ways = windows.filter(|_| with_network).map(|(took, queue)| took.saturating_sub(queue));
        // One good window does not end a spell. A node that falls behind cannot wait to be so sure.
        let loss = self.losses.nth_lowest(1).min(self.losses.0[0].max(self.losses.0[1]));
        let loss = if self.queues.0[0] >= LONG_QUEUE { loss.max(self.losses.least(3)) } else { loss };
        // A queue on its link comes and goes, so as much as the round trips vary may be one.
        stretch(loss) + (2 * ways.clone().min().unwrap_or(0)).saturating_sub(ways.max().unwrap_or(0))
    }

    /// It usually loses so much processor time that it should lead nothing.
    pub fn is_starved(&self) -> bool {
        stretch(self.losses.median()) > MARGIN
    }

    /// Its host takes much of its time, in short slices, and may well stop soon.
    pub fn may_soon_recover(&self) -> bool {
        (1..SHORT_SPELL).contains(&self.stolen_windows) && self.hold_up < MARGIN
    }

    /// How long calls have waited, for about a second. Half a second will do if that is growing fast.
    pub fn queue(&self) -> u64 {
        self.queues.least(if self.overload() >= STEEP { 2 } else { 4 })
    }

    /// The percent of its work that it has no time for, as the growth of its queue shows.
    pub fn overload(&self) -> u64 {
        let [newest, last, before, ..] = self.queues.0;
        (100 * newest.saturating_sub(last).min(last.saturating_sub(before)) / WINDOW).min(100)
    }

    /// What it tells its leaders.
    pub(super) fn strain(&self) -> Strain {
        let loss = self.losses.usual().max(self.as_leader.map_or(0, |it| it.loss));
        Strain { loss: loss.min(MOST_LOSS) as u8, wait: Delay::of(self.waits.usual()), ..Strain::default() }
    }

    /// What it goes by as a leader.
    pub fn lasting_strain(&self, with_wait: bool) -> Strain {
        let loss = self.losses.nth_lowest(2).min(MOST_LOSS) as u8;
        Strain { loss, wait: Delay::of(if with_wait { self.waits.least(3) } else { 0 }), ..Strain::default() }
    }

    /// The delay that a follower is measured against. A leader with little room left cannot be choosy.
    pub fn outlook(&self) -> Delay {
        self.delay.max(self.strain().forecast())
    }

    /// A backlog is being worked off.
    pub fn is_draining(&self) -> bool {
        10 * self.queues.0[0] < 9 * self.queues.0[1].max(self.queues.0[2])
    }

    /// It gives a group to a node with this `delay`. Returns whether that is for a sickness which may hide once it is idle.
    pub fn gave_way(&mut self, now: u64, delay: Delay) -> bool {
        let hidden = Delay::of(self.hidden_sickness(true));
        let memory = Memory { sickness: hidden, loss: self.losses.nth_lowest(1), at: now };
        hidden.is_far_above(delay).then(|| self.as_leader = Some(memory)).is_some()
    }

    pub fn was_congested(&mut self, now: u64) {
        self.as_leader = Some(Memory { sickness: Delay::of(FAILOVER), loss: MOST_LOSS, at: now });
    }

    /// What it tells its leaders: the sickness that it has, or has lately had as a leader.
    pub fn expected_sickness(&self) -> Delay {
        self.as_leader.map_or(Delay(0), |it| it.sickness).max(self.sickness(true))
    }

    pub fn steal(&self) -> Steal {
        Steal { percent: self.steals.median() as u8, leads: self.leads }
    }

    /// Since the last sample the host has taken so many microseconds from the machine's cores, and they have run for so many.
    pub fn stolen(&mut self, stolen: u64, ran: u64) {
        self.steal = 100 * stolen / (stolen + ran).max(LEAST_WANTED);
    }

    pub fn set_leads(&mut self, groups: usize) {
        self.leads = groups.try_into().unwrap_or(u16::MAX);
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
    pub fn has_stalled(&self) -> bool {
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
        (self.held, self.worked) = (self.held + micros, self.worked + worked);
        self.longest_hold_up = self.longest_hold_up.max(micros);
        if micros >= ELECTION_TIMEOUT {
            self.wary_windows = WARY_WINDOWS;
        }
    }

    pub fn synced(&mut self, took: u64) {
        lower(&mut self.quickest_sync, took);
    }

    /// In ascending order.
    pub fn set_fellows(&mut self, fellows: Vec<NodeId>) {
        self.fellows = fellows;
    }

    pub fn fellows(&self) -> &[NodeId] {
        &self.fellows
    }

    pub fn round_trip(&mut self, with: NodeId, took: u64) {
        if !self.fellows.is_empty() && self.fellows.binary_search(&with).is_err() {
            return;
        }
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
        self.waited = (self.waited.0 + queue, self.waited.1 + 1);
        if now < self.window_ends_at {
            return false;
        }
        self.window_ends_at = now + WINDOW;
        self.wary_windows = self.wary_windows.saturating_sub(1);
        self.hold_ups.push(std::mem::take(&mut self.longest_hold_up));
        self.queues.push(self.shortest_queue.take().unwrap_or(0));
        let (waited, samples) = std::mem::take(&mut self.waited);
        self.waits.push(waited / samples);
        let (held, worked) = (std::mem::take(&mut self.held), std::mem::take(&mut self.worked));
        self.losses.push(self.steal.max(if 100 * held > CONTENTION * worked { 100 * held / WINDOW } else { 0 }));
        self.steals.push(self.steal);
        let is_stolen = stretch(self.steals.usual()) > MARGIN;
        self.stolen_windows = if is_stolen { self.stolen_windows.saturating_add(1) } else { 0 };
        self.quickest_sync.take().into_iter().for_each(|took| self.syncs.push(took));
        self.round_trips.push(self.quickest_round_trip.take().unwrap_or(u64::MAX));
        let measured = || self.round_trips.0.into_iter().filter(|&took| took < u64::MAX);
        self.hold_up = self.hold_ups.median();
        let own = self.hold_up.max(stretch(self.losses.usual())) + self.syncs.median() + self.queues.median();
        let with = |network: Option<u64>| Delay::of(own + network.unwrap_or(0));
        (self.delay, self.advertised) = (with(measured().min()), with(measured().next()));
        let latest = Delay::of(stretch(self.losses.0[0]));
        let shows_anyway = |had: Delay| latest.micros() > MARGIN && !had.is_far_above(latest);
        self.as_leader.take_if(|it| now >= it.at + if shows_anyway(it.sickness) { RELIEF } else { MEMORY });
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
        assert_eq!(delays(5, |vitals, _| vitals.held_up(20 * MS, 0)), [0, 3, 3, 20, 20]);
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
            vitals.round_trip(2, if window < 7 { MS } else { 200 * MS });
            vitals.tick(window * WINDOW, window * WINDOW, 0);
        }
        assert_eq!((vitals.delay(), vitals.advertised()), (Delay(1_000), Delay(200_000)));
    }

    #[test]
    fn a_long_way_is_a_sickness_and_a_queue_is_not() {
        let sickness = |round_trip: fn(u64) -> u64, queue| {
            let mut vitals = Vitals::default();
            for window in 0..8 {
                vitals.round_trip(2, round_trip(window) * MS);
                vitals.tick(window * WINDOW, window * WINDOW, queue * MS);
            }
            vitals.sickness(true).0 / 1_000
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
                vitals.round_trip(2, took);
            }
        };
        assert_eq!(delays(8, busy).last(), Some(&2));
    }
}
