//! Once the faults stop, the cluster must heal by itself, let go of every lock, and serve every row.
//!
//! Only a [lost range](Run::lost_ranges) needs an operator. What it can hold up is required once it has been given up.

use super::Run;
use crate::check::{HANDOFF, Promise};
use crate::history::History;
use crate::time::{MS, Micros, NEVER, SECOND};
use crate::world::{Damage, Fault};
use leasehold_coordinator::{Answer, Op, Options};
use leasehold_proto::{Command, Expect, FreeSpace, GroupId, Key, LockInfo, NodeId, ReplicaStatus, Request, Value};
use std::collections::BTreeMap;

pub(super) type Step<T = ()> = Result<T, String>;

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
        // An old store with the last copy of a range neither catches up nor leaves, so its disk goes on counting as bad.
        let whole = self.attend_to_disks().and_then(|()| self.await_whole());
        whole.or_else(|evidence| if self.lacks_only_old_stores() { Ok(()) } else { Err(evidence) })?;
        self.await_that("every transaction ends", 60 * SECOND, |run| run.is_idle())?;
        self.await_that("no lock is left", self.time_to_unlock(), Run::is_unlocked)?;
        // One whose keys have all been unlocked may be left. If it is late, that is for the checks to say.
        _ = self.await_that("every hold ends", self.time_to_unlock(), |run| {
            let History { txns, verdicts, .. } = &run.world.history;
            txns.iter()
                .filter(|txn| txn.is_handed_on())
                .filter_map(|txn| txn.family())
                .all(|it| verdicts.contains_key(&it))
        });
        self.await_that("every row with a ttl has expired", 30 * SECOND, |run| {
            let is_lost = |key: &Key| run.lost_ranges().iter().any(|it| it.0 == run.world.newest_map().shard_of(key));
            !run.mix.listing || run.world.history.yet_to_expire().iter().all(is_lost)
        })?;
        // A lock whose verdict may be lost stays, and so does its row.
        self.await_that("no published row is left", self.time_to_unlock(), |run| {
            !run.mix.publishing || run.world.history.still_published().is_empty() || !run.lost_ranges().is_empty()
        })?;
        let audit = self.audit()?;
        self.await_feeds()?;
        self.await_mended()?;
        self.await_lead_zone()?;
        Ok(audit)
    }

    /// Whether some range is lost, and every group is whole that cannot have an old store for one.
    fn lacks_only_old_stores(&self) -> bool {
        let (world, map, lost) = (&self.world, self.world.newest_map(), self.lost_ranges());
        let is_whole = |group| {
            let replica = |&node: &NodeId| world.status(node)?.replicas.into_iter().find(|it| it.group == group);
            let mut replicas = map.replicas(group).iter().map(replica);
            world.leader(group).is_some() && replicas.all(|it| it.is_some_and(|it| it.waiting.is_none()))
        };
        let may_keep = |group| lost.iter().any(|(shard, _)| map.lineage(*shard).any(|it| it == group));
        !lost.is_empty() && map.groups().all(|group| may_keep(group) || map.planned() == Some(group) || is_whole(group))
    }

    fn await_mended(&mut self) -> Step {
        self.await_that("all damage is mended, or lost", 15 * SECOND, |run| {
            let lost = run.lost_ranges();
            run.rotten_shards().iter().all(|shard| lost.iter().any(|(of, _)| of == shard))
        })
    }

    /// A request that the network has delayed for 6 s may yet take a lock.
    fn time_to_unlock(&self) -> Micros {
        6 * SECOND + Micros::from(self.mix.lease_ms.max(2_500)) * MS + HANDOFF
    }

    fn await_feeds(&mut self) -> Step {
        let last = self.world.history.txns.iter().filter_map(|txn| self.world.history.committed_at(txn)).max();
        self.await_that("the feed catches up", 30 * SECOND, |run| {
            // A feed may not pass a commit that it cannot read.
            run.world.feeds_have_passed(last.unwrap_or_default()) || !run.lost_ranges().is_empty()
        })
    }

    fn reopen(&mut self) -> Step {
        self.await_that("every shard is reopened", 5 * SECOND, |run| {
            run.world.newest_map().born().all(|shard| run.world.leader(shard).is_some() && !run.world.reopen(shard))
        })
    }

    fn give_up_lost_ranges(&mut self, before: Audit) -> Step {
        if !self.lost_ranges().is_empty() {
            self.world.findings.tally.count("runs that lost a range to an old store");
            // As after an unsafe recovery, a consumer may now be too old.
            self.world.history.unsafe_recoveries.push((self.world.now, NEVER));
            self.await_that("the lost ranges are given up, and all others mended", 15 * SECOND, |run| {
                for (shard, range) in run.lost_ranges() {
                    let leader = run.world.leader(shard).expect("it has listed the range");
                    run.world.ask(leader, 0, shard, Request::Command(Command::GiveUp(range).into()));
                }
                run.rotten_shards().is_empty()
            })?;
            self.await_whole()?;
            self.reopen()?;
            self.await_that("no lock is left in doubt", self.time_to_unlock(), |run| {
                run.locks().is_some_and(|locks| locks.is_empty())
            })?;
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
            for &group in &groups {
                self.world.findings.tally.count(if intact { "risks accepted as intact" } else { "risks accepted" });
                self.world.accept_risk(node, Some(group), intact);
            }
            self.run_until(self.world.now + SECOND);
            // A true folder that was put back counts as old, so the word may be refused. Nothing is missing all the same.
            let refused = Vec::from_iter(groups.into_iter().filter(|&it| intact && self.lacks_good_disks(node, it)));
            for &group in &refused {
                self.world.findings.tally.count("risks accepted beside a true folder");
                self.world.give_consent(node, Some(group), false);
            }
            if !refused.is_empty() {
                self.run_until(self.world.now + SECOND);
            }
        }
        Ok(())
    }

    /// Whether it asks for an operator, whom `status` would not advise to say "intact".
    fn lacks_good_disks(&self, node: NodeId, group: GroupId) -> bool {
        let says = |node, what| {
            let mut replicas = self.world.status(node).into_iter().flat_map(|it| it.replicas);
            replicas.any(|it| it.group == group && it.waiting.is_some_and(|why| why.contains(what)))
        };
        let bad = Vec::from_iter(self.world.nodes().filter(|&node| says(node, "empty or old")));
        says(node, "operator") && (bad.contains(&node) || bad.len() >= 2)
    }

    fn may_need_operator(&self) -> bool {
        self.world.newest_map().groups().any(|group| self.world.may_need_operator(group))
    }

    /// A group that asks without cause gets no help, so the run fails unless it goes on by itself.
    pub(super) fn waiting_for_operator(&self) -> Option<(NodeId, Vec<GroupId>)> {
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
                    .all(|it| it.room < FreeSpace::Full)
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

    pub(super) fn await_that(&mut self, what: &str, limit: Micros, holds: impl Fn(&mut Run) -> bool) -> Step {
        let deadline = self.world.now + limit;
        while !holds(self) {
            if self.world.now >= deadline {
                return Err(format!("waited {} s in vain until {what}", limit / SECOND));
            }
            self.run_until(self.world.now + 100 * MS);
        }
        Ok(())
    }

    /// Those of all shards, if each answers.
    fn locks(&mut self) -> Option<Vec<(GroupId, LockInfo)>> {
        let first = self.world.history.inspections.len();
        self.world.inspect();
        self.run_until(
            self.world.now + (50 * MS).max(3 * self.mix.setup.latency.1) + self.mix.setup.regions.farthest(),
        );
        let mut locks = Vec::new();
        for look in &self.world.history.inspections[first..] {
            locks.extend(look.locks.as_ref()?.iter().map(|lock| (look.shard, lock.clone())));
        }
        Some(locks)
    }

    /// Its holder's verdict may be in a lost range of another shard, so it must stay until that is given up.
    fn is_in_doubt(&self, (shard, lock): &(GroupId, LockInfo)) -> bool {
        *shard != lock.primary && self.is_lost(lock.primary, None)
    }

    fn is_unlocked(&mut self) -> bool {
        let was_idle = self.has_nothing_open();
        self.locks().is_some_and(|locks| locks.iter().all(|it| self.is_in_doubt(it)))
            && was_idle
            && self.has_nothing_open()
    }

    /// A hold may have no lock, and only a leader that has begun to serve counts it.
    fn has_nothing_open(&self) -> bool {
        let mut replicas = self.world.nodes().filter_map(|node| self.world.status(node)).flat_map(|it| it.replicas);
        replicas.all(|replica| replica.activity.open + replica.activity.waiters == 0)
            && self.world.newest_map().groups().all(|group| self.world.leader(group).is_some())
    }

    /// A new coordinator locks, reads and rewrites every row that is not lost or in doubt. The checks judge what it read.
    fn audit(&mut self) -> Step<Audit> {
        let mut locks = None;
        if !self.world.history.stranded.is_empty() {
            locks = self.locks();
            // A leader does not list a lost range while it asks a peer for it again, as after a snapshot.
            self.await_mended()?;
        }
        let in_doubt = Vec::from_iter(locks.into_iter().flatten().filter(|it| self.is_in_doubt(it)).map(|it| it.1.key));
        let app = self.world.add_app(SECOND, true);
        let txn = self.world.begin(app, Options::default());
        let is_sound =
            |key: &&Key| !in_doubt.contains(key) && !self.is_lost(self.world.newest_map().shard_of(key), Some(key));
        let sound = Vec::from_iter(self.mix.keys.iter().filter(is_sound).cloned());
        let keys = sound.iter().map(|key| (key.clone(), Expect::Any)).collect();
        let wait = 20 * SECOND;
        let scans = self.sound_ranges(&in_doubt).into_iter().map(|(start, end)| Op::Scan {
            start,
            end,
            limit: self.mix.keys.len() + 1,
            order: leasehold_proto::Order::Ascending,
        });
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Rot;
    use crate::swarm::mix::{Mix, Shape};
    use crate::world::{Filter, Packet, Setup, World};
    use leasehold_machine::rows::{Hole, Part, Space};
    use leasehold_node::Tuning;
    use leasehold_proto::{Cut, Get, Lock, META, Pinned, Terms, Timestamp, Txn, TxnId, Wait, slot};
    use rand::{SeedableRng, rngs::SmallRng};

    fn with_short_logs(setup: Setup) -> Run {
        let tuning = Tuning { checkpoint_bytes: 200, retained_bytes: 0, ..Tuning::default() };
        let setup = Setup { tuning, ..setup };
        let (world, keys) = (World::new(1, setup.clone(), setup.map(), false), (0..12).map(|n| format!("k{n}").into()));
        let mix = Mix { setup, keys: keys.collect(), ..Mix::draw(&mut SmallRng::seed_from_u64(1), Shape::Small) };
        let (cues, parked, workers, owners, gateways, gossip, faults, pending, mislaid, ambush, calm, audit_answer) =
            Default::default();
        let mut run = Run {
            world,
            mix,
            cues,
            parked,
            workers,
            owners,
            gateways,
            gossip,
            faults,
            pending,
            mislaid,
            ambush,
            calm,
            audit_answer,
        };
        run.await_whole().unwrap();
        run.audit().unwrap();
        run.run_until(run.world.now + SECOND);
        run
    }

    fn with_an_old_store(range: impl Fn(&Run) -> Hole) -> Run {
        leave_an_old_store(with_short_logs(Setup::default()), range)
    }

    /// Node 3 is down and too old for any log, and the others have damage in shard 0.
    fn leave_an_old_store(mut run: Run, range: impl Fn(&Run) -> Hole) -> Run {
        strand_node_3(&mut run);
        damage_the_others(run, range)
    }

    fn strand_node_3(run: &mut Run) {
        run.strike(Fault::Crash { node: 3, power: false, damage: None }, 15 * SECOND);
        for _ in 0..10 {
            run.audit().unwrap();
            run.run_until(run.world.now + SECOND);
        }
    }

    fn damage_the_others(run: Run, range: impl Fn(&Run) -> Hole) -> Run {
        for node in [1, 2] {
            let range = range(&run);
            run.world.medium(node).damage_range(0, Rot { range, spared: 0, found_at: run.world.now });
        }
        run
    }

    fn key_of(run: &Run, shard: GroupId) -> Key {
        run.mix.keys.iter().find(|key| run.world.map.shard_of(key) == shard).unwrap().clone()
    }

    #[test]
    fn the_audit_leaves_out_a_row_that_has_yet_to_be_called_lost() {
        let mut run = with_an_old_store(|run| Hole::of_key(Space::Rows, &key_of(run, 0)));
        run.recover().unwrap();
        // After a restart nothing is listed until the peers have been asked again.
        (1..=3).for_each(|node| run.strike(Fault::Crash { node, power: false, damage: None }, 0));
        run.run_until(run.world.now + MS);
        assert_eq!(run.audit().unwrap().written.len(), 11);
    }

    const CHILD: GroupId = 1;

    /// Shard 0 loses a row that is about to be split off. No split would be planned afterwards.
    fn with_a_loss_before_a_split() -> (Run, Key) {
        let mut run = with_short_logs(Setup { nodes: 6, shards: 1, ..Setup::default() });
        let key = key_of(&run, 0);
        let picks = Box::new(|packet: &Packet| format!("{:?}", packet.message).contains("Split(Go"));
        run.world.catch(Filter { picks, copies: false });
        let split = Command::Split(Cut::Slot(slot(&key) as u16));
        run.world.ask(run.world.leader(META).unwrap(), 0, META, Request::Command(split.into()));
        run.await_that("it is planned", SECOND, |run| run.world.newest_map().planned().is_some()).unwrap();
        let mut run = leave_an_old_store(run, |_| Hole::of_key(Space::Rows, &key));
        run.await_that("the row is lost", 15 * SECOND, |run| run.is_lost(0, Some(&key))).unwrap();
        (run, key)
    }

    fn finish_split(run: &mut Run) {
        run.world.stop_catching();
        run.await_whole().unwrap();
    }

    fn damage_every_copy(run: &Run, key: &Key) {
        let rot = Rot { range: Hole::of_key(Space::Rows, key), spared: 0, found_at: run.world.now };
        run.world.nodes().for_each(|node| run.world.medium(node).damage_range(CHILD, rot.clone()));
    }

    #[test]
    fn a_child_may_inherit_a_row_that_its_parent_has_lost() {
        let (mut run, key) = with_a_loss_before_a_split();
        finish_split(&mut run);
        let audit = run.recover().unwrap();
        assert!(audit.written.len() == 11 && !audit.written.contains(&key));
        run.give_up_lost_ranges(audit).unwrap();
    }

    #[test]
    fn a_child_that_was_born_sound_may_not_lose_the_row_again() {
        let (mut run, key) = with_a_loss_before_a_split();
        let give_up = Command::GiveUp(run.lost_ranges().remove(0).1);
        run.world.ask(run.world.leader(0).unwrap(), 0, 0, Request::Command(give_up.into()));
        run.await_that("it is given up", 5 * SECOND, |run| run.rotten_shards().is_empty()).unwrap();
        finish_split(&mut run);
        run.reopen().unwrap();
        assert!(run.audit().unwrap().written.contains(&key));
        damage_every_copy(&run, &key);
        assert!(run.recover().is_err_and(|evidence| evidence.ends_with("all damage is mended, or lost")));
    }

    #[test]
    fn a_child_may_lose_no_row_beside_the_one_that_it_inherits() {
        let (mut run, key) = with_a_loss_before_a_split();
        finish_split(&mut run);
        let other = (0..).map(|n| Key::from(format!("m{n}"))).find(|it| slot(it) == slot(&key)).unwrap();
        run.mix.keys.push(other.clone());
        assert!(run.recover().unwrap().written.contains(&other));
        damage_every_copy(&run, &other);
        assert!(run.recover().is_err_and(|evidence| evidence.starts_with("the audit failed")));
    }

    #[test]
    fn a_lock_whose_verdict_may_be_lost_stays_until_the_range_is_given_up() {
        let mut run = with_short_logs(Setup::default());
        strand_node_3(&mut run);
        let (key, txn) = (key_of(&run, 1), TxnId { number: 0, ..run.world.history.txns[0].identities[0].0 });
        let lock = Lock {
            txn: Txn { id: txn, primary: 0, lease_ms: 2_000 },
            seq: 1,
            open: None,
            start_ts: Timestamp::NONE,
            pinned: Pinned::No,
            keys: vec![(key, Expect::Any)],
            wait: Wait::No,
            yielding: false,
            terms: Terms::default(),
        };
        // The read makes the verdict newer than the lock.
        let read = Request::Get(Get { at: Timestamp::NONE, keys: vec![key_of(&run, 0)] });
        let rollback = Request::Rollback { txn, start_ts: Timestamp::NONE };
        for (shard, request) in [(1, Request::Lock(lock)), (0, read), (0, rollback)] {
            run.world.ask(run.world.leader(shard).unwrap(), 1, shard, request);
            run.run_until(run.world.now + 20 * MS);
        }
        let mut run =
            damage_the_others(run, |_| Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 15].into() });

        let audit = run.recover().unwrap();
        assert_eq!((run.locks().unwrap().len(), audit.written.len()), (1, 11));
        run.give_up_lost_ranges(audit).unwrap();
        assert_eq!(run.audit().unwrap().written.len(), 12);
    }
}
