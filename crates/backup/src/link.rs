//! Lets large transfers take turns on a slow link.
//!
//! A request has 30 s in all. Side by side, transfers that need longer together would all time out, and so would their repeats.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::Mutex;
use tokio::time::Instant;

const LARGE_BYTES: u64 = 1 << 20;
/// At this rate all that a process sends at once takes half of a request's time.
const FAST_BYTES_PER_SEC: f64 = 18e6;

#[derive(Default)]
pub struct Link {
    is_slow: AtomicBool,
    turn: Mutex<()>,
}

impl Link {
    /// From now on transfers go one at a time, until one is fast.
    pub fn note_timeout(&self) {
        self.is_slow.store(true, Relaxed);
    }

    pub async fn carry<T, E>(&self, bytes: u64, transfer: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let turn = if bytes < LARGE_BYTES { None } else { Some(self.turn.lock().await) };
        let Some(_turn) = turn.filter(|_| self.is_slow.load(Relaxed)) else { return transfer.await };
        let (began, answer) = (Instant::now(), transfer.await?);
        self.is_slow.store(began.elapsed().as_secs_f64() * FAST_BYTES_PER_SEC > bytes as f64, Relaxed);
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use std::cell::Cell;
    use std::time::Duration;
    use tokio::time::{sleep, timeout};

    /// Sends eight segments, and says how many shared the link when the last one ended.
    async fn send(link: &Link, bytes_per_sec: u64) -> u64 {
        let (sharing, at_the_end) = (&Cell::new(0), &Cell::new(0));
        let transfer = async || {
            let mut sent = 0;
            while sent < 32 << 20 {
                tokio::task::yield_now().await;
                at_the_end.set(sharing.get());
                sent += bytes_per_sec / 10 / sharing.get();
                sleep(Duration::from_millis(100)).await;
            }
        };
        let request = async || {
            sharing.update(|it| it + 1);
            let outcome = timeout(Duration::from_secs(30), transfer()).await;
            sharing.update(|it| it - 1);
            outcome.map_err(|_| link.note_timeout())
        };
        let all = join_all((0..8).map(async |_| while link.carry(32 << 20, request()).await.is_err() {}));
        timeout(Duration::from_secs(120), all).await.unwrap();
        at_the_end.get()
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_that_time_out_together_take_turns_until_the_link_is_fast_again() {
        let link = Link::default();
        assert_eq!(send(&link, 4_000_000).await, 1);
        assert!(send(&link, 100_000_000).await > 1);
    }
}
