//! What a shard does for the part of the node that mends holes in its store.

use super::mvcc::change_log::{Item, record_key};
use super::mvcc::overlay::{Overlay, bounds};
use super::{Result, Shard};
use leasehold_machine::contract::{Context, ReplyTo};
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part, Put, ROWS_PER_STEP, Rows, Space, StoreError};
use leasehold_proto::{Key, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::task::Poll;

/// One fetch from an old store goes past no more changed rows than this. The next goes on from there.
const MAX_WRITTEN: usize = 1_024;

/// A place in the change log. Every later write in some range is to one of `keys`, or is in a later record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteMark {
    records: u64,
    /// An unsafe recovery or an erased range moves this, and the change log has neither.
    since: Timestamp,
    keys: BTreeSet<Key>,
}

impl Shard {
    /// Where a call has met damage that may be mended.
    pub fn take_wanted(&mut self) -> Option<(Part, Key)> {
        self.leader.as_mut()?.damage.wanted.take()
    }

    /// Serves the calls that have met damage again. They fail if it is in `lost`, which is in order.
    pub fn retry_damaged(&mut self, cx: &Context, lost: &[Hole]) -> Result {
        self.step_surely(cx, |leader| leader.retry_damaged(lost))
    }

    /// Logs that `range` has nothing but the newest versions that still read. `kept` are those that the store shows now.
    pub fn give_up(&mut self, cx: &Context, from: ReplyTo, range: Hole, kept: Vec<Put>) -> Result {
        self.step_surely(cx, |leader| leader.give_up(from, range, kept))
    }

    /// The range that the last applied entry has erased. Its writes come after that.
    pub fn take_erased(&mut self) -> Option<Hole> {
        self.puts.erased.take()
    }

    pub fn change_records(&self) -> u64 {
        self.applied.header.change_log.records
    }

    /// As of the last applied entry. With one key too many, it tells nothing of the rows from that one on.
    pub fn write_mark(&self, range: &Hole) -> WriteMark {
        // A counter's version may be written after its commit's record.
        let counters = self.applied.counters.range(bounds(&range.start, Some(&range.end)));
        let keys = counters.map(|(key, _)| Key::copy_from_slice(key)).filter(|key| is_in(range, key));
        let (keys, log) = (BTreeSet::from_iter(keys.take(MAX_WRITTEN + 1)), self.applied.header.change_log);
        WriteMark { records: log.records, since: log.since, keys }
    }

    /// One step towards what may have been written in `range` between `mark` and the record `until`, which the store shows.
    /// `None` if the change log cannot tell. Where many rows have changed, it moves the end of `range` back.
    pub fn written_since(
        &self,
        rows: &dyn Rows,
        mark: &mut WriteMark,
        until: u64,
        range: &mut Hole,
    ) -> Poll<Result<Option<RangeSet>>> {
        if range.part == Part::Verdicts && mark.since == self.applied.header.change_log.since {
            // Any transaction may have got its verdict.
            let key = |number| Key::copy_from_slice(&record_key(number));
            let ends = [(Key::new(), key(0)), (key(mark.records), key(until))];
            let written = RangeSet::from_iter(ends.map(|(start, end)| Hole { part: range.part, start, end }));
            return Poll::Ready(Ok(Some(written.within(&RangeSet::of(range.clone())))));
        }
        let overlay = Overlay::default();
        let (view, log) = (overlay.over(rows), self.applied.header.change_log);
        while mark.since == log.since && mark.records <= until {
            while mark.keys.len() > MAX_WRITTEN {
                range.end = mark.keys.pop_last().expect("there are many");
            }
            if mark.records == until {
                return Poll::Ready(Ok(Some(mark.keys.iter().map(|key| Hole::of_key(Space::Rows, key)).collect())));
            } else if view.work() >= ROWS_PER_STEP / 4 {
                return Poll::Pending;
            }
            let record = match view.change_record(mark.records) {
                Ok(None) | Err(StoreError::Hole { .. }) => break,
                record => record?.expect("it is there"),
            };
            for item in record.items() {
                if let Item::Key(key) = item?
                    && is_in(range, key)
                {
                    mark.keys.insert(Key::copy_from_slice(key));
                }
            }
            mark.records += 1;
        }
        Poll::Ready(Ok(None))
    }
}

fn is_in(range: &Hole, key: &[u8]) -> bool {
    range.contains(Part::of(Space::Rows, key), key)
}
