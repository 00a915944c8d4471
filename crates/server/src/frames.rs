//! Takes frames from a stranger's bytes.
//!
//! Invariant: decoding a frame takes bounded time and memory, whatever it claims to hold.
//!
//! The limit on a frame's length is not enough for that, since one byte on the wire can stand for an empty key that
//! takes dozens in memory. So the decoder also counts its steps.

use leasehold_proto::limits::{MAX_FRAME_BYTES, MAX_LOCKS};
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;
use std::io;

#[derive(Clone, Copy)]
pub struct Limit {
    bytes: usize,
    steps: usize,
}

impl Limit {
    /// Room for the most keys that a transaction may lock, each with a value.
    pub const CALL: Limit = Limit { bytes: MAX_FRAME_BYTES, steps: 10 * MAX_LOCKS };
    /// Nodes relay many calls at once.
    pub const PEER: Limit = Limit { bytes: MAX_FRAME_BYTES, steps: 4 * Limit::CALL.steps };
}

/// The first frame of `buffer` and the bytes it took, or `None` until all of it has arrived.
pub fn decode<T: DeserializeOwned>(buffer: &[u8], limit: Limit) -> io::Result<Option<(T, usize)>> {
    let Some((header, rest)) = buffer.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > limit.bytes {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {}", limit.bytes)));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    let mut decoder = postcard::Deserializer::from_flavor(Metered { body: Slice::new(body), steps: limit.steps });
    match T::deserialize(&mut decoder) {
        Ok(message) => Ok(Some((message, header.len() + length))),
        Err(OUT_OF_STEPS) => Err(invalid("a frame holds too many items".to_owned())),
        Err(error) => Err(invalid(format!("malformed frame: {error}"))),
    }
}

pub fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// An error that decoding gives for no other reason.
const OUT_OF_STEPS: postcard::Error = postcard::Error::SerializeBufferFull;

struct Metered<'de> {
    body: Slice<'de>,
    steps: usize,
}

impl<'de> Metered<'de> {
    fn step(&mut self) -> postcard::Result<&mut Slice<'de>> {
        self.steps = self.steps.checked_sub(1).ok_or(OUT_OF_STEPS)?;
        Ok(&mut self.body)
    }
}

impl<'de> Flavor<'de> for Metered<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.step()?.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.body.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.step()?.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.body.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{Bytes, Mutation, wire};

    fn round_trip(count: usize, key: &[u8], value: Option<&[u8]>) -> io::Result<usize> {
        let write = Mutation {
            key: Bytes::copy_from_slice(key),
            value: value.map(Bytes::copy_from_slice),
            delta: None,
            held: true,
        };
        let mut frame = Vec::new();
        wire::encode(&vec![write; count], &mut frame);
        Ok(decode::<Vec<Mutation>>(&frame, Limit::CALL)?.unwrap().0.len())
    }

    #[test]
    fn the_largest_transaction_fits_and_a_million_empty_keys_do_not() {
        assert_eq!(round_trip(MAX_LOCKS, &[1; 10], Some(&[2; 130])).unwrap(), MAX_LOCKS);
        assert_eq!(round_trip(1_000_000, b"", None).unwrap_err().to_string(), "a frame holds too many items");
    }
}
