//! Admission control: decides what share of new transactions and reads a reactor refuses.
//!
//! Invariant: at least as large a share of reads is refused as of transactions, and reads that wait refuse no transaction.
//!
//! The reactor's [queue](crate::inbound) says how much work is ahead of each kind, and a [`Tolerance`] turns that into a share.
//! Leaders put it in their replies, and coordinators obey it.
//!
//! A transaction is refused as it comes. Once it stands in line it is served, unless that takes longer than is ever tolerated:
//! its other shards may have granted their rows by then, and undoing that costs about as much as going on.

use leasehold_machine::timing::MS;
use leasehold_proto::Overload;
use leasehold_proto::shed::Shed;
use leasehold_proto::tolerance::{BURST, RecentWait, Tolerance, share_beyond};

/// From this delay on, a round no longer gets through all that has come, and reads are rationed.
const PRESSED: u64 = 2 * MS;
/// From this delay on, new work waits behind all other.
const BEHIND: u64 = 40 * MS;

/// What a round has found, in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waits {
    /// Of the work that cannot be refused.
    pub common: u64,
    /// Of the first in each line.
    pub newcomers: u64,
    pub readers: u64,
    /// How long all newcomers will take.
    pub pile: u64,
}

#[derive(Default)]
pub(super) struct Admission {
    transactions: Tolerance,
    reads: Tolerance,
    delay: RecentWait,
    common: u64,
    shed: Shed,
}

/// The share to refuse for a backlog: none up to its limit, and all at twice that.
pub(super) fn excess(level: usize, limit: usize) -> f64 {
    level.saturating_sub(limit) as f64 / limit as f64
}

impl Admission {
    /// How long a transaction's calls have lately waited for the reactor.
    pub fn delay(&self) -> u64 {
        self.delay.get()
    }

    pub fn is_pressed(&self) -> bool {
        self.delay() > PRESSED
    }

    pub fn is_behind(&self) -> bool {
        self.delay() > BEHIND
    }

    /// After each round.
    pub fn observe(&mut self, now: u64, Waits { common, newcomers, readers, pile }: Waits) {
        self.common = common;
        self.delay.observe(now, newcomers.max(common));
        self.transactions.observe(now, pile.max(common));
        self.reads.observe(now, readers.max(common));
        self.reads.keep_below(&self.transactions);
        self.shed = Shed::of(self.transactions.share()).max(Shed::of_reads(self.reads.share()));
    }

    /// Which wait it refuses for, if any.
    pub fn cause(&self) -> Option<Overload> {
        if self.transactions.share() > 0.0 && self.transactions.is_cut() {
            Some(Overload::LastingQueue)
        } else if self.transactions.share() > 0.0 || self.delay() > BURST {
            Some(Overload::LongQueue)
        } else {
            (self.shed != Shed::NONE).then_some(Overload::ReadQueue)
        }
    }

    /// Of the calls that come now. Each backlog is a level and its limit.
    pub fn shed(&self, backlogs: impl IntoIterator<Item = (usize, usize)>) -> Shed {
        let full = backlogs.into_iter().filter(|(level, limit)| level > limit);
        full.map(|(level, limit)| Shed::of(excess(level, limit))).fold(self.shed, Shed::max)
    }

    /// Of the newcomers that have stood in line, and have `waited` so long.
    pub fn shed_in_line(&self, waited: u64) -> Shed {
        Shed::of(share_beyond(BURST, waited.max(self.common).min(self.delay())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_wait_refuse_only_reads_and_transactions_that_wait_refuse_both() {
        let shed = |(transactions, reads)| {
            let mut admission = Admission::default();
            for ms in 0..200 {
                admission.observe(ms * MS, Waits { pile: transactions, readers: reads, ..Waits::default() });
            }
            admission.shed([])
        };
        assert_eq!([(0, 4_000 * MS), (4_000 * MS, 0)].map(shed), [Shed::of_reads(1.0), Shed::ALL]);
    }

    #[test]
    fn the_fullest_backlog_decides() {
        let shed = |level| Admission::default().shed([(10, 100), (level, 1_000)]);
        assert_eq!([1_000, 1_500, 2_000].map(shed), [Shed::NONE, Shed::of(0.5), Shed::ALL]);
    }
}
