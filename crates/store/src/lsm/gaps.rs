//! Ranges of keys in which the tables have only deleted rows, so that a scan can jump over them.
//!
//! Invariant: in a gap, no table has a row that a read at or after the gap's timestamp can see.
//!
//! Deletions stay for the history window, and a scan would step over each. Compaction changes nothing that a read sees, so
//! only a flush or a mend can end a gap. Gaps live in memory, and are looked for again where scans lose time.

use super::ranges::just_after;
use bytes::Bytes;
use leasehold_proto::Timestamp;

const MAX_GAPS: usize = 1_024;

/// Gaps that touch become one once they are this much older than the newest. Until then a scan at a slightly older
/// timestamp can still use the older one.
const SETTLED_TICKS: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    pub start: Bytes,
    pub end: Bytes,
    /// Its last deletion.
    pub at: Timestamp,
}

/// In order, and none overlaps another.
#[derive(Clone, Default)]
pub struct Gaps(Vec<Gap>);

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that hold `key` or come after it.
    pub fn from(&self, key: &[u8]) -> &[Gap] {
        &self.0[self.0.partition_point(|gap| *gap.end <= *key)..]
    }

    /// Where the last gap before `key` ends.
    pub fn end_before(&self, key: &[u8]) -> Option<Bytes> {
        self.0[..self.0.len() - self.from(key).len()].last().map(|gap| gap.end.clone())
    }

    /// The first key from `key` on that a scan at `at` cannot jump over.
    pub fn skip<'a>(&'a self, mut key: &'a [u8], at: Timestamp) -> &'a [u8] {
        for gap in self.from(key) {
            if *gap.start > *key || gap.at > at {
                break;
            }
            key = &gap.end;
        }
        key
    }

    /// The edge to which a descending scan at `at` can jump, once it has passed `key`.
    pub fn skip_back<'a>(&'a self, mut key: &'a [u8], at: Timestamp) -> &'a [u8] {
        for gap in self.0[..self.0.partition_point(|gap| *gap.start < *key)].iter().rev() {
            if *gap.end < *key || gap.at > at {
                break;
            }
            key = &gap.start;
        }
        key
    }

    /// It must overlap no other.
    pub fn insert(&mut self, gap: Gap) {
        let settled = |other: &Gap| other.at.tick() + SETTLED_TICKS < gap.at.tick();
        self.0.dedup_by(|next, first| {
            let joined = first.end == next.start && settled(first) && settled(next);
            if joined {
                (first.end, first.at) = (next.end.clone(), first.at.max(next.at));
            }
            joined
        });
        self.make_room();
        self.0.insert(self.0.len() - self.from(&gap.start).len(), gap);
    }

    /// Takes out what lies between the first and the last of these keys in each gap. They are in order.
    pub fn fill(&mut self, keys: &[&[u8]]) {
        for gap in std::mem::take(&mut self.0) {
            let [first, end] = [&gap.start, &gap.end].map(|bound| keys.partition_point(|key| **key < **bound));
            if first < end {
                self.0.push(Gap { end: Bytes::copy_from_slice(keys[first]), ..gap.clone() });
                self.0.push(Gap { start: just_after(keys[end - 1]), ..gap });
            } else {
                self.0.push(gap);
            }
        }
        self.0.retain(|gap| gap.start < gap.end);
        self.make_room();
    }

    fn make_room(&mut self) {
        while self.0.len() >= MAX_GAPS {
            let oldest = (0..self.0.len()).min_by_key(|&index| self.0[index].at);
            self.0.remove(oldest.expect("there are many"));
        }
    }
}
