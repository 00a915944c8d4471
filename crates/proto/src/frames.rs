//! How large a message may be.
//!
//! Invariant: decoding a frame takes bounded time and memory, and no message is refused whose lists have
//! [`MAX_ITEMS`] in all, whatever numbers are in them.
//!
//! A limit on the length is not enough, since one byte on the wire can stand for an empty key that takes dozens in
//! memory. So the *structure*, which is every byte outside keys, values and names, has a lower limit of its own.

use crate::format;
use crate::limits::{CHUNK_BYTES, MAX_FRAME_BYTES, MAX_ITEMS};
use crate::wire::{self, WireError};
use postcard::de_flavors::{self, Slice};
use postcard::ser_flavors;
use serde::{Serialize, de::DeserializeOwned};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Size {
    pub bytes: usize,
    pub structure: usize,
}

impl Size {
    pub const CALL: Size = Size { bytes: MAX_FRAME_BYTES, structure: 80 * MAX_ITEMS };
    /// A reply may say more about each item than its call did.
    pub const NOTICE: Size = Size { bytes: MAX_FRAME_BYTES, structure: 240 * MAX_ITEMS };
    /// A message between nodes can relay any call or reply.
    pub const PEER: Size = Size { bytes: MAX_FRAME_BYTES + CHUNK_BYTES, structure: 256 * MAX_ITEMS };

    pub fn of(message: &impl Serialize) -> Size {
        format::within(format::NEWEST, || postcard::serialize_with_flavor(message, Counter::default()))
            .expect("counting cannot fail")
    }

    pub fn is_within(self, limit: Size) -> bool {
        self.bytes <= limit.bytes && self.structure <= limit.structure
    }
}

/// Like [`crate::wire::decode`], for a stranger's bytes.
pub fn decode<T: DeserializeOwned>(buffer: &[u8], limit: Size) -> Result<Option<(T, usize)>, WireError> {
    wire::decode_with(buffer, limit.bytes, |body| {
        let mut decoder =
            postcard::Deserializer::from_flavor(Metered { body: Slice::new(body), left: limit.structure });
        T::deserialize(&mut decoder)
            .map_err(|error| if error == OUT_OF_STRUCTURE { WireError::TooManyItems } else { error.into() })
    })
}

/// An error that decoding gives for no other reason.
const OUT_OF_STRUCTURE: postcard::Error = postcard::Error::SerializeBufferFull;

/// Postcard reads numbers, tags and lengths a byte at a time, and strings whole.
struct Metered<'de> {
    body: Slice<'de>,
    left: usize,
}

impl<'de> de_flavors::Flavor<'de> for Metered<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(OUT_OF_STRUCTURE)?;
        self.body.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.body.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.body.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.body.finalize()
    }
}

/// Postcard writes a number and a string alike, so a string that is no longer than a number counts as structure here.
#[derive(Default)]
struct Counter(Size);

const LONGEST_NUMBER: usize = u128::BITS.div_ceil(7) as usize;

impl ser_flavors::Flavor for Counter {
    type Output = Size;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.bytes += bytes.len();
        self.0.structure += if bytes.len() <= LONGEST_NUMBER { bytes.len() } else { 0 };
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Size> {
        Ok(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bytes, wire};

    #[test]
    fn two_million_empty_keys_are_refused() {
        let mut frame = Vec::new();
        wire::encode(&vec![Bytes::new(); 2_000_000], &mut frame);
        assert_eq!(decode::<Vec<Bytes>>(&frame, Size::CALL).unwrap_err().to_string(), "a frame holds too many items");
    }
}
