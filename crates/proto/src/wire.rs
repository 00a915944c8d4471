//! Frames: a little-endian `u32` length, then that many bytes of postcard.
//!
//! Each side of a connection sends a [`Hello`] first.

use crate::NodeId;
use crate::limits::MAX_FRAME_BYTES;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

pub const MAGIC: [u8; 4] = *b"LSHD";
pub const VERSION: u16 = 4;
/// Either side gives up a client's connection on which what it sent has made no progress for this long. After a cut, a
/// new connection is back sooner than TCP's next retransmission, which can be as far off as the cut was long.
pub const STALL: Duration = Duration::from_secs(2);
const HEADER: usize = size_of::<u32>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub magic: [u8; 4],
    pub version: u16,
    /// Zero from a client that has no map yet, and from a node that is in no cluster yet.
    pub cluster: u64,
    /// `None` from a client.
    pub node: Option<NodeId>,
    pub lane: Lane,
}

impl Hello {
    pub fn new(cluster: u64, node: Option<NodeId>, lane: Lane) -> Hello {
        Hello { magic: MAGIC, version: VERSION, cluster, node, lane }
    }
}

/// Each lane is its own connection, so that a backlog on one cannot delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Work,
    /// Heartbeats, probes and votes.
    Pulse,
    /// Snapshots between nodes.
    Bulk,
    /// Carries nothing between nodes, but is the first to close when one is killed.
    Tripwire,
}

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("a frame of {0} bytes is over the limit of {MAX_FRAME_BYTES}")]
    TooLarge(usize),
    #[error("malformed frame: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Appends `message` to `buffer` as one frame.
pub fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER]);
    postcard::to_io(message, &mut *buffer).expect("writing to memory cannot fail");
    let length = (buffer.len() - start - HEADER) as u32;
    buffer[start..start + HEADER].copy_from_slice(&length.to_le_bytes());
}

/// The first frame of `buffer` and the bytes it took, or `None` until all of it has arrived.
pub fn decode<T: DeserializeOwned>(buffer: &[u8]) -> Result<Option<(T, usize)>, WireError> {
    let Some((header, rest)) = buffer.split_first_chunk::<HEADER>() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(WireError::TooLarge(length));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((postcard::from_bytes(body)?, HEADER + length)))
}
