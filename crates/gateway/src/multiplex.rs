//! Many transactions' streams in one gRPC stream. To open one, or to send a message, costs more than the rest of a checkout.
//!
//! Invariant: what is wrong with one transaction's requests ends only that transaction.
//!
//! So requests come in fragments that always have room, and are joined and counted here. Nor does a transaction hold up the
//! others' requests: it either reads its own at once, as [`crate::backlog`] demands, or has dropped its inbox.

use crate::api::response::Kind;
use crate::api::{self, Fragment, Fragments, Request, Response, Responses};
use crate::backlog::{FREE_BYTES, no_room, resize};
use crate::connection::Caller;
use crate::encoded::Encoded;
use crate::outbox::Outbox;
use crate::service::Service;
use crate::succession::{Entry, Leg};
use crate::transact::transact;
use leasehold::Error;
use leasehold::limits::MAX_FRAME_BYTES;
use prost::Message;
use prost::bytes::Bytes;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Status};

const MESSAGE_BYTES: usize = 60 << 10;
const _: () = assert!(MESSAGE_BYTES < FREE_BYTES);
/// One response can take a message past this.
const BATCH_BYTES: usize = 64 << 10;
/// gRPC shows only whole messages. While a larger one is on a slow link, its streams would seem never to have been taken.
const ANNOUNCED_BYTES: usize = 16 << 10;

/// Returning breaks the streams that are still open.
pub async fn multiplex(
    service: Service,
    caller: Caller,
    mut leg: Leg<Batches>,
    entry: Entry<Batches>,
    outbox: &Outbox,
) -> Result<(), Status> {
    let shared = Arc::new((service, caller));
    let (mut lanes, mut highest, mut sweep_at) = (BTreeMap::<u32, Lane>::new(), 0, 0);
    while let Some(Encoded(message)) = leg.inbox.try_next().await? {
        if message.len() > MESSAGE_BYTES {
            return Err(Status::invalid_argument(format!("a message of fragments may have {MESSAGE_BYTES} bytes")));
        }
        let Fragments { fragments, next, pongs, cancel } =
            Fragments::decode(message).map_err(|error| Status::internal(error.to_string()))?;
        if cancel {
            for lane in std::mem::take(&mut lanes).into_values() {
                lane.cancel().await;
            }
        }
        for (stream, pong) in pongs {
            if let Some(lane) = lanes.get(&stream) {
                _ = lane.requests.send(Ok(Request { pong, ..Request::default() })).await;
            }
        }
        for Fragment { stream, data, more, cancel } in fragments {
            if stream > highest {
                highest = stream;
                lanes.extend(open(&shared, Outbox { stream, ..outbox.clone() }).await.map(|lane| (stream, lane)));
            }
            if cancel && let Some(lane) = lanes.remove(&stream) {
                lane.cancel().await;
            } else if let Some(lane) = lanes.get_mut(&stream)
                && !lane.receive(data, more).await
            {
                lanes.remove(&stream);
            }
        }
        if lanes.len() > sweep_at {
            lanes.retain(|_, lane| !lane.requests.is_closed());
            sweep_at = 2 * lanes.len();
        }
        if !next.is_empty() {
            let next =
                entry.take_successor(&next).ok_or_else(|| Status::unavailable("no stream goes on with this one"))?;
            // Some gRPC libraries drop the last responses of a stream that ends while they still write.
            if leg.inbox.try_next().await?.is_some() {
                return Err(Status::invalid_argument("a message that has `next` must be its stream's last"));
            }
            leg.hand_over(next);
        }
    }
    Ok(())
}

async fn open(shared: &Arc<(Service, Caller)>, outbox: Outbox) -> Option<Lane> {
    if let Err(message) = shared.0.admit() {
        outbox
            .send(Kind::Ended(api::Error { message, ..Error::from(leasehold::Overload::ClientMemory).into() }).into())
            .await;
        return None;
    }
    let (shared, (requests, inbox)) = (shared.clone(), mpsc::channel(2));
    let lane = Lane { requests, partial: Some(Vec::new()), room: no_room(shared.0.write_room.clone()) };
    tokio::spawn(async move {
        let cancelled = tokio_stream::once(()).map(|()| Err(Status::cancelled("")));
        transact(&shared.0, &shared.1, ReceiverStream::new(inbox).chain(cancelled), outbox).await;
        shared.0.metrics.open.dec();
    });
    Some(lane)
}

/// Dropping it breaks its transaction's stream.
struct Lane {
    requests: mpsc::Sender<Result<Request, Status>>,
    /// The request that is not yet whole. `None` once one has been refused: only echoes pass then.
    partial: Option<Vec<u8>>,
    room: OwnedSemaphorePermit,
}

impl Lane {
    /// Returns whether its transaction wants more.
    async fn receive(&mut self, data: Bytes, more: bool) -> bool {
        let Some(request) = self.join(data, more).transpose() else { return !self.requests.is_closed() };
        if request.is_err() {
            self.partial = None;
            resize(&mut self.room, 0);
        }
        self.requests.send(request).await.is_ok()
    }

    async fn cancel(self) {
        _ = self.requests.send(Ok(Request { cancel: true, ..Request::default() })).await;
    }

    fn join(&mut self, data: Bytes, more: bool) -> Result<Option<Request>, Status> {
        let Some(partial) = &mut self.partial else { return Ok(None) };
        let bytes = partial.len() + data.len();
        if bytes > MAX_FRAME_BYTES {
            return Err(Status::invalid_argument(format!("a request may have {MAX_FRAME_BYTES} bytes")));
        }
        if !resize(&mut self.room, if more { bytes.saturating_sub(FREE_BYTES) } else { 0 }) {
            return Err(Status::resource_exhausted(""));
        }
        // A copy, or one key of a long transaction would keep the whole message that it came in.
        partial.extend_from_slice(&data);
        let whole = (!more).then(|| Encoded(std::mem::take(partial).into()));
        whole.map(|it| it.decode_within(self.room.semaphore())).transpose().map_err(|status| match status.code() {
            Code::ResourceExhausted => status,
            _ => Status::invalid_argument(status.message()),
        })
    }
}

/// Puts the responses that are at hand in one message.
pub struct Batches {
    responses: mpsc::Receiver<Result<Response, Status>>,
    announced: Option<Responses>,
}

impl Batches {
    pub fn new(responses: mpsc::Receiver<Result<Response, Status>>) -> Batches {
        Batches { responses, announced: None }
    }
}

impl Stream for Batches {
    type Item = Result<Responses, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(batch) = self.announced.take() {
            return Poll::Ready(Some(Ok(batch)));
        }
        let (mut responses, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES {
            match self.responses.poll_recv(cx)? {
                Poll::Ready(Some(response)) => {
                    bytes += response.encoded_len();
                    responses.push(response);
                }
                other if responses.is_empty() => return other.map(|_| None),
                _ => break,
            }
        }
        if bytes > ANNOUNCED_BYTES {
            let words = responses.iter().map(|it| Response { stream: it.stream, ..Response::default() }).collect();
            self.announced = Some(Responses { responses: std::mem::replace(&mut responses, words) });
        }
        Poll::Ready(Some(Ok(Responses { responses })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::Semaphore;

    fn joined(room: &Arc<Semaphore>, encoded: &[u8]) -> Result<Option<Request>, Code> {
        let mut lane = Lane { requests: mpsc::channel(1).0, partial: Some(Vec::new()), room: no_room(room.clone()) };
        for fragment in encoded.chunks(16 << 10) {
            assert_eq!(lane.join(Bytes::copy_from_slice(fragment), true).map_err(|status| status.code())?, None);
        }
        lane.join(Bytes::new(), false).map_err(|status| status.code())
    }

    #[test]
    fn a_request_is_counted_while_its_fragments_arrive_and_the_room_comes_back() {
        let request = Request { call: Some(api::request::Call::Resume("x".repeat(200_000))), ..Request::default() };
        let [small, large] = [100_000, 2 * MAX_FRAME_BYTES].map(|bytes| Arc::new(Semaphore::new(bytes)));
        assert_eq!(joined(&small, &request.encode_to_vec()), Err(Code::ResourceExhausted));
        assert_eq!(joined(&large, &request.encode_to_vec()), Ok(Some(request)));
        assert_eq!(joined(&large, &vec![16; MAX_FRAME_BYTES + 2]), Err(Code::InvalidArgument));
        assert_eq!(joined(&large, &[0x22, 5]), Err(Code::InvalidArgument));
        assert_eq!([small, large].map(|room| room.available_permits()), [100_000, 2 * MAX_FRAME_BYTES]);
    }
}
