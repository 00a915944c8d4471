//! What a sale night reads from and writes to one replica's store, with every answer checked.

use bytes::Bytes;
use leasehold_machine::disk::Store;
use leasehold_machine::rows::{EXPIRES, NEWEST, Put, REPLACES, Space};
use rand::prelude::*;
use std::ops::Range;
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64;

const SHOWS: usize = 800;
const SEATS: usize = 100_000;

pub static NOISE: LazyLock<Bytes> = LazyLock::new(|| (0..1 << 20).map(|_| rand::random()).collect());

pub struct Checkout {
    account: usize,
    seats: Range<usize>,
    id: [u8; 16],
}

pub struct Shard {
    pub store: Box<dyn Store>,
    /// When each account was last written.
    versions: Vec<u64>,
    sold: Vec<u64>,
}

fn value(flags: u8, at: u64, key: &[u8], bytes: usize) -> Bytes {
    let start = (xxh3_64(key) ^ at) as usize % (NOISE.len() - bytes);
    [&[flags][..], &at.to_be_bytes(), &NOISE[start..start + bytes]].concat().into()
}

fn row(key: Bytes, at: u64, bytes: usize) -> Put {
    Put { space: Space::Rows, value: value(0, at, &key, bytes), key }
}

fn account_key(account: usize) -> Bytes {
    format!("bench/account/{account:08x}").into()
}

fn seat_key(seat: usize) -> Bytes {
    format!("bench/seat/5ca1ab1e/{{{:08x}}}/{:05x}", seat / SEATS, seat % SEATS).into()
}

/// Adjacent seats of a show. The shows' popularity is close to Zipf 0.7.
fn pick_seats(rng: &mut SmallRng, count: usize) -> Range<usize> {
    let first = (rng.random::<f64>().powf(3.3) * SHOWS as f64) as usize * SEATS + rng.random_range(0..SEATS - count);
    first..first + count
}

pub fn pick_checkout(rng: &mut SmallRng, accounts: usize, number: u64) -> Checkout {
    let coordinator = xxh3_64(&rng.random_range(0..400u16).to_le_bytes());
    let count = rng.random_range(1..=4);
    let id = (u128::from(coordinator) << 64 | u128::from(number)).to_be_bytes();
    Checkout { account: rng.random_range(0..accounts), seats: pick_seats(rng, count), id }
}

impl Shard {
    pub fn load(mut store: Box<dyn Store>, accounts: usize, cold_bytes: usize, rng: &mut SmallRng) -> Shard {
        let orders = (0..cold_bytes / 340).map(|_| row(format!("order/{:032x}", rng.random::<u128>()).into(), 0, 300));
        let mut rows = orders.chain((0..accounts).map(|account| row(account_key(account), 0, 500))).peekable();
        while rows.peek().is_some() {
            store.write(0, rows.by_ref().take(1000).collect());
            while store.backlog() > 0 {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
        }
        // A store's first read costs more, as it does once after each election.
        assert_eq!(store.get(Space::Rows, b"absent", NEWEST).unwrap(), None);
        Shard { store, versions: vec![0; accounts], sold: vec![0; SHOWS * SEATS / 64] }
    }

    fn is_sold(&self, seat: usize) -> bool {
        self.sold[seat / 64] >> (seat % 64) & 1 == 1
    }

    /// What a leader reads to grant the locks.
    pub fn read(&self, checkout: &Checkout) {
        let (key, version) = (account_key(checkout.account), self.versions[checkout.account]);
        assert_eq!(
            self.store.get(Space::Rows, &key, NEWEST).unwrap(),
            Some(value(if version > 0 { REPLACES } else { 0 }, version, &key, 500))
        );
        for seat in checkout.seats.clone() {
            assert_eq!(self.store.get(Space::Rows, &seat_key(seat), NEWEST).unwrap().is_some(), self.is_sold(seat));
        }
        assert_eq!(self.store.get(Space::Verdicts, &checkout.id, NEWEST).unwrap(), None);
    }

    pub fn seat_map(&self, rng: &mut SmallRng) {
        let (seats, mut found) = (pick_seats(rng, 1000), 0);
        let mut count = |_: &[u8], _: &[u8]| {
            found += 1;
            true
        };
        self.store.scan(Space::Rows, &seat_key(seats.start), Some(&seat_key(seats.end)), &mut count).unwrap();
        assert_eq!(found, seats.filter(|&seat| self.is_sold(seat)).count());
    }

    pub fn commit(&mut self, checkout: Checkout, index: u64, at: u64, updates_only: bool) {
        let account = account_key(checkout.account);
        let mut puts = vec![
            Put { space: Space::Verdicts, key: checkout.id.to_vec().into(), value: value(EXPIRES, at, b"", 0) },
            Put { space: Space::Rows, value: value(REPLACES, at, &account, 500), key: account },
        ];
        self.versions[checkout.account] = at;
        if updates_only {
            return self.store.write(index, puts);
        }
        puts.push(row(format!("order/{:032x}", u128::from_be_bytes(checkout.id)).into(), at, 300));
        for seat in checkout.seats {
            self.sold[seat / 64] |= 1 << (seat % 64);
            puts.push(row(seat_key(seat), at, 16));
        }
        self.store.write(index, puts);
    }
}
