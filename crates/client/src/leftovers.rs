//! What an attempt of `run` that was cut off may still have reserved.
//!
//! Invariant: no later attempt gets `Insufficient` for a counter that those reservations may have emptied.

use crate::{Error, Key};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Reservations come free within their lease and this.
const HANDOFF: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Leftovers {
    /// The counters, and when they are sure to be free.
    earlier: Option<(BTreeSet<Key>, Instant)>,
    /// Those that the present attempt may have reserved from.
    debited: BTreeSet<Key>,
}

impl Leftovers {
    pub fn debit(&mut self, key: &Key) {
        self.debited.insert(key.clone());
    }

    /// For the attempt after one that has failed by `cause`.
    pub fn after(mut self, cause: Option<&Error>, lease: Duration) -> Leftovers {
        // One that only gave up waiting was not cut off, and must not make the next wait longer.
        let cause = cause.filter(|&cause| *cause != Leftovers::in_doubt());
        if matches!(cause, Some(Error::Unavailable(_) | Error::RolledBack(_))) && !self.debited.is_empty() {
            self.debited.extend(self.earlier.into_iter().flat_map(|(keys, _)| keys));
            self.earlier = Some((self.debited, Instant::now() + lease + HANDOFF));
        }
        Leftovers { earlier: self.earlier, ..Leftovers::default() }
    }

    /// Whether they may have caused the error of a call that was made at that time.
    pub fn may_explain(&self, error: &Error, asked: Instant) -> bool {
        let (Error::Insufficient { key }, Some((keys, until))) = (error, &self.earlier) else { return false };
        asked <= *until && keys.contains(key)
    }

    /// False once it is too late to ask again.
    pub async fn wait(began: Instant, limit: Duration) -> bool {
        sleep(ASK_AGAIN.min(limit.saturating_sub(began.elapsed()))).await;
        began.elapsed() < limit
    }

    pub fn in_doubt() -> Error {
        Error::Unavailable("a counter is short, but perhaps by what an earlier attempt has reserved".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cut_makes_the_doubt_last_longer() {
        let (key, lease) = (Key::from_static(b"left"), Duration::from_secs(600));
        let after = |mut leftovers: Leftovers, cause, lease| {
            leftovers.debit(&key);
            leftovers.after(Some(&cause), lease)
        };
        let is_long = |leftovers: Leftovers| {
            leftovers.may_explain(&Error::Insufficient { key: key.clone() }, Instant::now() + lease / 2)
        };
        let cut = || Error::Unavailable("no answer".into());
        let first = || after(Leftovers::default(), cut(), Duration::ZERO);
        assert!(is_long(after(first(), cut(), lease)));
        assert!(!is_long(after(first(), Leftovers::in_doubt(), lease)));
        assert!(!is_long(after(first(), Error::Deadlock, lease)));
    }
}
