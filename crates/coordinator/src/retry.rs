//! When work runs again, for the Rust client, the gateway and the simulator alike.
//!
//! Invariant: work runs again only once its last attempt's primary has said that it never commits, and was not ended on purpose.
//!
//! A *run* is one piece of work, and each transaction that tries it is an *attempt*. All carry the run's
//! [`Nonce`](leasehold_proto::Nonce), so that shards end an earlier attempt that is in a later one's way. After a failure:
//!
//! 1. [`Retry::after`] says whether to go on, and how long to pause.
//! 2. The next attempt begins with the operations of [`Retry::opening`], and passes each result to [`Retry::judge`].
//! 3. If one fails, that is this attempt's failure, and the token to settle is still the earlier one. Otherwise the work runs.
//!
//! On a hot row every attempt would conflict. So the opening *prelocks* the keys that conflicts have named: it waits in line for
//! them, and the work sees nothing of that. The work may want other rows this time, so a prelock is [weak](Strength::Weak) at
//! first, and one that is refused fails nothing. It is firm once the work has lost the same row twice.

use crate::{Answer, Error, MS, Micros, Op, Outcome, Strength, Token};
use leasehold_proto::Key;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The longest pause doubles with each failure, from this.
const FIRST_PAUSE: Micros = 4 * MS;
const DOUBLINGS: u32 = 8;
/// The contested keys are a hint, so only this many bytes of them travel.
const ENCODED_KEY_BYTES: usize = 256 << 10;

/// A client may repeat one refused attempt soon in each such time, and a second's worth at once.
const RETRY_PRICE: Micros = 20 * MS;
/// Past that, a run pauses for this long on average, and gives up so many of its attempts.
const LONG_PAUSE: Micros = 1_000 * MS;
const FORFEITED: u32 = 4;

/// Bounds how much a client's runs add to an overload. Without it each refused one comes back nine times within a second.
#[derive(Default)]
pub struct RetryBudget {
    paid_off_at: AtomicU64,
}

impl RetryBudget {
    /// As [`Retry::after`].
    pub fn after(&self, now: Micros, retry: &mut Retry, error: &Error, random: u64) -> Option<Micros> {
        let pause = retry.after(error, random)?;
        let spend = |at: Micros| Some(at.max(now) + RETRY_PRICE).filter(|&at| at <= now + LONG_PAUSE);
        if !error.is_overloaded() || self.paid_off_at.fetch_update(Relaxed, Relaxed, spend).is_ok() {
            return Some(pause);
        }
        retry.failures = retry.failures.saturating_add(FORFEITED);
        Some(LONG_PAUSE / 2 + random % LONG_PAUSE)
    }
}

/// What a run has learnt from its failures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retry {
    failures: u32,
    /// In order. A key that several conflicts have named is here twice.
    contested: Vec<Key>,
}

impl Retry {
    /// How many attempts `run` makes by default.
    pub const ATTEMPTS: u32 = 10;

    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn contested(&self) -> impl Iterator<Item = &Key> {
        self.prelocks().map(|(key, _)| key)
    }

    fn prelocks(&self) -> impl Iterator<Item = (&Key, Strength)> {
        let strength = |conflicts| if conflicts > 1 { Strength::Firm } else { Strength::Weak };
        self.contested.chunk_by(Key::eq).map(move |same| (&same[0], strength(same.len())))
    }

    /// Returns whether the next attempt will prelock more, or more firmly.
    fn contest(&mut self, keys: &[Key]) -> bool {
        let mut all = [&self.contested, keys].concat();
        all.sort();
        let all = Vec::from_iter(all.chunk_by(Key::eq).flat_map(|same| same.iter().take(2).cloned()));
        std::mem::replace(&mut self.contested, all).len() < self.contested.len()
    }

    /// Notes an attempt's failure. Gives the pause before the next, or `None` if there must be none.
    pub fn after(&mut self, error: &Error, random: u64) -> Option<Micros> {
        let longest = FIRST_PAUSE << self.failures.min(DOUBLINGS);
        self.failures = self.failures.saturating_add(1);
        match error {
            _ if !error.is_transient() => None,
            Error::Conflict { keys } if self.contest(keys) => Some(0),
            _ => Some(random % longest),
        }
    }

    /// `last` is the latest token that an attempt has had. That one can have failed for another reason before it heard of an
    /// abort, or of the end of its `max_hold`. And while it is open, it could be aborted beside the next.
    pub fn opening(&self, last: Option<Token>, wait: Micros) -> impl Iterator<Item = Op> + use<> {
        // The weak call takes the firm keys too, since two calls could deadlock.
        let prelock = |strength| {
            let keys = self.prelocks().filter(|it| strength == Strength::Weak || it.1 == strength);
            let keys = keys.map(|(key, _)| key.clone()).collect();
            self.prelocks().any(|it| it.1 == strength).then_some(Op::Prelock { keys, strength, wait })
        };
        [last.map(Op::Settle), prelock(Strength::Weak), prelock(Strength::Firm)].into_iter().flatten()
    }

    pub fn judge(result: Result<Answer, Error>) -> Result<(), Error> {
        match result {
            Ok(Answer::Outcome(Outcome::Committed(at))) => Err(Error::Committed { at }),
            Ok(Answer::Outcome(Outcome::RolledBack(reason))) if !Error::RolledBack(reason).is_transient() => {
                Err(Error::RolledBack(reason))
            }
            Ok(Answer::Outcome(Outcome::Undecided)) | Err(Error::Unknown { .. }) => {
                Err(Error::Unavailable("the last attempt's primary has not said how it ended".into()))
            }
            // Only a prelock is refused like this. The work will be too, if it still wants the row.
            Err(Error::Locked { .. } | Error::LockTimeout { .. } | Error::Unexpected { .. } | Error::Deadlock) => {
                Ok(())
            }
            Err(Error::Damaged { .. } | Error::DiskFull { .. }) => Ok(()),
            other => other.map(drop),
        }
    }

    /// For an application to bring to another gateway.
    pub fn encode(&self, run: Option<u64>) -> Vec<u8> {
        let mut bytes = 0;
        let fits = |key: &&Key| {
            bytes += key.len() + 2;
            bytes <= ENCODED_KEY_BYTES
        };
        let contested = self.contested.iter().take_while(fits).cloned().collect();
        leasehold_proto::format::encode(&(Retry { contested, ..*self }, run))
    }

    /// No bytes stand for a run that has learnt nothing. So does another run's state, which comes with the error of a
    /// transaction that the work has opened.
    pub fn decode(bytes: &[u8], run: Option<u64>) -> Result<Retry, Error> {
        if bytes.is_empty() {
            return Ok(Retry::default());
        }
        let state = (bytes.len() <= 2 * ENCODED_KEY_BYTES).then(|| leasehold_proto::format::decode(bytes).ok());
        let state = state.flatten().filter(|(retry, _): &(Retry, Option<u64>)| retry.contested.is_sorted());
        let (retry, of) = state.ok_or_else(|| Error::Invalid("that is not the state of an error's retry".into()))?;
        Ok(if of == run { retry } else { Retry::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{AbortReason, Timestamp};

    #[test]
    fn pauses_grow_up_to_a_second_and_only_a_conflict_needs_none() {
        let mut retry = Retry::default();
        assert_eq!(retry.after(&Error::Conflict { keys: vec!["seat".into()] }, u64::MAX), Some(0));
        let longest = |retry: &Retry| (0..2_000).filter_map(|n| retry.clone().after(&Error::Deadlock, n * MS)).max();
        assert_eq!(longest(&retry), Some(7 * MS));
        (0..100).for_each(|_| _ = retry.after(&leasehold_proto::Overload::Limit.into(), 0));
        assert_eq!(longest(&retry), Some(1_023 * MS));
        assert_eq!(retry.after(&Error::RolledBack(AbortReason::Aborted), 0), None);
    }

    #[test]
    fn a_prelock_is_weak_after_one_conflict_and_firm_after_two_and_a_third_brings_a_pause() {
        let mut retry = Retry::default();
        let mut lose = |keys: &[&'static str]| {
            let pause = retry.after(&Error::Conflict { keys: keys.iter().map(|&key| key.into()).collect() }, 1);
            (pause, Vec::from_iter(retry.prelocks().map(|(_, strength)| strength)))
        };
        assert_eq!(lose(&["seat"]), (Some(0), vec![Strength::Weak]));
        assert_eq!(lose(&["order", "seat"]), (Some(0), vec![Strength::Weak, Strength::Firm]));
        assert_eq!(lose(&["seat"]), (Some(1), vec![Strength::Weak, Strength::Firm]));
    }

    #[test]
    fn a_crowd_that_is_refused_tries_twice_and_a_single_run_ten_times() {
        let budget = RetryBudget::default();
        let attempts = |now, error| {
            let mut retry = Retry::default();
            (1..).find(|_| budget.after(now, &mut retry, &error, 7).is_none() || retry.failures() >= Retry::ATTEMPTS)
        };
        assert!(
            (2_000..2_100).contains(
                &(0..1_000).filter_map(|_| attempts(0, leasehold_proto::Overload::Limit.into())).sum::<u32>()
            )
        );
        assert_eq!(
            [attempts(0, Error::Deadlock), attempts(LONG_PAUSE, leasehold_proto::Overload::Limit.into())],
            [Some(10); 2]
        );
    }

    #[test]
    fn only_a_rollback_that_nobody_meant_lets_the_work_run_again() {
        let judge = |outcome| Retry::judge(Ok(Answer::Outcome(outcome))).map_err(|it| (it.kind(), it.is_transient()));
        assert_eq!(judge(Outcome::RolledBack(AbortReason::Expired)), Ok(()));
        assert_eq!(judge(Outcome::RolledBack(AbortReason::Aborted)), Err(("rolled_back", false)));
        assert_eq!(judge(Outcome::RolledBack(AbortReason::MaxHold)), Err(("expired", false)));
        assert_eq!(judge(Outcome::Committed(Timestamp(7))), Err(("committed", false)));
        assert_eq!(judge(Outcome::Undecided), Err(("unavailable", true)));
    }

    #[test]
    fn a_state_travels_with_as_many_keys_as_fit() {
        let mut retry = Retry::default();
        retry.after(&Error::Conflict { keys: vec!["seat".into()] }, 0);
        assert_eq!(Retry::decode(&retry.encode(Some(7)), Some(7)), Ok(retry.clone()));
        assert_eq!(Retry::decode(&retry.encode(Some(7)), Some(8)), Ok(Retry::default()));
        retry.after(&Error::Conflict { keys: (0..100_000).map(|n| format!("ticket/{n}").into()).collect() }, 0);
        let travelled = Retry::decode(&retry.encode(None), None).unwrap();
        assert!((10_000..100_000).contains(&travelled.contested.len()) && travelled.failures == 2);
        assert!(matches!(Retry::decode(b"\x01\x05", None), Err(Error::Invalid(_))));
    }
}
