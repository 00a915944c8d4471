//! The workloads' keys and values. Every key begins with `bench/`.
//!
//! Accounts and merchants outlive a run. Seats, orders and ledger rows carry the run's number, so a
//! cluster can be used again.

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, Bytes};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const PREFIX: &str = "bench/";
/// What a staged transaction writes.
pub const STAGED: &[u8] = b"staged";
pub const OPENING_BALANCE: i64 = 1_000_000;
/// More than any run takes.
pub const OPENING_COUNT: u64 = 1_000_000_000_000;
pub const SEAT_PRICE: i64 = 50;
pub const ORDER_BYTES: usize = 300;
pub const LEDGER_BYTES: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Accounts,
    Merchants,
    PastOrders,
}

impl Table {
    pub fn key(self, row: u64) -> Bytes {
        match self {
            Table::Accounts => key([("account/", row, 8)]),
            Table::Merchants => key([("merchant/", row, 8)]),
            Table::PastOrders => key([("order/past/", row, 10)]),
        }
    }
}

/// [`PREFIX`], then each text with its number in at least so many hexadecimal digits. `format!` takes ten times as long.
fn key<const N: usize>(parts: [(&str, u64, usize); N]) -> Bytes {
    let needed = |number: u64| number.checked_ilog2().unwrap_or(0) as usize / 4 + 1;
    let parts = parts.map(|(text, number, digits)| (text, number, digits.max(needed(number))));
    let length = parts.iter().fold(PREFIX.len(), |length, (text, _, digits)| length + text.len() + digits);
    let mut key = Vec::with_capacity(length);
    key.extend_from_slice(PREFIX.as_bytes());
    for (text, number, digits) in parts {
        key.extend_from_slice(text.as_bytes());
        key.extend((0..digits).rev().map(|place| b"0123456789abcdef"[(number >> (4 * place)) as usize % 16]));
    }
    key.into()
}

/// The hexadecimal number after a key's last slash.
pub fn row_number(key: &[u8]) -> Result<u64> {
    let last = key.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    u64::from_str_radix(str::from_utf8(last)?, 16).with_context(|| format!("a stray key, {}", key.escape_ascii()))
}

/// A number, padded to `bytes` with what does not compress.
pub fn padded(number: i64, bytes: usize, rng: &mut impl RngCore) -> Bytes {
    let mut value = vec![0; bytes];
    let (head, padding) = value.split_at_mut(size_of::<i64>());
    head.copy_from_slice(&number.to_le_bytes());
    rng.fill_bytes(padding);
    value.into()
}

/// The number at the head of a [`padded`] value.
pub fn number(mut value: &[u8]) -> Result<i64> {
    value.try_get_i64_le().context("a value is too short")
}

pub fn with_number(value: &[u8], number: i64) -> Bytes {
    [&number.to_le_bytes(), &value[size_of::<i64>()..]].concat().into()
}

/// Names a transaction, and the order or ledger row that it writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReceiptId {
    /// One life of one coordinator process.
    pub life: u32,
    pub serial: u32,
}

impl ReceiptId {
    pub fn as_number(self) -> u64 {
        u64::from(self.life) << 32 | u64::from(self.serial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    Order,
    Ledger,
}

impl Receipt {
    pub fn bytes(self) -> usize {
        match self {
            Receipt::Order => ORDER_BYTES,
            Receipt::Ledger => LEDGER_BYTES,
        }
    }
}

/// Adjacent seats of one show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    pub show: u32,
    pub first: u32,
    pub count: u32,
}

impl Seats {
    pub fn numbers(self) -> Range<u32> {
        self.first..self.first + self.count
    }

    pub fn overlaps(self, other: Seats) -> bool {
        self.show == other.show && self.first < other.numbers().end && other.first < self.numbers().end
    }
}

/// What a sold seat holds: its order, and all the seats of that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub order: u64,
    pub first: u32,
    pub count: u32,
}

impl Ticket {
    pub fn new(order: ReceiptId, seats: Seats) -> Ticket {
        Ticket { order: order.as_number(), first: seats.first, count: seats.count }
    }

    pub fn encode(self) -> Bytes {
        let mut value = Vec::with_capacity(16);
        value.put_u64_le(self.order);
        value.put_u32_le(self.first);
        value.put_u32_le(self.count);
        value.into()
    }

    pub fn decode(mut value: &[u8]) -> Result<Ticket> {
        Ok(Ticket { order: value.try_get_u64_le()?, first: value.try_get_u32_le()?, count: value.try_get_u32_le()? })
    }
}

/// The keys of one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run(pub u32);

impl Run {
    /// Spreads consecutive shows over the keys, so that they share no page and fill [`Run::seat_slice`] evenly.
    fn tag(show: u32) -> u32 {
        show.wrapping_mul(0x9e37_79b1)
    }

    pub fn seat(self, show: u32, seat: u32) -> Bytes {
        key([("seat/", self.0.into(), 8), ("/{", Run::tag(show).into(), 8), ("}/", seat.into(), 5)])
    }

    pub fn seat_keys(self, seats: Seats) -> impl Iterator<Item = Bytes> {
        seats.numbers().map(move |seat| self.seat(seats.show, seat))
    }

    pub fn seat_range(self, seats: Seats) -> Range<Bytes> {
        self.seat(seats.show, seats.first)..self.seat(seats.show, seats.numbers().end)
    }

    /// One of 256 ranges that together hold every seat.
    pub fn seat_slice(self, slice: u8) -> Range<Bytes> {
        under(format!("{PREFIX}seat/{:08x}/{{{slice:02x}", self.0))
    }

    pub fn receipt(self, kind: Receipt, id: ReceiptId) -> Bytes {
        let table = match kind {
            Receipt::Order => "order/",
            Receipt::Ledger => "ledger/",
        };
        key([(table, self.0.into(), 8), ("/", id.life.into(), 4), ("/", id.serial.into(), 8)])
    }

    /// The audit can work this out again.
    pub fn receipt_value(self, kind: Receipt, id: ReceiptId, amount: i64) -> Bytes {
        padded(amount, kind.bytes(), &mut SmallRng::seed_from_u64(id.as_number() ^ u64::from(self.0) << 16))
    }

    pub fn counter(self) -> Bytes {
        format!("{PREFIX}counter/{:08x}", self.0).into()
    }

    /// What all the rows of a scene begin with.
    pub fn scene(self, scene: u32) -> Bytes {
        format!("{PREFIX}prop/{:08x}/{scene:04x}/", self.0).into()
    }

    /// A row that no load touches, for a staged case.
    pub fn prop(self, scene: u32, row: u32) -> Bytes {
        [&self.scene(scene), format!("{row:06x}").as_bytes()].concat().into()
    }
}

fn under(prefix: String) -> Range<Bytes> {
    let end = format!("{prefix}~");
    prefix.into()..end.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_keys_are_padded_and_never_cut() {
        assert_eq!(Run(7).seat(1, 0), "bench/seat/00000007/{9e3779b1}/00000");
        assert_eq!(Table::Accounts.key(u64::MAX), "bench/account/ffffffffffffffff");
        let id = ReceiptId { life: 0x1_0000, serial: 0xab };
        assert_eq!(Run(7).receipt(Receipt::Ledger, id), "bench/ledger/00000007/10000/000000ab");
    }

    #[test]
    fn every_seat_is_in_exactly_one_slice() {
        let run = Run(7);
        for show in [0, 1, 9_999, u32::MAX] {
            let seat = run.seat(show, 99_999);
            assert_eq!((0..=u8::MAX).filter(|&slice| run.seat_slice(slice).contains(&seat)).count(), 1);
            assert_eq!(row_number(&seat).unwrap(), 99_999);
        }
    }
}
