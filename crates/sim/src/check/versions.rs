//! The rows as the committed transactions must have left them.

use crate::history::{History, TxnRecord, plus};
use leasehold_proto::{Key, Timestamp, TxnId, Value};
use std::collections::BTreeMap;

/// The committed versions of every row, oldest first.
pub struct Versions<'a>(pub BTreeMap<&'a Key, Vec<Version<'a>>>);

pub struct Version<'a> {
    pub at: Timestamp,
    pub value: Option<Value>,
    pub delta: Option<i64>,
    pub writer: &'a TxnRecord,
    /// If a shard has published it, or deleted such a row: the owner that had asked for the row.
    pub publisher: Option<&'a TxnRecord>,
}

impl Version<'_> {
    pub fn is_published(&self) -> bool {
        self.writer.is_shards && self.value.is_some()
    }

    /// A lock call takes a published row for absent.
    pub fn as_locked(&self) -> Option<&Value> {
        self.value.as_ref().filter(|_| !self.is_published())
    }

    /// Whether a shard wrote it under that hold's lock.
    pub fn is_of_hold(&self, hold: Option<TxnId>) -> bool {
        self.publisher.is_some_and(|publisher| publisher.family() == hold)
    }
}

impl<'a> Versions<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut rows: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for writer in &history.txns {
            let Some(at) = history.committed_at(writer) else { continue };
            let writes = writer.writes.iter().map(|(key, value)| (key, value.clone(), None));
            for (key, value, delta) in writes.chain(writer.deltas.iter().map(|(key, &delta)| (key, None, Some(delta))))
            {
                rows.entry(key).or_default().push(Version { at, value, delta, writer, publisher: None });
            }
        }
        for (key, versions) in &mut rows {
            versions.sort_by_key(|version| version.at);
            let (mut last, mut shown) = (None, None);
            for version in versions {
                last = version.delta.map_or(version.value.clone(), |delta| plus(last, delta));
                version.value = last.clone();
                let published = last.as_ref().filter(|_| version.writer.is_shards);
                let publisher = published.and_then(|value| history.publisher(key, value, version.writer.began));
                let earlier = std::mem::replace(&mut shown, publisher);
                version.publisher =
                    if last.is_some() { publisher } else { earlier.filter(|_| version.writer.is_shards) };
            }
        }
        Versions(rows)
    }

    pub fn of(&self, key: &Key) -> &[Version<'a>] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn value(&self, key: &Key, at: Timestamp) -> Option<&Value> {
        self.of(key).iter().rfind(|version| version.at <= at)?.value.as_ref()
    }
}
