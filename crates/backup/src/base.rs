//! The rows of a cluster at one timestamp.
//!
//! Invariant: at each entry of a base's journal, every row is either in one listed part or in one range that is still unread.

use crate::frame::{ENDS_EARLY, Frame, Kind, Seal};
use crate::{Entries, Part, blocking};
use anyhow::{Result, anyhow};
use leasehold_proto::{GroupId, Key, Layout, Slots, Timestamp, format};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The snapshot's timestamp in the cluster that it came from.
    pub timestamp: Timestamp,
    pub rows: u64,
    /// Of keys and values.
    pub bytes: u64,
}

/// Rows in the order of their keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowPart {
    pub part: Part,
    /// The shard that had them, under a layout. See [`Base::slots`].
    pub source: (GroupId, Layout),
    pub keys: RangeInclusive<Key>,
    pub rows: u64,
    /// Of keys and values.
    pub bytes: u64,
}

/// Rows of one shard that are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Skipped {
    pub shard: GroupId,
    pub keys: RangeInclusive<Key>,
}

/// A shard's keys from `start` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unread {
    pub shard: GroupId,
    pub layout: Layout,
    /// The shard that had them when the base was begun, which is the one that [`Skipped`] names.
    pub origin: GroupId,
    pub start: Key,
}

#[derive(Serialize, Deserialize)]
pub enum BaseEntry {
    /// What came before it no longer counts.
    Begin(Begun),
    Saved {
        parts: Vec<RowPart>,
        unread: Vec<Unread>,
    },
    End {
        slots: BTreeMap<(GroupId, Layout), Slots>,
    },
}

/// A base, as far as it has come.
#[derive(Clone, Serialize, Deserialize)]
pub struct Begun {
    pub cluster: u64,
    pub at: Timestamp,
    pub skipped: Vec<Skipped>,
    pub parts: Vec<RowPart>,
    pub unread: Vec<Unread>,
    /// Known once it is whole.
    pub slots: Option<BTreeMap<(GroupId, Layout), Slots>>,
}

impl Begun {
    pub fn replay(entries: impl IntoIterator<Item = BaseEntry>) -> Option<Begun> {
        entries.into_iter().fold(None, |begun, entry| match entry {
            BaseEntry::Begin(anew) => Some(anew),
            BaseEntry::Saved { parts, unread } => {
                let mut begun = Begun { unread, ..begun? };
                begun.parts.extend(parts);
                Some(begun)
            }
            BaseEntry::End { slots } => Some(Begun { slots: Some(slots), ..begun? }),
        })
    }

    pub fn summary(&self) -> Summary {
        let (rows, bytes) = self.parts.iter().fold((0, 0), |(rows, bytes), it| (rows + it.rows, bytes + it.bytes));
        Summary { timestamp: self.at, rows, bytes }
    }
}

/// A whole base. No key is in two of its parts, and those of one source are in the order of their keys.
#[derive(Clone, Debug)]
pub struct Base {
    /// The one that it came from.
    pub cluster: u64,
    pub summary: Summary,
    pub skipped: Vec<Skipped>,
    pub parts: Vec<RowPart>,
    /// The slots that the keys from each [`RowPart::source`] can have.
    pub slots: BTreeMap<(GroupId, Layout), Slots>,
}

impl Base {
    pub fn of(name: &str, Entries { read, rest, .. }: Entries<BaseEntry>) -> Result<Base> {
        let begun = Begun::replay(read.into_iter().map(|(entry, _)| entry));
        match (begun.map(|begun| (begun.summary(), begun)), rest) {
            (_, Some(damage)) => Err(damage),
            (Some((summary, Begun { cluster, skipped, parts, slots: Some(slots), .. })), None) => {
                Ok(Base { cluster, summary, skipped, parts, slots })
            }
            _ => Err(anyhow!("{name}: {ENDS_EARLY}")),
        }
    }
}

/// A plain slice would be written a byte at a time.
struct Whole<'a>(&'a [u8]);

impl Serialize for Whole<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Gathers a [`RowPart`].
#[derive(Default, Serialize, Deserialize)]
pub struct Rows {
    pub body: Vec<u8>,
    first: Key,
    last: Vec<u8>,
    rows: u64,
    bytes: u64,
}

impl Rows {
    /// A part ends once its body has this size.
    pub const FULL_BYTES: usize = 8 << 20;

    /// Keys must come in order.
    pub fn push(&mut self, key: &[u8], value: &[u8], ttl: Option<NonZeroU32>) {
        if self.rows == 0 {
            self.first = Key::copy_from_slice(key);
        }
        key.clone_into(&mut self.last);
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + (key.len() + value.len()) as u64);
        format::append_tagged(&(Whole(key), Whole(value), ttl), &mut self.body);
    }

    /// Compresses and encrypts its rows, and takes them out.
    pub async fn seal(&mut self, seal: Seal) -> Result<Frame> {
        let body = std::mem::take(&mut self.body);
        blocking(move || seal.close(Kind::Part, &body)).await
    }

    pub fn stored(self, part: Part, source: (GroupId, Layout)) -> RowPart {
        RowPart { part, source, keys: self.first..=self.last.into(), rows: self.rows, bytes: self.bytes }
    }
}

/// A key, its value, and its time to live in seconds.
pub type Row<'a> = (&'a [u8], &'a [u8], Option<NonZeroU32>);

/// What a [`RowPart`] holds.
pub fn rows(body: &[u8]) -> impl Iterator<Item = Result<Row<'_>>> {
    records(body)
}

pub(crate) fn records<'a, T: Deserialize<'a>>(mut body: &'a [u8]) -> impl Iterator<Item = Result<T>> {
    std::iter::from_fn(move || (!body.is_empty()).then(|| Ok(format::take_tagged(&mut body)?)))
}
