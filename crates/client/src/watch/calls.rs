//! A reader's calls that are under way.
//!
//! Invariant: however many watches and shards there are, only a few hundred of a client's calls begin at once.
//!
//! Each call is a task of the application's runtime, where all other work waits in line behind it. In a gateway, that
//! includes the signs of life that keep leases.

use crate::Result;
use leasehold_coordinator::FeedCall;
use leasehold_proto::Reply;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinError, JoinSet};
use tokio::time::timeout;

const AT_ONCE: usize = 256;
/// Calls that take longer, as to a shard that is down, keep no others waiting.
const TURN: Duration = Duration::from_millis(50);
/// Unless that is most of a wide round. The nodes are then slow, and more rounds would only take their time from leases.
const LONGEST_TURN: Duration = Duration::from_secs(2);

pub(super) type Ended = Result<(FeedCall, Result<Reply>), JoinError>;

/// Where readers wait, in order, to begin their calls.
#[derive(Clone)]
pub(super) struct Line(Arc<Semaphore>);

impl Default for Line {
    fn default() -> Line {
        Line(Arc::new(Semaphore::new(AT_ONCE)))
    }
}

/// Dropping it cancels them.
pub(super) struct Calls {
    starters: JoinSet<()>,
    sender: mpsc::UnboundedSender<Ended>,
    ended: mpsc::UnboundedReceiver<Ended>,
    untaken: usize,
}

impl Default for Calls {
    fn default() -> Calls {
        let (sender, ended) = mpsc::unbounded_channel();
        Calls { starters: JoinSet::new(), sender, ended, untaken: 0 }
    }
}

impl Calls {
    /// They wait in line on `own`, the client's thread, since a runtime that stands still would keep its place.
    pub fn start<F>(&mut self, Line(line): &Line, own: &Handle, calls: Vec<F>)
    where
        F: Future<Output = (FeedCall, Result<Reply>)> + Send + 'static,
    {
        if calls.is_empty() {
            return;
        }
        while self.starters.try_join_next().is_some() {}
        self.untaken += calls.len();
        let (line, sender, application) = (line.clone(), self.sender.clone(), Handle::current());
        let start = async move {
            let (mut waiting, mut running) = (calls.into_iter(), JoinSet::new());
            let all = waiting.len();
            let places = line.acquire_many(all.min(AT_ONCE) as u32).await;
            while waiting.len() > 0 {
                for call in waiting.by_ref().take(AT_ONCE) {
                    running.spawn_on(call, &application);
                }
                _ = timeout(TURN, pass_on(&mut running, 0, &sender)).await;
            }
            if all >= AT_ONCE {
                _ = timeout(LONGEST_TURN, pass_on(&mut running, all / 2, &sender)).await;
            }
            drop(places);
            pass_on(&mut running, 0, &sender).await;
        };
        self.starters.spawn_on(start, own);
    }

    pub fn is_empty(&self) -> bool {
        self.untaken == 0
    }

    pub fn try_next(&mut self) -> Option<Ended> {
        self.ended.try_recv().ok().inspect(|_| self.untaken -= 1)
    }

    /// `None` if there are none.
    pub async fn next(&mut self) -> Option<Ended> {
        if self.is_empty() { None } else { self.ended.recv().await.inspect(|_| self.untaken -= 1) }
    }
}

/// Until only so many are `left`.
async fn pass_on(running: &mut JoinSet<(FeedCall, Result<Reply>)>, left: usize, to: &mpsc::UnboundedSender<Ended>) {
    while running.len() > left
        && let Some(ended) = running.join_next().await
    {
        _ = to.send(ended);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[tokio::test]
    async fn a_wide_round_that_is_not_answered_holds_the_next_back_but_not_for_ever() {
        let (line, own, began) = (Line::default(), Handle::current(), Instant::now());
        let [mut first, mut second] = [(); 2].map(|()| Calls::default());
        first.start(&line, &own, vec![std::future::pending(); AT_ONCE]);
        let refused =
            async { (FeedCall { shard: 0, round: 1 }, Err(crate::Error::from(leasehold_proto::Overload::Limit))) };
        second.start(&line, &own, vec![refused]);
        assert!(second.next().await.is_some());
        assert!(began.elapsed() >= LONGEST_TURN);
    }
}
