//! Refuses to say that a row is absent where it may only be [missing](crate::table::missing).

use super::{Act, Effects, Snapshot, invalid};
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{NEWEST, Part, Space};
use leasehold_proto::*;

/// For keys that have no value at `at`.
pub(super) fn of_keys<'k>(s: &Snapshot, keys: impl Iterator<Item = &'k Key> + Clone, at: Timestamp) -> Act<()> {
    super::replay::admit_keys(s, keys.clone(), at)?;
    check(s, at, |ranges| keys.clone().find(|key| has(ranges, key)).cloned())
}

/// For a scan, which says that every key of `start..end` that it does not show is absent.
pub(super) fn of_range(s: &Snapshot, (start, end): (&[u8], Option<&[u8]>), at: Timestamp) -> Act<()> {
    check(s, at, |ranges| {
        let parts = s.cx.map.shard_of_range(start, end).map_or(&[Part::Plain, Part::Tagged][..], |_| &[Part::Tagged]);
        let first =
            parts.iter().filter_map(|&part| Some(start.max(&ranges.after(part, start).first()?.start))).min()?;
        end.is_none_or(|end| first < end).then(|| Key::copy_from_slice(first))
    })
}

/// A grant tells each row's value, and so does a refusal. Only a commit's lock of a row that it replaces tells nothing.
pub(super) fn of_lock(s: &Snapshot, lock: &Lock, restores: bool) -> Act<()> {
    let ranges = s.state.missing.ranges();
    for (key, expect) in lock.keys.iter().take_while(|_| !ranges.is_empty() && !restores) {
        if !lock.is_blind_to(expect) && has(ranges, key) && s.rows.newest(key)?.is_none_or(|row| row.bytes().is_none())
        {
            return of_keys(s, [key].into_iter(), NEWEST);
        }
    }
    Ok(())
}

/// Tells a restore where rows may be missing.
pub(super) fn lost(s: &Snapshot, begun: Option<Loss>, fx: &mut Effects) -> Act {
    let mut lost = s.state.missing.lost(s.state.unsafe_recoveries.ended);
    fx.restoring = begun.filter(|&begun| begun == lost.loss);
    fx.withdraws_all = s.cx.map.has(9) && !s.state.missing.withdraws_all.0;
    // One that has given up only verdicts must not pass for one in which any row may be missing.
    if lost.loss == Loss::NONE && s.state.verdicts_erased != Timestamp::NONE {
        lost.loss.ranges = 1;
    }
    if format::size(&lost) > restore::MAX_RECORD_BYTES {
        return Err(invalid("the shard has lost too many ranges to list: restore it with --prefix or --overwrite"));
    }
    Ok(Response::Lost(format::New(lost)).into())
}

fn has(ranges: &RangeSet, key: &[u8]) -> bool {
    ranges.find(Part::of(Space::Rows, key), key).is_some()
}

fn check(s: &Snapshot, at: Timestamp, key_in: impl Fn(&RangeSet) -> Option<Key>) -> Act<()> {
    let missing = &s.state.missing;
    if !missing.affects(at) {
        Ok(())
    } else if let key @ Some(_) = key_in(missing.ranges()) {
        Err(Response::Damaged { shard: s.shard, key }.into())
    } else {
        missing.reopened_after(at).and_then(key_in).map_or(Ok(()), |_| Err(Response::TooOld.into()))
    }
}
