//! Bounds the rows that are on their way to an application, so that a ping never waits long behind them.
//!
//! Invariant: a gRPC stream has two pieces of rows on their way, or twice as many as have arrived in the last [`RECENT`].
//!
//! Proxies and gRPC's libraries buffer megabytes, which take seconds on a narrow link or in a busy process. Their own flow
//! control cannot tell, so each piece goes in front of a ping, whose echo says that it has arrived.

use crate::locked;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// One row can take a piece past this, unless its application takes split values.
pub const PIECE_BYTES: usize = 64 << 10;
/// Half the time between the pings of the shortest lease.
const RECENT: Duration = Duration::from_millis(200);
/// A busy event loop confirms all of a round's pieces at once. Twice this many are what Node reads in a round.
const MOST_COUNTED: usize = 16;

/// Shared by the transactions of one gRPC stream.
#[derive(Default)]
pub struct Window {
    line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    on_their_way: usize,
    sent_at: Option<Instant>,
    /// When the latest pieces arrived, and their sizes.
    arrivals: VecDeque<(Instant, usize)>,
}

impl State {
    fn has_room(&self) -> bool {
        let recent = self.arrivals.iter().filter(|(at, _)| at.elapsed() < RECENT).map(|(_, bytes)| bytes);
        self.on_their_way < 2 * recent.sum::<usize>().max(PIECE_BYTES)
    }
}

impl Window {
    /// Waits its turn. Call [`Window::enter`] before the result is dropped.
    pub async fn room(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let turn = self.line.lock().await;
        while !locked(&self.state).has_room() {
            self.freed.notified().await;
        }
        turn
    }

    pub fn enter(&self, bytes: usize) {
        let mut state = locked(&self.state);
        (state.on_their_way, state.sent_at) = (state.on_their_way + bytes, Some(Instant::now()));
    }

    pub fn has_stood_for(&self, time: Duration) -> bool {
        locked(&self.state).sent_at.is_some_and(|at| at.elapsed() >= time)
    }

    pub fn arrive(&self, bytes: usize) {
        let mut state = locked(&self.state);
        state.arrivals.truncate(MOST_COUNTED - 1);
        // That one large row has arrived does not show that two would in time.
        state.arrivals.push_front((Instant::now(), bytes.min(PIECE_BYTES)));
        drop(state);
        self.forget(bytes);
    }

    /// For a piece of which no word will come.
    pub fn forget(&self, bytes: usize) {
        locked(&self.state).on_their_way -= bytes;
        self.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{sleep, timeout};

    /// How many pieces are on their way in the end, if up to `at_once` arrive after each `pause`.
    async fn settles_at(pause: Duration, at_once: usize) -> usize {
        let (window, mut pieces) = (Window::default(), 0);
        for _ in 0..100 {
            sleep(pause).await;
            for _ in 0..at_once.min(pieces) {
                window.arrive(PIECE_BYTES);
                pieces -= 1;
            }
            while let Ok(_turn) = timeout(Duration::ZERO, window.room()).await {
                window.enter(PIECE_BYTES);
                pieces += 1;
            }
        }
        pieces
    }

    #[tokio::test(start_paused = true)]
    async fn it_follows_what_the_application_takes_in() {
        assert_eq!(settles_at(Duration::from_millis(500), 1).await, 2, "a narrow link");
        assert_eq!(settles_at(Duration::from_millis(60), 1).await, 8, "a wider one");
        assert_eq!(settles_at(Duration::from_secs(1), usize::MAX).await, 32, "a busy event loop");
    }
}
