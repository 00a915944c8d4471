//! Serves the batches of questions and answers that callers [relay](crate::errands) between shards.
//!
//! Invariant: each transaction of a batch is an action of its own, and sees what those before it have done. A hold and its
//! resumer end together, and one batch may name both.

use super::Leader;
use crate::Result;
use crate::actions::{Outcome, resolve, verdict};
use crate::table::LOCK_BYTES;
use crate::waits::Call;
use leasehold_machine::contract::Context;
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::New;
use leasehold_proto::limits::MAX_CARRIED_BYTES;
use leasehold_proto::*;

impl Leader {
    pub(super) fn serve_batch(&mut self, cx: &Context, call: &Call) -> Result<Outcome> {
        match call.request {
            Request::Question { shard, number, ref txns, ref since } => {
                let fates = self.fates(cx, shard, txns, &since.0)?;
                let answer = Request::Answer(Box::new(CarriedAnswer { shard, primary: self.id, number, fates }));
                Ok(Response::Errand(Errand::new(self.id, shard, answer)).into())
            }
            Request::Answer(ref answer) => {
                self.questions.brought(cx.now, call.from.caller, answer);
                answer.fates.iter().for_each(|(txn, fate)| self.act(cx, |s, fx| resolve::brought(s, *txn, fate, fx)));
                Ok(Response::Done.into())
            }
            _ => unreachable!("no other request is a batch"),
        }
    }

    /// It leaves out verdicts that may be lost, and stops once it has many values. The shard asks again for the rest.
    fn fates(
        &mut self,
        cx: &Context,
        shard: GroupId,
        txns: &[TxnId],
        since: &[Option<Timestamp>],
    ) -> Result<Vec<(TxnId, Fate)>> {
        let (mut fates, mut bytes) = (Vec::with_capacity(txns.len()), 0);
        for (index, &txn) in txns.iter().enumerate() {
            self.expire(cx, txn);
            let fate = match (self.act(cx, |s, fx| verdict::fate(s, txn, shard, fx)), since.get(index)) {
                (Err(StoreError::Hole { .. }), Some(&Some(since))) if self.bar(cx, txn, since) => {
                    Ok(Some(Fate::NoneSince(New(since))))
                }
                (fate, _) => fate,
            };
            let Some(fate) = self.unless_damaged(fate)?.flatten() else { continue };
            bytes += fate.values().iter().map(|write| write.bytes() + LOCK_BYTES).sum::<usize>();
            fates.push((txn, fate));
            if bytes >= MAX_CARRIED_BYTES {
                break;
            }
        }
        Ok(fates)
    }
}
