//! Gathers the calls of transactions, so that what they need can be [prefetched](crate::shard::prefetch) together.
//!
//! Invariant: inputs are served in the order of their arrival, and in the round in which they arrived.
//!
//! Any other input, and the flush that ends a round, first serves the calls that have been gathered.

use super::Leader;
use crate::machine::{Context, ReplyTo};
use crate::shard::Result;
use crate::shard::actions::validate;
use crate::shard::prefetch::BATCH;
use crate::shard::waits::Call;
use leasehold_proto::*;

impl Leader {
    pub fn request(&mut self, cx: &Context, from: ReplyTo, request: Request, layout: Layout) -> Result {
        let txn = txn_of(&request);
        self.intake.push((Box::new(Call::new(from, request, layout, cx.micros)), cx.shed));
        if txn.is_some() && self.intake.len() < BATCH { Ok(()) } else { self.serve_intake(cx) }
    }

    pub fn serve_intake(&mut self, cx: &Context) -> Result {
        let (mut calls, table) = (std::mem::take(&mut self.intake), &self.state.table);
        if !calls.is_empty() {
            for (locks, writes) in calls.iter().map(|(call, _)| rows_of(&call.request)) {
                locks.iter().take(BATCH).for_each(|(key, _)| table.prefetch_key(key));
                writes.iter().take(BATCH).for_each(|write| table.prefetch_key(&write.key));
            }
            table.prefetch(calls.iter().filter_map(|(call, _)| txn_of(&call.request)));
        }
        for (call, shed) in calls.drain(..) {
            let cx = &Context { shed, ..*cx };
            self.receive(cx, call)?;
            self.settle(cx)?;
        }
        self.intake = calls;
        Ok(())
    }
}

fn txn_of(request: &Request) -> Option<TxnId> {
    match *request {
        Request::Resolve { txn, .. } | Request::Rollback { txn, .. } => Some(txn),
        _ => validate::txn_of(request).map(|txn| txn.id),
    }
}

fn rows_of(request: &Request) -> (&[(Key, Expect)], &[Mutation]) {
    if let Request::Resolve { carried: Some(values), .. } = request {
        (&[], values)
    } else {
        validate::rows_of(request)
    }
}
