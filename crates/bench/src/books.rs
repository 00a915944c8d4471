//! Compares what the store holds with what clients were told, without bringing the two together.
//!
//! Invariant: the books are empty if every balance and every seat is as acknowledged.
//!
//! An acknowledged write is entered with one sign and a stored row with the other, each weighted by a
//! hash of the row. Sums can be taken in any order and on any machine, so the books stay this small
//! however long the run. A wrong row leaves its page non-zero, except by a 64-bit coincidence.

use crate::rows::{Table, Ticket};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

const PAGES: u64 = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Accounts,
    Merchants,
    Seats,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Page {
    /// Money, or seats.
    total: i64,
    weighted: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books(BTreeMap<(Subject, u64), Page>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Side {
    /// What was there before the run, or was acknowledged during it.
    Expected = -1,
    Stored = 1,
}

impl Books {
    pub fn enter_money(&mut self, side: Side, table: Table, row: u64, amount: i64) {
        let subject = if table == Table::Merchants { Subject::Merchants } else { Subject::Accounts };
        self.enter((subject, row % PAGES), xxh3_64(&row.to_le_bytes()), amount.wrapping_mul(side as i64));
    }

    pub fn enter_seat(&mut self, side: Side, key: &[u8], ticket: Ticket) {
        let seat = xxh3_64(key);
        self.enter((Subject::Seats, seat % PAGES), seat ^ xxh3_64(&ticket.encode()), side as i64);
    }

    fn enter(&mut self, page: (Subject, u64), weight: u64, amount: i64) {
        self.post(page, Page { total: amount, weighted: amount.wrapping_mul((weight | 1) as i64) });
    }

    fn post(&mut self, page: (Subject, u64), entry: Page) {
        let page = self.0.entry(page).or_default();
        page.total = page.total.wrapping_add(entry.total);
        page.weighted = page.weighted.wrapping_add(entry.weighted);
    }

    pub fn add(&mut self, other: Books) {
        other.0.into_iter().for_each(|(page, entry)| self.post(page, entry));
    }

    /// One line for each page that does not balance.
    pub fn discrepancies(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter(|(_, page)| **page != Page::default()).map(|(&(subject, number), page)| {
            let excess = page.total;
            match subject {
                Subject::Seats if excess < 0 => format!("{} acknowledged seats are lost or were sold twice", -excess),
                Subject::Seats if excess > 0 => format!("{excess} seats are sold without an acknowledged order"),
                Subject::Seats => "a seat belongs to another order than the one acknowledged".to_owned(),
                _ => format!(
                    "balances of {subject:?} numbered {number} modulo {PAGES} are not as acknowledged ({excess:+} in all)"
                ),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticket(order: u64) -> Ticket {
        Ticket { order, first: 0, count: 1 }
    }

    #[test]
    fn books_kept_apart_balance_when_added() {
        let (mut told, mut stored) = (Books::default(), Books::default());
        told.enter_money(Side::Expected, Table::Accounts, 3, -50);
        told.enter_money(Side::Expected, Table::Accounts, 3, 20);
        told.enter_seat(Side::Expected, b"a", ticket(1));
        stored.enter_money(Side::Stored, Table::Accounts, 3, -30);
        stored.enter_seat(Side::Stored, b"a", ticket(1));
        assert_eq!(told.discrepancies().count(), 2);
        told.add(stored);
        assert_eq!(told.discrepancies().count(), 0);
    }

    #[test]
    fn money_in_the_wrong_account_of_the_same_page_is_found() {
        let mut books = Books::default();
        books.enter_money(Side::Expected, Table::Accounts, 3, 50);
        books.enter_money(Side::Stored, Table::Accounts, 3 + PAGES, 50);
        assert_eq!(books.discrepancies().count(), 1);
    }

    #[test]
    fn a_seat_sold_twice_or_to_somebody_else_is_found() {
        let mut books = Books::default();
        books.enter_seat(Side::Expected, b"a", ticket(1));
        books.enter_seat(Side::Stored, b"a", ticket(2));
        assert!(books.discrepancies().next().unwrap().contains("another order"));
        books.enter_seat(Side::Expected, b"a", ticket(2));
        assert!(books.discrepancies().next().unwrap().contains("sold twice"));
    }
}
