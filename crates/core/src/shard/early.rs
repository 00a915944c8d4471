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
    waiting: FxHashMap<TxnId, Early>,
    /// The ticket that each waits for, and since when.
    order: VecDeque<(u64, u64, TxnId)>,
}

struct Early {
    ticket: u64,
    entry: u64,
    to: ReplyTo,
    request: Lock,
    granted: Granted,
}

impl Leader {
    /// Whether a grant may be logged now, ahead of its timestamp.
    pub fn may_grant_early(&self, cx: &Context) -> bool {
        let waited = self.early.order.front().map_or(0, |(_, since, _)| cx.micros - since);
        waited < ORACLE_PATIENCE_MICROS && self.ceiling.oracle_estimate(cx).is_some()
    }

    /// Keeps the answer to a grant that has just been logged.
    pub fn answer_with_timestamp(&mut self, cx: &Context, to: ReplyTo, request: Lock, granted: Granted) {
        self.renew_ceiling(cx);
        let (ticket, entry) = (self.oracle.ask(), self.out.entries());
        self.out.count_granted(&granted);
        self.early.order.push_back((ticket, cx.micros, request.txn.id));
        self.early.waiting.insert(request.txn.id, Early { ticket, entry, to, request, granted });
    }

    pub fn answer_early_grants(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        while let Some((_, _, txn)) = self.early.order.pop_front_if(|(awaited, ..)| *awaited <= ticket) {
            let std::collections::hash_map::Entry::Occupied(early) = self.early.waiting.entry(txn) else { continue };
            if early.get().ticket > ticket {
                continue;
            }
            let Early { entry, to, request, granted, .. } = early.remove();
            match self.ceiling.entry_covering(at) {
                Some(ceiling) => {
                    self.out.reply_after(entry.max(ceiling), to, Response::Granted(Granted { fresh: at, ..granted }))
                }
                None => self.lock(cx, to, request, Some(at))?,
            }
        }
        Ok(())
    }

    /// The transaction's rows may change from now on, so a later timestamp says nothing of them.
    pub fn refuse_early_grant(&mut self, txn: TxnId, refusal: &Response) {
        if let Some(early) = self.early.waiting.remove(&txn) {
            self.out.reply(early.to, refusal.clone());
        }
    }
}
