//! Logs a transaction's first grants while its start timestamp is still being fetched.
//!
//! Invariant: no commit lands on a transaction's rows at or below the timestamp it read them at.
//!
//! A rollback's floor usually sees to that. Here no log knows the timestamp, so each shard that grants
//! asks the oracle itself, and treats the answer as a read of its rows: it raises `max_read_ts`, and is
//! handed out only if it is under the [read ceiling](super::ceiling). The coordinator starts at the lowest
//! answer, which all the shards have covered.

use super::Result;
use super::leader::Leader;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// If a timestamp has been awaited for this long, the oracle may be away, and rows are not tied up for it.
const ORACLE_PATIENCE_MICROS: u64 = 100_000;

#[derive(Default)]
pub struct EarlyGrants {
    unstamped: FxHashMap<TxnId, Early>,
    /// The ticket that each waits for, and since when.
    order: VecDeque<(u64, u64, TxnId)>,
    /// Each waits for the entry of this number.
    stamped: VecDeque<(u64, ReplyTo, Granted)>,
    /// How many of this leader's entries have been applied.
    pub applied: u64,
}

struct Early {
    ticket: u64,
    entry: u64,
    /// The read ceiling once that entry is applied.
    ceiling: Timestamp,
    to: ReplyTo,
    request: Lock,
    granted: Granted,
}

impl Leader {
    /// Whether a grant may be logged now, ahead of its timestamp.
    pub fn may_grant_early(&self, cx: &Context) -> bool {
        let waited = self.early.order.front().map_or(0, |(_, since, _)| cx.micros - since);
        waited < ORACLE_PATIENCE_MICROS && self.ceiling.oracle_estimate(cx.micros).is_some()
    }

    /// Keeps the answer to a grant that has just been logged.
    pub fn answer_when_stamped(&mut self, cx: &Context, to: ReplyTo, request: Lock, granted: Granted) {
        self.renew_ceiling(cx);
        let (ticket, entry, ceiling) = (self.stamps.ask(), self.out.entries(), self.state.header.read_ceiling);
        self.out.count_granted(&granted);
        self.early.order.push_back((ticket, cx.micros, request.txn.id));
        self.early.unstamped.insert(request.txn.id, Early { ticket, entry, ceiling, to, request, granted });
    }

    pub fn stamp_early_grants(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        while let Some((_, _, txn)) = self.early.order.pop_front_if(|(awaited, ..)| *awaited <= ticket) {
            let std::collections::hash_map::Entry::Occupied(early) = self.early.unstamped.entry(txn) else { continue };
            if early.get().ticket > ticket {
                continue;
            }
            let Early { entry, ceiling, to, request, granted, .. } = early.remove();
            if at <= ceiling {
                self.early.stamped.push_back((entry, to, Granted { fresh: at, ..granted }));
            } else {
                self.lock(cx, to, request, Some(at))?;
            }
        }
        Ok(())
    }

    /// The transaction's rows may change from now on, so a later timestamp says nothing of them.
    pub fn refuse_early_grant(&mut self, txn: TxnId, refusal: &Response) {
        if let Some(early) = self.early.unstamped.remove(&txn) {
            self.out.reply(early.to, refusal.clone());
        }
    }

    pub fn send_early_grants(&mut self) {
        let applied = self.early.applied;
        while let Some((_, to, granted)) = self.early.stamped.pop_front_if(|(entry, ..)| *entry <= applied) {
            self.out.reply_now(to, Response::Granted(granted));
        }
    }
}
