//! Brings verdicts from primaries to the shards that hold their locks.
//!
//! Invariant: whatever another primary's transaction has here is watched within a lease of its request.
//!
//! The coordinator usually brings the verdict itself, so a watch starts only when a transaction has
//! been in somebody's way for a moment, or has been here for a whole lease. There is one watch for
//! each such transaction however many wait for it, and one message for each pair of shards.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::leader::Leader;
use super::sweep::Sweep;
use super::table::{LOCK_BYTES, Slot};
use crate::machine::{Context, GroupMessage, Output, Route};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// How long a transaction may be in somebody's way before it is watched.
const PATIENCE_MS: u64 = 50;
/// A sweep walks every transaction of the shard, so there is none before a lease may end, and then this often at most.
const SWEEP_MS: u64 = 500;
/// Once a lease may have run out its watch is sent again this often, whether or not anybody waits: to
/// every replica, in case the link between the two leaders is down.
const REPEAT_MS: u64 = 500;
/// A peer refuses a frame that holds too many items, and would refuse every repeat of it too.
const TXNS_IN_MESSAGE: usize = 20_000;

#[derive(Default)]
pub struct Watches {
    /// Transactions that were in somebody's way, and when to look at them again.
    suspects: VecDeque<(LeaseTime, TxnId)>,
    watching: FxHashMap<TxnId, Watch>,
    pub sweep: Sweep,
    last_sweep: LeaseTime,
    next_sweep: LeaseTime,
    next_repeat: LeaseTime,
    /// As a primary: who waits for each verdict, and the verdicts to send.
    watchers: FxHashMap<TxnId, Vec<(GroupId, Route)>>,
    verdicts: BTreeMap<GroupId, (Route, Vec<(TxnId, Verdict)>)>,
}

#[derive(Clone, Copy)]
struct Watch {
    primary: GroupId,
    /// The transaction has been here for a whole lease.
    due: bool,
}

/// Transactions by primary.
type Asks = BTreeMap<GroupId, Vec<TxnId>>;

/// One sweep early, so that the watch is in place when the lease ends.
fn due(txn: Txn, since: LeaseTime) -> LeaseTime {
    (since + u64::from(txn.lease_ms)).saturating_sub(SWEEP_MS)
}

impl Watches {
    /// Plans a sweep for another primary's transaction, which has been here since then.
    pub fn expect(&mut self, txn: Txn, since: LeaseTime) {
        self.next_sweep = self.next_sweep.min(due(txn, since).max(self.last_sweep + SWEEP_MS));
    }

    pub fn forget(&mut self, txn: TxnId) {
        self.watching.remove(&txn);
    }

    pub fn decided(&mut self, txn: TxnId, verdict: Verdict) {
        for (shard, route) in self.watchers.remove(&txn).unwrap_or_default() {
            self.tell(shard, route, txn, verdict);
        }
    }

    pub fn tell(&mut self, shard: GroupId, route: Route, txn: TxnId, verdict: Verdict) {
        let (widest, verdicts) = self.verdicts.entry(shard).or_insert((route, Vec::new()));
        // Nobody else will bring this verdict, and the lease has used up most of the time for it.
        let is_expiry = matches!(verdict, Verdict::RolledBack { reason: AbortReason::Expired, .. });
        *widest = (*widest).max(if is_expiry && route > Route::Leader { Route::EveryWay } else { route });
        verdicts.push((txn, verdict));
    }

    fn start(&mut self, txn: Txn, due: bool, asks: &mut Asks) {
        let watch = self.watching.entry(txn.id).or_insert_with(|| {
            asks.entry(txn.primary).or_default().push(txn.id);
            Watch { primary: txn.primary, due }
        });
        watch.due |= due;
    }

    fn start_if_due(&mut self, txn: Txn, since: LeaseTime, now: LeaseTime, asks: &mut Asks) {
        if now >= due(txn, since) { self.start(txn, true, asks) } else { self.expect(txn, since) }
    }

    fn asks(&self, wanted: impl Fn(Watch) -> bool) -> Asks {
        let mut asks = Asks::new();
        for (&txn, watch) in self.watching.iter().filter(|(_, watch)| wanted(**watch)) {
            asks.entry(watch.primary).or_default().push(txn);
        }
        asks
    }
}

impl Leader {
    /// The transaction, if it holds or waits here and its primary is another shard.
    fn guest(&self, txn: TxnId) -> Option<Txn> {
        let holder = self.state.table.get(txn).filter(|holder| holder.verdict.is_none()).map(|holder| holder.txn);
        holder.or_else(|| Some(self.queues.waiter(txn)?.request.txn)).filter(|txn| txn.primary != self.id)
    }

    /// Notes that a transaction is in somebody's way.
    pub fn suspect(&mut self, txn: TxnId, now: LeaseTime) {
        self.flush_hint(txn);
        self.watch_soon(txn, now);
    }

    pub fn watch_soon(&mut self, txn: TxnId, now: LeaseTime) {
        if self.guest(txn).is_some() && self.watches.suspects.back().is_none_or(|&(_, last)| last != txn) {
            self.watches.suspects.push_back((now + PATIENCE_MS, txn));
        }
    }

    pub fn watch(&mut self, now: LeaseTime) {
        if now >= self.watches.next_repeat {
            self.watches.next_repeat = now + REPEAT_MS;
            let (table, queues) = (&self.state.table, &self.queues);
            self.watches.watching.retain(|txn, _| table.get(*txn).is_some() || queues.waiter(*txn).is_some());
            self.ask(self.watches.asks(|watch| watch.due), Route::AllReplicas);
        }
        let mut asks = Asks::new();
        while let Some((_, txn)) = self.watches.suspects.pop_front_if(|(due, _)| *due <= now) {
            if let Some(txn) = self.guest(txn) {
                self.watches.start(txn, false, &mut asks);
            }
        }
        if now >= self.watches.next_sweep && !self.watches.sweep.is_running() {
            (self.watches.last_sweep, self.watches.next_sweep) = (now, LeaseTime::MAX);
            self.watches.sweep.begin();
            for waiter in self.queues.waiters().filter(|waiter| waiter.request.txn.primary != self.id) {
                self.watches.start_if_due(waiter.request.txn, waiter.since, now, &mut asks);
            }
        }
        self.ask(asks, Route::Leader);
    }

    pub fn watch_step(&mut self, now: LeaseTime) {
        let (mut sweep, mut asks) = (std::mem::take(&mut self.watches.sweep), Asks::new());
        sweep.step(self.state.table.txns(), |Slot { lease, state }| {
            if lease.is_none() && state.awaits_verdict() {
                self.watches.start_if_due(state.txn, state.since, now, &mut asks);
            }
        });
        self.watches.sweep = sweep;
        self.ask(asks, Route::AllReplicas);
    }

    pub fn watch_again(&mut self, primary: GroupId) {
        self.ask(self.watches.asks(|watch| watch.primary == primary), Route::EveryWay);
    }

    fn ask(&mut self, asks: Asks, route: Route) {
        for (primary, txns) in asks {
            for txns in txns.chunks(TXNS_IN_MESSAGE).map(Vec::from) {
                self.out.immediate.push(Output::Group(
                    primary,
                    route,
                    GroupMessage::Watch { from: self.id, txns, route },
                ));
            }
        }
    }

    /// Another shard wants these transactions' verdicts.
    pub fn watched(&mut self, cx: &Context, from: GroupId, txns: Vec<TxnId>, route: Route) -> Result {
        self.counters.watch_messages += 1;
        for txn in txns {
            let verdict = match self.check_txn_status(cx, txn)? {
                TxnStatus::Decided(verdict) => verdict,
                TxnStatus::Open { .. } | TxnStatus::Overdue => {
                    let watchers = self.watches.watchers.entry(txn).or_default();
                    watchers.retain(|&(shard, _)| shard != from);
                    watchers.push((from, route));
                    continue;
                }
                TxnStatus::Unknown if self.state.table.get(txn).is_some() => continue,
                TxnStatus::Unknown => {
                    let verdict = self.rollback_verdict(AbortReason::NeverOpened, Timestamp::NONE);
                    self.decide(cx, txn, verdict)?;
                    verdict
                }
            };
            self.watches.tell(from, route, txn, verdict);
        }
        Ok(())
    }

    pub fn send_verdicts(&mut self) -> Result {
        while let Some((shard, (route, verdicts))) = self.watches.verdicts.pop_first() {
            let (mut message, mut bytes, count) = (Vec::new(), 0, verdicts.len());
            for (sent, (txn, verdict)) in (1..).zip(verdicts) {
                let carried = self.state.carried.get(shard, txn)?;
                bytes += carried.iter().map(|write| write.bytes() + LOCK_BYTES).sum::<usize>();
                message.push((txn, verdict, carried));
                if sent == count || message.len() == TXNS_IN_MESSAGE || bytes >= limits::CHUNK_BYTES {
                    self.out.send(Output::Group(shard, route, GroupMessage::Verdicts(std::mem::take(&mut message))));
                    bytes = 0;
                }
            }
        }
        Ok(())
    }
}
