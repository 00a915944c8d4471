//! Frames: a little-endian `u32`, then postcard. The low 25 bits are its length, and the others its format less the first.
//!
//! Each side of a connection sends a [`Hello`] first. Since frames name their format, neither waits for the other's.

use crate::format::{self, Build, Format, FormatError, NEWEST, OLDEST};
use crate::limits::MAX_FRAME_BYTES;
use crate::{GroupId, META, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;
use std::time::Duration;

pub const MAGIC: [u8; 4] = *b"LSHD";
/// Either side gives up a client's connection on which what it sent has made no progress for this long. After a cut, a
/// new connection is back sooner than TCP's next retransmission, which can be as far off as the cut was long.
pub const STALL: Duration = Duration::from_secs(2);
const HEADER: usize = size_of::<u32>();
const LENGTH_BITS: u32 = 25;
const LENGTH_MASK: u32 = (1 << LENGTH_BITS) - 1;
const MAX_HELLO_BYTES: usize = 1 << 10;

/// It starts with the magic and the format in every release, so that two builds can tell why they cannot talk.
///
/// It is sent before anything is known of its reader. So it is written in its sender's newest format, and read in the newest
/// that both know. It may gain [`format::Since`] fields only at its end, which earlier builds ignore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub magic: [u8; 4],
    /// The other side must know this one. From a node it is the cluster's, and from a client the oldest that it writes.
    pub format: Format,
    /// Zero from a client that has no map yet, and from a node that is in no cluster yet.
    pub cluster: u64,
    /// `None` from a client.
    pub node: Option<NodeId>,
    pub build: Build,
    /// Names a node's process. Zero from a client.
    pub start: u64,
    pub lane: Lane,
    /// The number and advertised address of the node that was dialled, unless any will do.
    pub callee: Option<(NodeId, String)>,
    pub purpose: Purpose,
    /// From the side that dials: the node's reactor that should have the connection, modulo their number. Any reactor takes
    /// any message, but one for a group of another costs a hop between threads.
    /// From the node that was dialled: over how many connections a client should spread its calls, by [`reactor_of`].
    pub reactor: u8,
    /// From a node that was dialled, and now closes the connection.
    pub refusal: Option<Refusal>,
    /// What a client calls itself.
    pub name: String,
    #[cfg(feature = "next-format")]
    pub mark: format::Since<{ format::NEXT }, u64>,
}

impl Hello {
    pub fn new(cluster: u64, node: Option<NodeId>, lane: Lane) -> Hello {
        let purpose = Purpose::Application;
        Hello {
            magic: MAGIC,
            format: OLDEST,
            cluster,
            node,
            start: 0,
            lane,
            callee: None,
            purpose,
            reactor: 0,
            refusal: None,
            build: Build::own(),
            name: String::new(),
            #[cfg(feature = "next-format")]
            mark: format::Since(1),
        }
    }

    /// In place of [`encode`]. Its header has no format, since any build must be able to read it.
    pub fn frame(&self) -> Vec<u8> {
        let mut body = Vec::new();
        assert!(format::append_in(NEWEST, self, &mut body), "the newest format holds every value");
        [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
    }

    /// Like [`decode`], for the first bytes from a stranger.
    pub fn decode(buffer: &[u8]) -> Result<Option<(Hello, usize)>, Refusal> {
        match buffer.first_chunk() {
            // A TLS alert, or handshake.
            Some([21 | 22, 3, 1..=4, _]) => return Err(Refusal::Tls),
            Some(&header) if u32::from_le_bytes(header) as usize > MAX_HELLO_BYTES => return Err(Refusal::Protocol),
            _ => {}
        }
        match decode::<([u8; 4], Format)>(buffer) {
            Ok(None) => Ok(None),
            Ok(Some(((MAGIC, format::FIRST..=NEWEST), _))) => {
                decode_with(buffer, MAX_HELLO_BYTES, Hello::read).map_err(|_| Refusal::Protocol)
            }
            Ok(Some(((MAGIC, theirs), _))) if theirs > NEWEST => Err(Refusal::Format { needed: theirs, known: NEWEST }),
            Ok(Some(((MAGIC, known), _))) => Err(Refusal::Format { needed: OLDEST, known }),
            _ => Err(Refusal::Protocol),
        }
    }

    fn read(body: &[u8]) -> Result<Hello, WireError> {
        let (.., theirs): ([u8; 4], Format, u64, Option<NodeId>, Format) = postcard::from_bytes(body)?;
        Ok(format::within(theirs.min(NEWEST), || postcard::from_bytes(body))?)
    }

    /// Whether its sender will work with that of `own`. A side that is in no cluster yet suits any.
    pub fn check(&self, own: &Hello) -> Result<(), Refusal> {
        let cluster = own.cluster;
        if self.cluster != 0 && cluster != 0 && self.cluster != cluster {
            return Err(Refusal::Cluster { theirs: self.cluster, ours: cluster });
        }
        let (needed, known) = (self.format.max(own.format), self.build.format.min(own.build.format));
        if needed > known {
            return Err(Refusal::Format { needed, known });
        }
        self.refusal.clone().map_or(Ok(()), Err)
    }
}

pub const MAX_REACTORS: usize = 17;

/// On a node with this many reactors the first has only the meta group.
pub const REACTORS_WITH_META_APART: usize = 5;

/// The reactor that runs `group` on a node that has so many.
pub fn reactor_of(group: GroupId, reactors: usize) -> usize {
    let first = usize::from(reactors >= REACTORS_WITH_META_APART);
    if group == META { 0 } else { first + group as usize % (reactors - first) }
}

/// What a client connects for. A node keeps room for the later ones when the earlier ones have filled theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// One side needs a format, and the other's build knows none after `known`.
    #[error("{}", mismatch(*.needed, *.known))]
    Format { needed: Format, known: Format },
    #[error("it belongs to cluster {theirs:016x}, which is another cluster than {ours:016x}")]
    Cluster { theirs: u64, ours: u64 },
    #[error("the address led to another node, which advertises {0:?}")]
    OtherNode(String),
    #[error("the node has no free connection")]
    Full,
    #[error("the certificate's role does not allow this connection")]
    Role,
}

fn mismatch(needed: Format, known: Format) -> String {
    if needed > NEWEST {
        format!("it needs format {needed}, and this build knows only formats up to {known}, so upgrade this side")
    } else {
        format!("its build knows only formats up to {known}, and this side needs format {needed}")
    }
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
    #[error("cannot read a frame: {0}")]
    Format(#[from] FormatError),
}

/// Appends `message` to `buffer` as one frame.
pub fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER]);
    let format = format::append(message, buffer);
    // A length that its bits cannot hold is over every reader's limit.
    let length = (buffer.len() - start - HEADER).min(LENGTH_MASK as usize) as u32;
    let header = length | u32::from(format - format::FIRST) << LENGTH_BITS;
    buffer[start..start + HEADER].copy_from_slice(&header.to_le_bytes());
}

/// The first frame of `buffer` and the bytes it took, or `None` until all of it has arrived.
pub fn decode<T: DeserializeOwned>(buffer: &[u8]) -> Result<Option<(T, usize)>, WireError> {
    decode_with(buffer, MAX_FRAME_BYTES, |body| Ok(postcard::from_bytes(body)?))
}

#[inline]
pub(crate) fn decode_with<T>(
    buffer: &[u8],
    max_bytes: usize,
    read: impl FnOnce(&[u8]) -> Result<T, WireError>,
) -> Result<Option<(T, usize)>, WireError> {
    let Some((&header, rest)) = buffer.split_first_chunk::<HEADER>() else { return Ok(None) };
    let header = u32::from_le_bytes(header);
    let length = (header & LENGTH_MASK) as usize;
    if length > max_bytes {
        return Err(WireError::TooLarge(length));
    }
    let format = format::known(format::FIRST + (header >> LENGTH_BITS) as Format)?;
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((format::within(format, || read(body))?, HEADER + length)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hello(format: Format, newest: Format) -> Hello {
        Hello { format, build: Build { format: newest, ..Build::own() }, ..Hello::new(0, None, Lane::Work) }
    }

    #[test]
    fn two_sides_agree_if_each_knows_the_format_that_the_other_needs() {
        let (old, new, finalized, newer) = (hello(6, 6), hello(6, 7), hello(7, 7), hello(7, 8));
        for (one, other) in [(&old, &new), (&new, &finalized), (&new, &newer), (&finalized, &newer)] {
            assert_eq!((one.check(other), other.check(one)), (Ok(()), Ok(())));
        }
        let refusal = Err(Refusal::Format { needed: 7, known: 6 });
        for other in [finalized, newer] {
            assert_eq!([&old.check(&other), &other.check(&old)], [&refusal; 2]);
        }
    }

    #[test]
    fn a_hello_may_gain_fields() {
        let later = hello(OLDEST, NEWEST + 1);
        let mut frame = later.frame();
        frame.extend(b"more");
        frame[0] += 4;
        assert_eq!(Hello::decode(&frame), Ok(Some((later, frame.len()))));
    }

    #[test]
    fn a_frame_of_a_later_format_is_refused_at_its_header() {
        let header = 1 | u32::from(NEWEST + 1 - format::FIRST) << LENGTH_BITS;
        assert!(matches!(decode::<u8>(&header.to_le_bytes()), Err(WireError::Format(_))));
        assert!(crate::frames::Size::PEER.bytes < LENGTH_MASK as usize);
    }
}
