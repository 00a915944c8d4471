//! A lock call that failed or was cancelled soon holds nothing, unless a message may have been lost.

use super::{Findings, Promise};
use crate::history::{Asked, History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::{Timeline, Trouble};
use rustc_hash::FxHashMap;

/// Well under the second after which a shard asks about even the shortest lease.
pub const GIVEN_BACK: Micros = 500 * MS;

/// A verdict may be lost with its leader. The next asks about the locks that it inherits within a second.
const INHERITED: Micros = SECOND + GIVEN_BACK;

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let asked = history.txns.iter().flat_map(|txn| &txn.asked);
    let mut sightings = FxHashMap::from_iter(asked.map(|it| ((it.identity, &it.key), Vec::new())));
    for look in &history.inspections {
        for lock in look.locks.iter().flatten() {
            sightings.get_mut(&(lock.holder, &lock.key)).into_iter().for_each(|looks| looks.push(look));
        }
    }
    for txn in &history.txns {
        for &Asked { ref key, identity, began, given_up } in &txn.asked {
            let due = given_up.saturating_add(GIVEN_BACK);
            for look in sightings[&(identity, key)].iter().filter(|look| look.at >= due) {
                let (from, until) = (began.saturating_sub(SECOND), look.answered);
                // A resumer that detaches again leaves its rows, and its shares in counters, to its hold.
                let is_bequeathed = |heir: &TxnRecord| {
                    let has_detached = heir.hold == Some(identity) && history.detached_again(heir);
                    let mut held = heir.locks.iter().chain(&heir.reservations);
                    has_detached && (held.any(|(held, _)| held == key) || heir.basket(key).is_some())
                };
                let mut terms = history.terms.range((look.shard, 0)..=(look.shard, u64::MAX));
                let is_well = |node| {
                    [Trouble::Node(node), Trouble::Link(txn.app, node)]
                        .iter()
                        .all(|&it| timeline.never(it, from, until))
                };
                let was_lost = |&(app, at): &(usize, Micros)| app == txn.app && (given_up..due).contains(&at);
                if !history.misdirected.iter().any(was_lost)
                    && !history.txns.iter().any(is_bequeathed)
                    && !terms.any(|(_, &elected)| (began..=until).contains(&elected) && look.at < elected + INHERITED)
                    && timeline.reached(txn.app, look.shard, from, until)
                    && timeline.groups().flat_map(|it| timeline.hosts(it)).all(is_well)
                {
                    let (given_up, at) = (At(given_up), At(look.at));
                    let evidence = format!("{identity} gave {key:?} up at {given_up}, and held it at {at}");
                    findings.broken(Promise::Freed, evidence);
                }
            }
            if history.inspections.last().is_some_and(|look| look.at >= due) {
                findings.tally.count("judged: keys given up");
            }
        }
    }
}
