//! What the meta group does when another cluster's backup is restored here.
//!
//! Invariant: from then on it vouches for no bare timestamp, but for the start of a restore that 0.5.0 has yet to finish.
//!
//! Nobody knows which timestamps the old cluster issued after its backup, and it may still be issuing. So no number shows whose it
//! is, and a client takes one only together with its cluster.
//!
//! Timestamps should still rise from the old cluster to the new. So the oracle leaps to a line that rises twice as fast as the
//! calendar, as it does in an unsafe recovery. With right clocks that passes all that the old cluster has issued.

use super::{FURTHEST_SKIP, Leader, too_high};
use leasehold_machine::contract::Context;
use leasehold_proto::restore::ForeignBackup;
use leasehold_proto::{RESTORE_SNAPSHOT, Response, Restored, Timestamp, calendar_term};

/// Elections and skewed clocks may have taken a cluster this much nearer to the line than its backup shows.
const SLACK_MICROS: u64 = 600_000_000;
const WEEK_MICROS: u64 = 7 * 86_400_000_000;

/// A backup may be at the line or past it, after another leap or by a wrong clock. It is then passed by a week or more. Whole
/// weeks above the line keep two restores of one backup in the order of the calendar.
fn target(backup: Timestamp, unix_micros: u64) -> Timestamp {
    let line = 2 * calendar_term(unix_micros);
    let is_below = backup.tick() + SLACK_MICROS <= line;
    let weeks = if is_below { 0 } else { (backup.tick() + WEEK_MICROS - line).div_ceil(WEEK_MICROS) };
    Timestamp::from_tick(line + weeks * WEEK_MICROS)
}

/// Of the oracle at this time of day. The line draws away from it, so that holds only for a second after a leap.
pub(super) fn is_where_a_leap_lands(at: Timestamp, unix_micros: u64) -> bool {
    let past_whole_weeks = at.tick().abs_diff(2 * calendar_term(unix_micros)) % WEEK_MICROS;
    past_whole_weeks.min(WEEK_MICROS - past_whole_weeks) < 1_000_000
}

impl Leader {
    /// Before the restore's first row. The oracle must be issuing.
    pub(super) fn restore_foreign(&mut self, cx: &Context, backup: ForeignBackup) -> Response {
        if backup.last > FURTHEST_SKIP {
            return too_high(backup.last);
        }
        let unix_micros = self.read_wall_clock(cx).unwrap_or(0);
        self.skip_past(cx, target(backup.last, unix_micros));
        let at = self.issue(cx.micros);
        self.change_map(|map| map.restored.0 = Restored { at, is_in_doubt: true });
        // It is for nobody else in this round.
        self.oracle.end_round();
        if backup.is_whole {
            self.consumers.replaced(at);
        }
        Response::Done
    }

    /// The timeline's latest timestamp is a new one.
    pub(super) fn vouch_for(&self, at: Timestamp) -> Response {
        // 0.5.0's repeat opens its first run's snapshot by the bare timestamp.
        let mut restores = self.safe_point.named.timestamps_of(|name| name.starts_with(RESTORE_SNAPSHOT));
        match self.unless_unreadable(at) {
            _ if !self.map.has(9) && restores.any(|began| began == at) => Response::Done,
            _ if self.map.restored.0.at != Timestamp::NONE => Response::TooOld,
            future @ Response::Invalid(_) => future,
            _ => Response::Done,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const DAY: u64 = 86_400 * SECOND;
    /// In 2027.
    const NOW: u64 = 1_800_000_000 * SECOND;

    fn leap(backup: u64, unix_micros: u64) -> u64 {
        target(Timestamp::from_tick(backup), unix_micros).tick()
    }

    #[test]
    fn it_passes_a_cluster_that_went_on_for_long_after_its_backup() {
        assert!(leap(DAY, NOW) > 2 * 365 * DAY);
    }

    #[test]
    fn it_passes_every_cluster_that_was_restored_earlier_from_the_same_backup_or_is_its_source() {
        let first = leap(DAY, NOW);
        for ran in [SECOND, DAY, 400 * DAY] {
            assert!(leap(DAY, NOW + ran) >= first + 2 * ran);
            assert!(leap(first, NOW + ran) >= first + 2 * ran);
        }
        let second = leap(first, NOW + SECOND);
        assert!(leap(first, NOW + 3 * SECOND) >= second + 4 * SECOND);
    }

    #[test]
    fn with_a_clock_that_is_far_behind_it_still_passes_the_backup_by_a_week() {
        assert!(leap(900 * DAY, 0) >= 907 * DAY);
    }

    #[test]
    fn nightly_restores_of_each_others_backups_stay_on_the_line() {
        let last = (1..=1_000).fold(0, |last, night| leap(last + DAY, NOW + night * DAY));
        assert_eq!(last, leap(0, NOW + 1_000 * DAY));
    }
}
