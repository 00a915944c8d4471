//! Logs a first grant while its start timestamp is still being fetched.
//!
//! Invariant: no commit lands on a transaction's rows at or below the timestamp it read them at.
//!
//! The rollback verdict usually sees to that, by carrying a floor that the log knows. Here the log
//! cannot know the timestamp, and a leader that has been deposed may yet hand it out. So the record
//! holds a *ceiling* a little ahead of the oracle, a timestamp is handed out this way only if it is
//! under the ceiling, and a successor that expires the transaction takes the ceiling as the floor. A
//! ceiling is the last step of its tick. Nothing can commit directly above that, so a shard whose `max_read_ts`
//! it becomes waits for the oracle to pass it. Clocks only decide how often the quick way works.

use super::Result;
use super::leader::Leader;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;
use std::collections::VecDeque;

/// How far ahead of the oracle a ceiling is. Well under the shortest lease, so that it has been passed
/// by the time it is needed.
const HEADROOM_MICROS: u64 = 250_000;

/// If a timestamp has been awaited for this long, the oracle may be away, and rows are not tied up for it.
const ORACLE_PATIENCE_MICROS: u64 = 100_000;

/// Stamps come every few seconds. The oracle does not count the time that it is away, so a ceiling
/// worked out from an older stamp could be ahead of it by a whole outage.
const STAMP_AGE_MICROS: u64 = 3_000_000;

#[derive(Default)]
pub struct EarlyGrants {
    unstamped: VecDeque<Early>,
    /// Each waits for the entry of this number.
    stamped: VecDeque<(u64, ReplyTo, Granted)>,
    /// How many of this leader's entries have been applied.
    pub applied: u64,
}

struct Early {
    ticket: u64,
    entry: u64,
    since_micros: u64,
    ceiling: Timestamp,
    to: ReplyTo,
    request: Lock,
    granted: Granted,
}

impl Leader {
    /// The ceiling for a grant made now, if one can be made ahead of its timestamp.
    pub fn ceiling(&self, cx: &Context) -> Option<Timestamp> {
        let (stamp, at) = self.stamps.last.filter(|(_, at)| cx.micros - at < STAMP_AGE_MICROS)?;
        let waited = self.early.unstamped.front().map_or(0, |early| cx.micros - early.since_micros);
        let next_tick = Timestamp::from_tick(stamp.tick() + (cx.micros - at) + HEADROOM_MICROS);
        (waited < ORACLE_PATIENCE_MICROS).then_some(Timestamp(next_tick.0 - 1))
    }

    /// Keeps the answer to a grant that has just been logged.
    pub fn answer_when_stamped(&mut self, cx: &Context, to: ReplyTo, request: Lock, granted: Granted) {
        let (ticket, entry) = (self.stamps.ask(), self.out.entries());
        self.out.count_granted(&granted);
        // Whatever this leader hands out is under its `max_read_ts`. Only a successor needs the ceiling.
        let record = self.tip.txns.get_mut(&request.txn.id).and_then(|holder| holder.record.as_mut());
        let ceiling = record.map_or(Timestamp::NONE, |record| std::mem::take(&mut record.ceiling));
        self.early.unstamped.push_back(Early { ticket, entry, since_micros: cx.micros, ceiling, to, request, granted });
    }

    pub fn stamp_early_grants(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        while let Some(mut early) = self.early.unstamped.pop_front_if(|early| early.ticket <= ticket) {
            let record = self.tip.txns.get_mut(&early.request.txn.id).and_then(|holder| holder.record.as_mut());
            match record.filter(|_| at <= early.ceiling) {
                Some(record) => {
                    record.start_ts = at;
                    early.granted.start_ts = early.granted.start_ts.max(at);
                    self.early.stamped.push_back((early.entry, early.to, early.granted));
                }
                None => self.lock(cx, early.to, early.request, Some(at))?,
            }
        }
        Ok(())
    }

    pub fn send_early_grants(&mut self) {
        let applied = self.early.applied;
        while let Some((_, to, granted)) = self.early.stamped.pop_front_if(|(entry, ..)| *entry <= applied) {
            self.out.reply_now(to, Response::Granted(granted));
        }
    }
}
