//! No cycle of waits lasts.
//!
//! From a call that has waited long, this goes to all that have asked for the same rows, and on to the rows that those
//! wait for. One of them must have held something without waiting. Otherwise they wait only for each other, unless
//! one waits at a shard that cannot reach the only sound copy of a range.

use super::service::lacking_a_copy;
use super::{Findings, Promise};
use crate::history::{History, LockWait};
use crate::time::{At, MS, Micros, NEVER, SECOND};
use crate::trouble::Timeline;
use crate::world::World;
use leasehold_proto::{AbortReason, GroupId, Key, TxnId, Verdict};
use rustc_hash::{FxHashMap, FxHashSet};

/// Time for a call to notice that its keys are wanted, and for a search to be repeated.
const LONGEST_CYCLE: Micros = 1_500 * MS;
/// A verdict reaches the other shards within this.
const RESOLVED: Micros = 200 * MS;

struct Ask<'a> {
    txn: TxnId,
    shard: GroupId,
    key: &'a Key,
    times: &'a [Micros],
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let long: Vec<_> = history.waits.iter().filter(|wait| wait.until - wait.from >= LONGEST_CYCLE).collect();
    let asked = history.asked.iter().filter(|_| !long.is_empty());
    // A resumer that detaches again leaves its rows to its hold.
    let resumers = history.txns.iter().filter(|txn| txn.detach.is_some());
    let heirs: FxHashMap<_, _> = resumers.filter_map(|txn| Some((txn.identities.last()?.0, txn.hold?))).collect();
    let asked = asked.flat_map(|(&(txn, shard), keys)| {
        heirs.get(&txn).copied().into_iter().chain([txn]).map(move |txn| (txn, shard, keys))
    });
    let asks: Vec<_> = asked
        .flat_map(|(txn, shard, keys)| keys.iter().map(move |(key, times)| Ask { txn, shard, key, times }))
        .collect();
    // An identity that the application never saw was given up by its own call.
    let holds = history.txns.iter().filter_map(|txn| Some(txn.detach.as_ref()?.handle?.txn));
    let seen: FxHashSet<_> =
        history.txns.iter().flat_map(|txn| &txn.identities).map(|&(id, _)| id).chain(holds).collect();
    // One that has asked only its primary, and was never opened there, has held nothing. Its call has begun again.
    let mut asked_of = FxHashMap::<TxnId, usize>::default();
    history.asked.keys().for_each(|&(txn, _)| *asked_of.entry(txn).or_default() += 1);
    let is_void = |txn: TxnId| {
        let verdict = history.verdicts.get(&txn).map(|it| it.0);
        let is_unopened = matches!(verdict, Some(Verdict::RolledBack { reason: AbortReason::NeverOpened, .. }));
        is_unopened && !seen.contains(&txn) && asked_of.get(&txn) == Some(&1)
    };
    let mut judged = FxHashSet::default();
    for wait in &long {
        let (Some(root), from, until) = (wait.identity, wait.until - LONGEST_CYCLE, wait.until) else { continue };
        let is_calm = |txn: TxnId, since: Micros| {
            let (app, since) = (World::app_of(txn), since.min(from).saturating_sub(SECOND));
            timeline
                .groups()
                .all(|it| timeline.reached(app, it, since, until) && timeline.failures(it, since, until).count() == 0)
        };
        if judged.contains(&(root, until)) || !is_calm(root, from) {
            continue;
        }
        findings.tally.count("judged: long waits");
        let is_stuck = |it: &&LockWait| {
            let holds_earlier = history.txns[it.txn].first_grant().is_some_and(|when| when <= it.from);
            until <= it.until && (it.from <= from || !holds_earlier)
        };
        let stuck: FxHashMap<_, _> =
            history.waits.iter().filter(is_stuck).filter_map(|it| Some((it.identity?, it.from))).collect();
        let decided = |txn| history.verdicts.get(&txn).map(|&(_, when)| when + RESOLVED);
        let is_open = |txn| decided(txn).unwrap_or(if seen.contains(&txn) { NEVER } else { 0 }) > from;
        let live: Vec<_> =
            asks.iter().filter(|ask| ask.times[0] < until && is_open(ask.txn) && !is_void(ask.txn)).collect();
        let only_waits = |ask: &Ask| match stuck.get(&ask.txn) {
            Some(&since) => since <= ask.times[0].max(from) && is_calm(ask.txn, from),
            None => !seen.contains(&ask.txn) && is_calm(ask.txn, ask.times[0]),
        };
        let (mut closed, mut next, mut rows) = (FxHashSet::from_iter([root]), vec![root], FxHashSet::default());
        let (mut has_cause, lacking) = (false, lacking_a_copy(history, timeline, from, until));
        while let Some(txn) = next.pop().filter(|_| !has_cause) {
            let since = stuck.get(&txn).copied().unwrap_or(0);
            let wanted = live.iter().filter(|ask| ask.txn == txn && ask.times.last() >= Some(&since));
            has_cause |= wanted.clone().any(|ask| history.map.lineage(ask.shard).any(|it| lacking.contains(&it)));
            for key in wanted.map(|ask| ask.key).filter(|&key| rows.insert(key)) {
                for rival in live.iter().filter(|ask| ask.key == key) {
                    has_cause |= !only_waits(rival);
                    next.extend(closed.insert(rival.txn).then_some(rival.txn));
                }
            }
        }
        judged.extend(closed.iter().map(|&txn| (txn, until)));
        if !has_cause && closed.len() > 1 {
            let evidence = format!("{root} waited from {} to {} only for others that waited", At(from), At(until));
            findings.broken(Promise::Service, evidence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::TxnRecord;
    use crate::trouble::Trouble;
    use crate::world::FIRST_ID;
    use leasehold_proto::ClusterMap;

    /// Two transactions wait for each other at shard 0, while a troubled node has the only sound copy of a range of `damaged`.
    fn cycles(damaged: GroupId) -> usize {
        let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
        let map = ClusterMap::new(1, nodes, 2, 3, 60_000).unwrap();
        let (mut timeline, mut findings) = (Timeline::default(), Findings::default());
        timeline.place(&map, 0);
        timeline.begin(Trouble::Node(1), 0);
        let mut history = History { map, sole_sources: vec![(damaged, 1, SECOND)], ..History::default() };
        for (txn, keys) in [["a", "b"], ["b", "a"]].into_iter().enumerate() {
            let (id, [held, wanted]) = (TxnId { coordinator: FIRST_ID, number: txn as u64 }, keys.map(Key::from));
            history.txns.push(TxnRecord { identities: vec![(id, 0)], ..TxnRecord::default() });
            history.asked.insert((id, 0), [(held, vec![4 * SECOND]), (wanted, vec![5 * SECOND])].into());
            history.waits.push(LockWait { txn, identity: Some(id), from: 5 * SECOND, until: 9 * SECOND });
        }
        check(&history, &timeline, &mut findings);
        findings.violations.len()
    }

    #[test]
    fn a_call_waits_for_its_own_earlier_identity_only_if_that_was_opened() {
        let cycles = |reason| {
            let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
            let map = ClusterMap::new(1, nodes, 2, 3, 60_000).unwrap();
            let (mut timeline, mut findings) = (Timeline::default(), Findings::default());
            timeline.place(&map, 0);
            let mut history = History { map, ..History::default() };
            let [old, new] = [0, 1].map(|number| TxnId { coordinator: FIRST_ID, number });
            history.txns.push(TxnRecord { identities: vec![(new, 0)], ..TxnRecord::default() });
            history.asked.extend([old, new].map(|id| ((id, 0), [("a".into(), vec![6 * SECOND])].into())));
            history.verdicts.insert(old, (Verdict::RolledBack { reason, floor: Default::default() }, 7 * SECOND));
            history.waits.push(LockWait { txn: 0, identity: Some(new), from: 5 * SECOND, until: 8 * SECOND });
            check(&history, &timeline, &mut findings);
            findings.violations.len()
        };
        assert_eq!([AbortReason::NeverOpened, AbortReason::Expired].map(cycles), [0, 1]);
    }

    #[test]
    fn a_troubled_sole_copy_excuses_waits_only_at_its_own_shard() {
        assert_eq!([0, 1].map(cycles), [0, 1]);
    }
}
