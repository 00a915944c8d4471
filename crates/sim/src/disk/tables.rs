//! Reads ahead for the change feed in what a store has made durable, as a real node does in its tables.

use super::Medium;
use super::store::{Spaces, value_at};
use leasehold_machine::rows::{NEWEST, Rows, Space, StoreError};
use leasehold_proto::{Bytes, GroupId, Request, Timestamp};
use leasehold_shard::{Tables, prefetch_feed};
use std::ops::Bound::{Excluded, Included, Unbounded};

impl Medium {
    pub fn prefetch(&mut self, group: GroupId, request: &mut Request) {
        if let [only] = &Vec::from_iter(self.stores_of(group))[..] {
            prefetch_feed(&only.durable, request, usize::MAX);
        }
    }
}

impl Rows for Spaces {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0[space as usize].get(key).and_then(|versions| value_at(versions, at)))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        let mut rows = self.0[space as usize].range::<[u8], _>((Included(start), end.map_or(Unbounded, Excluded)));
        rows.all(|(key, versions)| value_at(versions, NEWEST).is_none_or(|value| visit(key, &value)));
        Ok(())
    }

    fn visible(&self) -> u64 {
        0
    }
}

impl Tables for Spaces {
    fn last_verdict_key(&self) -> Option<&[u8]> {
        self.0[Space::Verdicts as usize].keys().next_back().map(|key| &**key)
    }
}
