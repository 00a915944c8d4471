//! The committed state of every key over time, rebuilt from what clients wrote and were told.
//!
//! A commit that was acknowledged has a known timestamp. One whose outcome nobody learnt may or may
//! not have happened; once a read returns one of its values it has, at a timestamp above its own
//! start and the versions that it replaced, and no later than that read's.

use rustc_hash::FxHashMap;

use super::model::{History, Key, Line, Ts, Txn, TxnId, Value};

/// One transaction's last write to one key.
#[derive(Clone, Copy)]
pub struct Version {
    pub txn: TxnId,
    pub value: Value,
    pub line: Line,
    /// The least and the greatest timestamp at which it can have committed.
    pub earliest: Ts,
    pub latest: Ts,
}

/// Proof that a transaction committed.
#[derive(Clone, Copy)]
pub struct Committed {
    pub earliest: Ts,
    pub latest: Ts,
    /// Its acknowledgement, or the read that saw it.
    pub proof: Line,
}

pub struct Versions {
    /// By key, oldest first.
    acknowledged: Vec<Vec<Version>>,
    /// Writes of commits with an unknown outcome. `latest` is `Ts::MAX` for those never seen.
    unsettled: FxHashMap<Key, Vec<Version>>,
    writers: FxHashMap<(Key, u64), (TxnId, Line)>,
    committed: Vec<Option<Committed>>,
    /// Every key that a commit may have written, in key order.
    ordered: Vec<Key>,
}

impl Versions {
    pub fn new(history: &History) -> Self {
        let mut versions = Self {
            acknowledged: vec![Vec::new(); history.keys.len()],
            unsettled: FxHashMap::default(),
            writers: FxHashMap::default(),
            committed: vec![None; history.txns.len()],
            ordered: Vec::new(),
        };
        versions.add_acknowledged(history);
        versions.add_unsettled(history);
        let is_written = |&key: &Key| !versions.acknowledged(key).is_empty() || versions.unsettled.contains_key(&key);
        let mut ordered: Vec<Key> = (0..history.keys.len() as Key).filter(is_written).collect();
        ordered.sort_unstable_by_key(|&key| history.key(key));
        Self { ordered, ..versions }
    }

    fn add_acknowledged(&mut self, history: &History) {
        for (id, txn) in history.each_txn() {
            self.writers.extend(
                txn.writes[txn.borrowed_writes..].iter().filter_map(|w| Some(((w.key, w.value?), (id, w.line)))),
            );
            let Some(told) = txn.commit.and(txn.acknowledged()) else { continue };
            let ts = told.commit_ts.unwrap_or(0);
            self.committed[id as usize] = Some(Committed { earliest: ts, latest: ts, proof: told.at.line });
            for write in txn.final_writes() {
                let list = &mut self.acknowledged[write.key as usize];
                list.reserve_exact(usize::from(list.is_empty()));
                list.push(Version { txn: id, value: write.value, line: write.line, earliest: ts, latest: ts });
            }
        }
        self.acknowledged.iter_mut().for_each(|list| list.sort_by_key(|version| version.latest));
    }

    fn add_unsettled(&mut self, history: &History) {
        let above_start = |txn: &Txn| txn.start_ts().unwrap_or(0).saturating_add(1);
        for (reader, read) in history.txns.iter().flat_map(|txn| txn.reads().map(move |read| (txn, read))) {
            for &(key, value) in read.rows {
                let Some((id, line)) = self.writer(key, value) else { continue };
                let writer = history.txn(id);
                if !writer.is_unsettled() || writer.family == reader.family {
                    continue;
                }
                let replaced = self.split(key, read.ts).0.last().map_or(0, |version| version.latest.saturating_add(1));
                let unseen = Committed { earliest: above_start(writer), latest: Ts::MAX, proof: line };
                let commit = self.committed[id as usize].get_or_insert(unseen);
                commit.earliest = commit.earliest.max(replaced);
                if read.ts < commit.latest {
                    (commit.latest, commit.proof) = (read.ts, read.answered.line);
                }
            }
        }
        for (id, txn) in history.each_txn().filter(|(_, txn)| txn.is_unsettled()) {
            let (earliest, latest) = self.committed(id).map_or((above_start(txn), Ts::MAX), |c| (c.earliest, c.latest));
            for write in txn.final_writes() {
                let version = Version { txn: id, value: write.value, line: write.line, earliest, latest };
                self.unsettled.entry(write.key).or_default().push(version);
            }
        }
    }

    pub fn acknowledged(&self, key: Key) -> &[Version] {
        &self.acknowledged[key as usize]
    }

    /// The acknowledged versions at or below `ts`, and those above it.
    pub fn split(&self, key: Key, ts: Ts) -> (&[Version], &[Version]) {
        let list = self.acknowledged(key);
        list.split_at(list.partition_point(|version| version.latest <= ts))
    }

    pub fn unsettled(&self, key: Key) -> &[Version] {
        self.unsettled.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Who wrote this value, whatever became of that transaction.
    pub fn writer(&self, key: Key, value: Value) -> Option<(TxnId, Line)> {
        self.writers.get(&(key, value?)).copied()
    }

    pub fn committed(&self, txn: TxnId) -> Option<Committed> {
        self.committed[txn as usize]
    }

    /// The lines that show a version to be committed.
    pub fn proof(&self, version: &Version) -> impl Iterator<Item = Line> + use<> {
        [version.line].into_iter().chain(self.committed(version.txn).map(|commit| commit.proof))
    }

    /// The keys in `from..to` that may have a version.
    pub fn keys_in(&self, history: &History, from: &str, to: &str) -> &[Key] {
        let start = self.ordered.partition_point(|&key| history.key(key) < from);
        &self.ordered[start..start.max(self.ordered.partition_point(|&key| history.key(key) < to))]
    }
}
