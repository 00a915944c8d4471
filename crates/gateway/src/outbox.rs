//! What one transaction sends to its application, and the echoes of that.

use crate::api::response::Kind;
use crate::api::{self, Ping, Response};
use crate::lease::{Lease, Pings};
use crate::locked;
use crate::window::Window;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use tokio::sync::mpsc;
use tonic::Status;

/// Where a stream's responses go.
#[derive(Clone)]
pub struct Outbox {
    pub sender: mpsc::Sender<Result<Response, Status>>,
    pub window: Arc<Window>,
    /// Its number among those that share the two, or zero if it is alone.
    pub stream: u32,
}

impl Outbox {
    pub fn new(sender: mpsc::Sender<Result<Response, Status>>) -> Outbox {
        Outbox { sender, window: Arc::default(), stream: 0 }
    }

    pub async fn send(&self, response: Response) {
        _ = self.sender.send(Ok(Response { stream: self.stream, ..response })).await;
    }
}

/// Shared by a transaction's link and its call.
pub struct Speaker {
    pub outbox: Outbox,
    pub lease: Arc<Lease>,
    pub splits_values: bool,
    state: Mutex<State>,
}

struct State {
    pings: Pings,
    /// The pieces that are on their way: the ping behind each, and its size. `None` once no more echoes can come.
    pieces: Option<VecDeque<(u64, usize)>>,
}

impl Speaker {
    pub fn new(outbox: Outbox, lease: Arc<Lease>, splits_values: bool) -> Speaker {
        let state = Mutex::new(State { pings: Pings::new(), pieces: Some(VecDeque::new()) });
        Speaker { outbox, lease, splits_values, state }
    }

    pub fn is_closed(&self) -> bool {
        self.outbox.sender.is_closed()
    }

    /// Sends a part of an answer, once there is room in the [window](crate::window).
    pub async fn send_piece(&self, rows: api::Rows, bytes: usize) {
        let _turn = self.outbox.window.room().await;
        let Ok(room) = self.outbox.sender.reserve_many(2).await else { return };
        let (piece, (number, ping)) = (Response { stream: self.outbox.stream, ..Kind::Rows(rows).into() }, self.ping());
        let is_paced = locked(&self.state).pieces.as_mut().map(|pieces| pieces.push_back((number, bytes))).is_some();
        self.outbox.window.enter(if is_paced { bytes } else { 0 });
        room.zip([piece, ping]).for_each(|(room, response)| room.send(Ok(response)));
    }

    /// Counts a message of the application's, and gives the latest ping that it has echoed.
    pub fn receive(&self, pong: u64) -> u64 {
        let State { pings, pieces } = &mut *locked(&self.state);
        pings.receive(pong).into_iter().for_each(|age| self.lease.echo(age));
        while let Some((_, bytes)) = pieces.as_mut().and_then(|it| it.pop_front_if(|(ping, _)| *ping <= pings.echoed)) {
            self.outbox.window.arrive(bytes);
        }
        pings.echoed
    }

    /// No more echoes will be read.
    pub fn stop_listening(&self) {
        let pieces = locked(&self.state).pieces.take();
        pieces.into_iter().flatten().for_each(|(_, bytes)| self.outbox.window.forget(bytes));
    }

    pub fn with_lease(&self, response: Response) -> Response {
        Response { lease: Some(self.lease.report(&locked(&self.state).pings)), stream: self.outbox.stream, ..response }
    }

    pub fn ping(&self) -> (u64, Response) {
        self.lease.note_ping(false);
        let pings = &mut locked(&self.state).pings;
        let (number, lease) = (pings.next_number(), self.lease.report(pings));
        let ping = Kind::Ping(Ping { number, lease_in_doubt: lease.good_ms == 0 });
        (number, Response { lease: Some(lease), stream: self.outbox.stream, ..ping.into() })
    }
}
