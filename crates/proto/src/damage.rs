//! What nodes say of damage in their stores, and how rows that were given up are put back.

use crate::format::New;
use crate::{Get, Key, Lock, NodeId, Request, Scan, Timestamp};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A replica's status lists no more of its lost ranges than this.
pub const MAX_LISTED_RANGES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Rows,
    /// Verdicts and the change log. Their keys mean nothing to a user.
    Records,
}

/// The keys `start..end` of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedRange {
    pub contents: Contents,
    pub start: Key,
    pub end: Option<Key>,
}

impl fmt::Display for DamagedRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start = self.start.escape_ascii();
        match (self.contents, &self.end) {
            (Contents::Records, _) => write!(f, "some verdicts or change records"),
            (_, None) => write!(f, "the rows from \"{start}\" on"),
            (_, Some(end)) if end.strip_suffix(&[0]) == Some(&self.start) => write!(f, "the row \"{start}\""),
            (_, Some(end)) => write!(f, "the rows from \"{start}\" up to \"{}\"", end.escape_ascii()),
        }
    }
}

/// The state of one replica's store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Integrity {
    /// The ranges that it cannot read now. It mends them from the other replicas by itself.
    pub holes: u32,
    /// Those of them that no replica which answers can read.
    pub lost: u32,
    /// The first of those, for [`crate::Command::GiveUp`]. A limited certificate is shown none.
    pub lost_ranges: Vec<DamagedRange>,
    /// A node whose store has rows there, and is too old to catch up. It keeps that store until they are given up.
    pub older_copy: Option<NodeId>,
    /// Ranges that it has mended since the node started.
    pub mended: u64,
    /// Whether a pass that [`crate::Command::Scrub`] or a move has asked for is yet to end. A restart forgets it.
    pub is_scrubbing: bool,
    /// How often damage has been found since the store was opened. Some needs no peer, and makes no hole.
    pub found: u64,
    /// When the last pass ended, in seconds since 1970, or zero. And how far the present one has come.
    pub scrubbed_at: u64,
    pub scrubbed_bytes: u64,
    pub total_bytes: u64,
}

/// Names all that a shard has lost so far. A restore that began under another may have lost some of its own writes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The term of its last unsafe recovery.
    #[serde(rename = "repair")]
    pub unsafe_recovery: u64,
    /// How many ranges it has given up.
    pub ranges: u64,
}

impl Loss {
    pub const NONE: Loss = Loss { unsafe_recovery: 0, ranges: 0 };
}

/// No more of a shard's missing rows will come back, so they are absent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reopen {
    /// As of when the restore began. The request is refused if the shard has lost more since.
    pub loss: Loss,
    /// Issued after the restore's last commit. Earlier snapshots lack its rows for good.
    pub at: Timestamp,
}

/// The row that tells a backup that its cluster's restore was unfinished. 0.4.1 also kept copies, whose keys begin with this.
pub const RESTORE_MARKER: &[u8] = b"\x00leasehold/unfinished-restore";

/// A restore fills the shard. Until it has ended, no application may lock or write its rows, or read any that may be missing
/// or old.
///
/// Of two the greater counts, so a late copy does nothing, and neither does a command that has been taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Replay {
    /// When the command began.
    pub owner: Timestamp,
    /// Issued after its last commit.
    pub ended_at: Option<Timestamp>,
    /// It writes each row once, so one that is there may be read.
    pub writes_once: bool,
}

/// The requests by which a restore finds out what a shard lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lookup {
    Get(Get),
    Scan(Scan),
    Lock(Lock),
    Verify(New<9, Box<crate::Verify>>),
}

impl Request {
    /// The same request, for which a missing row is absent, and a published one is no write.
    pub fn for_a_restore(self) -> Request {
        Request::Restoring(New(Box::new(match self {
            Request::Get(get) => Lookup::Get(get),
            Request::Scan(scan) => Lookup::Scan(scan),
            Request::Lock(lock) => Lookup::Lock(lock),
            Request::Verify(verify) => Lookup::Verify(New(verify)),
            other => return other,
        })))
    }
}

impl From<Lookup> for Request {
    fn from(lookup: Lookup) -> Request {
        match lookup {
            Lookup::Get(get) => Request::Get(get),
            Lookup::Scan(scan) => Request::Scan(scan),
            Lookup::Lock(lock) => Request::Lock(lock),
            Lookup::Verify(verify) => Request::Verify(verify.0),
        }
    }
}
