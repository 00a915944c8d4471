//! Who is in whose way.

use super::queues::WaitQueues;
use crate::shard::table::counters::Share;
use crate::shard::table::state::State;
use crate::shard::table::{Held, TxnState};
use leasehold_proto::*;

#[derive(Clone, Copy)]
pub struct Graph<'a> {
    pub state: &'a State,
    pub queues: &'a WaitQueues,
}

impl<'a> Graph<'a> {
    pub fn share(self, txn: TxnId, key: &[u8]) -> Option<Share> {
        self.state.counters.get(key)?.share(txn).copied()
    }

    /// Who keeps `txn` from the key, which is `held`: its holder or the waiter that it is kept for, and those who have
    /// shares in it. Shares go together, and one that has a share may change it whoever waits.
    pub fn blockers(
        self,
        txn: TxnId,
        key: &[u8],
        shares: bool,
        held: Option<Held>,
    ) -> impl Iterator<Item = TxnId> + use<'a> {
        let kin = self.state.holds.kin(txn);
        let has_share = || kin.into_iter().chain([txn]).any(|txn| self.share(txn, key).is_some());
        let kept_for = || self.queues.kept_for(key).filter(|_| !(shares && has_share()));
        let sharers = self.state.counters.get(key).filter(|_| !shares).into_iter().flat_map(|it| it.shares());
        let others =
            held.map(|held| held.holder.txn.id).or_else(kept_for).into_iter().chain(sharers.map(|(&it, _)| it));
        others.filter(move |&other| other != txn && Some(other) != kin)
    }

    pub fn blockers_at(self, txn: TxnId, (key, expect): &(Key, Expect)) -> impl Iterator<Item = TxnId> + use<'a> {
        self.blockers(txn, key, expect.share().is_some(), self.state.table.find(key))
    }

    /// The first who is in the way at each of the request's keys.
    pub fn obstacles(self, lock: &Lock) -> impl Iterator<Item = (&Key, TxnId)> {
        lock.keys.iter().filter_map(move |wanted| Some((&wanted.0, self.blockers_at(lock.txn.id, wanted).next()?)))
    }

    /// A key that a weak request may neither have nor wait for: a counter that is in use, or a hold's row.
    pub fn bars(self, lock: &Lock) -> Option<&Key> {
        let is_hold = |holder: &TxnState| holder.prepared.is_some() && holder.verdict.is_none();
        lock.is_weak().then_some(&lock.keys)?.iter().map(|(key, _)| key).find(|key| {
            self.state.counters.get(key).is_some()
                || self.queues.queue(key).is_some_and(|queue| queue.has_sharers())
                || self.state.table.find(key).is_some_and(|held| is_hold(held.holder))
        })
    }

    pub fn is_blocked(self, waiter: TxnId) -> bool {
        self.queues.waiter(waiter).is_some_and(|it| self.obstacles(&it.request).next().is_some())
    }

    /// Whether it may wait, and is the first to want a held row of this shard.
    pub fn would_be_next(self, shard: GroupId, lock: &Lock) -> bool {
        let may_wait = lock.txn.primary != shard || matches!(lock.wait, Wait::InLine { .. });
        may_wait && self.obstacles(lock).any(|(key, _)| self.queues.queue(key).is_none())
    }

    pub fn describe(self, blocker: TxnId) -> Box<Holder> {
        let holder = self.state.table.get(blocker);
        let waiter = || Some(self.queues.waiter(blocker)?.request.txn);
        let Txn { id, primary, .. } = holder.map(|it| it.txn).or_else(waiter).expect("somebody is in the way");
        Box::new(Holder { txn: id, primary, name: holder.and_then(|it| Some(it.record.as_ref()?.name())) })
    }
}
