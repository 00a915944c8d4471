//! Many rows of one shard in one buffer, as a restore or an import commits them.
//!
//! The same bytes go from the loader through the log to every replica, so a row costs no allocation on the way.
//! Each is two little-endian `u32`s, the key's length and the value's, then its ttl if it has one, its key and its value.

use crate::format::Since;
use crate::{Bytes, Timestamp};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

/// In one commit. Other requests wait while a shard checks them against its locks.
pub const MAX_PACKED_ROWS: usize = 8_192;

/// In place of a value's length.
const DELETED: u32 = u32::MAX;
/// In a key's length.
const HAS_TTL: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PackedRow<'a> {
    pub key: &'a [u8],
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
    /// In seconds.
    pub ttl: Option<NonZeroU32>,
}

impl<'a> PackedRow<'a> {
    pub fn new(key: &'a [u8], value: Option<&'a [u8]>) -> PackedRow<'a> {
        PackedRow { key, value, ttl: None }
    }

    /// Of its key and value.
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// Its key and value must be within the limits.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend((self.key.len() as u32 | self.ttl.map_or(0, |_| HAS_TTL)).to_le_bytes());
        bytes.extend(self.value.map_or(DELETED, |value| value.len() as u32).to_le_bytes());
        self.ttl.into_iter().for_each(|ttl| bytes.extend(ttl.get().to_le_bytes()));
        bytes.extend_from_slice(self.key);
        self.value.into_iter().for_each(|value| bytes.extend_from_slice(value));
    }

    /// Takes nothing unless `bytes` begin with a whole row.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<PackedRow<'a>> {
        let mut rest = *bytes;
        let mut number = || Some(u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?));
        let (key, value) = (number()?, number()?);
        let ttl = if key & HAS_TTL == 0 { None } else { Some(NonZeroU32::new(number()?)?) };
        let key = rest.split_off(..(key & !HAS_TTL) as usize)?;
        let value = if value == DELETED { None } else { Some(rest.split_off(..value as usize)?) };
        *bytes = rest;
        Some(PackedRow { key, value, ttl })
    }

    /// It ends at the first that is not whole.
    pub fn all_in(mut bytes: &'a [u8]) -> impl Iterator<Item = PackedRow<'a>> + Clone {
        std::iter::from_fn(move || PackedRow::take(&mut bytes))
    }
}

/// A shard takes them only in the order of their keys, and each key once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedRows(pub Bytes);

impl PackedRows {
    pub fn iter(&self) -> impl Iterator<Item = PackedRow<'_>> + Clone {
        PackedRow::all_in(&self.0)
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.iter().map(|row| row.key)
    }
}

impl<'a> FromIterator<PackedRow<'a>> for PackedRows {
    fn from_iter<I: IntoIterator<Item = PackedRow<'a>>>(rows: I) -> PackedRows {
        let mut bytes = Vec::new();
        rows.into_iter().for_each(|row| row.append_to(&mut bytes));
        PackedRows(bytes.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedWrites {
    pub rows: PackedRows,
    /// They are to replace no version above this. So a loader that was paused cannot undo its successor's work.
    pub deadline: Option<Timestamp>,
    /// Only a shard that is still closed by this [owner](crate::Replay::owner) takes them. In any other they might replace an
    /// application's write.
    pub closed_by: Since<8, Option<Timestamp>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_as_they_were_and_one_that_is_cut_short_is_not_taken() {
        let expiring = PackedRow { ttl: NonZeroU32::new(90), ..PackedRow::new(b"basket", Some(b"A1")) };
        let rows = [PackedRow::new(b"a", Some(b"")), expiring, PackedRow::new(b"gone", None)];
        let packed = PackedRows::from_iter(rows);
        assert_eq!(Vec::from_iter(packed.iter()), rows);
        for end in 0..packed.0.len() {
            let whole = Vec::from_iter(PackedRow::all_in(&packed.0[..end]));
            assert!(whole.len() < rows.len() && rows.starts_with(&whole));
        }
    }
}
