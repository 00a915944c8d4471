//! The commits of a continuous backup.
//!
//! Invariant: the parts that an entry and those before it list hold exactly the commits before its cursor.
//!
//! Commits are cut into *segments*, and a segment's writes are divided by their keys' slots, a part for each range. So all
//! writes to a key are in order in the parts that cover its slot, and a restore replays each range by itself.

use crate::base::records;
use crate::clock::Reading;
use crate::frame::Kind;
use crate::{Archive, Frame, Part, blocking};
use anyhow::Result;
use leasehold_coordinator::Cursor;
use leasehold_proto::{Key, SLOTS, Timestamp, Undated, Value, format, slot};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use std::ops::Range;

/// The most ranges in a segment. A smaller one has a smaller power of two, so that its parts are worth a request.
pub const LANES: usize = 64;
const MIN_PART_BYTES: usize = 256 << 10;

/// A commit's timestamp, a key, its value unless it was deleted, and its time to live in seconds.
pub type Write<'a> = (Timestamp, &'a [u8], Option<&'a [u8]>, Option<NonZeroU32>);

/// The writes of a segment to some slots, in the order of their commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangePart {
    pub part: Part,
    pub slots: Range<usize>,
    /// Earlier segments have every commit up to this.
    pub after: Timestamp,
    /// The segment's last commit.
    pub last: Timestamp,
    pub writes: u64,
    pub deletes: u64,
    /// Before compression.
    pub bytes: u64,
}

/// An entry of the journal.
#[derive(Serialize, Deserialize)]
pub struct Synced {
    pub parts: Vec<ChangePart>,
    pub readings: Vec<Reading>,
    pub cursor: Cursor,
    /// The next generation's journal goes on from here.
    pub is_last: bool,
    /// Each is listed no later than its first commit.
    pub undated: format::Since<8, Vec<Undated>>,
}

#[derive(Clone, Default)]
struct Lane {
    writes: u64,
    deletes: u64,
    bytes: u64,
}

/// Gathers commits.
pub struct Segment {
    body: Vec<u8>,
    /// The lane and the length of each write in `body`.
    writes: Vec<(u8, u32)>,
    lanes: Vec<Lane>,
    after: Timestamp,
    last: Timestamp,
}

impl Segment {
    const FULL_BYTES: usize = 32 << 20;

    /// For the commits that follow those up to `after`.
    pub fn after(after: Timestamp) -> Segment {
        Segment { body: Vec::new(), writes: Vec::new(), lanes: vec![Lane::default(); LANES], after, last: after }
    }

    pub fn push(&mut self, at: Timestamp, key: &Key, value: Option<&Value>, ttl: Option<NonZeroU32>) {
        let (lane, start) = (slot(key) / (SLOTS / LANES), self.body.len());
        format::append_tagged(&(at, key, value, ttl), &mut self.body);
        let length = (self.body.len() - start) as u32;
        self.writes.push((lane as u8, length));
        self.last = at;
        let lane = &mut self.lanes[lane];
        lane.bytes += u64::from(length);
        lane.writes += 1;
        lane.deletes += u64::from(value.is_none());
    }

    pub fn is_full(&self) -> bool {
        self.body.len() >= Segment::FULL_BYTES
    }

    /// How many lanes share a part.
    fn width(&self) -> usize {
        let bytes: u64 = self.lanes.iter().map(|lane| lane.bytes).sum();
        LANES >> (bytes as usize / MIN_PART_BYTES).clamp(1, LANES).ilog2()
    }

    /// Takes its writes out, for [`Journal::put`](crate::Journal::put).
    pub async fn seal(&mut self, archive: &Archive) -> Result<Vec<Frame>> {
        let (width, seal) = (self.width(), archive.seal);
        let room = |lanes: &[Lane]| Vec::with_capacity(lanes.iter().map(|lane| lane.bytes as usize).sum());
        let mut parts = Vec::from_iter(self.lanes.chunks(width).map(room));
        let (body, writes) = (std::mem::take(&mut self.body), std::mem::take(&mut self.writes));
        blocking(move || {
            writes.into_iter().fold(&body[..], |rest, (lane, length)| {
                let (write, rest) = rest.split_at(length as usize);
                parts[usize::from(lane) / width].extend_from_slice(write);
                rest
            });
            drop(body);
            parts.into_iter().filter(|part| !part.is_empty()).map(|part| seal.close(Kind::Part, &part)).collect()
        })
        .await
    }

    /// Describes the parts that its frames have become.
    pub fn stored(&self, parts: Vec<Part>) -> Vec<ChangePart> {
        let (slots, groups) = (SLOTS / LANES * self.width(), self.lanes.chunks(self.width()).enumerate());
        let describe = |((index, lanes), part): ((usize, &[Lane]), Part)| ChangePart {
            part,
            slots: index * slots..(index + 1) * slots,
            after: self.after,
            last: self.last,
            writes: lanes.iter().map(|lane| lane.writes).sum(),
            deletes: lanes.iter().map(|lane| lane.deletes).sum(),
            bytes: lanes.iter().map(|lane| lane.bytes).sum(),
        };
        groups.filter(|(_, lanes)| lanes.iter().any(|lane| lane.writes > 0)).zip(parts).map(describe).collect()
    }
}

/// What a [`ChangePart`] holds.
pub fn writes(body: &[u8]) -> impl Iterator<Item = Result<Write<'_>>> {
    records(body)
}
