//! Who is in whose way.

use super::queues::WaitQueues;
use crate::table::counters::Share;
use crate::table::state::State;
use crate::table::{Held, TxnState};
use leasehold_proto::*;

#[derive(Clone, Copy)]
pub struct Graph<'a> {
    pub state: &'a State,
    pub queues: &'a WaitQueues,
}

#[derive(Clone, Copy, PartialEq)]
enum Want {
    Row,
    Share,
    Prelock,
}

impl<'a> Graph<'a> {
    pub fn share(self, txn: TxnId, key: &[u8]) -> Option<Share> {
        self.state.counters.get(key)?.share(txn).copied()
    }

    /// Who keeps `txn` from the key, which is `held`: its holder or the one that it is kept for, and those who have
    /// shares in it. Shares go together, and one that has a share may change it whoever waits.
    pub fn blockers(
        self,
        txn: TxnId,
        key: &[u8],
        shares: bool,
        held: Option<Held>,
    ) -> impl Iterator<Item = TxnId> + use<'a> {
        self.blockers_of(txn, key, if shares { Want::Share } else { Want::Row }, held)
    }

    /// The same for a key of a lock request.
    pub fn blockers_with(
        self,
        txn: TxnId,
        (key, expect): &(Key, Expect),
        held: Option<Held>,
    ) -> impl Iterator<Item = TxnId> + use<'a> {
        let want = match expect {
            Expect::Weak(_) => Want::Prelock,
            _ => expect.share().map_or(Want::Row, |_| Want::Share),
        };
        self.blockers_of(txn, key, want, held)
    }

    pub fn blockers_at(self, txn: TxnId, wanted: &(Key, Expect)) -> impl Iterator<Item = TxnId> + use<'a> {
        self.blockers_with(txn, wanted, self.state.table.find(&wanted.0))
    }

    fn blockers_of(
        self,
        txn: TxnId,
        key: &[u8],
        want: Want,
        held: Option<Held>,
    ) -> impl Iterator<Item = TxnId> + use<'a> {
        let (kin, prelocker) = (self.state.holds.kin(txn), self.queues.prelocks().get(key).map(|it| it.txn));
        let has_share = || kin.into_iter().chain([txn]).any(|txn| self.share(txn, key).is_some());
        let kept_for = || match want {
            Want::Share => self.queues.kept_from_sharers(key).filter(|_| prelocker != Some(txn) && !has_share()),
            Want::Row | Want::Prelock => prelocker.or_else(|| self.queues.kept_for(key)),
        };
        let sharers = self.state.counters.get(key).filter(|_| want == Want::Row).into_iter().flat_map(|it| it.shares());
        let others =
            held.map(|held| held.holder.txn.id).or_else(kept_for).into_iter().chain(sharers.map(|(&it, _)| it));
        others.filter(move |&other| other != txn && Some(other) != kin)
    }

    /// The first who is in the way at each of the request's keys.
    pub fn obstacles(self, lock: &Lock) -> impl Iterator<Item = (&Key, TxnId)> {
        lock.keys.iter().filter_map(move |wanted| Some((&wanted.0, self.blockers_at(lock.txn.id, wanted).next()?)))
    }

    /// A key for which a weak request would wait as long as a hold lasts.
    pub fn bars(self, lock: &Lock) -> Option<&Key> {
        lock.is_weak().then_some(&lock.keys)?.iter().map(|(key, _)| key).find(|key| self.awaits_hold(key))
    }

    /// A hold has the row, or a share that somebody is waiting out.
    pub fn awaits_hold(self, key: &[u8]) -> bool {
        let is_hold = |holder: &TxnState| holder.prepared.is_some() && holder.verdict.is_none();
        let wanted = self.state.counters.get(key).filter(|_| self.queues.queue(key).is_some_and(|it| it.has_lockers()));
        self.state.table.find(key).is_some_and(|held| is_hold(held.holder))
            || wanted.is_some_and(|it| it.shares().filter_map(|(&txn, _)| self.state.table.get(txn)).any(is_hold))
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
