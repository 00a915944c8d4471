//! Draws the transactions of each workload.

use crate::clock::{MILLISECOND, Micros, from_secs, in_secs};
use crate::rows::{Receipt, SEAT_PRICE, Seats, Table};
use rand::Rng;
use rand_distr::{LogNormal, Zipf};
use serde::{Deserialize, Serialize};

pub const MERCHANTS: u64 = 100_000;
pub const HOT_BLOCK_SEATS: u32 = 300;
pub const LONGEST_HOLD_SECS: f64 = 15.0;
const SHOWS: u32 = 10_000;
const SHOW_SEATS: u32 = 100_000;
const SHOW_SKEW: f64 = 0.7;
const MAP_SEATS: u32 = 1_000;
const LARGEST_PARTY: u32 = 4;
const CHECKOUT_SHARE: f64 = 0.60;
const PAYMENT_SHARE: f64 = 0.25;
pub const SEAT_MAP_SHARE: f64 = 1.0 - CHECKOUT_SHARE - PAYMENT_SHARE;
const DECLINED: f64 = 0.10;
/// A show's number is its rank, and above that how often it has been replaced.
const RANK_BITS: u32 = 14;

/// A change to one balance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub table: Table,
    pub row: u64,
    pub amount: i64,
}

/// What a transaction writes if it commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    /// Bought only if all are free.
    pub seats: Option<Seats>,
    pub moves: Vec<Move>,
    pub receipt: Option<Receipt>,
}

impl Writes {
    /// What goes into the counter, in a run that has one: its seats, or one if it writes nothing else.
    pub fn counted(&self) -> u32 {
        self.seats.map_or(self.moves.is_empty().into(), |seats| seats.count)
    }

    /// The sum that the order or ledger row states.
    pub fn amount(&self) -> i64 {
        self.moves.first().map_or(0, |first| -first.amount)
    }
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub writes: Writes,
    pub hold: Micros,
    /// Rolls back after the hold.
    pub declined: bool,
}

impl Plan {
    fn at_once(writes: Writes) -> Plan {
        Plan { writes, hold: 0, declined: false }
    }

    pub fn purchase(seats: Seats, buyer: u64) -> Plan {
        let pay = Move { table: Table::Accounts, row: buyer, amount: -SEAT_PRICE * i64::from(seats.count) };
        Plan::at_once(Writes { seats: Some(seats), moves: vec![pay], receipt: Some(Receipt::Order) })
    }

    fn transfer(from: u64, (table, row): (Table, u64), rng: &mut impl Rng) -> Plan {
        let amount = rng.random_range(1..=100);
        let moves = vec![Move { table: Table::Accounts, row: from, amount: -amount }, Move { table, row, amount }];
        Plan::at_once(Writes { seats: None, moves, receipt: Some(Receipt::Ledger) })
    }

    /// Between two different accounts, drawn from `ranks`.
    pub fn payment(ranks: &Zipf<f64>, accounts: u64, rng: &mut impl Rng) -> Plan {
        loop {
            let [from, to] = [(); 2].map(|()| scatter(rng.sample(ranks) as u64, accounts));
            if from != to {
                return Plan::transfer(from, (Table::Accounts, to), rng);
            }
        }
    }

    pub fn increment(rows: &[u64]) -> Plan {
        let moves = rows.iter().map(|&row| Move { table: Table::Accounts, row, amount: 1 }).collect();
        Plan::at_once(Writes { seats: None, moves, receipt: None })
    }

    /// `show` stands for a block of four seats.
    pub fn block_purchase(show: u32, accounts: u64, rng: &mut impl Rng) -> Plan {
        Plan::purchase(Seats { show, first: 0, count: party(rng) }, rng.random_range(0..accounts))
    }

    pub fn on_sale(buyer: u32, accounts: u64, rng: &mut impl Rng) -> Plan {
        let count = party(rng);
        let seats = Seats { show: 0, first: (buyer % HOT_BLOCK_SEATS).min(HOT_BLOCK_SEATS - count), count };
        Plan { hold: 100 * MILLISECOND, ..Plan::purchase(seats, scatter(buyer.into(), accounts)) }
    }
}

/// Spreads consecutive numbers over `0..n`, so that neighbours do not share a page.
pub fn scatter(i: u64, n: u64) -> u64 {
    i * 15_485_863 % n
}

fn party(rng: &mut impl Rng) -> u32 {
    rng.random_range(1..=LARGEST_PARTY)
}

/// Over `1..=n`.
pub fn zipf(n: u64, skew: f64) -> Zipf<f64> {
    Zipf::new(n.max(1) as f64, skew.max(0.0)).expect("the arguments are in range")
}

pub enum Arrival {
    Checkout(Plan),
    Payment(Plan),
    SeatMap(Seats),
}

/// The sale night's mix.
pub struct Night {
    accounts: u64,
    shows: Zipf<f64>,
    merchants: Zipf<f64>,
    front_rows: Zipf<f64>,
    holds: LogNormal<f64>,
    /// How many times a second the most popular show is replaced.
    turnover: f64,
}

impl Night {
    pub fn new(rate: f64, accounts: u64) -> Night {
        let weights: f64 = (1..=SHOWS).map(|rank| f64::from(rank).powf(-SHOW_SKEW)).sum();
        let seats_per_sec = rate * CHECKOUT_SHARE * (1.0 - DECLINED) * f64::from(1 + LARGEST_PARTY) / 2.0;
        Night {
            accounts,
            shows: zipf(SHOWS.into(), SHOW_SKEW),
            merchants: zipf(MERCHANTS, 0.4),
            front_rows: zipf(HOT_BLOCK_SEATS.into(), 0.9),
            holds: LogNormal::new(1.2f64.ln(), 0.5).expect("the arguments are in range"),
            turnover: seats_per_sec / weights / f64::from(SHOW_SEATS / 10),
        }
    }

    pub fn arrival(&self, since_opening: Micros, rng: &mut impl Rng) -> Arrival {
        let draw: f64 = rng.random();
        if draw < CHECKOUT_SHARE {
            let seats = anywhere(self.show(since_opening, rng), party(rng), rng);
            Arrival::Checkout(self.checkout(seats, rng))
        } else if draw < CHECKOUT_SHARE + PAYMENT_SHARE {
            let merchant = scatter(rng.sample(self.merchants) as u64, MERCHANTS);
            Arrival::Payment(Plan::transfer(rng.random_range(0..self.accounts), (Table::Merchants, merchant), rng))
        } else {
            self.seat_map(since_opening, rng)
        }
    }

    pub fn seat_map(&self, since_opening: Micros, rng: &mut impl Rng) -> Arrival {
        Arrival::SeatMap(anywhere(self.show(since_opening, rng), MAP_SEATS, rng))
    }

    pub fn hot_checkout(&self, block: u32, rng: &mut impl Rng) -> Plan {
        let count = party(rng);
        let first = (rng.sample(self.front_rows) as u32 - 1).min(HOT_BLOCK_SEATS - count);
        self.checkout(Seats { first, count, ..hot_block(block) }, rng)
    }

    fn show(&self, since_opening: Micros, rng: &mut impl Rng) -> u32 {
        let rank = rng.sample(self.shows);
        let replaced = in_secs(since_opening) * self.turnover * rank.powf(-SHOW_SKEW);
        (replaced as u32) << RANK_BITS | rank as u32
    }

    fn checkout(&self, seats: Seats, rng: &mut impl Rng) -> Plan {
        let hold =
            if rng.random_bool(0.03) { rng.random_range(6.0..LONGEST_HOLD_SECS) } else { rng.sample(self.holds) };
        let purchase = Plan::purchase(seats, rng.random_range(0..self.accounts));
        Plan { hold: from_secs(hold), declined: rng.random_bool(DECLINED), ..purchase }
    }
}

/// `count` adjacent seats anywhere in an ordinary show.
pub fn anywhere(show: u32, count: u32, rng: &mut impl Rng) -> Seats {
    Seats { show, first: rng.random_range(0..=SHOW_SEATS - count), count }
}

/// The hot sale's blocks take rank zero, which no ordinary show has.
pub fn hot_block(block: u32) -> Seats {
    Seats { show: block << RANK_BITS, first: 0, count: HOT_BLOCK_SEATS }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use rand::{SeedableRng, rngs::SmallRng};

    #[test]
    fn the_mix_has_its_shares_and_a_show_is_replaced_when_a_tenth_full() {
        let (rate, secs) = (10_000, 100);
        let (night, mut rng) = (Night::new(rate as f64, 1_000), SmallRng::seed_from_u64(1));
        let (mut checkouts, mut payments, mut long_holds, mut sold_of_top_show) = (0, 0, 0, 0);
        for i in 0..rate * secs {
            match night.arrival(i * SECOND / rate, &mut rng) {
                Arrival::Checkout(plan) => {
                    checkouts += 1;
                    long_holds += i32::from(plan.hold >= 6 * SECOND);
                    let seats = plan.writes.seats.unwrap();
                    sold_of_top_show += if seats.show == 1 && !plan.declined { seats.count } else { 0 };
                }
                Arrival::Payment(_) => payments += 1,
                Arrival::SeatMap(seats) => assert_eq!(seats.count, 1_000),
            }
        }
        assert!((595_000..605_000).contains(&checkouts), "{checkouts}");
        assert!((245_000..255_000).contains(&payments), "{payments}");
        assert!((17_000..19_500).contains(&long_holds), "{long_holds}");
        assert!((9_400..10_600).contains(&sold_of_top_show), "{sold_of_top_show}");
    }
}
