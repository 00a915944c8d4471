//! Reads the store after a run, and enters what it finds in the books.

use crate::books::Side;
use crate::journal;
use crate::messages::Findings;
use crate::plan::Writes;
use crate::retry::patiently;
use crate::rows::{self, OPENING_BALANCE, Receipt, ReceiptId, Run, Table, Ticket};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use leasehold::{Client, Error, Key, Outcome, Range, Token, Value};
use rustc_hash::FxHashMap;
use std::fs::File;

const PAGE_ROWS: usize = 20_000;
const SETTLED_AT_ONCE: usize = 64;

/// Every order and ledger row of this life must be that of a transaction that committed, and none may be missing.
pub async fn journal(db: &Client, run: Run, life: u32, file: &File) -> Result<Findings> {
    let journal::Commits { mut acknowledged, unknown } = journal::read(file)?;
    let mut findings = Findings { settled: unknown.len() as u64, ..Findings::default() };
    let settle = |(serial, (token, writes)): (u32, (Token, Writes))| async move {
        let receipt = writes.receipt.map(|kind| run.receipt(kind, ReceiptId { life, serial }));
        anyhow::Ok(committed(db, token, receipt).await?.then_some((serial, writes)))
    };
    let mut settling = stream::iter(unknown).map(settle).buffer_unordered(SETTLED_AT_ONCE);
    while let Some(commit) = settling.next().await {
        acknowledged.extend(commit?);
    }

    for (serial, writes) in &acknowledged {
        findings.counted += u64::from(writes.counted());
        for change in &writes.moves {
            findings.books.enter_money(Side::Expected, change.table, change.row, change.amount);
        }
        if let Some(seats) = writes.seats {
            let ticket = Ticket::new(ReceiptId { life, serial: *serial }, seats);
            run.seat_keys(seats).for_each(|key| findings.books.enter_seat(Side::Expected, &key, ticket));
        }
    }
    for kind in [Receipt::Order, Receipt::Ledger] {
        let of_kind = acknowledged.iter().filter(|(_, writes)| writes.receipt == Some(kind));
        let amounts = of_kind.map(|(serial, writes)| (*serial, writes.amount())).collect();
        receipts(db, run, life, kind, amounts, &mut findings).await?;
    }
    Ok(findings)
}

async fn committed(db: &Client, token: Token, receipt: Option<Key>) -> Result<bool> {
    match (patiently(|| db.settle(token)).await, receipt) {
        // The run outlasted the history. The books still show whether it is whole.
        (Err(Error::TooOld), Some(key)) => {
            Ok(patiently(|| async { db.snapshot().await?.get(&key).await }).await?.is_some())
        }
        (outcome, _) => Ok(matches!(outcome?, Outcome::Committed(_))),
    }
}

async fn receipts(
    db: &Client,
    run: Run,
    life: u32,
    kind: Receipt,
    mut amounts: FxHashMap<u32, i64>,
    findings: &mut Findings,
) -> Result<()> {
    let key = |serial| run.receipt(kind, ReceiptId { life, serial });
    scan(db, (key(0)..key(u32::MAX)).into(), findings, |key, value, findings| {
        let id = ReceiptId { life, serial: rows::row_number(key)? as u32 };
        match amounts.remove(&id.serial) {
            Some(amount) if *value == run.receipt_value(kind, id, amount) => {}
            Some(_) => findings.violations.note(format!("{} is not what was committed", key.escape_ascii())),
            None => findings.violations.note(format!("{} is there, but never committed", key.escape_ascii())),
        }
        Ok(())
    })
    .await?;
    for serial in amounts.into_keys() {
        findings.violations.note(format!("{} was acknowledged, but is missing", key(serial).escape_ascii()));
    }
    Ok(())
}

pub async fn balances(db: &Client, table: Table, rows: std::ops::Range<u64>, side: Side) -> Result<Findings> {
    let mut findings = Findings::default();
    scan(db, (table.key(rows.start)..table.key(rows.end)).into(), &mut findings, |key, value, findings| {
        findings.books.enter_money(
            side,
            table,
            rows::row_number(key)?,
            rows::number(value)?.wrapping_sub(OPENING_BALANCE),
        );
        Ok(())
    })
    .await?;
    if findings.rows != rows.end.saturating_sub(rows.start) {
        findings.violations.note(format!("{table:?} {rows:?} has {} rows", findings.rows));
    }
    Ok(findings)
}

pub async fn seats(db: &Client, run: Run, slice: u8) -> Result<Findings> {
    let mut findings = Findings::default();
    scan(db, run.seat_slice(slice).into(), &mut findings, |key, value, findings| {
        findings.books.enter_seat(Side::Stored, key, Ticket::decode(value)?);
        Ok(())
    })
    .await?;
    Ok(findings)
}

/// A row that `visit` cannot make sense of is a violation.
async fn scan(
    db: &Client,
    mut range: Range,
    findings: &mut Findings,
    mut visit: impl FnMut(&Key, &Value, &mut Findings) -> Result<()>,
) -> Result<()> {
    let snapshot = patiently(|| db.snapshot()).await?;
    loop {
        let page = patiently(|| snapshot.scan(range.clone(), PAGE_ROWS)).await?;
        findings.rows += page.len() as u64;
        for (key, value) in &page {
            if let Err(error) = visit(key, value, findings) {
                findings.violations.note(format!("{}: {error}", key.escape_ascii()));
            }
        }
        let Some((last, _)) = page.get(PAGE_ROWS - 1) else { return Ok(()) };
        range = range.after(last);
    }
}
