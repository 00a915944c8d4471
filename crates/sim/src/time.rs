//! True time, the queue of things to come, and the clocks that processes see instead.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::fmt;

/// True time or a span of it, in microseconds. Only the simulator and its checks can read it.
pub type Micros = u64;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
pub const NEVER: Micros = Micros::MAX;

/// Prints true time in seconds.
pub struct At(pub Micros);

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06}", self.0 / SECOND, self.0 % SECOND)
    }
}

/// Events in order of time, and among equal times in order of scheduling.
pub struct Queue<E> {
    heap: BinaryHeap<Entry<E>>,
    scheduled: u64,
}

struct Entry<E> {
    order: (Micros, u64),
    event: E,
}

impl<E> Default for Queue<E> {
    fn default() -> Self {
        Queue { heap: BinaryHeap::new(), scheduled: 0 }
    }
}

impl<E> Queue<E> {
    pub fn push(&mut self, at: Micros, event: E) {
        self.scheduled += 1;
        self.heap.push(Entry { order: (at, self.scheduled), event });
    }

    pub fn next_at(&self) -> Micros {
        self.heap.peek().map_or(NEVER, |next| next.order.0)
    }

    /// The next event, unless it comes after `limit`.
    pub fn pop(&mut self, limit: Micros) -> Option<(Micros, E)> {
        self.heap.peek().filter(|next| next.order.0 <= limit)?;
        self.heap.pop().map(|entry| (entry.order.0, entry.event))
    }
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<E> Eq for Entry<E> {}

/// A process's monotonic clock: it has its own origin and speed, and may jump ahead or stand still.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    since: Micros,
    reading: u64,
    /// Microseconds that it shows for each true second.
    speed: u64,
}

impl Clock {
    pub fn new(now: Micros, reading: u64, speed: u64) -> Clock {
        Clock { since: now, reading, speed }
    }

    pub fn read(&self, now: Micros) -> u64 {
        self.reading + (now - self.since) * self.speed / SECOND
    }

    /// The first true time at which it shows `reading`.
    pub fn when(&self, reading: u64) -> Micros {
        let ahead = reading.saturating_sub(self.reading).checked_mul(SECOND);
        ahead.map_or(NEVER, |ahead| self.since + ahead.div_ceil(self.speed))
    }

    pub fn jump(&mut self, by: u64) {
        self.reading += by;
    }

    /// Forgets the time since `from`, as the clock of a suspended machine does.
    pub fn stand_still(&mut self, from: Micros, now: Micros) {
        *self = Clock::new(now, self.read(from.max(self.since)), self.speed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_fires_when_its_clock_shows_the_deadline_and_no_sooner() {
        for speed in [700_000, 999_501, SECOND, 1_500_000] {
            let clock = Clock::new(17, 5_000, speed);
            for deadline in 5_001..6_000 {
                let at = clock.when(deadline);
                assert!(clock.read(at) >= deadline && clock.read(at - 1) < deadline);
            }
        }
    }
}
