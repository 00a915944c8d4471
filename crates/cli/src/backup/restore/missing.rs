//! `restore --shard` without `--overwrite`.
//!
//! Invariant: a row is written only under a lock that found it absent, and unchanged since the first run began. So it
//! undoes no write and no deletion, however late it lands. A published row is absent, and neither it nor its end is a change.

use super::live::commit;
use super::merge;
use super::source::Source;
use super::wanted::Wanted;
use crate::backup::patience::{Outage, PATIENCE};
use crate::output;
use anyhow::{Result, bail};
use leasehold::{Called, Client, Error, Expect, Key, Loader, Transaction};
use leasehold_proto::{MAX_RANGES, Order, PackedRow, Ranges, Request, Response, Timestamp, TxnId, Verify};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// An application may wait for a batch's locks.
const BATCH_BYTES: usize = 128 << 10;
const BATCHES_AT_ONCE: usize = 8;

pub async fn restore(
    db: &Client,
    source: &Source,
    wanted: &Wanted,
    since: Timestamp,
    bytes_per_sec: Option<u64>,
) -> Result<()> {
    let (rows, count, writing, deleted) = Default::default();
    let mut batches = Batches { db, since, deleted, bytes_per_sec, due: Instant::now(), rows, count, writing };
    merge::each_row(source, wanted, async |row| batches.add(row).await).await?;
    batches.send(0).await?;
    if batches.deleted > 0 {
        let rows = output::count(batches.deleted, "row");
        output::note(format_args!("Left out {rows} that had been deleted since this restore first began."));
    }
    Ok(())
}

struct Batches<'a> {
    db: &'a Client,
    since: Timestamp,
    /// How many rows were left out, having been deleted since then.
    deleted: usize,
    bytes_per_sec: Option<u64>,
    /// When the next may go.
    due: Instant,
    /// Of the next, packed.
    rows: Vec<u8>,
    count: usize,
    writing: JoinSet<Result<usize>>,
}

impl Batches<'_> {
    async fn add(&mut self, row: PackedRow<'_>) -> Result<()> {
        row.append_to(&mut self.rows);
        self.count += 1;
        if self.paced_bytes() >= BATCH_BYTES { self.send(BATCHES_AT_ONCE - 1).await } else { Ok(()) }
    }

    fn paced_bytes(&self) -> usize {
        Loader::paced_bytes(self.count, self.rows.len())
    }

    /// Returns once no more than `most_left` are on their way.
    async fn send(&mut self, most_left: usize) -> Result<()> {
        let secs = self.bytes_per_sec.map_or(0.0, |rate| self.paced_bytes() as f64 / rate as f64);
        let turn = self.due.max(Instant::now());
        sleep_until(turn).await;
        (self.due, self.count) = (turn + Duration::from_secs_f64(secs), 0);
        let (db, since, rows) = (self.db.clone(), self.since, std::mem::take(&mut self.rows));
        if !rows.is_empty() {
            self.writing.spawn(async move { write(&db, since, &Vec::from_iter(PackedRow::all_in(&rows))).await });
        }
        while self.writing.len() > most_left {
            self.deleted += self.writing.join_next().await.expect("it is not empty")??;
        }
        Ok(())
    }
}

/// A row that is absent and locked waits by itself, so that the others' locks are not kept meanwhile.
/// Returns how many had been deleted.
async fn write(db: &Client, since: Timestamp, rows: &[PackedRow<'_>]) -> Result<usize> {
    let (mut deleted, left) = Outage::Fail.repeat(|| write_free(db, since, rows)).await?;
    for row in left {
        deleted += Outage::Fail.repeat(|| write_held(db, since, row)).await?;
    }
    Ok(deleted)
}

/// Also returns the rows that are there already, or that somebody holds.
async fn write_free<'a>(db: &Client, since: Timestamp, rows: &[PackedRow<'a>]) -> Result<(usize, Vec<PackedRow<'a>>)> {
    let (mut txn, absent) =
        (db.begin().await?, Vec::from_iter(rows.iter().map(|row| (row.key.to_vec(), Expect::Absent))));
    let taken: BTreeSet<_> = txn.skip_locked(absent, rows.len()).await?.into_iter().map(|(key, _)| key).collect();
    let (free, left): (Vec<_>, _) = rows.iter().partition(|row| taken.contains(row.key));
    Ok((write_locked(db, since, txn, &free).await?, left))
}

async fn write_held(db: &Client, since: Timestamp, row: PackedRow<'_>) -> Result<usize> {
    let mut txn = db.begin().await?;
    match txn.lock_if([(row.key, Expect::Absent)]).wait(PATIENCE).await {
        Ok(_) => write_locked(db, since, txn, &[row]).await,
        Err(Error::Unexpected { .. }) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

async fn write_locked(db: &Client, since: Timestamp, mut txn: Transaction, absent: &[PackedRow<'_>]) -> Result<usize> {
    let keys = absent.iter().map(|row| Key::copy_from_slice(row.key)).collect();
    let deleted = changed(db, since, txn.identity().map(|it| it.id), keys).await?;
    absent.iter().filter(|row| !deleted.contains(row.key)).for_each(|&row| put(&mut txn, row));
    commit(txn).await.map(|()| deleted.len())
}

/// Those of the keys that an application has written or deleted since `start_ts`. `txn` has locked them all.
async fn changed(
    db: &Client,
    start_ts: Timestamp,
    txn: Option<TxnId>,
    mut keys: BTreeSet<Key>,
) -> Result<BTreeSet<Key>> {
    let (mut changed, after) = (BTreeSet::new(), |key: &Key| Order::Ascending.edge_after(key));
    while let Some(portion) = keys.first().map(|key| db.portion_of(key)) {
        let asked = Vec::from_iter(keys.iter().filter(|key| db.portion_of(key) == portion).take(MAX_RANGES).cloned());
        let ranges = Ranges(asked.iter().map(|key| (key.clone(), Some(after(key)))).collect());
        let verify = Request::Verify(Box::new(Verify { txn, start_ts, at: Timestamp::NONE, ranges }));
        let Called::Answered(answer) = db.call_portion(portion, verify.for_a_restore()).await? else { continue };
        let rest = match *answer {
            Response::Verified { resume, .. } => resume,
            Response::Conflict { key } => {
                changed.insert(key.clone());
                Some(after(&key))
            }
            Response::TooOld => bail!(anyhow::Error::from(Error::TooOld).context(
                "the shard can no longer tell which rows were deleted since this restore first began. To accept that they come \
                 back, first `drop-snapshot` its name, which `leasehold snapshots` lists"
            )),
            refusal => bail!(Error::from(refusal)),
        };
        for key in asked.iter().take_while(|&key| rest.as_ref().is_none_or(|rest| key < rest)) {
            keys.remove(key);
        }
    }
    Ok(changed)
}

fn put(txn: &mut Transaction, PackedRow { key, value, ttl }: PackedRow) {
    let value = value.expect("a moment's rows have values");
    match ttl {
        Some(ttl) => txn.put_with_ttl(key, value, Duration::from_secs(ttl.get().into())),
        None => txn.put(key, value),
    }
}
