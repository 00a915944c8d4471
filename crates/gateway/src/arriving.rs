//! Counts a request against the gateway's memory while it arrives. gRPC gathers all of a message before it hands it on.
//!
//! Invariant: a stream is always read, as in [`crate::backlog`]. One whose message does not fit fails.

use crate::backlog::{FREE_BYTES, no_room, resize};
use crate::connection::Caller;
use crate::transact::PATIENCE;
use http_body::Frame;
use leasehold_net::Role;
use prost::bytes::{Buf, Bytes};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Request;

/// A flag, and the message's length in four bytes.
const HEADER: usize = 5;

/// `room` has one permit for each byte that the gateway may buffer.
pub fn count(request: Request<Body>, room: &Arc<Semaphore>) -> Request<Body> {
    let may_write = request.extensions().get::<Caller>().is_some_and(|caller| caller.access().role >= Role::Client);
    let room = if may_write { room.clone() } else { Arc::new(Semaphore::new(0)) };
    request.map(|body| Body::new(Arriving::new(body, room)))
}

struct Arriving {
    body: Body,
    /// Of the message that is not yet whole.
    header: [u8; HEADER],
    received: usize,
    room: OwnedSemaphorePermit,
}

impl Arriving {
    fn new(body: Body, room: Arc<Semaphore>) -> Arriving {
        Arriving { body, header: [0; HEADER], received: 0, room: no_room(room) }
    }

    /// Returns whether there is room for it.
    fn receive(&mut self, mut data: &[u8]) -> bool {
        while !data.is_empty() {
            if self.received < HEADER {
                self.header[self.received] = data.get_u8();
                self.received += 1;
            }
            if self.received >= HEADER {
                let missing = HEADER + (&self.header[1..]).get_u32() as usize - self.received;
                let part = missing.min(data.len());
                data.advance(part);
                self.received = if part == missing { 0 } else { self.received + part };
            }
        }
        resize(&mut self.room, self.received.saturating_sub(FREE_BYTES))
    }
}

impl http_body::Body for Arriving {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if let Some(Ok(frame)) = &frame
            && frame.data_ref().is_some_and(|data| !self.receive(data))
        {
            // For the same reason as `read_to_end`.
            let mut rest = std::mem::take(&mut self.body);
            tokio::spawn(tokio::time::timeout(PATIENCE, async move {
                while let Some(Ok(_)) = poll_fn(|cx| Pin::new(&mut rest).poll_frame(cx)).await {}
            }));
            return Poll::Ready(Some(Err(Status::resource_exhausted("the gateway has no room for this request"))));
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(length: usize) -> Vec<u8> {
        [&[0][..], &(length as u32).to_be_bytes(), &vec![0xff; length]].concat()
    }

    #[test]
    fn only_the_message_that_is_not_yet_whole_counts_wherever_the_frames_end() {
        let (room, large) = (Arc::new(Semaphore::new(1_000)), message(FREE_BYTES + 901 - HEADER));
        let stream = [message(0), message(3), large.clone(), message(0), large.clone()].concat();
        for frame_bytes in [1, 3, 7, 16 << 10, stream.len()] {
            let [mut first, mut second] = [(); 2].map(|()| Arriving::new(Body::empty(), room.clone()));
            assert!(stream[..stream.len() - 1].chunks(frame_bytes).all(|frame| first.receive(frame)));
            assert_eq!(room.available_permits(), 100);
            assert!(!second.receive(&large[..large.len() - 1]));
            assert!(first.receive(&[0xff]));
            assert_eq!(room.available_permits(), 1_000);
        }
    }
}
