//! How much work stands in the newcomers' line, in seconds at the best pace of late.
//!
//! A flood and a stall both leave a line whose first has waited for long. But a stall's holds only what the node has lately
//! served in as much time. And unlike the first one's wait, this falls as soon as newcomers are turned away.

use leasehold_machine::timing::MS;
use leasehold_proto::tolerance::BURST;

const PERIOD: u64 = 250 * MS;
/// They outlast any stall whose calls are still served.
const PERIODS: usize = 16;

#[derive(Default)]
pub(super) struct Pace {
    /// The latest periods, each with the newcomers that it has served.
    periods: [(u64, u64); PERIODS],
}

impl Pace {
    pub fn served(&mut self, now: u64) {
        let (period, count) = &mut self.periods[(now / PERIOD) as usize % PERIODS];
        (*period, *count) = (now / PERIOD, if *period == now / PERIOD { *count + 1 } else { 1 });
    }

    /// For a line whose first has waited for `wait`. That bounds it, since a node that was idle has yet to show its pace.
    pub fn pile(&mut self, now: u64, len: usize, wait: u64) -> u64 {
        if len == 0 {
            return 0;
        } else if wait >= BURST {
            // That is no stall. A flood's first pace is too high, since its commits had yet to come.
            self.periods.iter_mut().filter(|(period, _)| period + 2 < now / PERIOD).for_each(|it| it.1 = 0);
        }
        let latest = self.periods.iter().filter(|(period, _)| period + PERIODS as u64 > now / PERIOD);
        (len as u64 * PERIOD / latest.map(|&(_, count)| count).fold(1, u64::max)).min(3 * wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_whose_first_are_refused_goes_by_its_present_pace() {
        let mut pace = Pace::default();
        (0..2_000).chain((500..750).map(|n| 4 * n)).for_each(|ms| pace.served(ms * MS));
        let piles = [2_900, 3_000, 2_900].map(|wait| pace.pile(3_000 * MS, 1_260, wait * MS) / MS);
        assert_eq!(piles, [1_260, 5_000, 5_000]);
    }

    #[test]
    fn a_flood_shows_before_anybody_has_waited_long_and_a_stall_is_none() {
        let mut pace = Pace::default();
        (0..1_000).for_each(|ms| pace.served(ms * MS));
        assert_eq!(pace.pile(1_000 * MS, 3_000, 1_000 * MS), 3_000 * MS, "a second of four times the pace");
        (100..300).for_each(|tens| pace.served(10 * tens * MS));
        assert_eq!(pace.pile(3_000 * MS, 1_800, 1_800 * MS), 1_800 * MS, "two seconds at a tenth of it");
        (300..500).for_each(|tens| pace.served(10 * tens * MS));
        assert_eq!(pace.pile(5_000 * MS, 300, 2_000 * MS), 3_000 * MS, "it has become the pace");
    }
}
