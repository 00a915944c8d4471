//! Gathers the calls of transactions, so that what they need can be [prefetched](leasehold_machine::prefetch) together.
//!
//! Invariant: inputs are served in the order of their arrival, and in the round in which they arrived.
//!
//! Any other input, and the flush that ends a round, first serves the calls that have been gathered.

use super::Leader;
use crate::Result;
use crate::actions::validate;
use crate::waits::{Call, Until};
use leasehold_machine::contract::{Context, ReplyTo};
use leasehold_machine::prefetch::{BATCH, prefetch};
use leasehold_machine::rows::verdict_key;
use leasehold_proto::*;

impl Leader {
    pub fn request(&mut self, cx: &Context, from: ReplyTo, request: Request, layout: Layout) -> Result {
        let (request, restores) = match request {
            Request::Restoring(lookup) => ((*lookup.0).into(), true),
            request => (request, false),
        };
        let txn = txn_of(&request);
        prefetch_lists(&request);
        self.intake.push((Call { restores, ..Call::new(from, request, layout, cx.micros) }, cx.shed));
        if txn.is_some() && self.intake.len() < BATCH { Ok(()) } else { self.serve_intake(cx) }
    }

    pub fn serve_intake(&mut self, cx: &Context) -> Result {
        if self.intake.is_empty() {
            return Ok(());
        }
        let mut calls = std::mem::take(&mut self.intake);
        self.prefetch(calls.iter().map(|(call, _)| &call.request));
        for &mut (ref mut call, shed) in &mut calls {
            let cx = &Context { shed, ..*cx };
            self.receive(cx, call)?;
            self.settle(cx)?;
        }
        calls.clear();
        self.intake = calls;
        Ok(())
    }

    fn prefetch<'a>(&self, requests: impl Iterator<Item = &'a Request> + Clone) {
        // Another thread may have decoded them.
        for request in requests.clone() {
            let (locks, writes) = rows_of(request);
            locks.iter().take(BATCH).for_each(|(key, _)| prefetch(&key[..]));
            writes.iter().take(BATCH).for_each(prefetch_write);
            if let Request::Commit(commit) = request {
                commit.carried.iter().flat_map(|(_, writes)| writes).take(BATCH).for_each(prefetch_write);
            }
        }
        self.state.table.prefetch(requests.clone().filter_map(txn_of));
        for request in requests {
            let (locks, writes) = rows_of(request);
            let row = |key: &[u8]| {
                self.state.table.prefetch_key(key);
                self.overlay.prefetch(key);
            };
            locks.iter().take(BATCH).for_each(|(key, _)| row(key));
            writes.iter().take(BATCH).for_each(|write| row(&write.key));
            if let Request::Lock(Lock { txn, open: Some(_), .. }) | Request::Commit(Commit { txn, .. }) = request {
                self.overlay.prefetch(&verdict_key(txn.id));
            }
        }
    }

    /// For the next batch of the calls that have been woken. Most are first locks, whose timestamp has come.
    pub(super) fn prefetch_woken(&self) {
        let calls = self.parked.woken().take(BATCH);
        for call in calls.clone() {
            if let Some(Until::StartTimestamp { granted, .. }) = &call.waited {
                prefetch(&granted.rows[..]);
            }
        }
        let requests = calls.map(|call| &call.request);
        requests.clone().for_each(prefetch_lists);
        self.state.table.prefetch(requests.filter_map(txn_of));
    }
}

fn prefetch_lists(request: &Request) {
    let (locks, writes) = rows_of(request);
    prefetch(locks);
    prefetch(writes);
    if let Request::Commit(commit) = request {
        prefetch(&commit.carried[..]);
    }
}

fn prefetch_write(write: &Mutation) {
    prefetch(&write.key[..]);
    write.value.as_deref().into_iter().for_each(prefetch);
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
