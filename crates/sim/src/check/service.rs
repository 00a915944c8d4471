//! The store may refuse, or be slow, but not without cause.

use super::{Findings, Promise, name};
use crate::history::{Called, History, Seen, TxnRecord};
use crate::time::{At, Micros, SECOND};
use crate::trouble::{Timeline, Trouble};
use leasehold_coordinator::{Error, Op};
use leasehold_proto::{AbortReason, GroupId, Key, Verdict};

/// Enough to find a way round several nodes that failed earlier. No lease is shorter.
const PROMPT: Micros = 2 * SECOND;

/// The groups whose calls wait for the only sound copy of a range. Its node has been in trouble since it was first needed.
pub(super) fn lacking_a_copy(history: &History, timeline: &Timeline, started: Micros, until: Micros) -> Vec<GroupId> {
    let troubled = history.sole_sources.iter().filter(|&&(_, node, at)| {
        let mut seconds = (at..until).step_by(SECOND as usize);
        at < until && seconds.all(|it| !timeline.never(Trouble::Node(node), it.min(started + SECOND), it + SECOND))
    });
    troubled.map(|&(group, ..)| group).collect()
}

impl TxnRecord {
    /// A lock that moves the snapshot reads again all that has been read. `None`: it may need any shard.
    pub(crate) fn keys_needed_by(&self, op: &Op) -> Option<Vec<Key>> {
        let own = self.locks.iter().chain(&self.reservations).map(|(key, _)| key);
        let own = own.chain(self.writes.keys()).chain(self.deltas.keys());
        let named = match op {
            Op::Get(keys) => return Some(keys.clone()),
            Op::Available(key) => return Some(vec![key.clone()]),
            Op::Lock { keys, .. } | Op::SkipLocked { keys, .. } => keys.iter().map(|(key, _)| key.clone()).collect(),
            Op::LockFirst(groups) => groups.keys().cloned().collect(),
            Op::Prelock { keys, .. } | Op::Unlock(keys) => keys.clone(),
            Op::Take { key, .. } => vec![key.clone()],
            Op::Commit { .. } | Op::Rollback | Op::GiveBack | Op::StartTs | Op::Token => Vec::new(),
            Op::Detach { publish, .. } => publish.keys().cloned().collect(),
            _ => return None,
        };
        let mut keys = Vec::from_iter(own.cloned().chain(named));
        for read in &self.reads {
            match &read.seen {
                Seen::Nothing => {}
                Seen::Unlocked(key) | Seen::Value(key, _) => keys.push(key.clone()),
                Seen::Range { .. } => return None,
            }
        }
        self.hold.is_none().then_some(keys)
    }
}

/// Whether a shard that the call needs waits for such a copy: that of a row, or the primary of whoever has asked for the row.
fn awaits_a_copy(history: &History, timeline: &Timeline, txn: &TxnRecord, call: &Called, when: [Micros; 2]) -> bool {
    let lacking = lacking_a_copy(history, timeline, when[0], when[1]);
    let lacks = |shard| lacking.iter().any(|&it| history.map.ancestor(it, 0) == history.map.ancestor(shard, 0));
    let Some(keys) = call.keys.as_ref().filter(|_| !lacking.is_empty()) else { return !lacking.is_empty() };
    let has_asked = |&&(id, _): &&(_, GroupId)| {
        let asked = history.asked.iter().filter(|((of, _), _)| *of == id).map(|(_, rows)| rows);
        let is_open = history.verdicts.get(&id).is_none_or(|&(_, at)| at + SECOND >= call.started);
        is_open && asked.flat_map(|rows| keys.iter().filter_map(|key| rows.get(key))).any(|times| times[0] < when[1])
    };
    let rivals = history.txns.iter().flat_map(|it| &it.identities).filter(has_asked);
    keys.iter().map(|key| history.map.shard_of(key)).chain(rivals.chain(&txn.identities).map(|it| it.1)).any(lacks)
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    for txn in &history.txns {
        for call @ &Called { started, ended, .. } in
            txn.calls.iter().filter(|it| !it.may_wait && it.ended - it.started > PROMPT)
        {
            let (from, until) = (started.saturating_sub(SECOND), started + PROMPT);
            let steady =
                |it| timeline.reached(txn.app, it, from, until) && timeline.failures(it, from, until).count() == 0;
            if timeline.groups().all(steady) && !awaits_a_copy(history, timeline, txn, call, [started, until]) {
                findings
                    .broken(Promise::Service, format!("{} waited from {} to {}", name(txn), At(started), At(ended)));
            }
        }
        for (error, when) in &txn.errors {
            let from = txn.began.saturating_sub(SECOND);
            let undisturbed = || {
                timeline.groups().all(|group| timeline.reached(txn.app, group, from, *when))
                    && timeline.began(Trouble::Jump(txn.app), from, *when).count() == 0
            };
            let groundless = match error {
                // Whether it had to keep its lease is judged with the leases.
                _ if *error == Error::given_back() => txn.resumed.is_none(),
                Error::Unavailable(_) | Error::Unknown { .. } => {
                    let call = txn.calls.iter().find(|call| call.ended == *when);
                    // A copy that came back well before the call gave up is no excuse.
                    let lately = |call: &Called| [call.started.max(when.saturating_sub(PROMPT)), *when];
                    undisturbed() && call.is_none_or(|call| !awaits_a_copy(history, timeline, txn, call, lately(call)))
                }
                Error::Damaged { shard, key } => {
                    let mut answers = history.last_copies.iter().filter(|(of, it, _)| of == shard && it == key);
                    undisturbed() && !answers.any(|(.., at)| (txn.began..=*when).contains(at))
                }
                Error::Overloaded { .. } => timeline.never(Trouble::Overload, from, *when) && undisturbed(),
                // One full disk refuses nothing while the other replicas are well.
                &Error::DiskFull { shard } => {
                    let count = |trouble: fn(_) -> _| {
                        timeline.hosts(shard).filter(|&it| !timeline.never(trouble(it), from, *when)).count()
                    };
                    let is_shaken = count(Trouble::Node) > 0 || !timeline.never(Trouble::Noise, from, *when);
                    // Nor do any refuse the commit of one that had all its locks before they filled.
                    let had_room = |at| timeline.hosts(shard).all(|it| timeline.never(Trouble::FullDisk(it), from, at));
                    let last_grant = txn.grants.iter().map(|grant| grant.heard).max();
                    let had_begun = txn.commit_began.is_some_and(|at| at <= *when) && last_grant.is_some_and(had_room);
                    (had_begun || count(Trouble::FullDisk) + usize::from(is_shaken) < 2) && undisturbed()
                }
                // A transaction that lives and reaches the cluster holds its history.
                Error::TooOld => !txn.historic && history.verdict(txn).is_none_or(|it| it.1 > *when) && undisturbed(),
                // Calls alone never deadlock: it takes a lock from an earlier one, or a commit's staged writes.
                Error::Deadlock => txn.first_grant().into_iter().chain(txn.let_go).all(|held| held >= *when),
                // It never had a lease.
                Error::RolledBack(AbortReason::Expired) => {
                    let is_unopened = |it| matches!(it, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. });
                    txn.first_grant().is_none()
                        && txn.resumed.is_none()
                        && history.unsafe_recoveries.is_empty()
                        && history.verdict(txn).is_some_and(|it| is_unopened(it.0))
                }
                _ => false,
            };
            if groundless {
                findings.broken(Promise::Service, format!("{} was told at {}: {error}", name(txn), At(*when)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::FIRST_ID;
    use leasehold_coordinator::Token;
    use leasehold_proto::{ClusterMap, Timestamp, TxnId};

    /// A call for a row of shard 0 fails after 6 s, while a troubled node has the only sound copy of a range of `damaged`.
    fn violations(damaged: GroupId, error: &Error) -> usize {
        let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
        let mut map = ClusterMap::new(1, nodes, 2, 3, 60_000).unwrap();
        map.slots.fill(0);
        let (mut timeline, mut findings) = (Timeline::default(), Findings::default());
        timeline.place(&map, 0);
        timeline.begin(Trouble::Node(1), 0);
        let mut history = History { map, sole_sources: vec![(damaged, 1, SECOND)], ..History::default() };
        let (began, ended) = (5 * SECOND, 11 * SECOND);
        let calls = vec![Called { started: began, ended, may_wait: false, keys: Some(vec!["seat".into()]) }];
        history.txns.push(TxnRecord { began, calls, errors: vec![(error.clone(), ended)], ..Default::default() });
        check(&history, &timeline, &mut findings);
        findings.violations.len()
    }

    #[test]
    fn a_troubled_sole_copy_excuses_only_the_calls_that_need_its_shard() {
        let (txn, start_ts, doubt) = (TxnId { coordinator: FIRST_ID, number: 0 }, Timestamp::NONE, Default::default());
        let token = Token { cluster: None, txn, primary: 0, start_ts, opened: true, hold: None, doubt };
        for error in [Error::Unavailable(String::new()), Error::Unknown { token }] {
            assert_eq!([0, 1].map(|damaged| violations(damaged, &error)), [0, 2], "{error}");
        }
    }
}
