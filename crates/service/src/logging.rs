//! The operator's log, on standard error.
//!
//! Invariant: logging never makes the loop wait, and nobody outside can make the log grow fast.

use std::sync::Mutex;
use std::time::{Duration, Instant};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

const LINES_PER_SEC: u32 = 20;

/// Sends `tracing` to standard error through a thread of its own. Dropping the guard writes the last lines.
pub fn start() -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(4096).finish(std::io::stderr());
    let _ = tracing_subscriber::fmt().with_writer(writer).with_target(false).with_ansi(false).try_init();
    guard
}

/// Logs a limited number of lines a second from one place. A line says how many were left out before it.
#[macro_export]
macro_rules! limited {
    ($level:ident, $($line:tt)+) => {{
        static LIMIT: $crate::logging::RateLimit = $crate::logging::RateLimit::new();
        if let Some(left_out) = LIMIT.admit(std::time::Instant::now()) {
            tracing::$level!(left_out = Some(left_out).filter(|&count| count > 0), $($line)+);
        }
    }};
}

/// Admits a few log lines a second.
#[derive(Default)]
pub struct RateLimit(Mutex<Window>);

#[derive(Default)]
struct Window {
    start: Option<Instant>,
    lines: u32,
    left_out: u64,
}

impl RateLimit {
    pub const fn new() -> RateLimit {
        RateLimit(Mutex::new(Window { start: None, lines: 0, left_out: 0 }))
    }

    /// If a line may be written: how many were left out since the last.
    pub fn admit(&self, now: Instant) -> Option<u64> {
        let mut window = self.0.lock().expect("nothing panics under this lock");
        if window.start.is_none_or(|start| now - start >= Duration::from_secs(1)) {
            (window.start, window.lines) = (Some(now), 0);
        }
        if window.lines == LINES_PER_SEC {
            window.left_out += 1;
            return None;
        }
        window.lines += 1;
        Some(std::mem::take(&mut window.left_out))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_is_cut_short_and_counted() {
        let (limit, now) = (RateLimit::new(), Instant::now());
        assert_eq!((0..5_000).filter_map(|_| limit.admit(now)).count(), 20);
        assert_eq!(limit.admit(now + Duration::from_secs(1)), Some(4_980));
    }
}
