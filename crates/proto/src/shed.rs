//! Which new transactions and reads are refused under overload.
//!
//! Invariant: whoever refuses a larger share refuses all the transactions that one with a smaller share does.
//!
//! A first lock asks several nodes at once. If each chose for itself, most transactions would be granted by one and
//! refused by another, and the nodes would spend their time on locks that are rolled back. A coordinator draws the same
//! priorities, so a leader's share tells it which it need not send.

use crate::{Get, Lock, Request, Scan, Timestamp, TxnId};
use serde::{Deserialize, Serialize};

/// A transaction's place among all others. The lowest are refused first.
#[derive(Clone, Copy, Debug)]
pub struct Priority {
    place: u16,
    is_read: bool,
}

impl Priority {
    pub fn of(txn: TxnId) -> Priority {
        Priority { place: draw(txn.coordinator.wrapping_add(txn.number)), is_read: false }
    }

    /// For a read that belongs to no transaction yet.
    pub fn of_read(call: u64) -> Priority {
        Priority { place: draw(call), is_read: true }
    }

    /// Only a first lock and a first read have one. Not a commit: that may be a repeat of one that has landed.
    pub fn of_call(id: u64, request: &Request) -> Option<Priority> {
        match request {
            Request::Lock(Lock { txn, start_ts: Timestamp::NONE, .. }) => Some(Priority::of(txn.id)),
            Request::Get(Get { at: Timestamp::NONE, .. }) | Request::Scan(Scan { at: Timestamp::NONE, .. }) => {
                Some(Priority::of_read(id))
            }
            Request::Available(_) => Some(Priority::of_read(id)),
            _ => None,
        }
    }

    pub fn is_read(self) -> bool {
        self.is_read
    }
}

/// Multiples of the golden ratio spread consecutive numbers evenly.
fn draw(number: u64) -> u16 {
    let place = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    ((place * u64::from(u16::MAX)) >> 32) as u16
}

/// Saturates outside 0 to 1.
fn places(share: f64) -> u16 {
    (share * f64::from(u16::MAX) + 0.5) as u16
}

/// The shares that are refused. That of reads is never the smaller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Serialize, Deserialize)]
pub struct Shed {
    reads: u16,
    transactions: u16,
}

impl Shed {
    pub const NONE: Shed = Shed { reads: 0, transactions: 0 };
    pub const ALL: Shed = Shed { reads: u16::MAX, transactions: u16::MAX };

    /// Of both kinds.
    pub fn of(share: f64) -> Shed {
        Shed { reads: places(share), transactions: places(share) }
    }

    pub fn of_reads(share: f64) -> Shed {
        Shed { reads: places(share), transactions: 0 }
    }

    fn each(self, other: Shed, combine: fn(u16, u16) -> u16) -> Shed {
        Shed { reads: combine(self.reads, other.reads), transactions: combine(self.transactions, other.transactions) }
    }

    pub fn max(self, other: Shed) -> Shed {
        self.each(other, u16::max)
    }

    pub fn min(self, other: Shed) -> Shed {
        self.each(other, u16::min)
    }

    pub fn plus(self, share: f64) -> Shed {
        self.each(Shed::of(share), u16::saturating_add)
    }

    pub fn minus(self, share: f64) -> Shed {
        self.each(Shed::of(share), u16::saturating_sub)
    }

    pub fn refuses_most_transactions(self) -> bool {
        self.transactions > u16::MAX / 2
    }

    pub fn refuses(self, priority: Priority) -> bool {
        priority.place < if priority.is_read { self.reads } else { self.transactions }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_coordinator_loses_the_share_and_a_larger_one_includes_it() {
        for coordinator in [0, 7, u64::MAX] {
            let priority = |number| Priority::of(TxnId { coordinator, number });
            let refused = |shed: Shed| Vec::from_iter((0..2_500).filter(|&number| shed.refuses(priority(number))));
            assert_eq!([Shed::NONE, Shed::ALL].map(|shed| refused(shed).len()), [0, 2_500]);
            let (fewer, more) = (refused(Shed::of(0.4)), refused(Shed::of(0.8)));
            assert!(fewer.len().abs_diff(1_000) < 10 && more.len().abs_diff(2_000) < 10);
            assert!(fewer.iter().all(|number| more.contains(number)));
        }
    }
}
