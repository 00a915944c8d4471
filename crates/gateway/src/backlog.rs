//! The requests of one stream that have been read and wait their turn.
//!
//! Invariant: a stream is always read. What cannot be kept ends its transaction.
//!
//! Leaving a stream unread would be the usual backpressure. But its echoes would wait behind its requests, and its
//! bytes would fill the connection's flow-control window, and so hold up the echoes of every other stream.

use crate::api::{Request, request::Call};
use leasehold::limits::MAX_WRITE_BYTES;
use prost::Message;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Not counted against the gateway's memory, so that an open transaction can always finish.
pub const FREE_BYTES: usize = 64 << 10;
const MAX_BYTES: usize = 2 * MAX_WRITE_BYTES;

/// What a write or a key takes in memory beside its bytes, here or in its transaction.
pub const ITEM_BYTES: usize = 192;

fn memory(request: &Request) -> usize {
    let keys = match &request.call {
        Some(Call::Get(get)) => get.keys.len(),
        Some(Call::Lock(lock)) => lock.keys.len(),
        Some(Call::Unlock(unlock)) => unlock.keys.len(),
        _ => 0,
    };
    size_of::<Received>() + request.encoded_len() + (request.writes.len() + keys) * ITEM_BYTES
}

/// Whether an empty backlog could take this many bytes now.
pub fn has_room(room: &Semaphore, bytes: usize) -> bool {
    bytes <= MAX_BYTES.min(FREE_BYTES + room.available_permits())
}

/// A share of the gateway's memory that is empty so far.
pub fn no_room(room: Arc<Semaphore>) -> OwnedSemaphorePermit {
    room.try_acquire_many_owned(0).expect("it is never closed")
}

/// Returns whether there is room for the share to have this many bytes.
pub fn resize(share: &mut OwnedSemaphorePermit, bytes: usize) -> bool {
    let held = share.num_permits();
    if bytes < held {
        drop(share.split(held - bytes));
    } else if bytes > held {
        let Ok(more) = share.semaphore().clone().try_acquire_many_owned((bytes - held) as u32) else { return false };
        share.merge(more);
    }
    true
}

pub struct Received {
    pub request: Request,
    /// The latest ping that its sender had echoed.
    pub echoed: u64,
}

#[derive(Debug)]
pub struct Full;

pub struct Backlog {
    waiting: VecDeque<(Received, usize)>,
    bytes: usize,
    room: OwnedSemaphorePermit,
}

impl Backlog {
    /// `room` has one permit for each byte that the gateway may buffer.
    pub fn new(room: Arc<Semaphore>) -> Backlog {
        Backlog { waiting: VecDeque::new(), bytes: 0, room: no_room(room) }
    }

    pub fn push(&mut self, received: Received) -> Result<(), Full> {
        let size = memory(&received.request);
        if self.bytes + size > MAX_BYTES || !resize(&mut self.room, (self.bytes + size).saturating_sub(FREE_BYTES)) {
            return Err(Full);
        }
        self.bytes += size;
        self.waiting.push_back((received, size));
        Ok(())
    }

    pub fn pop(&mut self) -> Option<Received> {
        let (received, size) = self.waiting.pop_front()?;
        self.bytes -= size;
        resize(&mut self.room, self.bytes.saturating_sub(FREE_BYTES));
        Some(received)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Write;

    fn write(value: &'static [u8]) -> Received {
        let writes = vec![Write { key: "k".into(), value: Some(value.into()), ..Write::default() }];
        Received { request: Request { writes, ..Request::default() }, echoed: 0 }
    }

    #[test]
    fn it_is_bounded_for_one_stream_and_for_all_and_the_room_comes_back() {
        let (value, room) = (&*vec![0; 1_000_000].leak(), Arc::new(Semaphore::new(200_000_000)));
        let fill = |backlog: &mut Backlog| std::iter::from_fn(|| backlog.push(write(value)).ok()).count();
        let [mut first, mut second] = [(); 2].map(|()| Backlog::new(room.clone()));
        assert_eq!((fill(&mut first), fill(&mut second)), (134, 66));
        while first.pop().is_some() {}
        drop(second);
        assert_eq!(room.available_permits(), 200_000_000);
    }

    #[test]
    fn small_writes_count_as_what_they_take_in_memory() {
        let mut many = write(b"1");
        many.request.writes = vec![many.request.writes[0].clone(); 10_000];
        let room = Arc::new(Semaphore::new(size_of_val(&many.request.writes[..])));
        assert!(Backlog::new(room).push(many).is_err());
    }

    #[test]
    fn small_requests_need_no_room() {
        Backlog::new(Arc::new(Semaphore::new(0))).push(write(b"ann")).unwrap();
    }
}
