//! Which new transactions and reads an overloaded node refuses.
//!
//! Invariant: a node that refuses a larger share refuses all the transactions that one with a smaller share does.
//!
//! A first lock asks several nodes at once. If each chose for itself, most transactions would be granted by one and
//! refused by another, and the nodes would spend their time on locks that are rolled back.

use crate::machine::ReplyTo;
use leasehold_proto::TxnId;

/// The share that is refused, in 255ths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shed(pub u8);

impl Shed {
    pub const NONE: Shed = Shed(0);
    pub const ALL: Shed = Shed(u8::MAX);

    pub fn refuses(self, txn: TxnId) -> bool {
        self.refuses_lot(txn.coordinator.wrapping_add(txn.number))
    }

    /// For a read that belongs to no transaction yet.
    pub fn refuses_call(self, from: ReplyTo) -> bool {
        self.refuses_lot(from.caller.connection.wrapping_add(from.id))
    }

    /// Multiples of the golden ratio spread consecutive numbers evenly.
    fn refuses_lot(self, lot: u64) -> bool {
        let place = lot.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (place * u64::from(u8::MAX)) >> 32 < u64::from(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_coordinator_loses_the_share_and_a_larger_one_includes_it() {
        for coordinator in [0, 7, u64::MAX] {
            let refused =
                |shed: Shed| Vec::from_iter((0..2_550).filter(|&number| shed.refuses(TxnId { coordinator, number })));
            assert_eq!([Shed::NONE, Shed::ALL].map(|shed| refused(shed).len()), [0, 2_550]);
            let (fewer, more) = (refused(Shed(100)), refused(Shed(200)));
            assert!(fewer.len().abs_diff(1_000) < 10 && more.len().abs_diff(2_000) < 10);
            assert!(fewer.iter().all(|number| more.contains(number)));
        }
    }
}
