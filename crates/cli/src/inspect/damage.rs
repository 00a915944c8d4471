//! What `status` says of damaged files.

use super::health::{Group, State};

/// What is wrong with a group's files, and what to do.
pub fn problem(group: &Group) -> Option<(String, String)> {
    let damaged = group.addresses(|replica| replica.damaged_ranges > 0);
    if damaged.is_empty() {
        return None;
    }
    if group.replicas.iter().all(|replica| replica.lost_ranges == 0) {
        return Some((
            format!("damaged files on {damaged} are being mended from the other replicas."),
            "Stop no node until `leasehold scrub` succeeds. If a disk is damaged again, replace it.".into(),
        ));
    }
    // A limited certificate is shown no range.
    let ranges = Vec::from_iter(group.lost.iter().map(ToString::to_string)).join(", ");
    let ranges = if ranges.is_empty() { "some rows".into() } else { ranges };
    let away = group.addresses(|replica| matches!(replica.state, State::Down | State::Unknown | State::CutOff));
    let advice = match group.id.filter(|_| away.is_empty()) {
        Some(shard) => format!("`leasehold abandon-range --shard {shard}` says what giving them up would lose."),
        None if away.is_empty() => "Take a backup, and restore it to a new cluster.".into(),
        None => {
            format!(
                "Bring back {away}, which may have them. If a machine is gone for good, run `leasehold drain-node`."
            )
        }
    };
    let what = format!("no replica that answers can read {ranges}. Calls that need them fail.");
    let Some(old) = group.replicas.iter().find(|replica| replica.has_older_copy) else { return Some((what, advice)) };
    let (has, keep) = older_copy(&old.address);
    Some((format!("{what} {has}"), format!("{keep} {advice}")))
}

/// The same for rows that have been given up.
pub fn unrestored(group: &Group) -> Option<(String, String)> {
    let shard = group.id.filter(|_| group.awaits_restore)?;
    Some((
        "rows were given up, and have not been restored. Calls that need them fail.".into(),
        format!(
            "Run `leasehold restore BACKUP --shard {shard}`. If none will come back, run `leasehold reopen --shard {shard}`."
        ),
    ))
}

/// What a replica that is too old to catch up has of the lost rows, and how to keep that.
pub fn older_copy(address: &str) -> (String, String) {
    (
        format!("{address} has older copies of them, in a store that is too far behind to catch up."),
        format!(
            "Giving the rows up deletes those copies: first stop that node, copy the folder of {address} aside, and start it."
        ),
    )
}
