//! How the machines spell their log entries and checkpoints: a version byte, then postcard.
//!
//! postcard goes by position. A stored enum may gain variants at its end. Any other change to a stored type needs
//! its released layout in [`crate::migrate`].

use crate::rows::StoreError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub const VERSION: u8 = 3;

/// What follows the version byte.
pub enum Stored<'a> {
    V1(&'a [u8]),
    V2(&'a [u8]),
    Current(&'a [u8]),
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    append(value, &mut bytes);
    bytes
}

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("writing to memory cannot fail");
}

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers have one byte, which is not worth a call to `memcpy`.
    #[inline(always)]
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

pub fn stored(bytes: &[u8]) -> Result<Stored<'_>, StoreError> {
    match bytes.split_first() {
        Some((1, body)) => Ok(Stored::V1(body)),
        Some((2, body)) => Ok(Stored::V2(body)),
        Some((&VERSION, body)) => Ok(Stored::Current(body)),
        Some((version, _)) => {
            Err(StoreError::Fatal(format!("data in format {version}, but this release reads up to {VERSION}")))
        }
        None => Err(malformed("it is empty")),
    }
}

/// For a type that is the same in every version.
pub fn body(bytes: &[u8]) -> Result<&[u8], StoreError> {
    stored(bytes).map(|(Stored::V1(body) | Stored::V2(body) | Stored::Current(body))| body)
}

/// For a type that versions 1 and 2 spelled as `Old`. Returns the bytes after it too.
pub fn upgraded<Old: DeserializeOwned + Into<T>, T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), StoreError> {
    match stored(bytes)? {
        Stored::V1(mut body) | Stored::V2(mut body) => Ok((take::<Old>(&mut body)?.into(), body)),
        Stored::Current(mut body) => Ok((take(&mut body)?, body)),
    }
}

/// Takes one value from the front. After an error nothing is left.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, StoreError> {
    let (value, rest) = postcard::take_from_bytes(std::mem::take(bytes)).map_err(malformed)?;
    *bytes = rest;
    Ok(value)
}

/// Values that follow each other to the end.
pub fn sequence<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, StoreError>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take(&mut bytes)))
}

/// The bytes have passed the disk's checksum, so they are what some build wrote.
pub fn malformed(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Fatal(format!("stored data that this release does not understand: {cause}"))
}
