//! Gives back locks whose rows the application never saw.
//!
//! Invariant: a release clears only what requests with lower sequence numbers were granted, and no intent.

use super::Result;
use super::effect::Change;
use super::leader::Leader;
use super::table::TXN_BYTES;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;

impl Leader {
    pub fn release(&mut self, cx: &Context, from: ReplyTo, Release { txn, seq, keys, shares }: Release) -> Result {
        if self.queues.waiter(txn.id).is_some_and(|waiter| waiter.request.seq < seq) {
            self.queues.leave(txn.id);
        }
        if txn.primary != self.id && self.state.table.get(txn.id).is_none() {
            // Even with nothing to release, the number must be kept to turn a late lock request away.
            if !self.has_room(txn.id, 0, TXN_BYTES, false) {
                // It is sent again.
                return Ok(());
            }
            self.enter(txn, cx.now);
        }
        if self.state.table.get(txn.id).is_some() {
            let mut numbers = Vec::new();
            for key in &keys {
                if let Some(own) = self.held_by(txn.id, key).filter(|own| own.lock.seq < seq && !own.lock.has_intent())
                {
                    numbers.push(own.number);
                    self.queues.released(key);
                }
            }
            self.change(txn.id, Change::Release { seq, numbers });
            self.release_shares(txn.id, seq, &shares);
        }
        self.answer(from, Response::Done)
    }
}
