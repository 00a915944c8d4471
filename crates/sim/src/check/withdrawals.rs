//! A restore can tell from a key's last deletion when an application last wrote it, whatever holds have published since.

use super::versions::{Version, Versions};
use super::{Findings, Promise};
use crate::history::History;
use crate::time::MS;
use leasehold_proto::Timestamp;

/// A withdrawal names this if its key had no row.
const NO_ROW: Timestamp = Timestamp(1);

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for (&key, all) in &versions.0 {
        let (mut written, mut is_shown): (Option<&Version>, _) = (None, false);
        for version in all {
            let (at, follows_a_published_row) = (version.at, std::mem::replace(&mut is_shown, version.is_published()));
            match history.deletions.get(&(key.clone(), at)) {
                Some(&Some(named)) => {
                    findings.tally.count("judged: withdrawals");
                    let is_collected = |old: &Version| at.tick() - old.at.tick() > history.map.history_ms * MS / 2;
                    let is_right = written.map_or(named == NO_ROW, |last| {
                        last.value.is_none() && (named == last.at || named == NO_ROW && is_collected(last))
                    });
                    if !is_right {
                        let last = written.map(|it| it.at);
                        let what =
                            format!("{key:?} was last written at {last:?}, and its withdrawal at {at} says {named}");
                        findings.broken(Promise::Published, what);
                    }
                }
                Some(None) if follows_a_published_row && history.began_finalized => {
                    let what = format!("a restore would take the end of the published {key:?} at {at} for a refund");
                    findings.broken(Promise::Published, what);
                }
                _ if is_shown => {}
                _ => written = Some(version),
            }
        }
    }
}
