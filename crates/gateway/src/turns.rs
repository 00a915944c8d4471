//! Shares a worker's thread between its work and the pings and echoes that keep leases.
//!
//! Invariant: however much work is ready, a ping or an echo waits for one [`SLICE`] of it, and the step that ends that.
//!
//! Each passes several tasks on its way, and would wait for all other tasks at every one. So calls, watches and handshakes
//! *take turns*. Once they have had a slice, they stand in line while the runtime goes round a few times without them.

use crate::locked;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use tokio::task::yield_now;

const SLICE: Duration = Duration::from_millis(10);
/// More than the tasks between a timer and a socket.
const FREE_ROUNDS: usize = 8;
const WOKEN_AT_ONCE: usize = 64;

#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    spent: Duration,
    /// By ticket, so one that is woken too late for a slice keeps its place.
    waiting: BTreeMap<u64, Waker>,
    tickets: u64,
    has_usher: bool,
}

impl Turns {
    /// It is borrowed, or its task would have room for it twice.
    pub async fn take<F: Future>(&self, mut work: Pin<&mut F>) -> F::Output {
        let mut ticket = None;
        poll_fn(|cx| {
            let mut line = locked(&self.0);
            if line.spent >= SLICE {
                line.tickets += 1;
                let ticket = *ticket.get_or_insert(line.tickets);
                line.waiting.insert(ticket, cx.waker().clone());
                return Poll::Pending;
            }
            ticket.take().and_then(|ticket| line.waiting.remove(&ticket));
            drop(line);
            let began = Instant::now();
            let poll = work.as_mut().poll(cx);
            let mut line = locked(&self.0);
            line.spent += began.elapsed();
            if line.spent >= SLICE && !std::mem::replace(&mut line.has_usher, true) {
                tokio::spawn(self.clone().usher());
            }
            poll
        })
        .await
    }

    /// Begins the next slices, until nobody waits.
    async fn usher(self) {
        loop {
            if locked(&self.0).spent >= SLICE {
                for _ in 0..FREE_ROUNDS {
                    yield_now().await;
                }
                locked(&self.0).spent = Duration::ZERO;
            }
            {
                let mut line = locked(&self.0);
                std::iter::from_fn(|| line.waiting.pop_first()).take(WOKEN_AT_ONCE).for_each(|(_, task)| task.wake());
                line.has_usher = !line.waiting.is_empty();
                if !line.has_usher {
                    return;
                }
            }
            yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::pin::pin;
    use tokio::task::JoinSet;

    #[tokio::test]
    async fn work_that_is_always_ready_or_is_cancelled_keeps_nobody_from_a_turn() {
        let (turns, mut tasks) = (Turns::default(), JoinSet::new());
        for steps in [usize::MAX].into_iter().chain([2; 3 * WOKEN_AT_ONCE]) {
            let turns = turns.clone();
            let work = async move {
                for _ in 0..steps {
                    std::thread::sleep(if steps == 2 { Duration::ZERO } else { SLICE });
                    yield_now().await;
                }
            };
            tasks.spawn(async move {
                let cancelled = pin!(std::future::pending());
                tokio::select! {
                    biased;
                    () = turns.take(cancelled) => {}
                    () = async {} => {}
                }
                turns.take(pin!(work)).await
            });
        }
        while tasks.len() > 1 {
            tasks.join_next().await.unwrap().unwrap();
        }
    }
}
