//! The store may refuse, or be slow, but not without cause.

use super::{Findings, Promise, name};
use crate::history::History;
use crate::time::{At, Micros, SECOND};
use crate::trouble::{Timeline, Trouble};
use leasehold_coordinator::Error;
use leasehold_proto::{AbortReason, GroupId, Verdict};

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

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    for txn in &history.txns {
        for &(started, ended) in txn.prompt_calls.iter().filter(|(started, ended)| ended - started > PROMPT) {
            let (from, until) = (started.saturating_sub(SECOND), started + PROMPT);
            let steady =
                |it| timeline.reached(txn.app, it, from, until) && timeline.failures(it, from, until).count() == 0;
            if timeline.groups().all(steady) && lacking_a_copy(history, timeline, started, until).is_empty() {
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
                Error::Unknown { .. } => undisturbed(),
                Error::Unavailable(_) => {
                    let call = txn.prompt_calls.iter().find(|(_, ended)| ended == when);
                    // A copy that came back well before the call gave up is no excuse.
                    let had_copies = |&(started, _): &(Micros, _)| {
                        lacking_a_copy(history, timeline, started.max(when.saturating_sub(PROMPT)), *when).is_empty()
                    };
                    undisturbed() && call.is_none_or(had_copies)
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
