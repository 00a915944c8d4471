//! How much processor time a virtual machine's host takes from it.
//!
//! Invariant: nodes that lose the same time, as those on one machine do, never relieve each other.
//!
//! A full host takes its share in slices too short to tell from a node's own load, so hold-ups miss it. The kernel counts it
//! as *steal time*. That accrues only while the machine wants to run, so it is measured as a share of that time, or a
//! follower would look better for having less to do. journal/steal-time.md has the measurements behind the limits.

use leasehold_machine::timing::MS;
use serde::{Deserialize, Serialize};

/// One a second. Half of all spells of steal are over within this time, and most of the loss is in far longer ones.
const SAMPLES: usize = 10;

/// So many good seconds do not end a spell.
const LULLS: usize = 2;

/// In percent, as are the next two.
const STARVED: u8 = 30;

/// A follower that loses this much less is worth a change of leader.
const GAIN: u8 = 20;

/// A smaller difference is noise.
const STEP: u8 = 10;

/// A machine that wants less in a second has too few ticks to judge by, and lacks little.
const LEAST_WANTED: u64 = 250 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steal {
    percent: u8,
    /// How many groups the reactor leads with the time that is left.
    leads: u16,
}

impl Steal {
    /// What followers are ranked by.
    pub(super) fn steps_above(self, other: Steal) -> u8 {
        self.percent.saturating_sub(other.percent) / STEP
    }

    /// Enough to get no group from `leader` just to even the load, and to relay for it only in need.
    pub fn is_worse_than(self, leader: Steal) -> bool {
        self.percent >= STARVED && self.steps_above(leader) > 0
    }

    /// Not if that leaves the follower less time for each group than this node has now, or it would be overloaded in turn.
    pub(super) fn is_relieved_by(self, follower: Steal) -> bool {
        let left = |it: Steal| u32::from(100u8.saturating_sub(it.percent));
        self.percent >= STARVED.max(follower.percent.saturating_add(GAIN))
            && left(follower) * u32::from(self.leads) >= left(self) * (u32::from(follower.leads) + 1)
    }
}

/// Says nothing until it has all its samples.
#[derive(Default)]
pub struct StealTime {
    /// The newest first.
    percents: [u8; SAMPLES],
    taken: usize,
    leads: u16,
}

impl StealTime {
    pub fn sample(&mut self, stolen: u64, ran: u64) {
        self.percents.rotate_right(1);
        self.percents[0] = (100 * stolen / (stolen + ran).max(LEAST_WANTED)) as u8;
        self.taken += 1;
    }

    pub fn set_leads(&mut self, groups: usize) {
        self.leads = groups.try_into().unwrap_or(u16::MAX);
    }

    /// The mean, which a follower reports.
    pub fn usual(&self) -> Option<Steal> {
        let mean = self.percents.into_iter().map(usize::from).sum::<usize>() / SAMPLES;
        (self.taken >= SAMPLES).then_some(Steal { percent: mean as u8, leads: self.leads })
    }

    /// As much of that as it has lost in nearly every second, which a leader goes by.
    pub fn lasting(&self) -> Option<Steal> {
        let mut percents = self.percents;
        self.usual().map(|it| Steal { percent: it.percent.min(*percents.select_nth_unstable(LULLS).1), ..it })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(percents: impl IntoIterator<Item = u64>, leads: usize) -> StealTime {
        let mut time = StealTime::default();
        time.set_leads(leads);
        percents.into_iter().for_each(|it| time.sample(it * 10 * MS, (100 - it) * 10 * MS));
        time
    }

    fn moves(leader: &StealTime, follower: &StealTime) -> bool {
        leader.lasting().zip(follower.usual()).is_some_and(|(own, its)| own.is_relieved_by(its))
    }

    #[test]
    fn nodes_that_sample_one_machine_a_second_apart_move_nothing() {
        for pattern in 0..2u64 << SAMPLES {
            let from = |first, leads| after((first..first + SAMPLES).map(|at| (pattern >> at & 1) * 100), leads);
            assert!(!moves(&from(0, 1), &from(1, 0)) && !moves(&from(1, 1), &from(0, 0)), "{pattern:b}");
        }
    }

    #[test]
    fn a_follower_that_has_just_started_is_not_known_to_be_better() {
        let leader = after([60; SAMPLES], 1);
        assert_eq!([9, 10].map(|seconds| moves(&leader, &after(vec![0; seconds], 0))), [false, true]);
    }

    #[test]
    fn a_light_load_hides_no_steal_and_a_stray_tick_is_none() {
        let percent = |ms| {
            let mut time = StealTime::default();
            (0..SAMPLES).for_each(|_| time.sample(ms * MS, ms * MS));
            time.usual().unwrap().percent
        };
        assert_eq!([1_000, 150, 10, 0].map(percent), [50, 50, 4, 0]);
    }

    #[test]
    fn a_follower_gets_no_more_groups_than_it_has_time_for() {
        let with = |(own, its)| moves(&after([50; SAMPLES], own), &after([0; SAMPLES], its));
        assert_eq!([(1, 0), (4, 4), (3, 5), (2, 5)].map(with), [true, true, true, false]);
    }
}
