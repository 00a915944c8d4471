//! How the machines spell their log entries, checkpoints and records: the [format](leasehold_proto::format), then postcard.
//!
//! Releases up to 0.3.0 had a version of 1 or 2 in its place. [`crate::migrate`] has their layouts.

use crate::rows::StoreError;
pub use leasehold_proto::format::{FIRST, Format, NEWEST, OLDEST, append_in, encode};
use leasehold_proto::format::{known, within};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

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
        take_in(self.format, &mut self.rest)
    }

    /// Values that follow each other to the end.
    pub fn sequence<T: Deserialize<'a>>(mut self) -> impl Iterator<Item = Result<T, StoreError>> {
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| self.take()))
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

/// For a value that was made from nothing of a later format.
pub fn append_fitting(format: Format, value: &impl Serialize, bytes: &mut Vec<u8>) {
    assert!(append_in(format, value, bytes), "format {format} cannot hold this {}", std::any::type_name_of_val(value));
}

pub fn take_in<'a, T: Deserialize<'a>>(format: Format, bytes: &mut &'a [u8]) -> Result<T, StoreError> {
    let (value, rest) = within(format, || postcard::take_from_bytes(std::mem::take(bytes))).map_err(malformed)?;
    *bytes = rest;
    Ok(value)
}

/// This and the next two are for bytes that name no format, such as those in rows. They have the first for ever.
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    append_fitting(FIRST, value, bytes);
}

pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, StoreError> {
    take_in(FIRST, bytes)
}

pub fn sequence<'a, T: Deserialize<'a>>(rest: &'a [u8]) -> impl Iterator<Item = Result<T, StoreError>> {
    Body { format: FIRST, rest }.sequence()
}

/// The bytes have passed the disk's checksum, so they are what some build wrote.
pub fn malformed(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Fatal(format!("stored data that this release does not understand: {cause}"))
}
