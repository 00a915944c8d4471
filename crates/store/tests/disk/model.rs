//! Seeded traffic, and what the disk should hold after it.

use crate::harness::*;
use bytes::Bytes;
use leasehold_machine::disk::{Change, Disk, Entry, Store};
use leasehold_machine::holes::Batch;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Part, Put, Space, StoreError, expired};
use leasehold_proto::{GroupId, Timestamp};
use leasehold_store::DataFolder;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// Some keys repeat, some have tags, some only ascend, one is empty, and two have more versions than fit in a table.
pub fn draw_key(rng: &mut SmallRng, index: u64) -> Bytes {
    match rng.random_range(0..100) {
        0 => Bytes::new(),
        1..10 => "seat/{0}/1".into(),
        10..20 => "seat/1".into(),
        20..50 => format!("order/{:08}", index * 10 + rng.random_range(0..10)).into(),
        50..60 => format!("seat/{}", rng.random_range(0..100)).into(),
        _ => format!("seat/{{{}}}/{}", rng.random_range(0..2), rng.random_range(0..250)).into(),
    }
}

/// The writes of one log entry, which depend on nothing else, so that they can be replayed.
pub fn entry(seed: u64, index: u64) -> Vec<Put> {
    let mut rng = SmallRng::seed_from_u64(seed << 32 | index);
    let put = |_| {
        let space = *[Space::Rows, Space::Rows, Space::Rows, Space::Verdicts].choose(&mut rng).unwrap();
        let key = draw_key(&mut rng, index);
        let expires = space != Space::Rows || key.starts_with(b"seat") && rng.random_ratio(1, 3);
        let bytes = match rng.random_range(0..2_000) {
            0 => 70_000,
            1..20 => 3_000,
            _ => rng.random_range(0..200),
        };
        Put { space, key, value: value(expires, index, &noise(&mut rng, bytes)) }
    };
    (0..8).map(put).collect()
}

#[derive(Default)]
pub struct StoreModel {
    pub spaces: [BTreeMap<Bytes, BTreeMap<Timestamp, Bytes>>; 2],
    /// The values that a later put of the same version has replaced.
    overwritten: BTreeSet<(Space, Bytes, Bytes)>,
    pub retention: Retention,
}

impl StoreModel {
    pub fn after(seed: u64, entries: u64) -> StoreModel {
        let mut model = StoreModel::default();
        (1..=entries).for_each(|index| model.apply(entry(seed, index)));
        model
    }

    pub fn apply(&mut self, puts: Vec<Put>) {
        for Put { space, key, value } in puts {
            let versions = self.spaces[space as usize].entry(key.clone()).or_default();
            self.overwritten.extend(versions.insert(space.version(&value), value).map(|earlier| (space, key, earlier)));
        }
    }

    /// An expired value may be absent. Panics at a wrong answer, and returns `false` at a refusal.
    pub fn check_range(&self, store: &dyn Store, space: Space, start: &[u8], end: Option<&[u8]>) -> bool {
        let Ok(found) = scan(store, space, start, end) else { return false };
        if space == Space::Rows {
            let (backward, Ok(())) = scan_back(store, start, end) else { return false };
            let stays = |(_, value): &&(Bytes, Bytes)| !expired(value, self.retention.lone_expiry(space));
            assert!(
                backward.iter().filter(stays).eq(found.iter().filter(stays)),
                "{start:?}..{end:?} differs backwards"
            );
        }
        let mut found = found.into_iter().peekable();
        let wanted = self.spaces[space as usize].range(Bytes::copy_from_slice(start)..);
        for (key, versions) in wanted.take_while(|(key, _)| end.is_none_or(|end| ***key < *end)) {
            let check = |seen: Option<Bytes>, at| {
                let value = versions.range(..=at).next_back().map(|(_, value)| value);
                let may_be_gone =
                    seen.is_none() && value.is_some_and(|value| expired(value, self.retention.lone_expiry(space)));
                assert!(seen.as_ref() == value || may_be_gone, "{space:?} {key:?} is wrong at {at:?}");
            };
            check(found.next_if(|(other, _)| other == key).map(|(_, value)| value), NEWEST);
            let edges = versions.keys().flat_map(|&at| [Timestamp(at.0.saturating_sub(1)), at]);
            let Retention { safe_point, snapshots, .. } = &self.retention;
            for at in edges.filter(|at| at > safe_point).chain([*safe_point, NEWEST]).chain(snapshots.clone()) {
                let Ok(got) = store.get(space, key, at) else { return false };
                check(got, at);
            }
        }
        assert_eq!(found.next(), None);
        true
    }

    /// Panics at a wrong answer, also in a scan up to where it fails. Returns the keys whose newest version fails to read.
    pub fn check_keys(&self, store: &dyn Store) -> BTreeSet<(Space, Bytes)> {
        let mut failing = BTreeSet::new();
        for (space, keys) in Space::ALL.into_iter().zip(&self.spaces) {
            for (key, versions) in keys {
                let recent = versions.keys().filter(|&&at| at > self.retention.safe_point);
                for at in recent.map(|at| Timestamp(at.0 - 1)).chain([NEWEST]) {
                    let value = versions.range(..=at).next_back().map(|(_, value)| value);
                    let may_be_gone = value.is_some_and(|value| expired(value, self.retention.lone_expiry(space)));
                    match store.get(space, key, at) {
                        Ok(got) => assert!(got.as_ref() == value || got.is_none() && may_be_gone, "{key:?} at {at:?}"),
                        Err(StoreError::Hole { .. }) if at != NEWEST || may_be_gone => {}
                        Err(StoreError::Hole { .. }) => _ = failing.insert((space, key.clone())),
                        Err(error) => panic!("{error}"),
                    }
                }
            }
            for start in std::iter::once(Bytes::new()).chain(store.holes().into_iter().map(|hole| hole.end)) {
                let mut wanted = keys.range(start.clone()..).map(|(key, it)| (key, it.values().last().unwrap()));
                let is_gone = |value: &Bytes| expired(value, self.retention.lone_expiry(space));
                let mut next_key = start.to_vec();
                let scanned = store.scan(space, &start, None, &mut |key, value| {
                    next_key = [key, &[0]].concat();
                    let next = wanted.find(|(other, value)| ***other == *key || !is_gone(value)).unwrap();
                    assert!(**next.0 == *key && **next.1 == *value, "a scan is wrong at {:?}", next.0);
                    true
                });
                let end = scanned.err().map(|error| match error {
                    StoreError::Hole { key, .. } if key >= next_key => key,
                    error => panic!("{error:?} comes after {next_key:?}"),
                });
                assert!(wanted.all(|(key, value)| is_gone(value) || end.as_ref().is_some_and(|end| key >= end)));
            }
        }
        failing
    }

    /// Each key must have its newest versions, and may lack one that a read needs only in a hole.
    #[allow(dead_code, reason = "not every test program reads out")]
    pub fn check_batches(&self, batches: &[Batch]) {
        let mut puts = batches.iter().flat_map(|batch| &batch.puts).peekable();
        for (space, keys) in Space::ALL.into_iter().zip(&self.spaces) {
            for (key, versions) in keys {
                let mut holes = batches.iter().flat_map(|batch| &batch.holes);
                let (mut has_lacked, mut until) = (false, NEWEST);
                for (&at, value) in versions.iter().rev() {
                    let put = puts.next_if(|put| (put.space, &put.key, space.version(&put.value)) == (space, key, at));
                    assert!(put.is_none() || !has_lacked, "{key:?} has {at:?} under a version that is lost");
                    // Of two puts of a version that no read needs, the later may have been dropped first.
                    let is_read = self.retention.needs(at, until);
                    let was_put = |put: &Put| self.overwritten.contains(&(space, key.clone(), put.value.clone()));
                    let is_right = |put: &Put| put.value == value || !is_read && was_put(put);
                    assert!(put.is_none_or(is_right), "{key:?} is wrong at {at:?}");
                    let is_needed = is_read && !expired(value, self.retention.lone_expiry(space));
                    (has_lacked, until) = (has_lacked || put.is_none() && is_needed, at);
                }
                assert!(!has_lacked || holes.any(|hole| hole.contains(Part::of(space, key), key)), "{key:?} is lost");
            }
        }
        assert_eq!(puts.next(), None);
    }

    pub fn check_all(&self, store: &dyn Store) -> bool {
        Space::ALL.into_iter().all(|space| self.check_range(store, space, b"", None))
    }
}

/// What a WAL should hold after the changes that [`WalModel::draw`] has made up.
#[derive(Clone, Default)]
pub struct WalModel {
    node: Option<Bytes>,
    groups: BTreeMap<GroupId, (Bytes, Vec<Entry>)>,
}

impl WalModel {
    /// The model after this many writes from a seed, and the generator for the next.
    pub fn after(seed: u64, writes: u64) -> (WalModel, SmallRng) {
        let (mut model, mut rng) = (WalModel::default(), SmallRng::seed_from_u64(seed));
        (0..writes).for_each(|_| drop(model.draw(&mut rng)));
        (model, rng)
    }

    /// Group 0 is seldom written, so its entries grow old while the others are trimmed.
    pub fn draw(&mut self, rng: &mut SmallRng) -> Vec<Change> {
        let mut changes = Vec::new();
        for _ in 0..rng.random_range(0..4) {
            let group = if rng.random_ratio(1, 200) { 0 } else { *[1, 2, GroupId::MAX].choose(rng).unwrap() };
            let known = self.groups.contains_key(&group);
            let (record, log) = self.groups.entry(group).or_default();
            match if known { rng.random_range(0..200) } else { 0 } {
                0..10 => {
                    *record = noise(rng, 20);
                    changes.push(Change::Replica(group, record.clone()));
                }
                10 => {
                    self.node = Some(noise(rng, 100));
                    changes.push(Change::Node(self.node.clone().unwrap()));
                }
                11 => {
                    self.groups.remove(&group);
                    changes.push(Change::Remove(group));
                }
                12..24 if !log.is_empty() => {
                    let below = log[0].index + rng.random_range(0..=log.len() as u64);
                    log.retain(|entry| entry.index >= below);
                    changes.push(Change::Trim(group, below));
                }
                _ => {
                    let replaced = if rng.random_ratio(1, 10) { rng.random_range(0..=log.len().min(5)) } else { 0 };
                    let next = log.last().map_or(rng.random_range(1..1000), |last| last.index + 1 - replaced as u64);
                    log.truncate(log.len() - replaced);
                    let entries = (next..next + rng.random_range(1..4)).map(|index| {
                        let bytes = if rng.random_ratio(1, 500) { 150_000 } else { rng.random_range(0..600) };
                        Entry { index, term: rng.random_range(1..9), members: rng.random(), data: noise(rng, bytes) }
                    });
                    let entries: Vec<_> = entries.collect();
                    log.extend(entries.clone());
                    changes.push(Change::Append(group, entries));
                }
            }
        }
        changes
    }

    /// Panics at a wrong answer, and passes on a refusal.
    pub fn check_entries(&self, disk: &DataFolder) -> Result<(), StoreError> {
        for (&group, (_, log)) in &self.groups {
            if let (Some(first), Some(last)) = (log.first(), log.last()) {
                assert!(disk.entries(group, first.index, last.index + 1, 1 << 30)? == *log, "group {group} differs");
                assert!(disk.entries_later(group, first.index, last.index + 1, 1 << 30).recv().unwrap() == *log);
                assert!(disk.entries(group, first.index, last.index + 1, 0)?[0] == *first);
                assert!(disk.entries(group, last.index, last.index + 1, 0)? == [last.clone()]);
            }
        }
        Ok(())
    }

    pub fn check_recovered(&self, node: &Node) -> Result<(), StoreError> {
        assert_eq!(node.recovered.node, self.node);
        let found =
            node.recovered.replicas.iter().map(|replica| (replica.group, (&replica.record, replica.last_index)));
        let wanted =
            self.groups.iter().map(|(&group, (record, log))| (group, (record, log.last().map(|last| last.index))));
        assert_eq!(found.collect::<BTreeMap<_, _>>(), wanted.collect());
        self.check_entries(&node.disk)
    }
}
