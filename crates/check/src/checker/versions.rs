//! The committed state of every key over time, rebuilt from what clients wrote and were told.
//!
//! A commit that was acknowledged has a known timestamp. One whose outcome nobody learnt may or may
//! not have happened; once a read returns one of its values it has, at a timestamp above its own
//! start and no later than that read's.

use rustc_hash::FxHashMap;

use super::model::{History, Key, Line, Ts, TxnId, Value};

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
        let mut writers = FxHashMap::default();
        let mut committed = Vec::with_capacity(history.txns.len());
        for (id, txn) in history.each_txn() {
            writers.extend(txn.writes.iter().filter_map(|write| Some(((write.key, write.value?), (id, write.line)))));
            committed.push(txn.commit.and(txn.acknowledged()).map(|told| {
                let ts = told.commit_ts.unwrap_or(0);
                Committed { earliest: ts, latest: ts, proof: told.at.line }
            }));
        }
        let is_unsettled = |id: TxnId| {
            let txn = history.txn(id);
            txn.commit.is_some() && txn.acknowledged().or(txn.rolled_back()).is_none()
        };
        let earliest = |id: TxnId| history.txn(id).start_ts().unwrap_or(0).saturating_add(1);
        for (reader, txn) in history.each_txn() {
            for read in txn.reads() {
                for (writer, _) in read.rows.iter().filter_map(|&(key, value)| writers.get(&(key, value?))) {
                    let slot = &mut committed[*writer as usize];
                    if *writer != reader && is_unsettled(*writer) && slot.is_none_or(|seen| read.ts < seen.latest) {
                        let proof = read.answered.line;
                        *slot = Some(Committed { earliest: earliest(*writer), latest: read.ts, proof });
                    }
                }
            }
        }
        let mut acknowledged = vec![Vec::new(); history.keys.len()];
        let mut unsettled = FxHashMap::<Key, Vec<Version>>::default();
        for (id, txn) in history.each_txn() {
            let (earliest, latest) = match committed[id as usize] {
                Some(commit) => (commit.earliest, commit.latest),
                None if is_unsettled(id) => (earliest(id), Ts::MAX),
                None => continue,
            };
            for write in txn.final_writes() {
                let list = match is_unsettled(id) {
                    true => unsettled.entry(write.key).or_default(),
                    false => &mut acknowledged[write.key as usize],
                };
                list.reserve_exact(usize::from(list.is_empty()));
                list.push(Version { txn: id, value: write.value, line: write.line, earliest, latest });
            }
        }
        acknowledged.iter_mut().for_each(|list| list.sort_by_key(|version| version.latest));
        let is_written = |key: &Key| !acknowledged[*key as usize].is_empty() || unsettled.contains_key(key);
        let mut ordered: Vec<Key> = (0..history.keys.len() as Key).filter(is_written).collect();
        ordered.sort_unstable_by_key(|&key| history.key(key));
        Self { acknowledged, unsettled, writers, committed, ordered }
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
