//! What a replica needs from its state store.
//!
//! Invariant: the log decides every write, and no write depends on what the store holds.
//!
//! So the store needs no journal and no atomic batches. Replaying the log from a checkpoint over
//! rows that are newer than it ends in the right state, and so does replaying it over a copy that
//! was scanned while writes went on.

use bytes::Bytes;
use leasehold_proto::{Contents, DamagedRange};
use leasehold_proto::{Timestamp, TxnId};
use std::sync::Weak;

/// Separate ordered key spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Space {
    /// A key has a version for each timestamp. Point reads, often of absent keys, and short scans.
    Rows,
    /// A key has one version. Keyed by coordinator and a growing number. Point reads, nearly all absent. All expire,
    /// but for the records that list the rows with a ttl.
    Verdicts,
}

impl Space {
    pub const ALL: [Space; 2] = [Space::Rows, Space::Verdicts];

    /// Which of its key's versions a value is.
    pub fn version(self, value: &[u8]) -> Timestamp {
        header(value).filter(|_| self == Space::Rows).map_or(Timestamp::NONE, |(_, at)| at)
    }
}

/// How a store divides its keys. Scans are mostly inside one `{tag}`, so rows with a tag are kept apart from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Part {
    Plain,
    Tagged,
    Verdicts,
}

impl Part {
    pub const ALL: [Part; 3] = [Part::Plain, Part::Tagged, Part::Verdicts];

    pub fn of(space: Space, key: &[u8]) -> Part {
        match space {
            Space::Rows if leasehold_proto::restore::is_in_tagged_part(key) => Part::Tagged,
            Space::Rows => Part::Plain,
            Space::Verdicts => Part::Verdicts,
        }
    }

    pub fn space(self) -> Space {
        if self == Part::Verdicts { Space::Verdicts } else { Space::Rows }
    }
}

/// What another thread has found in a store's tables for one call: the newest version of each of these keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LookedUp {
    /// Names the tables as they were then.
    pub tables: u64,
    pub rows: Vec<FoundRow>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FoundRow {
    pub space: Space,
    pub key: Bytes,
    /// Of the key, as the store makes it.
    pub hash: u32,
    pub newest: Option<Bytes>,
}

impl LookedUp {
    pub fn bytes(&self) -> usize {
        self.rows.iter().map(|row| size_of_val(row) + row.newest.as_ref().map_or(0, Bytes::len)).sum()
    }
}

/// The keys of one part from `start` up to, and not including, `end`. See [`crate::holes`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Hole {
    pub part: Part,
    pub start: Bytes,
    pub end: Bytes,
}

impl From<&Hole> for DamagedRange {
    fn from(Hole { part, start, end }: &Hole) -> DamagedRange {
        let contents = if *part == Part::Verdicts { Contents::Records } else { Contents::Rows };
        DamagedRange { contents, start: start.clone(), end: Some(end.clone()) }
    }
}

impl Hole {
    pub fn of_key(space: Space, key: &[u8]) -> Hole {
        Hole { part: Part::of(space, key), start: Bytes::copy_from_slice(key), end: [key, &[0]].concat().into() }
    }

    /// For a row, `part` is [`Part::of`] its key.
    pub fn contains(&self, part: Part, key: &[u8]) -> bool {
        self.part == part && *self.start <= *key && *key < *self.end
    }

    pub fn overlaps(&self, other: &Hole) -> bool {
        self.part == other.part && self.start < other.end && other.start < self.end
    }
}

pub fn verdict_key(txn: TxnId) -> [u8; 16] {
    (u128::from(txn.coordinator) << 64 | u128::from(txn.number)).to_be_bytes()
}

/// One request looks at no more rows than this, so that it cannot hold up the node.
pub const ROWS_PER_STEP: usize = 2_048;

/// Above every version.
pub const NEWEST: Timestamp = Timestamp(u64::MAX);

/// The only kind of change. A key's versions come in rising order, but for a replay, which begins at an earlier one.
/// A version may leave the store once it has expired, or once [`crate::retention::Retention`] no longer needs it.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Put {
    pub space: Space,
    pub key: Bytes,
    pub value: Bytes,
}

/// Every stored value starts with a flags byte and a big-endian timestamp.
pub const HEADER_BYTES: usize = 9;

/// The flag of a value that is needed only while the safe point has not passed its timestamp.
pub const EXPIRES: u8 = 1;

/// The flag of a row that came after another version of its key.
pub const REPLACES: u8 = 2;

/// Beside [`REPLACES`]: the row was loaded without a look at its key, so it may well replace nothing.
pub const BLIND: u8 = 8;

/// The flag of a row whose header is followed by a big-endian [`leasehold_proto::Ttl`].
pub const HAS_TTL: u8 = 4;

/// The flag of a verdict whose header is followed by the secret of its hold's last handle.
pub const HAS_SECRET: u8 = 16;

pub fn header(value: &[u8]) -> Option<(u8, Timestamp)> {
    let (&flags, rest) = value.split_first()?;
    Some((flags, Timestamp(u64::from_be_bytes(*rest.first_chunk()?))))
}

/// Whether the store may drop this value. The key must then read as absent, never as an older value.
pub fn expired(value: &[u8], safe_point: Timestamp) -> bool {
    header(value).is_some_and(|(flags, at)| flags & EXPIRES != 0 && at < safe_point)
}

/// Why stored data cannot be used. The replica must not answer from it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// This read has met damage, and the rest of the store is still of use. An ascending scan has visited every key
    /// before `key`.
    #[error("{why}")]
    Hole { part: Part, key: Bytes, why: String },
    /// What was read is not what was written. It is fetched again from the peers.
    #[error("{0}")]
    Damaged(String),
    /// The system refused an operation, or the data is in a form that this build does not know. The files may be
    /// sound, and the same may be happening to every replica, so the node stops and changes none of them.
    #[error("{0}")]
    Fatal(String),
}

/// Reads of one replica's store.
pub trait Rows {
    /// The highest version that is not above `at`.
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>, StoreError>;

    /// Shows `visit` the newest version of each key of `start..end` in order, until it returns `false`.
    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError>;

    /// Like a scan of [`Space::Rows`], but it may leave out rows that were deleted by `at` and have not been written since.
    fn scan_at(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        _at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.scan(Space::Rows, start, end, visit)
    }

    /// The same from the highest key down. This default reads the whole range first.
    fn scan_back(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        let mut rows = Vec::new();
        self.scan_at(start, end, at, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            true
        })?;
        _ = rows.iter().rev().all(|(key, value)| visit(key, value));
        Ok(())
    }

    /// After a read of this verdict has met a hole: whether it can have been one of `since` or later. Those of the snapshot
    /// that filled the store are no later than `received`.
    fn may_have_lost_verdict(&self, _key: &[u8], _since: Timestamp, _received: Timestamp) -> bool {
        true
    }

    /// For how many microseconds its reads have waited for the disk so far.
    fn waited(&self) -> u64 {
        0
    }

    /// Has other threads bring these rows into memory. They hold what it returns until they have.
    fn read_ahead(&self, _keys: Vec<Bytes>) -> Weak<()> {
        Weak::new()
    }

    /// Reads see the writes of every log entry up to this index, and maybe some later ones.
    fn visible(&self) -> u64;
}
