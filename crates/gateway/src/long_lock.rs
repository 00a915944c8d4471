//! Puts together a lock call whose keys came in several messages.

use crate::api::{LockKey, request::Call};
use leasehold::limits::{MAX_KEYS_BYTES, MAX_LOCKED_BYTES};
use leasehold::{Error, Result};
use prost::Message;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Room for all the keys that a transaction may lock, each with its value, and as much again for their upkeep.
const MAX_BYTES: usize = 2 * MAX_KEYS_BYTES + MAX_LOCKED_BYTES;

pub struct LongLock {
    keys: Vec<LockKey>,
    room: OwnedSemaphorePermit,
}

impl LongLock {
    /// `room` has one permit for each byte that the gateway may buffer.
    pub fn new(room: Arc<Semaphore>) -> LongLock {
        LongLock { keys: Vec::new(), room: room.try_acquire_many_owned(0).expect("it is never closed") }
    }

    /// The call to run now, if there is one.
    pub fn join(&mut self, call: Option<Call>) -> Result<Option<Call>> {
        match call {
            Some(Call::Lock(part)) if part.more => {
                let bytes = part.encoded_len() + size_of_val(&part.keys[..]);
                if self.room.num_permits() + bytes > MAX_BYTES {
                    return Err(Error::Invalid(format!("a lock call is over the limit of {MAX_BYTES} bytes")));
                }
                let room = self.room.semaphore().clone().try_acquire_many_owned(bytes as u32);
                self.room.merge(room.map_err(|_| Error::from(leasehold::Overload::ClientMemory))?);
                self.keys.extend(part.keys);
                Ok(None)
            }
            call @ (None | Some(Call::Rollback(_))) => Ok(call),
            call if self.keys.is_empty() => Ok(call),
            Some(Call::Lock(mut last)) => {
                last.keys.splice(..0, std::mem::take(&mut self.keys));
                drop(self.room.split(self.room.num_permits()));
                Ok(Some(Call::Lock(last)))
            }
            Some(_) => Err(Error::Invalid("a lock call that has `more` must go on in the next call".into())),
        }
    }
}
