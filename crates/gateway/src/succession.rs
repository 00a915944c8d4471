//! Lets a `Multiplex` go on in a new gRPC stream. A proxy counts all that a stream sends as one request, and may end it at 1 MiB.
//!
//! Invariant: the streams of a `Multiplex` read as one, in both directions, or else its transactions break.
//!
//! So only a message that names the next stream hands over: gRPC shows a stream that was cancelled as one that has ended. And the
//! responses move as a whole, with the stream that had them ending behind its last.

use crate::encoded::Encoded;
use crate::locked;
use leasehold_net::Access;
use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use tokio::sync::oneshot;
use tokio_stream::Stream;
use tonic::{Status, Streaming};

/// In a response, the stream's own name. In a request, that of the first stream of the `Multiplex` to go on with.
pub const NAME_HEADER: &str = "leasehold-multiplex";

/// One gRPC stream. `R` is the responses of its `Multiplex`.
pub struct Leg<R> {
    pub inbox: Streaming<Encoded>,
    begin: Option<oneshot::Sender<R>>,
    end: oneshot::Sender<oneshot::Sender<R>>,
}

impl<R> Leg<R> {
    /// Its body sends nothing until it is given the responses.
    pub fn new(inbox: Streaming<Encoded>) -> (Leg<R>, Body<R>) {
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        (Leg { inbox, begin: Some(begin), end }, Body { responses: None, begun, ended })
    }

    pub fn begin(&mut self, responses: R) {
        _ = self.begin.take().map(|begin| begin.send(responses));
    }

    /// Becomes `next`.
    pub fn hand_over(&mut self, next: Leg<R>) {
        let Leg { end, .. } = std::mem::replace(self, next);
        _ = self.begin.take().map(|begin| end.send(begin));
    }
}

/// What a [`Leg`] sends.
pub struct Body<R> {
    responses: Option<R>,
    begun: oneshot::Receiver<R>,
    ended: oneshot::Receiver<oneshot::Sender<R>>,
}

impl<R: Stream + Unpin> Stream for Body<R> {
    type Item = R::Item;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<R::Item>> {
        if !self.begun.is_terminated() {
            self.responses = ready!(Pin::new(&mut self.begun).poll(cx)).ok();
        }
        if !self.ended.is_terminated()
            && let Poll::Ready(Ok(next)) = Pin::new(&mut self.ended).poll(cx)
        {
            _ = self.responses.take().map(|responses| next.send(responses));
        }
        self.responses.as_mut().map_or(Poll::Ready(None), |responses| Pin::new(responses).poll_next(cx))
    }
}

/// For each `Multiplex` of the whole gateway: who opened it, and the streams that have asked to go on with it, by name.
pub struct Successors<R> {
    waiting: Mutex<HashMap<String, Waiting<R>>>,
    /// No other gateway's is the same, so a client can count the gateways that a balancer chooses from.
    refusal: String,
}

type Waiting<R> = (Access, HashMap<String, Leg<R>>);

impl<R> Default for Successors<R> {
    fn default() -> Self {
        Successors { waiting: Mutex::default(), refusal: format!("gateway {} has no such Multiplex", new_name()) }
    }
}

impl<R> Successors<R> {
    pub fn enter(self: &Arc<Self>, access: &Access) -> Entry<R> {
        let name = new_name();
        locked(&self.waiting).insert(name.clone(), (access.clone(), HashMap::new()));
        Entry { all: self.clone(), name }
    }

    /// Gives the stream's own name.
    pub fn offer(&self, first: &str, access: &Access, leg: Leg<R>) -> Result<String, Status> {
        let mut all = locked(&self.waiting);
        let found = all.get_mut(first).filter(|(opener, _)| opener == access);
        let (_, waiting) = found.ok_or_else(|| Status::not_found(&self.refusal))?;
        let name = new_name();
        waiting.retain(|_, leg| !leg.end.is_closed());
        waiting.insert(name.clone(), leg);
        Ok(name)
    }
}

fn new_name() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Its name is known until it is dropped.
pub struct Entry<R> {
    all: Arc<Successors<R>>,
    pub name: String,
}

impl<R> Entry<R> {
    pub fn take_successor(&self, name: &str) -> Option<Leg<R>> {
        locked(&self.all.waiting).get_mut(&self.name)?.1.remove(name)
    }
}

impl<R> Drop for Entry<R> {
    fn drop(&mut self) {
        locked(&self.all.waiting).remove(&self.name);
    }
}
