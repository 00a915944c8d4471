//! Writes many rows to all of a cluster's shards side by side.
//!
//! Invariant: a key's writes land in the order given. Once [`Loader::flush`] returns, all have landed and none can land again.
//!
//! Rows are gathered by shard, and each batch is one commit of [packed rows](PackedRows). A batch waits only for earlier
//! ones that have one of its keys.

use crate::session::{Session, ask};
use crate::{Client, Error, Outcome, Result};
use leasehold_coordinator::{Op, Options};
use leasehold_proto::format::Since;
use leasehold_proto::limits::{MAX_KEY_BYTES, MAX_ROW_TTL_DAYS, MAX_VALUE_BYTES};
use leasehold_proto::{AbortReason, ClusterMap, PackedRow, PackedRows, PackedWrites, Timestamp};
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// What a row costs a shard beyond its bytes.
const ROW_BYTES: usize = 128;
/// A checkout may wait for a batch, at the shard and in its log.
const BATCH_BYTES: usize = 512 << 10;
/// Of the batches that are being filled, and again of those that are on their way.
const MEMORY_BYTES: usize = 64 << 20;
/// So that a shard has the next batch at hand while it replicates one.
const BATCHES_PER_SHARD: usize = 4;
/// How long the cluster may refuse a batch, or keep one of its rows locked, before the loader gives up.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSES: std::ops::Range<Duration> = Duration::from_millis(10)..Duration::from_millis(500);

/// Writes rows in bulk, in any order and in bounded memory. Rows in the order of their keys cost least.
///
/// They become visible a batch at a time. After an error, or if it is dropped, any of those since the last flush may
/// have been written.
pub struct Loader {
    db: Client,
    /// By which the batches were divided.
    map: Arc<ClusterMap>,
    shards: Vec<Lane>,
    /// Each gives its shard and its rows.
    writing: JoinSet<Result<(usize, PackedRows)>>,
    writing_bytes: usize,
    /// Bytes a second, and when the next batch may go.
    limit: Option<(u64, Instant)>,
    deadline: Option<Timestamp>,
    closed_by: Option<Timestamp>,
    failure: Option<Error>,
}

#[derive(Default)]
struct Lane {
    filling: Vec<u8>,
    weight: usize,
    writing: Vec<PackedRows>,
}

impl Client {
    /// With TLS it needs an operator's certificate.
    pub fn loader(&self) -> Loader {
        let (db, map, (writing, writing_bytes, limit, failure)) = (self.clone(), self.map(), Default::default());
        Loader { db, shards: lanes(&map), map, writing, writing_bytes, limit, deadline: None, closed_by: None, failure }
    }

    /// Commits these rows as one transaction, and fails as [`Transaction::commit`](crate::Transaction::commit) does.
    #[doc(hidden)]
    pub async fn commit_packed(&self, rows: PackedWrites, lock_wait: Duration) -> Result<Timestamp> {
        let mut session = Session::begin(self, Options::default())?;
        let handle = session.handle;
        self.driver(handle).post(move |state, _| state.coordinator.pack_or_fail_commit(handle, rows));
        ask!(session, Op::Commit { wait: lock_wait.as_micros() as u64 }, Timestamp)
    }
}

fn lanes(map: &ClusterMap) -> Vec<Lane> {
    map.shards.iter().map(|_| Lane::default()).collect()
}

impl Loader {
    /// Sends no more than this many bytes a second. Small rows count as 128 bytes each.
    pub fn rate_limit(mut self, bytes: Option<u64>) -> Loader {
        self.limit = bytes.map(|bytes| (bytes.max(1), Instant::now()));
        self
    }

    /// What so many rows with so many bytes count as under [`Loader::rate_limit`].
    #[doc(hidden)]
    pub fn paced_bytes(rows: usize, bytes: usize) -> usize {
        bytes.max(rows * ROW_BYTES)
    }

    /// Replaces no write that is committed after this, and fails with [`Error::TooOld`] once it has passed.
    #[doc(hidden)]
    pub fn deadline(self, at: Timestamp) -> Loader {
        Loader { deadline: Some(at), ..self }
    }

    /// With an owner, it fails at any shard that this restore has not closed, or that has been open since.
    #[doc(hidden)]
    pub fn closed_by(self, owner: Option<Timestamp>) -> Loader {
        Loader { closed_by: owner, ..self }
    }

    pub async fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.write(PackedRow::new(key.as_ref(), Some(value.as_ref()))).await
    }

    pub async fn delete(&mut self, key: impl AsRef<[u8]>) -> Result<()> {
        self.write(PackedRow::new(key.as_ref(), None)).await
    }

    /// Waits while the cluster is behind. A row that is over a limit is refused, and the loader goes on.
    pub async fn write(&mut self, row: PackedRow<'_>) -> Result<()> {
        Loader::check(&row)?;
        let shard = self.add(row);
        if self.shards[shard].weight >= self.batch_bytes() {
            self.send(shard).await?;
            self.follow_splits().await?;
        }
        Ok(())
    }

    /// Whether [`Loader::write`] would take the row.
    pub fn check(row: &PackedRow) -> Result<()> {
        let (key, value) = (row.key.len(), row.value.map_or(0, <[u8]>::len));
        if !(1..=MAX_KEY_BYTES).contains(&key) {
            return Err(Error::Invalid(format!("a key must have 1 to {MAX_KEY_BYTES} bytes, and this has {key}")));
        } else if value > MAX_VALUE_BYTES {
            return Err(Error::Invalid(format!("a value may have {MAX_VALUE_BYTES} bytes, and this has {value}")));
        } else if row.ttl.is_some_and(|ttl| row.value.is_none() || ttl.get() > MAX_ROW_TTL_DAYS * 86_400) {
            return Err(Error::Invalid(format!("a ttl needs a value, and may be at most {MAX_ROW_TTL_DAYS} days")));
        }
        Ok(())
    }

    /// Waits until every row so far is durable.
    pub async fn flush(&mut self) -> Result<()> {
        self.follow_splits().await?;
        for shard in 0..self.shards.len() {
            self.send(shard).await?;
        }
        self.wait_while(|_| true).await
    }

    fn batch_bytes(&self) -> usize {
        let smooth = self.limit.map_or(BATCH_BYTES, |(bytes, _)| (bytes / 64).min(BATCH_BYTES as u64) as usize);
        smooth.min(MEMORY_BYTES / self.shards.len())
    }

    fn add(&mut self, row: PackedRow) -> usize {
        let shard = self.map.shard_of(row.key) as usize;
        row.append_to(&mut self.shards[shard].filling);
        self.shards[shard].weight += row.bytes() + ROW_BYTES;
        shard
    }

    async fn follow_splits(&mut self) -> Result<()> {
        let map = self.db.map();
        if map.layout > self.map.layout {
            self.wait_while(|_| true).await?;
            let unsent = std::mem::replace(&mut self.shards, lanes(&map));
            self.map = map;
            unsent.iter().flat_map(|lane| PackedRow::all_in(&lane.filling)).for_each(|row| _ = self.add(row));
        }
        Ok(())
    }

    /// The rows stay in their lane until they are on their way, in case this is cancelled.
    async fn send(&mut self, shard: usize) -> Result<()> {
        if self.shards[shard].filling.is_empty() {
            return Ok(());
        }
        sort(&mut self.shards[shard].filling);
        self.wait_while(|loader| {
            let Lane { filling, writing, .. } = &loader.shards[shard];
            writing.len() >= BATCHES_PER_SHARD
                || loader.writing_bytes >= MEMORY_BYTES
                || writing.iter().any(|earlier| share_a_key(&earlier.0, filling))
        })
        .await?;
        let lane = &mut self.shards[shard];
        let (room, now) = (lane.filling.len(), Instant::now());
        let rows = PackedRows(std::mem::replace(&mut lane.filling, Vec::with_capacity(room + room / 16)).into());
        lane.writing.push(rows.clone());
        (lane.weight, self.writing_bytes) = (0, self.writing_bytes + room);
        let turn = self.limit.as_mut().map(|(bytes, next)| {
            let cost = Loader::paced_bytes(rows.iter().count(), room);
            *next = now.max(*next) + Duration::from_secs_f64(cost as f64 / *bytes as f64);
            *next
        });
        let (db, writes) =
            (self.db.clone(), PackedWrites { rows, deadline: self.deadline, closed_by: Since(self.closed_by) });
        self.writing.spawn(async move {
            if let Some(turn) = turn {
                sleep_until(turn).await;
            }
            commit(&db, &writes).await.map(|()| (shard, writes.rows))
        });
        Ok(())
    }

    /// Or until no batch is on its way.
    async fn wait_while(&mut self, is_behind: impl Fn(&Loader) -> bool) -> Result<()> {
        while self.failure.is_none()
            && is_behind(self)
            && let Some(written) = self.writing.join_next().await
        {
            match written.unwrap_or_else(|_| Err(Error::Unavailable("the runtime is shutting down".into()))) {
                Ok((shard, rows)) => {
                    self.shards[shard].writing.retain(|other| other.0.as_ptr() != rows.0.as_ptr());
                    self.writing_bytes -= rows.0.len();
                }
                Err(error) => self.failure = Some(error),
            }
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}

/// Keeps each key's last write.
fn sort(bytes: &mut Vec<u8>) {
    if PackedRow::all_in(bytes).is_sorted_by(|one, next| one.key < next.key) {
        return;
    }
    let (mut rows, mut sorted) = (Vec::from_iter(PackedRow::all_in(bytes)), Vec::with_capacity(bytes.len()));
    rows.sort_by_key(|row| row.key);
    rows.chunk_by(|one, next| one.key == next.key).flat_map(<[_]>::last).for_each(|row| row.append_to(&mut sorted));
    *bytes = sorted;
}

fn share_a_key(one: &[u8], other: &[u8]) -> bool {
    let [mut one, mut other] = [one, other].map(|bytes| PackedRow::all_in(bytes).map(|row| row.key).peekable());
    while let Some((first, second)) = one.peek().zip(other.peek()) {
        match first.cmp(second) {
            Ordering::Less => one.next(),
            Ordering::Greater => other.next(),
            Ordering::Equal => return true,
        };
    }
    false
}

/// A row that is locked waits by itself. A batch that stood in line would in the end have all its keys kept for it, and so hold
/// up every application that wants one.
async fn commit(db: &Client, batch: &PackedWrites) -> Result<()> {
    let mut left = VecDeque::from([(batch.rows.clone(), Duration::ZERO)]);
    while let Some((rows, lock_wait)) = left.pop_front() {
        let writes = PackedWrites { rows, ..*batch };
        let outcome = match commit_whole(db, &writes, lock_wait).await {
            Err(error) if stays_packed(&writes, &error) => {
                let batches = make_way(db, &writes.rows, lock_wait).await;
                batches.map(|batches| batches.into_iter().for_each(|rows| left.push_front((rows, lock_wait))))
            }
            outcome => outcome,
        };
        match outcome {
            Err(Error::Locked { key, .. }) if lock_wait.is_zero() => {
                let (locked, others): (Vec<_>, Vec<_>) = writes.rows.iter().partition(|row| row.key == key);
                for half in others.chunks(others.len().div_ceil(2).max(1)) {
                    left.push_front((half.iter().copied().collect(), Duration::ZERO));
                }
                left.push_back((locked.into_iter().collect(), PATIENCE));
            }
            committed => committed?,
        }
    }
    Ok(())
}

/// Whether a lock or a split is in their way, and they may not become ordinary writes.
fn stays_packed(writes: &PackedWrites, error: &Error) -> bool {
    writes.closed_by.0.is_some() && *error == Error::RolledBack(AbortReason::Blocked)
}

/// Waits for their holders, and gives each shard's rows.
async fn make_way(db: &Client, rows: &PackedRows, lock_wait: Duration) -> Result<Vec<PackedRows>> {
    let wait = async {
        let mut txn = db.begin().await?;
        txn.lock(Vec::from_iter(rows.keys().map(<[u8]>::to_vec))).wait(lock_wait).await?;
        txn.rollback().await
    };
    match wait.await {
        Err(error @ (Error::Locked { .. } | Error::LockTimeout { .. })) => return Err(error),
        Err(error) if !error.is_transient() => return Err(error),
        _ => sleep(PAUSES.start).await,
    }
    db.pool().gather_maps();
    let (map, mut rows) = (db.map(), Vec::from_iter(rows.iter()));
    rows.sort_by_key(|row| map.shard_of(row.key));
    let shards = rows.chunk_by(|one, next| map.shard_of(one.key) == map.shard_of(next.key));
    Ok(shards.map(|rows| rows.iter().copied().collect()).collect())
}

async fn commit_whole(db: &Client, rows: &PackedWrites, lock_wait: Duration) -> Result<()> {
    let (give_up_at, mut pause) = (Instant::now() + PATIENCE, PAUSES.start);
    // A commit that is left undecided could land after a later write.
    let mut undecided = None;
    loop {
        let outcome = match undecided {
            Some(token) => db.settle(token).await,
            None => db.commit_packed(rows.clone(), lock_wait).await.map(Outcome::Committed),
        };
        match outcome {
            Ok(Outcome::Committed(_)) => return Ok(()),
            Err(error) if Instant::now() >= give_up_at || stays_packed(rows, &error) => return Err(error),
            // With its verdict collected, no copy of it can commit any more.
            Err(Error::TooOld) if undecided.is_some() => undecided = None,
            Ok(_) => undecided = None,
            Err(Error::Unknown { token }) => undecided = Some(token),
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error),
        }
        sleep(pause).await;
        pause = PAUSES.end.min(2 * pause);
    }
}
