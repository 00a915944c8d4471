//! A replica's store: writes become visible late, a crash keeps any subset of the logged ones since the last
//! checkpoint, and what may expire really goes.

use super::{Medium, MemoryDisk};
use crate::time::Micros;
use leasehold_core::machine::Checkpoint;
use leasehold_core::node::disk::{Export, Form, LogEnd, Store, StoreId};
use leasehold_core::retention::Retention;
use leasehold_core::rows::{NEWEST, Put, Rows, Space, StoreError, expired};
use leasehold_proto::{Bytes, Timestamp};
use rand::{Rng, rngs::SmallRng};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::task::Poll;

type Versions = BTreeMap<Timestamp, Bytes>;

#[derive(Clone, Default)]
struct Spaces([BTreeMap<Bytes, Versions>; Space::ALL.len()]);

impl Extend<Put> for Spaces {
    fn extend<T: IntoIterator<Item = Put>>(&mut self, puts: T) {
        for Put { space, key, value } in puts {
            self.0[space as usize].entry(key).or_default().insert(space.version(&value), value);
        }
    }
}

fn value_at(versions: &Versions, at: Timestamp) -> Option<Bytes> {
    versions.range(..=at).next_back().map(|(_, value)| value.clone())
}

/// Drops all that `retention` lets go.
fn collect(versions: &mut Versions, space: Space, retention: &Retention) {
    let mut successors = Vec::from_iter(versions.keys().copied()).into_iter().skip(1);
    versions.retain(|&at, value| {
        successors.next().is_none_or(|next| retention.needs(at, next)) && !expired(value, retention.expiry(space))
    });
}

#[derive(Clone, Default)]
pub struct Files {
    durable: Spaces,
    checkpoint: Option<Bytes>,
    /// Visible, and not yet durable, each with its entry.
    fragile: Vec<(u64, Put)>,
    /// No durable row is of a later entry.
    pub(super) logged: Option<LogEnd>,
    pub(super) damaged: bool,
    pub(super) damaged_row: Option<Bytes>,
    is_copy: bool,
    open: Memory,
}

/// What closing the store forgets.
#[derive(Clone, Default)]
struct Memory {
    rows: Spaces,
    visible: u64,
    checkpointed: u64,
    logged: Option<LogEnd>,
    safe_point: Timestamp,
    jobs: VecDeque<(Micros, u64, Job)>,
}

impl Memory {
    fn is_logged(&self, index: u64) -> bool {
        self.logged.is_none_or(|end| index <= end.index)
    }
}

#[derive(Clone)]
enum Job {
    Write(Vec<Put>),
    Checkpoint(Bytes),
}

impl Files {
    fn sound(&self) -> Result<(), StoreError> {
        if self.damaged { Err(StoreError::Damaged("a checksum does not match".into())) } else { Ok(()) }
    }

    fn sound_at(&self, key: &[u8]) -> Result<(), StoreError> {
        let is_hit = self.damaged_row.as_deref() == Some(key);
        if is_hit { Err(StoreError::Damaged("a row fails its checksum".into())) } else { self.sound() }
    }

    pub(super) fn reopen(&mut self, rng: &mut SmallRng) -> Result<Option<Bytes>, StoreError> {
        self.sound()?;
        let share = [0.0, 0.5, 1.0][rng.random_range(0..3)];
        if share > 0.0 && !self.fragile.is_empty() {
            self.logged = self.logged.max(self.open.logged);
        }
        let logged = self.fragile.drain(..).filter(|(index, _)| self.open.is_logged(*index));
        self.durable.extend(logged.map(|(_, put)| put).filter(|_| rng.random_bool(share)));
        self.open = Memory { rows: self.durable.clone(), ..Memory::default() };
        Ok(self.checkpoint.clone())
    }

    /// Makes the checkpoint look like that of a later release.
    pub fn raise_format(&mut self) {
        self.checkpoint = self.checkpoint.take().map(|bytes| [&[u8::MAX], &bytes[1..]].concat().into());
    }

    pub(super) fn lasting(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let newest = |(key, versions): (&Bytes, _)| Some((key.clone(), value_at(versions, NEWEST)?));
        self.open.rows.0.iter().flatten().filter_map(newest).filter(|(_, value)| !expired(value, NEWEST))
    }

    pub(super) fn advance(&mut self, now: Micros) {
        while let Some((_, index, job)) = self.open.jobs.pop_front_if(|job| job.0 <= now) {
            match job {
                Job::Write(puts) => {
                    self.fragile.extend(puts.iter().map(|put| (index, put.clone())));
                    self.open.rows.extend(puts);
                    self.open.visible = self.open.visible.max(index);
                }
                Job::Checkpoint(blob) => {
                    let logged = self.fragile.extract_if(.., |(index, _)| self.open.is_logged(*index));
                    self.durable.extend(logged.map(|(_, put)| put));
                    self.logged = self.logged.max(self.open.logged);
                    (self.checkpoint, self.open.checkpointed) = (Some(blob), index);
                }
            }
        }
    }
}

pub(super) struct MemoryStore {
    pub disk: MemoryDisk,
    pub id: StoreId,
}

impl MemoryStore {
    fn with<T>(&self, work: impl FnOnce(&mut Files, &mut SmallRng) -> T) -> T {
        let Medium { folder, rng, .. } = &mut *self.disk.medium();
        work(folder.stores.get_mut(&self.id).expect("an open store was destroyed"), rng)
    }

    fn queue(&self, index: u64, job: Job, slowest: Micros) {
        let now = self.disk.medium().now;
        self.with(|files, rng| files.open.jobs.push_back((now + rng.random_range(0..=slowest), index, job)));
        self.disk.medium().advance(now);
    }
}

impl Rows for MemoryStore {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>, StoreError> {
        self.with(|files, _| files.sound_at(key).map(|()| value_at(files.open.rows.0[space as usize].get(key)?, at)))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        // One row at a time, since `visit` may read the store too.
        let mut last: Option<Bytes> = None;
        loop {
            let from = last.as_deref().map_or(Bound::Included(start), Bound::Excluded);
            let next = self.with(|files, _| {
                let mut rest = files.open.rows.0[space as usize].range::<[u8], _>((from, Bound::Unbounded));
                files
                    .sound()
                    .map(|()| rest.find_map(|(key, versions)| Some((key.clone(), value_at(versions, NEWEST)?))))
            })?;
            let Some((key, value)) = next.filter(|(key, _)| end.is_none_or(|end| &key[..] < end)) else {
                return Ok(());
            };
            self.with(|files, _| files.sound_at(&key))?;
            if !visit(&key, &value) {
                return Ok(());
            }
            last = Some(key);
        }
    }

    fn visible(&self) -> u64 {
        self.with(|files, _| files.open.visible)
    }
}

impl Store for MemoryStore {
    fn write(&mut self, index: u64, puts: Vec<Put>) {
        self.disk.medium().applied.extend(puts.iter().filter(|put| put.space == Space::Verdicts).cloned());
        let lag = self.disk.medium().store_lag;
        self.queue(index, Job::Write(puts), lag);
    }

    fn set_logged(&mut self, end: LogEnd) {
        self.with(|files, _| files.open.logged = Some(end));
    }

    fn ingest(&mut self, form: Form, mut puts: Vec<Put>) {
        self.with(|files, _| files.is_copy = form == Form::Files);
        if let Some(damaged) = puts.pop_if(|put| form == Form::Files && put.value.is_empty()) {
            self.with(|files, _| files.damaged_row = Some(damaged.key));
        }
        let lag = self.disk.medium().store_lag;
        self.queue(0, Job::Write(puts), lag);
    }

    /// Its files are its rows, and last the damaged key with no value.
    fn export(&mut self, form: Form, batch_bytes: usize) -> Box<dyn Export> {
        let written = |(_, index, job): &(Micros, u64, Job)| matches!(job, Job::Write(_)).then_some(*index);
        let written = self.with(|files, _| files.open.jobs.iter().filter_map(written).max()).unwrap_or(0);
        let mut rows = self.with(|files, _| files.open.rows.clone());
        for (.., job) in self.with(|files, _| files.open.jobs.clone()) {
            if let Job::Write(puts) = job {
                rows.extend(puts);
            }
        }
        let mut left = VecDeque::new();
        for (space, rows) in Space::ALL.into_iter().zip(rows.0) {
            for (key, versions) in rows {
                left.extend(versions.into_values().rev().map(|value| Put { space, key: key.clone(), value }));
            }
        }
        let damaged_row = self.with(|files, _| files.damaged_row.clone()).filter(|_| form == Form::Files);
        left.extend(damaged_row.map(|key| Put { space: Space::Rows, key, value: Bytes::new() }));
        let store = MemoryStore { disk: self.disk.clone(), id: self.id };
        Box::new(MemoryExport { store, form, written, batch_bytes, left })
    }

    fn checkpoint(&mut self, index: u64, blob: Checkpoint) {
        let lag = self.disk.medium().store_lag;
        self.queue(index, Job::Checkpoint(blob.into_bytes()), 4 * lag);
    }

    fn checkpointed(&self) -> Result<u64, StoreError> {
        self.with(|files, _| files.sound().map(|()| files.open.checkpointed))
    }

    fn has_copied_damage(&self) -> bool {
        self.with(|files, _| files.is_copy)
    }

    fn set_retention(&mut self, retention: &Retention) {
        self.with(|files, rng| {
            if std::mem::replace(&mut files.open.safe_point, retention.safe_point) == retention.safe_point {
                return;
            }
            // Compaction reaches entries in no particular order, and replicas at different times.
            let share = if rng.random() { 1.0 } else { 0.5 };
            for ((rows, durable), space) in files.open.rows.0.iter_mut().zip(&mut files.durable.0).zip(Space::ALL) {
                rows.retain(|key, versions| {
                    if rng.random_bool(share) {
                        if let Some(durable) = durable.get_mut(key).filter(|durable| *durable == versions) {
                            collect(durable, space, retention);
                        }
                        collect(versions, space, retention);
                    }
                    !versions.is_empty()
                });
            }
        });
    }

    fn backlog(&self) -> usize {
        let bytes = |(.., job): &(Micros, u64, Job)| match job {
            Job::Write(puts) => puts.iter().map(|put| put.key.len() + put.value.len()).sum(),
            Job::Checkpoint(_) => 0,
        };
        let unflushed = self.disk.medium().unflushed_bytes;
        unflushed + self.with(|files, _| files.open.jobs.iter().map(bytes).sum::<usize>())
    }
}

struct MemoryExport {
    store: MemoryStore,
    form: Form,
    /// The store must show this entry's writes before the first batch.
    written: u64,
    batch_bytes: usize,
    left: VecDeque<Put>,
}

impl Export for MemoryExport {
    fn next_batch(&mut self) -> Poll<Result<Option<Vec<Put>>, StoreError>> {
        if self.store.disk.medium().fails_exports {
            return Poll::Ready(Err(StoreError::Damaged("a row fails its checksum".into())));
        }
        if self.store.visible() < self.written || !self.store.with(|files, _| files.open.is_logged(self.written)) {
            return Poll::Pending;
        }
        self.store.with(|files, _| files.sound())?;
        let mut bytes = 0;
        let has_room = |put: &&Put| {
            let before = bytes;
            bytes += put.key.len() + put.value.len();
            before < self.batch_bytes
        };
        let count = self.left.iter().take_while(has_room).count();
        if self.form == Form::Rows {
            self.store.with(|files, _| self.left.range(..count).try_for_each(|put| files.sound_at(&put.key)))?;
        }
        Poll::Ready(Ok((count > 0).then(|| self.left.drain(..count).collect())))
    }
}
