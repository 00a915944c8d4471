//! A group's lease clock, as one replica runs it.
//!
//! Invariant: while some replica's machine does not boot, the clock neither restarts nor freezes.
//!
//! Each replica runs the clock on its monotonic time, and moves it forward to any higher reading
//! that a peer sends. Its first reading must come in a message known to be recent. It keeps its setting
//! beside the marker, so a replica that restarts is like one that was cut off meanwhile.
//!
//! A reading that comes later than that shows how far the clock can have got at most. A leader that has nothing better goes
//! by this *bound*, which shortens leases and lengthens none.
//!
//! A leader that has neither starts a new *era*, far above every deadline in the log, so all open
//! leases are expired. Readings of two eras say nothing about each other: the one that the later
//! leader served by wins. Otherwise a leader that started an era, and was cut off before it logged
//! anything, would expire every lease when it came back.

use leasehold_machine::disk::ClockSetting;
use leasehold_machine::position::MAX_NUMBER;
use leasehold_machine::timing::MS;
use leasehold_proto::LeaseTime;
use leasehold_proto::limits::MAX_TTL_MS;
use serde::{Deserialize, Serialize};

/// A reading's era is what it has above so many bits.
const ERA_BITS: u32 = 32;

/// Leaders that start from one logged reading start different eras, unless they are so many terms apart.
const ERAS_AHEAD: u64 = 1 << 10;

/// The oldest that a first reading may be. Longer than a round trip, and short beside a lease.
const FRESH: u64 = 400 * MS;

/// Well over what two running replicas' readings can differ by.
const MARGIN_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Zero if the sender has none.
    pub ms: LeaseTime,
    /// Of the last leader known to have served by this clock.
    pub term: u64,
}

#[derive(Default)]
pub(super) struct LeaseClock {
    set_to: ClockSetting,
    saved: ClockSetting,
    bound: ClockSetting,
}

fn time_by(setting: ClockSetting, micros: u64) -> LeaseTime {
    if setting.ms == 0 { 0 } else { setting.ms + micros.saturating_sub(setting.at_micros) / MS }
}

impl LeaseClock {
    pub fn resume(saved: Option<ClockSetting>) -> LeaseClock {
        let saved = saved.unwrap_or_default();
        LeaseClock { set_to: saved, saved, ..LeaseClock::default() }
    }

    /// Its setting, once after each change.
    pub fn unsaved(&mut self) -> Option<ClockSetting> {
        (std::mem::replace(&mut self.saved, self.set_to) != self.set_to).then_some(self.set_to)
    }

    /// `None` if it has no reading.
    pub fn setting(&self) -> Option<ClockSetting> {
        Some(self.set_to).filter(|setting| setting.ms != 0)
    }

    pub fn now(&self, micros: u64) -> LeaseTime {
        time_by(self.set_to, micros)
    }

    pub fn reading(&self, micros: u64) -> Reading {
        Reading { ms: self.now(micros), term: self.set_to.term }
    }

    /// A first reading, or one of another era, counts only if its `age` is known.
    pub fn hear(&mut self, micros: u64, heard: Reading, age: Option<u64>) {
        if heard.ms == 0 || heard.ms >= MAX_NUMBER {
            return;
        }
        let own = self.reading(micros);
        if own.ms != 0 && (heard.term == own.term || heard.ms >> ERA_BITS == own.ms >> ERA_BITS) {
            self.set_to.term = own.term.max(heard.term);
            self.forward(micros, heard.ms);
        } else if let Some(age) = age.filter(|_| heard.term > own.term) {
            let setting = ClockSetting { ms: heard.ms, term: heard.term, at_micros: micros };
            let ms = (heard.ms + age.div_ceil(MS)).min(MAX_NUMBER);
            if age <= FRESH {
                self.set_to = setting;
            } else if heard.term > self.bound.term || heard.term == self.bound.term && ms < time_by(self.bound, micros)
            {
                self.bound = ClockSetting { ms, ..setting };
            }
        }
    }

    /// For a leader about to serve, whose log has reached `logged`.
    pub fn serve(&mut self, micros: u64, term: u64, logged: LeaseTime) {
        if self.bound.term > self.set_to.term {
            self.set_to = self.bound;
        }
        let own = self.now(micros);
        let running = own != 0 && own + MARGIN_MS >= logged;
        let past_all_leases = logged.saturating_add(u64::from(MAX_TTL_MS) + MARGIN_MS);
        let era = ((past_all_leases >> ERA_BITS) + 1 + term % ERAS_AHEAD).saturating_mul(1 << ERA_BITS);
        self.forward(micros, if running { logged } else { era.min(MAX_NUMBER) });
        self.set_to.term = term;
    }

    fn forward(&mut self, micros: u64, ms: LeaseTime) {
        if ms > self.now(micros) {
            (self.set_to.ms, self.set_to.at_micros) = (ms, micros);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    #[test]
    fn an_election_neither_restarts_nor_freezes_the_clock() {
        let (mut leader, mut follower) = (LeaseClock::default(), LeaseClock::default());
        leader.serve(0, 2, 0);
        let logged = leader.now(0);
        follower.hear(50 * SECOND, leader.reading(0), Some(0));
        follower.serve(53 * SECOND, 3, logged);
        assert_eq!(follower.now(53 * SECOND), logged + 3_000);
    }

    #[test]
    fn a_leader_without_a_reading_expires_every_lease() {
        for (term, logged) in [(3, 9 << ERA_BITS), (ERAS_AHEAD, (9 << ERA_BITS) - 3_600_000)] {
            let mut clock = LeaseClock::default();
            clock.serve(0, term, logged);
            assert!(clock.now(0) > logged + u64::from(MAX_TTL_MS));
        }
    }

    #[test]
    fn eras_follow_each_other_in_the_high_terms_after_an_unsafe_recovery() {
        let mut logged = 0;
        for term in (1 << 49..).take(3) {
            let mut clock = LeaseClock::default();
            clock.serve(0, term, logged);
            assert!((logged + u64::from(MAX_TTL_MS)..MAX_NUMBER).contains(&clock.now(0)));
            logged = clock.now(0);
        }
    }

    #[test]
    fn a_leader_with_only_late_readings_goes_by_the_tightest_bound() {
        let (mut clock, logged) = (LeaseClock::default(), 9 << ERA_BITS);
        for (sent, age) in [(0, 3 * SECOND), (2_000, SECOND / 2), (1_000, 9 * SECOND)] {
            clock.hear(20 * SECOND, Reading { ms: logged + sent, term: 2 }, Some(age));
        }
        assert_eq!(clock.now(20 * SECOND), 0, "a follower waits for a prompt one");
        clock.serve(21 * SECOND, 3, logged);
        assert_eq!(clock.now(21 * SECOND), logged + 3_500);
    }

    #[test]
    fn an_abandoned_era_expires_nothing() {
        let (mut survivor, mut cut_off) = (LeaseClock::default(), LeaseClock::default());
        survivor.serve(0, 2, 0);
        let logged = survivor.now(0);
        cut_off.serve(0, 3, logged);
        survivor.serve(0, 4, logged);
        survivor.hear(0, cut_off.reading(0), Some(0));
        cut_off.hear(0, survivor.reading(0), Some(0));
        assert_eq!((survivor.now(0), cut_off.now(0)), (logged, logged));
    }
}
