//! The rows that are there before a run.

use super::Leader;
use crate::books::{Books, Side};
use crate::clock::in_secs;
use crate::messages::{Findings, MAX_LOAD_ROWS, Task};
use crate::retry::patiently;
use crate::rows::{OPENING_COUNT, ORDER_BYTES, Table};
use anyhow::{Result, ensure};
use std::ops::Range;

/// About what each loading transaction writes.
const BATCH_BYTES: u64 = 128 << 10;
const ROW_OVERHEAD: u64 = 100;
const MAX_TASK_ROWS: u64 = 100_000;
const SHARDS_PER_LOADER: usize = 2;
const AUDIT_ROWS: u64 = 16_000;

#[derive(Clone, Copy, Default)]
pub struct Stock {
    pub accounts: u64,
    pub merchants: u64,
    /// Of an account or a merchant.
    pub bytes: u32,
    pub past_orders: u64,
}

impl Stock {
    pub(super) fn audit_tasks(self, side: Side) -> Vec<Task> {
        let of = |table, count| slices(count, AUDIT_ROWS).map(move |rows| Task::AuditBalances { table, rows, side });
        of(Table::Accounts, self.accounts).chain(of(Table::Merchants, self.merchants)).collect()
    }
}

fn slices(count: u64, each: u64) -> impl Iterator<Item = Range<u64>> {
    (0..count).step_by(each as usize).map(move |start| start..count.min(start + each))
}

impl Leader {
    /// Loads the stock, or reads the balances of one that is `loaded` already. Gives the opening books.
    pub async fn stock_up(&self, stock: Stock, loaded: bool) -> Result<Books> {
        let (began, mut opening) = (self.clock.now(), Findings::default());
        self.set("accounts", stock.accounts);
        if self.variant.counter.is_some() {
            let open = async || {
                let mut txn = self.db.begin().await?;
                txn.put(self.run.counter(), OPENING_COUNT.to_string());
                txn.commit().await
            };
            patiently(open).await?;
        }
        if loaded {
            let take = |answer: crate::messages::Answer| answer.findings().map(|findings| opening.add(findings));
            self.share_out("reading the balances", stock.audit_tasks(Side::Expected), take).await?;
            ensure!(opening.violations.count == 0, "the cluster does not hold all the accounts, so leave out --loaded");
            self.set("balances_secs", in_secs(self.clock.now() - began));
            return Ok(opening.books);
        }
        let shards = u64::from(self.db.map().layout);
        let of = |table, count, bytes: u32| {
            let each = (shards * BATCH_BYTES / (u64::from(bytes) + ROW_OVERHEAD)).min(MAX_TASK_ROWS);
            slices(count, each).map(move |rows| Task::Load { table, rows, bytes })
        };
        let tasks =
            of(Table::Accounts, stock.accounts, stock.bytes).chain(of(Table::Merchants, stock.merchants, stock.bytes));
        self.say(format!("loading {} rows", stock.past_orders + stock.accounts + stock.merchants));
        // A loader keeps several batches waiting at every shard, so more of them would only be refused.
        let loaders = (shards as usize).div_ceil(SHARDS_PER_LOADER);
        let orders = slices(stock.past_orders, MAX_LOAD_ROWS).map(|rows| Task::Load {
            table: Table::PastOrders,
            rows,
            bytes: ORDER_BYTES as u32,
        });
        self.share_among(loaders, "loading past orders", orders.collect(), |_| Ok(())).await?;
        self.share_out("loading", tasks.collect(), |_| Ok(())).await?;
        self.set("load_secs", in_secs(self.clock.now() - began));
        Ok(opening.books)
    }
}
