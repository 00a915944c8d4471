//! The rows as the committed transactions must have left them.

use crate::history::{History, TxnRecord, plus};
use leasehold_proto::{Key, Timestamp, Value};
use std::collections::BTreeMap;

/// The committed versions of every row, oldest first.
pub struct Versions<'a>(pub BTreeMap<&'a Key, Vec<Version<'a>>>);

pub struct Version<'a> {
    pub at: Timestamp,
    pub value: Option<Value>,
    pub delta: Option<i64>,
    pub writer: &'a TxnRecord,
}

impl<'a> Versions<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut rows: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for writer in &history.txns {
            let Some(at) = history.committed_at(writer) else { continue };
            let writes = writer.writes.iter().map(|(key, value)| (key, value.clone(), None));
            for (key, value, delta) in writes.chain(writer.deltas.iter().map(|(key, &delta)| (key, None, Some(delta))))
            {
                rows.entry(key).or_default().push(Version { at, value, delta, writer });
            }
        }
        for versions in rows.values_mut() {
            versions.sort_by_key(|version| version.at);
            let mut last = None;
            for version in versions {
                last = version.delta.map_or(version.value.clone(), |delta| plus(last, delta));
                version.value = last.clone();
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
