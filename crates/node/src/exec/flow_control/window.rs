//! Says how many bytes of calls each coordinator may have on the way, while a leader's link is full.
//!
//! Invariant: there is a window only while round trips to *all* followers are well over their usual, and soon after. What a
//! round trip has waited in the two nodes' own queues does not count: a window makes no busy or slow node quicker.
//!
//! A queue in the network delays heartbeats, and nobody can refuse what stands in it. With a window it forms in the
//! coordinators instead, which refuse new transactions before sending them. The window shrinks while the link has a
//! queue, and grows while it has none.
//!
//! A follower that is merely late lengthens round trips too, however few calls come. So a window has room for the load that the
//! link carried without a queue, at the present round trip, and gives that up only if round trips go on growing. If it changes
//! the load even so, it must show that it helps: what is left of the round trip after a [dip](super::dip) counts as usual.
//!
//! If all followers are starved, or are known only to stall, the quickest round trip is far from the usual one, and there may have been no moment without a
//! queue. It then has room for the present load at the slowest of late, and needs no dip to know the cause.

use super::PERIOD;
use super::dip::{Dips, Lateness, Period};
use leasehold_machine::timing::MS;
use leasehold_proto::CALL_BYTES;

/// A link whose round trips take this much longer than usual is full. No healthy machine is held up for as long.
pub const FULL: u64 = 60 * MS;

/// A round trip passes the lines of new work, so it has waited for about a round at each node, however long those are. A full link
/// lengthens them too, and would otherwise hide itself.
pub const MOST_WAITED: u64 = 100 * MS;

/// The usual round trip is the quickest of the last one to two such spans.
pub const SPAN: u64 = 15_000 * MS;

/// The usual load is averaged over about so many periods. A flood's first moments count for little in it.
const REMEMBERED: u64 = 32;

/// No window makes room for a longer round trip.
pub const LONGEST: u64 = 500 * MS;

/// Fewer calls than this are not what fills a link.
const LEAST_CALLS: usize = 64;

#[derive(Default)]
pub struct Window {
    /// The quickest round trip of this period, and of this span and the last.
    quickest: Option<u64>,
    usual: [Option<u64>; 2],
    /// The same for this period's time on the link, and the longest with a follower that relays.
    quickest_on_link: Option<u64>,
    slowest_relay: u64,
    /// Of any follower. It fades by half in five periods.
    slowest: u64,
    span_ends_at: u64,
    dips: Dips,
    /// The round trip that the last dip found to be no queue, or less if all have since been quicker.
    late: u64,
    /// The one for which the window was set, until they grow well beyond it.
    set_for: Option<u64>,
    /// Its last dip has found no lateness.
    has_helped: bool,
    /// How much longer than usual the last two periods' quickest took, the newer first.
    excess: [u64; 2],
    calls: u64,
    total_bytes: Option<u64>,
    /// The bytes of a period's calls while the link had no queue, averaged over so many periods.
    without_queue: (u64, u64),
    /// The same of the last few periods. It is less if the link has become narrower. It does not follow what the window lets
    /// through, unless round trips have grown under it.
    lately: u64,
    /// What the lesser of those two has on its way, at the latest round trip.
    usual_load: u64,
    pub has_late_followers: bool,
    /// The leader's own link has no queue.
    pub is_link_clear: bool,
    /// The followers have carried more than the load, and are keeping up.
    pub may_grow: bool,
}

fn lower(least: &mut Option<u64>, sample: u64) {
    *least = Some(least.map_or(sample, |least| least.min(sample)));
}

/// Of all coordinators together. One call of each always fits.
pub fn least_bytes(coordinators: usize) -> u64 {
    coordinators.max(LEAST_CALLS) as u64 * u64::from(CALL_BYTES)
}

/// What so many bytes of calls in a period have on their way. A call takes a round trip to the leader, and one to a follower.
fn on_the_way(calls: u64, round_trip: u64) -> u64 {
    calls * (2 * round_trip.min(LONGEST) + FULL) / PERIOD
}

impl Window {
    pub fn called(&mut self) {
        self.calls += 1;
    }

    /// Whether there is enough traffic to be worth timing the link. A little is, if the usual round trip is not known.
    pub fn is_watchful(&self) -> bool {
        self.calls >= if self.usual == [None; 2] { 1 } else { 16 } || self.total_bytes.is_some()
    }

    /// It has `waited` for the two nodes. `relays`: with a follower whose link is on the way of many calls.
    pub fn round_trip(&mut self, took: u64, waited: u64, relays: bool) {
        let on_link = took.saturating_sub(waited.min(MOST_WAITED));
        lower(&mut self.quickest, took);
        self.slowest = self.slowest.max(took.min(LONGEST));
        lower(&mut self.quickest_on_link, on_link);
        self.slowest_relay = self.slowest_relay.max(if relays { on_link } else { 0 });
    }

    /// How long messages have lately waited for the link.
    pub fn queue_delay(&self) -> u64 {
        self.excess[0].min(self.excess[1])
    }

    pub fn usual_round_trip(&self) -> u64 {
        self.quickest_of_late().max(self.late)
    }

    /// The bytes of this period's calls so far.
    pub fn offered(&self) -> u64 {
        self.calls * u64::from(CALL_BYTES)
    }

    pub fn is_set(&self) -> bool {
        self.total_bytes.is_some()
    }

    /// Whether the last round trip was about as quick as any of late.
    pub fn is_calm(&self) -> bool {
        self.total_bytes.is_none()
            && self.dips.last_round_trip().is_some_and(|it| it <= self.quickest_of_late() + FULL / 2)
    }

    pub fn quickest_of_late(&self) -> u64 {
        self.usual.into_iter().flatten().min().unwrap_or(0)
    }

    fn is_full(&self) -> bool {
        self.excess[0] > FULL
    }

    /// Whether there is a sign that the queue is its own.
    pub fn is_proven(&self) -> bool {
        self.has_helped || self.set_for.is_none()
    }

    /// What a successor starts from: the window, and the usual round trip.
    pub fn legacy(&self) -> Option<(u64, u64)> {
        self.total_bytes.zip(self.usual.into_iter().flatten().min().map(|usual| usual.max(self.late)))
    }

    pub fn inherit(legacy: Option<(u64, u64)>) -> Window {
        let (total_bytes, usual) = legacy.map(|(bytes, usual)| (bytes.min(u32::MAX.into()), usual)).unzip();
        Window { total_bytes, usual: [usual, None], dips: Dips::of_a_successor(), ..Window::default() }
    }

    pub fn of_each(&self, coordinators: usize) -> Option<u32> {
        let share = |bytes: u64| bytes / coordinators.max(1) as u64;
        // Only whole calls fit.
        let least = share(self.usual_load).next_multiple_of(CALL_BYTES.into());
        let each =
            |bytes| if self.dips.is_dipping() { share(least_bytes(coordinators)) } else { share(bytes).max(least) };
        self.total_bytes.map(|bytes| each(bytes).try_into().unwrap_or(u32::MAX))
    }

    /// Ends a period, with this [`Period::logged`]. The oldest entry on its way to a majority left `lag` ago.
    pub fn adjust(&mut self, now: u64, coordinators: usize, logged: u64, lag: u64) {
        let offered = std::mem::take(&mut self.calls) * u64::from(CALL_BYTES);
        if self.has_late_followers {
            self.dips.give_up();
        }
        let Some((took, on_link)) = self.quickest.take().zip(self.quickest_on_link.take()) else { return };
        // A window keeps a short queue for as long as the overload lasts, and that must not become the usual.
        if now >= self.span_ends_at && self.total_bytes.is_none() {
            (self.usual, self.span_ends_at) = ([None, self.usual[0]], now + SPAN);
        }
        lower(&mut self.usual[0], took);
        // A follower that is merely slow opens no window: it loses its coordinators instead.
        let relayed = Some(std::mem::take(&mut self.slowest_relay)).filter(|_| self.total_bytes.is_some());
        let on_link = on_link.max(relayed.unwrap_or(0));
        self.dips.note(Period { on_link, calls: offered, logged });
        // A link that drops packets has a queue of bounded length. The rest waits in the sockets, where it delays only entries.
        // If that link is not the leader's, the log's limit sees to it.
        let is_backed_up = !self.is_link_clear && lag > self.dips.longest_round_trip() + 2 * MOST_WAITED;
        self.late = if is_backed_up { 0 } else { self.late.min(self.dips.longest_round_trip()) };
        self.excess = [on_link.saturating_sub(self.usual_round_trip()), self.excess[0]];
        if self.total_bytes.is_some() && self.dip(is_backed_up) {
            return;
        }
        let mean = |mean: u64, periods: u64| (mean * (periods - 1) + offered) / periods;
        self.set_for.take_if(|set_for| self.total_bytes.is_none() || is_backed_up || on_link > *set_for + FULL);
        if self.set_for.is_none() {
            self.lately = if self.lately == 0 { offered } else { mean(self.lately, REMEMBERED / 4) };
        }
        if self.total_bytes.is_none() && self.excess.iter().all(|&excess| excess <= FULL / 2) {
            let periods = REMEMBERED.min(self.without_queue.1 + 1);
            self.without_queue = (mean(self.without_queue.0, periods), periods);
        }
        // What the link has just carried in that time keeps it busy, with no longer a queue.
        let (carried, least) = (offered * FULL / PERIOD, least_bytes(coordinators));
        self.usual_load = match self.has_late_followers {
            true => on_the_way(self.lately, self.slowest),
            false => on_the_way(self.without_queue.0.min(self.lately), took),
        };
        self.slowest -= self.slowest / 8;
        self.total_bytes = match self.total_bytes {
            None if self.queue_delay() > FULL => {
                self.dips.watch(self.lately);
                self.has_helped = false;
                self.set_for = Some(self.usual_round_trip() + self.excess[0].max(self.excess[1]));
                Some(carried.max(least))
            }
            None => None,
            // The load may have risen, and no dip would find that out.
            Some(bytes) if self.is_full() && self.may_grow => {
                Some((bytes.max(self.usual_load) * 9 / 8).min(u32::MAX.into()))
            }
            Some(bytes) if self.is_full() => Some(bytes.min(carried).max(least)),
            // It is lifted once it is a second's calls, and so holds nobody back.
            Some(bytes) => Some(bytes + bytes / if self.excess[0] > FULL / 2 { 16 } else { 8 })
                .filter(|&bytes| bytes < (offered * 1_000 * MS / PERIOD).max(8 * least)),
        };
    }

    /// Begins or ends a dip, if it is time. Returns whether there is one.
    fn dip(&mut self, is_backed_up: bool) -> bool {
        if !self.dips.is_dipping() {
            let may_be_queue = self.queue_delay() > FULL / 2 && !self.has_late_followers;
            self.dips.begin_if_due(may_be_queue, self.without_queue.0);
        } else if let Some(Lateness { round_trip, calls }) =
            self.dips.end_if_drained(self.quickest_of_late(), self.is_link_clear).filter(|_| !is_backed_up)
        {
            (self.late, self.set_for, self.lately, self.excess) = (round_trip, Some(round_trip), calls, [0; 2]);
            (self.total_bytes, self.has_helped) = (self.total_bytes.max(Some(on_the_way(calls, round_trip))), false);
        } else if !self.dips.is_dipping() {
            (self.late, self.has_helped) = (0, true);
        }
        self.dips.is_dipping()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window of each of ten coordinators, after periods with these round trips and a thousand calls each.
    fn after(window: &mut Window, round_trips_ms: &[u64]) -> Option<u32> {
        after_waits(window, round_trips_ms, 0)
    }

    fn after_waits(window: &mut Window, round_trips_ms: &[u64], waited_ms: u64) -> Option<u32> {
        for took in round_trips_ms {
            window.calls = 1_000;
            window.round_trip(took * MS, waited_ms * MS, false);
            // As if it had been idle until the first slow period.
            window.without_queue = (0, REMEMBERED);
            window.adjust(SPAN, 10, 0, 0);
        }
        window.of_each(10).map(|bytes| bytes / CALL_BYTES)
    }

    #[test]
    fn a_follower_that_is_behind_is_no_full_link_and_does_not_make_a_distant_one_seem_near() {
        let window = &mut Window::default();
        assert_eq!(after(window, &[70, 70]), None);
        assert_eq!(after_waits(window, &[220; 10], 1_000), None);
        assert_eq!(after(window, &[70; 10]), None);
        assert_eq!(after_waits(window, &[400, 400], 2_500), Some(60), "long lines hide no full link");
    }

    #[test]
    fn a_delay_that_the_calls_do_not_cause_holds_none_of_them_back_for_long() {
        for slow_ms in [80, 150, 400] {
            let (window, mut waiting) = (&mut Window::default(), 0);
            for period in 0..300 {
                let slow_ms = if period < 20 { 5 } else { slow_ms };
                // A call takes two round trips.
                let most = window.of_each(1).map_or(u64::MAX, |bytes| u64::from(bytes / CALL_BYTES) * 50 / slow_ms);
                window.calls = most.min(waiting + 1_000);
                waiting = waiting + 1_000 - window.calls;
                window.round_trip(slow_ms * MS, 0, false);
                window.adjust(SPAN, 10, 0, 0);
                assert!(waiting < 1_000, "{waiting} wait after {period} periods at {slow_ms} ms");
            }
        }
    }

    /// The usual round trip after 10 s of 150 ms, which the window does not shorten. Calls take 600 ms.
    fn usual_ms_beside(others_logged: u64, lag_ms: u64) -> u64 {
        let window = &mut Window::default();
        for period in 0..120 {
            let (took_ms, lag_ms) = if period < 20 { (5, 0) } else { (150, lag_ms) };
            window.calls = window.of_each(1).map_or(1_000, |bytes| u64::from(bytes / CALL_BYTES / 6).min(1_000));
            window.round_trip(took_ms * MS, 0, false);
            window.adjust(SPAN, 10, 100 * window.calls + others_logged, lag_ms * MS);
        }
        window.usual_round_trip() / MS
    }

    #[test]
    fn a_queue_is_no_lateness_while_other_groups_fill_the_link_or_entries_wait_in_the_sockets() {
        assert_eq!([usual_ms_beside(0, 0), usual_ms_beside(400_000, 0), usual_ms_beside(0, 900)], [150, 5, 5]);
    }

    #[test]
    fn a_distant_follower_and_one_stall_are_no_queue_and_a_queue_is_soon_forgotten() {
        let window = &mut Window::default();
        assert_eq!(after(window, &[200, 200, 3_000, 200, 200]), None);
        assert_eq!(after(window, &[300, 300]), Some(60));
        assert_eq!(after(window, &[300; 50]), Some(60));
        assert_eq!(after(window, &[200; 25]), None);
    }
}
