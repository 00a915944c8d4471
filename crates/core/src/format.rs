//! How the machines spell their log entries and checkpoints: a version byte, then postcard.

use crate::rows::StoreError;
use serde::{Serialize, de::DeserializeOwned};

pub const VERSION: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    append(value, &mut bytes);
    bytes
}

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("writing to memory cannot fail");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    postcard::from_bytes(body(bytes)?).map_err(malformed)
}

/// What follows the version byte.
pub fn body(bytes: &[u8]) -> Result<&[u8], StoreError> {
    match bytes.split_first() {
        Some((&VERSION, body)) => Ok(body),
        Some((version, _)) => {
            Err(StoreError::Fatal(format!("data in format {version}, but this release reads {VERSION}")))
        }
        None => Err(malformed("it is empty")),
    }
}

/// The bytes have passed the disk's checksum, so they are what some build wrote.
pub fn malformed(cause: impl std::fmt::Display) -> StoreError {
    StoreError::Fatal(format!("stored data that this release does not understand: {cause}"))
}
