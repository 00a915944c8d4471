//! Takes frames from a stranger's bytes.

use leasehold_proto::frames;
use serde::de::DeserializeOwned;
use std::io;

pub use frames::Size as Limit;

/// The first frame of `buffer` and the bytes it took, or `None` until all of it has arrived.
pub fn decode<T: DeserializeOwned>(buffer: &[u8], limit: Limit) -> io::Result<Option<(T, usize)>> {
    frames::decode(buffer, limit).map_err(|error| invalid(error.to_string()))
}

pub fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
