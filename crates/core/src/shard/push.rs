//! Pushes a writer's commit above a read that has met its intent or its vote on another shard.
//!
//! Invariant: a primary promises only what its `max_read_ts` and its log hold it to.
//!
//! A push aborts nobody, and writes no record for a transaction that has none: if that ever commits, it is above
//! `max_read_ts`. Nor can that one's votes be demoted, since its opening request may be on its way.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::leader::Leader;
use super::table::LockTable;
use crate::machine::{Context, GroupMessage, Output, Route, Undecided};
use leasehold_proto::*;
use std::collections::BTreeMap;

/// Those to send, by primary.
#[derive(Default)]
pub struct Pushes(BTreeMap<GroupId, Push>);

struct Push {
    /// Each with whether to demote its votes.
    txns: BTreeMap<TxnId, bool>,
    at: Timestamp,
    route: Route,
}

impl Pushes {
    pub fn add(&mut self, table: &LockTable, writer: Txn, at: Timestamp, route: Route, now: LeaseTime) {
        let Some(holder) = table.get(writer.id).filter(|holder| holder.awaits_verdict()) else { return };
        let push = self.0.entry(writer.primary).or_insert(Push { txns: BTreeMap::new(), at, route });
        push.txns.insert(writer.id, holder.deserves_demotion(now));
        push.at = push.at.max(at);
        push.route = push.route.max(route);
    }
}

impl Leader {
    pub fn send_pushes(&mut self) {
        while let Some((primary, Push { txns, at, route })) = self.pushes.0.pop_first() {
            let push = GroupMessage::PushMinCommit { from: self.id, txns: txns.into_iter().collect(), at, route };
            self.out.immediate.push(Output::Group(primary, route, push));
        }
    }

    /// As the primary.
    pub fn pushed(
        &mut self,
        cx: &Context,
        from: GroupId,
        txns: Vec<(TxnId, bool)>,
        at: Timestamp,
        route: Route,
    ) -> Result {
        self.raise_max_read_ts(at);
        let mut undecided = Vec::new();
        for (txn, demote) in txns {
            match self.check_txn_status(cx, txn)? {
                TxnStatus::Decided(verdict) => self.watches.tell(from, route, txn, verdict),
                TxnStatus::Open { .. } | TxnStatus::Overdue => {
                    if demote {
                        self.demote(txn);
                    }
                    let demoted = self.state.table.get(txn).is_some_and(|holder| holder.demoted);
                    undecided.push((txn, if demoted { Undecided::Demoted } else { Undecided::Open }));
                }
                TxnStatus::Unknown => undecided.push((txn, Undecided::NoRecord)),
            }
        }
        if !undecided.is_empty() {
            self.out.send(Output::Group(from, route, GroupMessage::CommitsAbove { txns: undecided, at }));
        }
        Ok(())
    }

    pub fn commits_above(&mut self, cx: &Context, txns: Vec<(TxnId, Undecided)>, at: Timestamp) -> Result {
        for (txn, status) in txns {
            if let Some(holder) = self.state.table.get_mut(txn) {
                holder.commits_above = holder.commits_above.max(at);
                holder.demoted |= status == Undecided::Demoted;
                if status == Undecided::NoRecord {
                    self.confirm_before_reading();
                }
                self.raise_floors(txn, at);
            }
            self.wake_readers(cx, txn)?;
        }
        Ok(())
    }
}
