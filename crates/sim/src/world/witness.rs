//! Looks at what no application can see: each verdict as it is logged, synced and applied, and each shard's locks.

use super::{Event, Happening, World};
use crate::check::{Promise, TRANSFER};
use crate::history::{Inspection, Writes};
use crate::time::{MS, Micros, NEVER};
use leasehold_machine::contract::Machine;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{EXPIRES, HAS_TTL, HEADER_BYTES, Space};
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::*;
use leasehold_shard::{Shard, verdict_in};
use std::mem::take;

/// The number of a call that is no inspection.
const SCAN: u64 = u64::MAX;

/// A shard's log entry.
pub(super) struct Logged {
    decides: Vec<(TxnId, Verdict)>,
    /// The shard's own commits. A deposed leader may log another under the same id.
    own: Vec<(TxnId, (GroupId, Micros, Writes))>,
    first_disk: Option<NodeId>,
}

/// Of a stored row.
fn value_in(stored: &[u8]) -> Option<Value> {
    let start = HEADER_BYTES + if stored[0] & HAS_TTL == 0 { 0 } else { size_of::<Ttl>() };
    (stored[0] & EXPIRES == 0).then(|| Value::copy_from_slice(&stored[start..]))
}

impl World {
    /// Asks every replica of every shard for its locks. Only a confirmed leader answers.
    pub fn inspect(&mut self) {
        for shard in 0..self.layout {
            let (at, layout) = (self.now, self.layout);
            self.history.inspections.push(Inspection { at, shard, layout, answered: NEVER, locks: None });
            self.ask_for_locks(self.history.inspections.len() - 1);
        }
    }

    /// Asks each of the shard's replicas for all its rows.
    pub fn scan(&mut self, shard: GroupId) {
        let scan = Scan { at: Timestamp::NONE, start: Key::new(), end: None, limit: 1_000, order: Order::Ascending };
        for node in self.newest_map().replicas(shard).to_vec() {
            self.ask(node, SCAN, shard, Request::Scan(scan.clone()));
        }
    }

    pub(super) fn witness_birth(&mut self, layout: Layout) {
        for child in self.layout..layout {
            self.findings.tally.count("splits");
            self.inherit_stranded(child);
        }
        self.layout = self.layout.max(layout);
    }

    /// A child shares its parent's files. So what explains a loss there also explains the damage that the child is born with.
    pub(super) fn inherit_stranded(&mut self, child: GroupId) {
        let mut born_with = RangeSet::default();
        for node in self.nodes() {
            born_with
                .add(&self.medium(node).damaged_ranges().filter(|it| it.0 == child).map(|it| it.1.clone()).collect());
        }
        let parent = self.newest_map().parent(child);
        for (_, node, hole) in self.history.stranded.clone().into_iter().filter(|it| Some(it.0) == parent) {
            let shared = born_with.within(&RangeSet::of(hole));
            self.history.stranded.extend(shared.iter().map(|hole| (child, node, hole.clone())));
        }
    }

    /// Asks again for a while, since a leader may be transferring its group.
    pub(super) fn ask_for_locks(&mut self, inspection: usize) {
        let Inspection { at, shard, locks: None, .. } = self.history.inspections[inspection] else { return };
        self.history.inspections[inspection].layout = self.layout;
        for node in self.newest_map().replicas(shard).to_vec() {
            self.ask(node, inspection as u64 + 1, shard, Request::Locks { prefix: Key::new(), limit: 10_000 });
        }
        if self.now < at + TRANSFER + crate::check::travel(&self.history) {
            self.queue.push(self.now + 100 * MS, Event::Inspect(inspection));
        }
    }

    /// Whether each shard's replicas hold the same rows. Those that may have expired, or have gone to a child, are left out.
    pub fn replicas_agree(&self) -> bool {
        let map = self.newest_map();
        (0..).zip(&map.shards).all(|(shard, replicas)| {
            let rows = |&node: &NodeId| self.servers[node as usize - 1].disk.medium().rows(shard);
            let own = |node| Vec::from_iter(rows(node).into_iter().filter(|(key, _)| map.shard_of(key) == shard));
            let rows = Vec::from_iter(replicas.iter().map(own));
            rows.array_windows().all(|[one, other]| one == other)
        })
    }

    pub(super) fn witness_reply(&mut self, notice: Notice) {
        if let Notice::Reply(Reply { id: SCAN, response, .. }) = notice {
            if let Response::Rows { rows, .. } = response {
                self.scanned = Some(rows);
            }
        } else if let Notice::Reply(Reply { id, response: Response::Moved { layout }, .. }) = notice {
            self.witness_birth(layout);
            self.queue.push(self.now, Event::Inspect(id as usize - 1));
        } else if let Notice::Reply(Reply { id, response: Response::Locks(locks), .. }) = notice {
            let inspection = &mut self.history.inspections[id as usize - 1];
            inspection.answered = inspection.answered.min(self.now);
            inspection.locks.get_or_insert(locks);
        }
    }

    pub(super) fn witness_writes(&mut self, node: NodeId) {
        let mut medium = self.servers[node as usize - 1].disk.medium();
        let (written, synced, applied) =
            (take(&mut medium.written), take(&mut medium.synced), take(&mut medium.applied));
        drop(medium);
        for (group, entry) in &written {
            self.history.terms.entry((*group, entry.term)).or_insert(self.now);
            self.first_entries.entry((*group, entry.term)).or_insert(entry.index);
        }
        for (group, entry) in
            written.iter().filter(|(group, entry)| *group != META && !entry.members && !entry.data.is_empty())
        {
            self.entries.entry((*group, entry.term, entry.index)).or_insert_with(|| {
                // A verdict is stored whatever state it is applied to.
                let mut puts = WriteBatch::default();
                let mut shard = Shard::new(*group, Default::default());
                shard.apply(&entry.data, &mut puts).expect("a leader logs sound entries");
                for &Undated { from, until } in shard.undated() {
                    let end = self.history.undated.entry((*group, from)).or_insert(until);
                    *end = until.min(*end);
                }
                let decides = Vec::from_iter(puts.iter().filter_map(|put| verdict_in(&put.into())));
                let mut own = Vec::new();
                for (txn, at) in decides.iter().map(|(txn, verdict)| (*txn, verdict.timestamp())) {
                    if txn == TxnId::of_expiry(*group, at) {
                        let rows = puts.iter().filter(|put| put.space.version(put.value) == at);
                        let writes = rows.map(|put| (Key::copy_from_slice(put.key), value_in(put.value))).collect();
                        own.push((txn, (*group, self.now, writes)));
                    }
                }
                Logged { decides, own, first_disk: None }
            });
        }
        for (group, entry) in synced {
            if let Some(logged) = self.entries.get_mut(&(group, entry.term, entry.index))
                && *logged.first_disk.get_or_insert(node) != node
            {
                self.history.expiries.extend(take(&mut logged.own));
                for (txn, verdict) in take(&mut logged.decides) {
                    self.history.durable.entry(txn).or_default().push((verdict, self.now));
                }
            }
        }
        if self.is_in_a_given_up_history(node) {
            return;
        }
        for put in applied.iter().filter(|put| put.space == Space::Rows) {
            let written = put.value[HEADER_BYTES..].try_into().ok().map(u64::from_be_bytes).map(Timestamp);
            self.history.deletions.insert((put.key.clone(), put.space.version(&put.value)), written);
        }
        for (txn, verdict) in applied.iter().filter_map(verdict_in) {
            self.witness_verdict(node, txn, verdict);
        }
    }

    fn witness_verdict(&mut self, node: NodeId, txn: TxnId, verdict: Verdict) {
        let Some(&(first, decided)) = self.history.verdicts.get(&txn) else {
            self.note(format_args!("n{node} # {txn} is {verdict:?}"));
            self.findings.tally.count(if let Verdict::Committed(_) = verdict { "commits" } else { "rollbacks" });
            self.history.verdicts.insert(txn, (verdict, self.now));
            return self.happenings.push_back(Happening::Decided(txn, verdict));
        };
        let rolled_back = |verdict| matches!(verdict, Verdict::RolledBack { .. });
        // A stray lock of a transaction whose verdict has been collected is cleared by a made-up one.
        let age = (self.now - decided).max(verdict.timestamp().tick().saturating_sub(first.timestamp().tick()));
        let stands_in = matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. })
            && age > self.map.history_ms * MS / 2;
        if first != verdict && !stands_in && !(rolled_back(first) && rolled_back(verdict)) {
            self.findings.broken(Promise::OneOutcome, format!("{txn} was {first:?}, and n{node} applied {verdict:?}"));
        }
    }
}
