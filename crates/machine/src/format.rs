//! How the machines spell their log entries, checkpoints and records: the [format](leasehold_proto::format), then postcard.
//!
//! Releases up to 0.3.0 had a version of 1 or 2 in its place. [`leasehold_shard::migrate`] has their layouts.

use crate::rows::StoreError;
pub use leasehold_proto::format::{FIRST, Format, NEWEST, OLDEST, append_tagged as append, encode};
use leasehold_proto::format::{known, take_tagged, within};
use serde::{Deserialize, de::DeserializeOwned};

/// What follows the first byte.
pub enum Stored<'a> {
    V1(&'a [u8]),
    V2(&'a [u8]),
    Current(Body<'a>),
}

/// Values in one format.
#[derive(Clone, Copy)]
pub struct Body<'a> {
    pub format: Format,
    pub rest: &'a [u8],
}

impl<'a> Body<'a> {
    /// Takes one value from the front. After an error nothing is left.
    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, StoreError> {
        let bytes = std::mem::take(&mut self.rest);
        let (value, rest) = within(self.format, || postcard::take_from_bytes(bytes)).map_err(malformed)?;
        self.rest = rest;
        Ok(value)
    }
}

pub fn stored(bytes: &[u8]) -> Result<Stored<'_>, StoreError> {
    match bytes.split_first() {
        Some((1, body)) => Ok(Stored::V1(body)),
        Some((2, body)) => Ok(Stored::V2(body)),
        Some((&format, rest)) => Ok(Stored::Current(Body { format: known(format).map_err(malformed)?, rest })),
        None => Err(malformed("it is empty")),
    }
}

/// For a type that versions 1 and 2 spelled as the first format does.
pub fn body(bytes: &[u8]) -> Result<Body<'_>, StoreError> {
    Ok(match stored(bytes)? {
        Stored::V1(rest) | Stored::V2(rest) => Body { format: FIRST, rest },
        Stored::Current(body) => body,
    })
}

/// For a type that versions 1 and 2 spelled as `Old`. Returns what follows it too.
pub fn upgraded<Old: DeserializeOwned + Into<T>, T: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Body<'_>), StoreError> {
    let mut body = body(bytes)?;
    let value = if let Stored::Current(_) = stored(bytes)? { body.take()? } else { body.take::<Old>()?.into() };
    Ok((value, body))
}

/// This and the next read what [`append`] wrote.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, StoreError> {
    take_tagged(bytes).map_err(malformed)
}

/// Values that follow each other to the end.
pub fn sequence<'a, T: Deserialize<'a>>(mut rest: &'a [u8]) -> impl Iterator<Item = Result<T, StoreError>> {
    std::iter::from_fn(move || (!rest.is_empty()).then(|| take(&mut rest)))
}

/// The bytes have passed the disk's checksum, so they are what some build wrote.
pub fn malformed(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Fatal(format!("stored data that this release does not understand: {cause}"))
}
