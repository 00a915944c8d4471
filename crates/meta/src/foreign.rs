//! Tells this cluster's timestamps from those of a cluster whose backup it has restored.
//!
//! Invariant: after such a restore, the meta group vouches only for a timestamp that it keeps a snapshot at, or that is from since
//! then and has this cluster's check. Only an operator's word waives the check.
//!
//! A timestamp names no cluster, and nobody knows which ones the old cluster issued after its backup. But the oracle can issue any
//! step of a timestamp as well as its first. So it issues the step that a hash of the cluster and that timestamp gives.
//!
//! Timestamps should also rise from the old cluster to the new. So the oracle leaps to a line that rises twice as fast as the
//! calendar, as it does in an unsafe recovery. With right clocks that passes all that the old cluster has issued.

use super::{FURTHEST_SKIP, Leader, too_high};
use leasehold_machine::contract::Context;
use leasehold_proto::restore::ForeignBackup;
use leasehold_proto::{ClusterMap, Response, Restored, Timestamp, calendar_term};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Checks are above the steps that commits usually take, and leave them over 30,000 more.
const LOWEST_CHECK: u64 = 1 << 10;
const CHECKS: u64 = 1 << 15;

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

/// The step of `at` that this cluster issues, if it must show that to be its own.
pub fn checked(map: &ClusterMap, at: Timestamp) -> Timestamp {
    let first = at.first_step().0;
    let check = || LOWEST_CHECK + xxh3_64_with_seed(&first.to_le_bytes(), map.cluster) % CHECKS;
    if map.restored.0.is_in_doubt { Timestamp(first + check()) } else { at }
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
        // It has no check, so it is for nobody else in this round.
        self.oracle.end_round();
        if backup.is_whole {
            self.consumers.restored(at);
        }
        Response::Done
    }

    /// The timeline's latest timestamp is a new one.
    pub(super) fn vouch_for(&self, at: Timestamp) -> Response {
        let is_since = (self.map.restored.0.at..=self.timeline.latest().last_step()).contains(&at);
        match is_since && checked(&self.map, at) == at || self.safe_point.is_pinned(at) {
            true => Response::Done,
            false if self.map.restored.0.at == Timestamp::NONE => self.unless_unreadable(at),
            false => Response::TooOld,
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

    /// As one does that was ahead of the line, or had a wrong clock.
    #[test]
    fn a_cluster_that_has_issued_the_same_ticks_has_other_timestamps() {
        let restored = leasehold_proto::format::Since(Restored { at: Timestamp(1), is_in_doubt: true });
        let [new, old] = [1, 2].map(|cluster| ClusterMap { cluster, restored, ..ClusterMap::default() });
        let (rounds, is_own) =
            ((1..=100_000).map(|round| Timestamp::from_tick(round * 16)), |at| checked(&new, at) == at);
        for at in rounds.clone() {
            assert!(is_own(checked(&new, at)) && at.last_step().0 - checked(&new, at).0 > 30_000);
            assert!([0, 1, 1_000].into_iter().all(|steps| !is_own(Timestamp(at.0 + steps))));
        }
        assert!(rounds.filter(|&at| is_own(checked(&old, at))).count() < 10);
    }

    /// An open bug: journal/bugs/timestamp-of-a-lost-cluster.md.
    #[test]
    #[should_panic(expected = "fewer can commit")]
    fn a_check_leaves_65_000_commits_their_steps() {
        let restored = leasehold_proto::format::Since(Restored { at: Timestamp(1), is_in_doubt: true });
        let at = checked(&ClusterMap { restored, ..ClusterMap::default() }, Timestamp::from_tick(16));
        assert!(at.last_step().0 - at.0 >= 65_000, "fewer can commit while the meta group is away");
    }

    #[test]
    fn nightly_restores_of_each_others_backups_stay_on_the_line() {
        let last = (1..=1_000).fold(0, |last, night| leap(last + DAY, NOW + night * DAY));
        assert_eq!(last, leap(0, NOW + 1_000 * DAY));
    }
}
