//! Frames: a little-endian `u32` length, then that many bytes of postcard.
//!
//! Each side of a connection sends a [`Hello`] first.

use crate::limits::MAX_FRAME_BYTES;
use crate::{GroupId, META, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;

pub const MAGIC: [u8; 4] = *b"LSHD";
pub const VERSION: u16 = 6;
/// Either side gives up a client's connection on which what it sent has made no progress for this long. After a cut, a
/// new connection is back sooner than TCP's next retransmission, which can be as far off as the cut was long.
pub const STALL: Duration = Duration::from_secs(2);
const HEADER: usize = size_of::<u32>();
const MAX_HELLO_BYTES: usize = 1 << 10;

/// It starts with the magic and the version in every version, so that two builds can tell why they cannot talk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub magic: [u8; 4],
    pub version: u16,
    /// Zero from a client that has no map yet, and from a node that is in no cluster yet.
    pub cluster: u64,
    /// `None` from a client.
    pub node: Option<NodeId>,
    /// Names a node's process. Zero from a client.
    pub start: u64,
    pub lane: Lane,
    /// The number and advertised address of the node that was dialled, unless any will do.
    pub callee: Option<(NodeId, String)>,
    pub purpose: Purpose,
    /// From the side that dials: the node's reactor that should have the connection, modulo their number. From the node:
    /// how many a client should spread its calls over.
    /// Any reactor takes any message, but one for a group of another costs a hop between threads.
    pub reactor: u8,
    /// From a node that was dialled, and now closes the connection.
    pub refusal: Option<Refusal>,
}

impl Hello {
    pub fn new(cluster: u64, node: Option<NodeId>, lane: Lane) -> Hello {
        let purpose = Purpose::Application;
        Hello {
            magic: MAGIC,
            version: VERSION,
            cluster,
            node,
            start: 0,
            lane,
            callee: None,
            purpose,
            reactor: 0,
            refusal: None,
        }
    }

    /// Like [`decode`], for the first bytes from a stranger.
    pub fn decode(buffer: &[u8]) -> Result<Option<(Hello, usize)>, Refusal> {
        match buffer.first_chunk() {
            // A TLS alert, or handshake.
            Some([21 | 22, 3, 1..=4, _]) => return Err(Refusal::Tls),
            Some(&header) if u32::from_le_bytes(header) as usize > MAX_HELLO_BYTES => return Err(Refusal::Protocol),
            _ => {}
        }
        match decode::<([u8; 4], u16)>(buffer) {
            Ok(None) => Ok(None),
            Ok(Some(((MAGIC, VERSION), _))) => decode(buffer).map_err(|_| Refusal::Protocol),
            Ok(Some(((MAGIC, version), _))) => Err(Refusal::Version(version)),
            _ => Err(Refusal::Protocol),
        }
    }

    /// Whether its sender will work with a member of `cluster`. A side that is in no cluster yet suits any.
    pub fn check(&self, cluster: u64) -> Result<(), Refusal> {
        if self.cluster != 0 && cluster != 0 && self.cluster != cluster {
            return Err(Refusal::Cluster { theirs: self.cluster, ours: cluster });
        }
        self.refusal.clone().map_or(Ok(()), Err)
    }
}

pub const MAX_REACTORS: usize = 17;

/// On a node with this many reactors the first has no shard, and is free to serve clients' sockets for the others.
pub const REACTORS_WITH_FRONT: usize = 5;

/// The reactor that runs `group` on a node that has so many.
pub fn reactor_of(group: GroupId, reactors: usize) -> usize {
    let front = usize::from(reactors >= REACTORS_WITH_FRONT);
    if group == META { 0 } else { front + group as usize % (reactors - front) }
}

/// What a client connects for. A node keeps room for the later ones when the earlier ones have filled theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Application,
    Gateway,
    Operator,
}

/// Why a connection ends at its hellos. "It" is the other side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it does not speak the protocol, so it is not a Leasehold node or client")]
    Protocol,
    #[error("it uses TLS, and this side does not")]
    Tls,
    #[error("it does not use TLS, and this side does (unset LEASEHOLD_TLS, or leave out --tls)")]
    NoTls,
    #[error("{0}")]
    Certificate(String),
    #[error("it speaks version {0} of the protocol, and this build version {VERSION}")]
    Version(u16),
    #[error("it belongs to cluster {theirs:016x}, which is another cluster than {ours:016x}")]
    Cluster { theirs: u64, ours: u64 },
    #[error("the address led to another node, which advertises {0:?}")]
    OtherNode(String),
    #[error("the node has no free connection")]
    Full,
    #[error("the certificate's role does not allow this connection")]
    Role,
}

impl Refusal {
    /// The refusal that `error` was made from.
    pub fn of(error: &io::Error) -> Option<&Refusal> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, refusal)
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
    Liveness,
}

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("a frame of {0} bytes is over the limit of {MAX_FRAME_BYTES}")]
    TooLarge(usize),
    #[error("a frame holds too many items")]
    TooManyItems,
    #[error("malformed frame: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Appends `message` to `buffer` as one frame.
pub fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER]);
    postcard::serialize_with_flavor(message, Append(buffer)).expect("writing to memory cannot fail");
    let length = (buffer.len() - start - HEADER) as u32;
    buffer[start..start + HEADER].copy_from_slice(&length.to_le_bytes());
}

/// `postcard::to_io` would call `memcpy` for each number, though most take one byte.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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
