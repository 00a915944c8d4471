//! Once the faults stop, the cluster must heal by itself, let go of every lock, and serve every row.
//!
//! Only a [lost range](Run::lost_ranges) needs an operator. What it can hold up is required once it has been given up.

use super::Run;
use crate::check::{HANDOFF, Promise};
use crate::history::History;
use crate::time::{MS, Micros, NEVER, SECOND};
use crate::world::{Damage, Fault};
use leasehold_coordinator::{Answer, Op, Options};
use leasehold_proto::{Command, Expect, GroupId, Key, NodeId, ReplicaStatus, Request, Room, Value};
use std::collections::BTreeMap;

type Step<T = ()> = Result<T, String>;

struct Audit {
    /// As its scans have found them.
    rows: BTreeMap<Key, Value>,
    written: Vec<Key>,
}

impl Run {
    pub(super) fn finale(&mut self) {
        self.calm = true;
        self.ambush = None;
        self.world.note(format_args!("! faults stop"));
        let recovered = self.recover();
        // Giving a range up erases rows and ends the history, so the checks come first.
        self.world.judge();
        self.excuse_errors_in_lost_ranges();
        if let Err(evidence) = recovered.and_then(|audit| self.give_up_lost_ranges(audit)) {
            self.world.findings.broken(Promise::Recovery, evidence);
        }
    }

    fn recover(&mut self) -> Step<Audit> {
        // A coordinator's long silence runs its course, since the checks want to see it wake.
        self.await_that("the faults end", 20 * SECOND, |run| {
            run.pending == 0 && run.faults.iter().all(Option::is_none)
        })?;
        self.attend_to_disks()?;
        // An old store with the last copy of a range neither catches up nor leaves.
        self.await_whole().or_else(|evidence| if self.lost_ranges().is_empty() { Err(evidence) } else { Ok(()) })?;
        self.await_that("every transaction ends", 60 * SECOND, |run| run.is_idle())?;
        // A request that the network has delayed for 6 s may yet take a lock.
        let lease = Micros::from(self.mix.lease_ms.max(2_500)) * MS;
        self.await_that("no lock is left", 6 * SECOND + lease + HANDOFF, Run::is_unlocked)?;
        // One whose keys have all been unlocked may be left. If it is late, that is for the checks to say.
        _ = self.await_that("every hold ends", 6 * SECOND + lease + HANDOFF, |run| {
            let History { txns, verdicts, .. } = &run.world.history;
            txns.iter()
                .filter(|txn| txn.is_handed_on())
                .filter_map(|txn| txn.family())
                .all(|it| verdicts.contains_key(&it))
        });
        let audit = self.audit()?;
        self.await_feeds()?;
        self.await_that("all damage is mended, or lost", 15 * SECOND, |run| {
            let lost = run.lost_ranges();
            run.rotten_shards().iter().all(|shard| lost.iter().any(|(of, _)| of == shard))
        })?;
        Ok(audit)
    }

    fn await_feeds(&mut self) -> Step {
        let last = self.world.history.txns.iter().filter_map(|txn| self.world.history.committed_at(txn)).max();
        self.await_that("the feed catches up", 30 * SECOND, |run| {
            // A feed may not pass a commit that it cannot read.
            run.world.feeds_have_passed(last.unwrap_or_default()) || !run.lost_ranges().is_empty()
        })
    }

    fn give_up_lost_ranges(&mut self, before: Audit) -> Step {
        if !self.lost_ranges().is_empty() {
            self.world.findings.tally.count("runs that lost a range to an old store");
            // As after a repair, a consumer may now be too old.
            self.world.history.repairs.push((self.world.now, NEVER));
            self.await_that("the lost ranges are given up, and all others mended", 15 * SECOND, |run| {
                for (shard, range) in run.lost_ranges() {
                    let leader = run.world.leader(shard).expect("it has listed the range");
                    run.world.ask(leader, 0, shard, Request::Command(Command::GiveUp(range).into()));
                }
                run.rotten_shards().is_empty()
            })?;
            self.await_whole()?;
            let Audit { rows, .. } = self.audit()?;
            if let Some(key) = before.written.iter().find(|&key| rows.get(key).is_none_or(|value| value != "audited")) {
                return Err(format!("{key:?} was sound, and has changed since other rows were given up"));
            }
            self.await_feeds()?;
        }
        self.await_whole()?;
        self.await_that("replicas hold the same rows", 15 * SECOND, |run| run.world.replicas_agree())
    }

    /// Where two disks are in doubt, an operator puts back a folder that was mislaid, and accepts the risk. At most one disk
    /// of a group then lacks anything, so that loses nothing. If that is not the disk of the node that asks, the operator says so.
    fn attend_to_disks(&mut self) -> Step {
        // One for each node, and as many again for groups that found out only then.
        for _ in 0..2 * self.mix.setup.nodes {
            if !self.may_need_operator() {
                break;
            }
            self.await_that("the disks are good, or one asks for an operator", 15 * SECOND, |run| {
                !run.may_need_operator() || run.waiting_for_operator().is_some()
            })?;
            // It may yet go on by itself.
            self.run_until(self.world.now + 3 * SECOND);
            let Some((node, groups)) = self.waiting_for_operator() else { continue };
            if let Some(node) = self.mislaid.take() {
                self.strike(Fault::Crash { node, power: false, damage: Some(Damage::Undone) }, 0);
                continue;
            }
            let intact = !self.world.is_bad(node);
            for group in groups {
                self.world.findings.tally.count(if intact { "risks accepted as intact" } else { "risks accepted" });
                self.world.accept_risk(node, Some(group), intact);
            }
            self.run_until(self.world.now + SECOND);
        }
        Ok(())
    }

    fn may_need_operator(&self) -> bool {
        self.world.newest_map().groups().any(|group| self.world.may_need_operator(group))
    }

    /// A group that asks without cause gets no help, so the run fails unless it goes on by itself.
    fn waiting_for_operator(&self) -> Option<(NodeId, Vec<GroupId>)> {
        let asks = |it: &ReplicaStatus| {
            it.waiting.as_ref().is_some_and(|why| why.contains("operator")) && self.world.may_need_operator(it.group)
        };
        let groups =
            |node| Some(Vec::from_iter(self.world.status(node)?.replicas.into_iter().filter(asks).map(|it| it.group)));
        self.world.nodes().find_map(|node| Some((node, groups(node).filter(|groups| !groups.is_empty())?)))
    }

    pub(super) fn await_whole(&mut self) -> Step {
        let whole = |run: &mut Run| {
            let world = &run.world;
            world.newest_map().moves.is_empty()
                && world.newest_map().planned().is_none()
                && world.nodes().all(|node| world.is_whole(node))
                && world
                    .nodes()
                    .filter_map(|node| world.status(node))
                    .flat_map(|it| it.replicas)
                    .all(|it| it.room < Room::Full)
                && world.newest_map().groups().all(|it| world.leader(it).is_some())
        };
        self.await_that("every replica is a full member", 15 * SECOND, whole).map_err(|evidence| {
            let statuses = self.world.nodes().filter_map(|node| self.world.status(node));
            let waiting = statuses.flat_map(|it| it.replicas.into_iter().map(move |replica| (it.node, replica)));
            let reasons =
                waiting.filter_map(|(node, it)| Some(format!("; n{node} group {}: {}", it.group, it.waiting?)));
            reasons.fold(evidence, |evidence, reason| evidence + &reason)
        })
    }

    fn await_that(&mut self, what: &str, limit: Micros, holds: impl Fn(&mut Run) -> bool) -> Step {
        let deadline = self.world.now + limit;
        while !holds(self) {
            if self.world.now >= deadline {
                return Err(format!("waited {} s in vain until {what}", limit / SECOND));
            }
            self.run_until(self.world.now + 100 * MS);
        }
        Ok(())
    }

    fn is_unlocked(&mut self) -> bool {
        let (first, was_idle) = (self.world.history.inspections.len(), self.has_nothing_open());
        self.world.inspect();
        self.run_until(self.world.now + (50 * MS).max(3 * self.mix.setup.latency.1));
        self.world.history.inspections[first..].iter().all(|it| it.locks.as_ref().is_some_and(Vec::is_empty))
            && was_idle
            && self.has_nothing_open()
    }

    /// A hold may have no lock, and only a leader that has begun to serve counts it.
    fn has_nothing_open(&self) -> bool {
        let mut replicas = self.world.nodes().filter_map(|node| self.world.status(node)).flat_map(|it| it.replicas);
        replicas.all(|replica| replica.activity.open + replica.activity.waiters == 0)
            && self.world.newest_map().groups().all(|group| self.world.leader(group).is_some())
    }

    /// A new coordinator locks, reads and rewrites every row that is not lost. The checks judge what it read.
    fn audit(&mut self) -> Step<Audit> {
        let app = self.world.add_app(SECOND, true);
        let txn = self.world.begin(app, Options::default());
        let is_sound = |key: &&Key| !self.is_lost(self.world.newest_map().shard_of(key), Some(key));
        let sound = Vec::from_iter(self.mix.keys.iter().filter(is_sound).cloned());
        let keys = sound.iter().map(|key| (key.clone(), Expect::Any)).collect();
        let wait = 20 * SECOND;
        let scans =
            self.sound_ranges().into_iter().map(|(start, end)| Op::Scan { start, end, limit: self.mix.keys.len() + 1 });
        let ops = Vec::from_iter([Op::Lock { keys, wait }].into_iter().chain(scans).chain([Op::Commit { wait }]));
        let mut rows = BTreeMap::new();
        for op in ops {
            if let Op::Commit { .. } = op {
                sound.iter().for_each(|key| self.world.write(txn, key.clone(), Some("audited".into())));
            }
            self.world.submit(txn, op);
            self.await_that("the audit is answered", 2 * wait, |run| run.audit_answer.is_some())?;
            let answer = self.audit_answer.take().transpose().map_err(|error| format!("the audit failed: {error}"))?;
            if let Some(Answer::Rows(found)) = answer {
                rows.extend(found);
            }
        }
        self.world.end(txn);
        Ok(Audit { rows, written: sound })
    }
}
