//! Which new transactions and reads are refused under overload.
//!
//! Invariant: whoever refuses a larger share refuses all the transactions that one with a smaller share does.
//!
//! A first lock asks several nodes at once. If each chose for itself, most transactions would be granted by one and
//! refused by another, and the nodes would spend their time on locks that are rolled back. A coordinator draws the same
//! priorities, so each refusal tells it which others it need not send.

use crate::{Get, Lock, Request, Scan, Timestamp, TxnId};

/// A transaction's place among all others. The lowest are refused first.
#[derive(Clone, Copy, Debug)]
pub struct Priority(u16);

impl Priority {
    pub fn of(txn: TxnId) -> Priority {
        Priority::draw(txn.coordinator.wrapping_add(txn.number))
    }

    /// For a read that belongs to no transaction yet.
    pub fn of_read(call: u64) -> Priority {
        Priority::draw(call)
    }

    /// Only a first lock and a first read have one. Not a commit: that may be a repeat of one that has landed.
    pub fn of_call(id: u64, request: &Request) -> Option<Priority> {
        match request {
            Request::Lock(Lock { txn, start_ts: Timestamp::NONE, .. }) => Some(Priority::of(txn.id)),
            Request::Get(Get { at: Timestamp::NONE, .. }) | Request::Scan(Scan { at: Timestamp::NONE, .. }) => {
                Some(Priority::of_read(id))
            }
            _ => None,
        }
    }

    /// Multiples of the golden ratio spread consecutive numbers evenly.
    fn draw(number: u64) -> Priority {
        let place = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        Priority(((place * u64::from(Shed::ALL.0)) >> 32) as u16)
    }

    /// The smallest share that includes it.
    pub fn refused_at(self) -> Shed {
        Shed(self.0 + 1)
    }
}

/// The share that is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shed(u16);

impl Shed {
    pub const NONE: Shed = Shed(0);
    pub const ALL: Shed = Shed(u16::MAX);

    /// Saturates outside 0 to 1.
    pub fn of(share: f64) -> Shed {
        Shed((share * f64::from(Shed::ALL.0)).round() as u16)
    }

    pub fn share(self) -> f64 {
        f64::from(self.0) / f64::from(Shed::ALL.0)
    }

    pub fn refuses(self, priority: Priority) -> bool {
        priority.0 < self.0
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
