//! A replica's store: writes become visible late, a crash keeps any subset of the logged ones since the last
//! checkpoint, and what may expire really goes.

use super::holes::{Care, Damage};
use super::{Medium, MemoryDisk};
use crate::time::Micros;
use leasehold_machine::contract::Checkpoint;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::position::LogEnd;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, NEWEST, Part, Put, Rows, Space, StoreError, expired};
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::{Bytes, Slots, Timestamp};
use rand::{Rng, rngs::SmallRng};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

type Versions = BTreeMap<Timestamp, Bytes>;

#[derive(Clone, Default)]
pub(super) struct Spaces(pub [BTreeMap<Bytes, Versions>; Space::ALL.len()]);

impl Extend<Put> for Spaces {
    fn extend<T: IntoIterator<Item = Put>>(&mut self, puts: T) {
        for Put { space, key, value } in puts {
            self.0[space as usize].entry(key).or_default().insert(space.version(&value), value);
        }
    }
}

pub(super) fn value_at(versions: &Versions, at: Timestamp) -> Option<Bytes> {
    versions.range(..=at).next_back().map(|(_, value)| value.clone())
}

/// Drops all that `retention` lets go.
fn collect(versions: &mut Versions, space: Space, retention: &Retention) {
    let mut successors = Vec::from_iter(versions.keys().copied()).into_iter().skip(1);
    versions.retain(|&at, value| {
        successors.next().is_none_or(|next| retention.needs(at, next)) && !expired(value, retention.expiry(space))
    });
    while versions.first_key_value().is_some_and(|(_, oldest)| expired(oldest, retention.lone_expiry(space))) {
        versions.pop_first();
    }
}

#[derive(Clone, Default)]
pub struct Files {
    pub(super) durable: Spaces,
    checkpoint: Option<Bytes>,
    /// Visible, and not yet durable, each with its entry.
    pub(super) fragile: Vec<(u64, Put)>,
    /// No durable row is of a later entry.
    pub(super) logged: Option<LogEnd>,
    /// As a whole.
    pub damaged: bool,
    pub(super) damage: Damage,
    pub(super) open: Memory,
}

/// What closing the store forgets.
#[derive(Clone, Default)]
pub(super) struct Memory {
    pub rows: Spaces,
    pub care: Care,
    visible: u64,
    checkpointed: u64,
    pub logged: Option<LogEnd>,
    safe_point: Timestamp,
    pub jobs: VecDeque<(Micros, u64, Job)>,
}

impl Memory {
    pub fn is_logged(&self, index: u64) -> bool {
        self.logged.is_none_or(|end| index <= end.index)
    }
}

#[derive(Clone)]
pub(super) enum Job {
    Write(Vec<Put>),
    /// It is durable at once, so it waits for the log.
    Erase(Hole, Vec<Put>),
    Mend(u64),
    Checkpoint(Bytes),
}

impl Job {
    pub fn is_write(&self) -> bool {
        matches!(self, Job::Write(_) | Job::Erase(..))
    }
}

impl Files {
    pub(super) fn sound(&self) -> Result<(), StoreError> {
        if self.damaged { Err(StoreError::Damaged("a checksum does not match".into())) } else { Ok(()) }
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
        self.open.care.listed = self.damage.holes.clone();
        Ok(self.checkpoint.clone())
    }

    /// Makes the checkpoint look like that of a later release.
    pub fn raise_format(&mut self) {
        self.checkpoint = self.checkpoint.take().map(|bytes| [&[u8::MAX], &bytes[1..]].concat().into());
    }

    pub(super) fn verdicts(&self) -> usize {
        self.open.rows.0[Space::Verdicts as usize].len()
    }

    pub fn lasting(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let newest = |(key, versions): (&Bytes, _)| Some((key.clone(), value_at(versions, NEWEST)?));
        self.open.rows.0.iter().flatten().filter_map(newest).filter(|(_, value)| !expired(value, NEWEST))
    }

    pub(super) fn advance(&mut self, now: Micros) {
        self.run_jobs(now);
        self.take_care(now);
    }

    pub(super) fn run_jobs(&mut self, now: Micros) {
        let logged = self.open.logged.map_or(u64::MAX, |end| end.index);
        let is_due = |(at, index, job): &mut (Micros, u64, Job)| {
            *at <= now && (*index <= logged || !matches!(job, Job::Erase(..)))
        };
        while let Some((_, index, job)) = self.open.jobs.pop_front_if(is_due) {
            match job {
                Job::Erase(range, puts) => {
                    self.erase(range, puts);
                    self.open.visible = index;
                }
                Job::Mend(number) => self.commit_mend(number),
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

#[derive(Clone)]
pub(super) struct MemoryStore {
    pub disk: MemoryDisk,
    pub id: StoreId,
}

impl MemoryStore {
    pub fn with<T>(&self, work: impl FnOnce(&mut Files, &mut SmallRng) -> T) -> T {
        let Medium { folder, rng, .. } = &mut *self.disk.medium();
        work(folder.stores.get_mut(&self.id).expect("an open store was destroyed"), rng)
    }

    /// Within so many times the stores' lag.
    pub fn later(&self, lags: u64) -> Micros {
        let Medium { now, rng, store_lag, .. } = &mut *self.disk.medium();
        *now + rng.random_range(0..=lags * *store_lag)
    }

    pub fn queue(&self, index: u64, job: Job, lags: u64) {
        let now = self.disk.medium().now;
        let due = self.later(lags);
        self.with(|files, _| files.open.jobs.push_back((due, index, job)));
        self.disk.medium().advance(now);
    }
}

impl Rows for MemoryStore {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>, StoreError> {
        self.disk.medium().work.reads += 1;
        self.with(|files, _| files.sound().and_then(|()| files.get(space, key, at)))
    }

    fn may_have_lost_verdict(&self, key: &[u8], since: Timestamp, received: Timestamp) -> bool {
        self.with(|files, _| files.may_have_lost_verdict(key, since, received))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.disk.medium().work.reads += 1;
        // One row at a time, since `visit` may read the store too.
        let mut from = start.to_vec();
        loop {
            let next = self.with(|files, _| {
                files.sound()?;
                let first = |files: &Files| {
                    let mut rest = files.open.rows.0[space as usize]
                        .range::<[u8], _>((Bound::Included(&from[..]), Bound::Unbounded));
                    let row = rest.find_map(|(key, versions)| Some((key.clone(), value_at(versions, NEWEST)?)));
                    row.filter(|(key, _)| end.is_none_or(|end| &key[..] < end))
                };
                let past = first(files).map(|(key, _)| [&key[..], &[0]].concat());
                files.scan_step(space, &from, past.as_deref().or(end))?;
                Ok(first(files))
            })?;
            match next {
                Some((key, value)) if visit(&key, &value) => from = [&key[..], &[0]].concat(),
                _ => return Ok(()),
            }
        }
    }

    fn scan_back(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        _: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        let mut end = end.map(Bytes::copy_from_slice);
        loop {
            let next = self.with(|files, _| {
                files.sound()?;
                let last = |files: &Files| {
                    let below = (Bound::Unbounded, end.as_deref().map_or(Bound::Unbounded, Bound::Excluded));
                    let mut rest = files.open.rows.0[Space::Rows as usize].range::<[u8], _>(below).rev();
                    let row = rest.find_map(|(key, versions)| Some((key.clone(), value_at(versions, NEWEST)?)));
                    row.filter(|(key, _)| **key >= *start)
                };
                let reached = last(files).map(|(key, _)| key);
                files.scan_step(Space::Rows, reached.as_deref().unwrap_or(start), end.as_deref())?;
                Ok(last(files))
            })?;
            match next {
                Some((key, value)) if visit(&key, &value) => end = Some(key),
                _ => return Ok(()),
            }
        }
    }

    fn visible(&self) -> u64 {
        self.with(|files, _| files.open.visible)
    }
}

impl Store for MemoryStore {
    fn write_batch(&mut self, index: u64, batch: &WriteBatch) {
        let puts = Vec::from_iter(batch.iter().map(Put::from));
        let is_witnessed = |put: &&Put| put.space == Space::Verdicts || expired(&put.value, NEWEST);
        self.disk.medium().applied.extend(puts.iter().filter(is_witnessed).cloned());
        self.disk.medium().work.rows += puts.len() as u64;
        self.with(|files, _| files.note_written(&puts));
        self.queue(index, Job::Write(puts), 1);
    }

    fn set_logged(&mut self, end: LogEnd) {
        self.with(|files, _| files.open.logged = Some(end));
    }

    fn checkpoint(&mut self, index: u64, blob: Checkpoint) {
        if self.disk.medium().stalled_checkpoints == Some(self.id.group) {
            return;
        }
        self.queue(index, Job::Checkpoint(blob.into_bytes()), 4);
    }

    fn checkpointed(&self) -> Result<u64, StoreError> {
        self.with(|files, _| files.sound().map(|()| files.open.checkpointed))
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
                    if rng.random_bool(share) && files.damage.holes.find(Part::of(space, key), key).is_none() {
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

    /// The fork has nothing durable, and lacks what this store has yet to show.
    fn fork(&mut self, id: StoreId) -> Result<Box<dyn Store>, StoreError> {
        let mut fork = self.with(|files, _| files.clone());
        (fork.durable, fork.checkpoint, fork.logged, fork.open.checkpointed) = Default::default();
        fork.open.jobs.retain(|(.., job)| job.is_write());
        fork.open.care.mending = None;
        fork.damaged |= self.disk.medium().spoils_forks;
        fork.fragile.clear();
        for (space, rows) in Space::ALL.into_iter().zip(&fork.open.rows.0) {
            let all = rows.iter().flat_map(|(key, versions)| versions.values().map(move |value| (key, value)));
            fork.fragile.extend(all.map(|(key, value)| (0, Put { space, key: key.clone(), value: value.clone() })));
        }
        self.disk.medium().folder.stores.insert(id, fork);
        Ok(Box::new(MemoryStore { disk: self.disk.clone(), id }))
    }

    fn set_slots(&mut self, slots: &Slots) {
        self.with(|files, _| {
            for spaces in [&mut files.durable, &mut files.open.rows] {
                spaces.0[Space::Rows as usize].retain(|key, _| slots.has_key(key));
            }
        });
    }

    fn backlog(&self) -> usize {
        let is_backlogged = self.disk.medium().backlogged == Some(self.id.group);
        self.overflow() + if is_backlogged { 1 << 30 } else { 0 }
    }

    fn overflow(&self) -> usize {
        let bytes = |(.., job): &(Micros, u64, Job)| match job {
            Job::Write(puts) => puts.iter().map(|put| put.key.len() + put.value.len()).sum(),
            _ => 0,
        };
        let unflushed = self.disk.medium().unflushed_bytes;
        unflushed + self.with(|files, _| files.open.jobs.iter().map(bytes).sum::<usize>())
    }
}
