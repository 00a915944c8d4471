//! A commit that begins after another's acknowledgement lands above it: always through one client, and otherwise
//! if they are 50 ms apart and the meta group has a majority. One that does not has waited for the oracle first,
//! and its primary calls its timestamp undated, so that no time of day shows it too early. The same goes for published rows.

use super::versions::{Version, Versions};
use super::{Findings, Promise, name};
use crate::history::{History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::Timeline;
use leasehold_proto::{GroupId, META, Timestamp};
use std::collections::BTreeMap;

const APART: Micros = 50 * MS;
/// Even in an outage. A tenth less than is promised, since the nodes' clocks drift.
const LEAST_WAIT: Micros = 180 * MS;

/// A transaction's commit, or that of a row which its detach has published.
#[derive(Clone, Copy)]
struct Commit<'a> {
    txn: &'a TxnRecord,
    at: Timestamp,
    /// The shard that chose the timestamp.
    shard: GroupId,
    began: Micros,
    decided: Micros,
    returned: Option<Micros>,
}

/// The acknowledgements that set a new highest timestamp, in order of time.
#[derive(Default)]
struct Highest<'a>(Vec<Commit<'a>>);

impl<'a> Highest<'a> {
    fn add(&mut self, acknowledged: Commit<'a>) {
        self.0.extend(Some(acknowledged).filter(|new| self.0.last().is_none_or(|last| new.at > last.at)));
    }

    fn before(&self, moment: Micros) -> Option<Commit<'a>> {
        self.0[..self.0.partition_point(|it| it.returned < Some(moment))].last().copied()
    }
}

fn commits<'a>(history: &'a History, versions: &Versions<'a>) -> Vec<Commit<'a>> {
    let commit = |txn: &'a TxnRecord| {
        let (at, shard, decided) = (history.committed_at(txn)?, txn.identities.last()?.1, history.undecided_until(txn));
        Some(Commit { txn, at, shard, began: txn.commit_began?, decided, returned: txn.commit_returned })
    };
    let published = |&Version { at, writer, publisher, .. }: &Version<'a>| {
        let (txn, shard, decided) = (publisher?, writer.identities.last()?.1, history.undecided_until(writer));
        let detach = txn.detach.as_ref()?;
        // A resumer's rows follow its answer.
        let returned = detach.answered.filter(|_| txn.hold.is_none());
        Some(Commit { txn, at, shard, began: detach.asked, decided, returned })
    };
    let rows = versions.0.values().flatten().filter(|it| it.is_published() && history.began_finalized);
    history.txns.iter().filter(|txn| txn.changes_rows()).filter_map(commit).chain(rows.filter_map(published)).collect()
}

pub fn check(history: &History, versions: &Versions, timeline: &Timeline, findings: &mut Findings) {
    let mut commits = commits(history, versions);
    commits.sort_by_key(|it| it.returned);
    let (mut all, mut by_app) = (Highest::default(), BTreeMap::<usize, Highest>::new());
    for &one in commits.iter().filter(|it| it.returned.is_some()) {
        all.add(one);
        by_app.entry(one.txn.app).or_default().add(one);
    }
    for Commit { txn, at, shard, began, decided, .. } in commits {
        let is_detach = history.committed_at(txn) != Some(at);
        let has_oracle = [META, shard].into_iter().all(|group| timeline.majority(group, began, decided));
        let clocks_ran = timeline.clocks_ran(shard, began.saturating_sub(SECOND), decided);
        let is_promised = clocks_ran && (has_oracle || decided - began < LEAST_WAIT);
        if clocks_ran {
            is_dated(history, txn, (began, shard, at), findings);
        }
        let own = by_app.get(&txn.app).and_then(|own| own.before(began));
        let any = all.before(began.saturating_sub(APART)).filter(|_| is_promised);
        for earlier in own.into_iter().chain(any) {
            findings.tally.count(if is_detach {
                "judged: order of published rows"
            } else {
                "judged: order of commits"
            });
            if earlier.at >= at {
                let (first, second) = (name(earlier.txn), name(txn));
                let (when, began) = (At(earlier.returned.unwrap_or_default()), At(began));
                let evidence = format!("{second} began to commit at {began}, and landed below {first} of {when}");
                findings.broken(Promise::Snapshots, evidence);
            }
        }
    }
}

/// If the oracle had reached a commit's tick well before that began, a stretch has all from there to what it had issued.
fn is_dated(
    history: &History,
    txn: &TxnRecord,
    (began, primary, at): (Micros, GroupId, Timestamp),
    findings: &mut Findings,
) {
    let earlier = &history.issued[..history.issued.partition_point(|&(when, _)| when + APART < began)];
    let Some(&(when, issued)) = earlier.last().filter(|(_, issued)| issued.tick() >= at.tick()) else { return };
    findings.tally.count("judged: undated commits");
    if !history.undated.range((primary, Timestamp::NONE)..=(primary, at)).any(|(_, &end)| issued.max(at) < end) {
        let evidence = format!("{} began to commit at {}, and shows as of {}", name(txn), At(began), At(when));
        findings.broken(Promise::Snapshots, evidence);
    }
}
