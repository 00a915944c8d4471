//! Traffic that keeps the collector busy: every value file gets orders, which stay, and accounts, which are replaced.

use crate::harness::*;
use leasehold_machine::disk::Store;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Put, Space};
use leasehold_proto::Timestamp;
use rand::prelude::*;

const ACCOUNTS: u64 = 20;
const ACCOUNT_BYTES: u64 = 1_000;
const ORDER_BYTES: u64 = 400;
const WINDOW: u64 = 30;
const SNAPSHOT: u64 = 25;

/// An account and an order.
pub fn sale(index: u64) -> [Put; 2] {
    let mut rng = SmallRng::seed_from_u64(index);
    let mut put = |key: String, bytes: u64| Put {
        space: Space::Rows,
        key: key.into(),
        value: value(false, index, &noise(&mut rng, bytes as usize)),
    };
    [put(format!("account/{}", index % ACCOUNTS), ACCOUNT_BYTES), put(format!("order/{index}"), ORDER_BYTES)]
}

pub fn sell(store: &mut dyn Store, index: u64) {
    store.write(index, sale(index).into());
    let kept = Retention::at(Timestamp(index.saturating_sub(WINDOW)));
    let snapshot = Timestamp(SNAPSHOT);
    store.set_retention(&Retention { snapshots: vec![snapshot], oldest: snapshot.min(kept.oldest), ..kept });
}

pub fn needed_bytes(sales: u64) -> u64 {
    (2 * ACCOUNTS + WINDOW) * ACCOUNT_BYTES + sales * ORDER_BYTES
}

/// Every order, and every account as of the snapshot and of each moment in the window.
pub fn check_sales(store: &dyn Store, sales: u64) {
    for index in 1..=sales {
        let [account, order] = sale(index);
        let read =
            |put: &Put, at| assert!(store.get(put.space, &put.key, Timestamp(at)).unwrap() == Some(put.value.clone()));
        read(&order, sales);
        if index + WINDOW >= sales {
            read(&account, index);
        } else if (index..index + ACCOUNTS).contains(&SNAPSHOT) {
            read(&account, SNAPSHOT);
        }
    }
}
