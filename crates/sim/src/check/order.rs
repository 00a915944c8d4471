//! A commit that begins after another's acknowledgement lands above it: always through one client, and otherwise
//! if they are 50 ms apart and the meta group has a majority. One that does not has waited for the oracle first,
//! and its primary calls its timestamp undated, so that no time of day shows it too early.

use super::{Findings, Promise, name};
use crate::history::{History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::Timeline;
use leasehold_proto::{GroupId, META, Timestamp};
use std::collections::BTreeMap;

const APART: Micros = 50 * MS;
/// Even in an outage. A tenth less than is promised, since the nodes' clocks drift.
const LEAST_WAIT: Micros = 180 * MS;

/// The acknowledgements that set a new highest timestamp, in order of time.
#[derive(Default)]
struct Highest<'a>(Vec<(Micros, Timestamp, &'a TxnRecord)>);

impl<'a> Highest<'a> {
    fn add(&mut self, acknowledged: (Micros, Timestamp, &'a TxnRecord)) {
        self.0.extend(Some(acknowledged).filter(|new| self.0.last().is_none_or(|last| new.1 > last.1)));
    }

    fn before(&self, moment: Micros) -> Option<(Micros, Timestamp, &'a TxnRecord)> {
        self.0[..self.0.partition_point(|&(when, ..)| when < moment)].last().copied()
    }
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let writers = || history.txns.iter().filter(|txn| txn.changes_rows());
    let mut acknowledged: Vec<_> =
        writers().filter_map(|txn| Some((txn.commit_returned?, history.committed_at(txn)?, txn))).collect();
    acknowledged.sort_by_key(|&(when, ..)| when);
    let (mut all, mut by_app) = (Highest::default(), BTreeMap::<usize, Highest>::new());
    for one in acknowledged {
        all.add(one);
        by_app.entry(one.2.app).or_default().add(one);
    }
    for txn in writers() {
        let (Some(began), Some(at)) = (txn.commit_began, history.committed_at(txn)) else { continue };
        let (&(_, primary), until) = (txn.identities.last().expect("it has a verdict"), history.undecided_until(txn));
        let has_oracle = [META, primary].into_iter().all(|group| timeline.majority(group, began, until));
        let clocks_ran = timeline.clocks_ran(primary, began.saturating_sub(SECOND), until);
        let is_promised = clocks_ran && (has_oracle || until - began < LEAST_WAIT);
        if clocks_ran && history.logs_undated {
            is_dated(history, txn, (began, primary, at), findings);
        }
        let own = by_app.get(&txn.app).and_then(|own| own.before(began));
        let any = all.before(began.saturating_sub(APART)).filter(|_| is_promised);
        for (when, earlier_at, earlier) in own.into_iter().chain(any) {
            findings.tally.count("judged: order of commits");
            if earlier_at >= at {
                let (first, second, when, began) = (name(earlier), name(txn), At(when), At(began));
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
