//! Adds runs to a tree: one for each part of a flush, or of a snapshot. It changes what a read can find, so it also
//! keeps the [`super::gaps`].

use super::hash_index::UNINDEXED;
use super::ingest::Ingesting;
use super::memtable::Writes;
use super::part::Part;
use super::quarantine::Holes;
use super::run::Run;
use super::table::{Entry, Residence};
use super::tree::Tree;
use super::value_writer::Tail;
use super::writer::RunWriter;
use crate::error::Result;
use bytes::Bytes;
use leasehold_machine::position::LogEnd;
use leasehold_machine::prefetch::prefetch;
use leasehold_machine::rows::{NEWEST, Space, expired};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Of a snapshot, in each part. More are taken as fewer and wider ones.
const MAX_HOLES: usize = 1_024;

/// Values lie in the order of their writes, so a flush asks memory for the start of each well ahead.
const PREFETCHED_VALUES: usize = 6;

/// The memtables of one flush.
pub struct Sealed {
    pub writes: [Arc<Writes>; 3],
    pub bytes: usize,
    /// Its store has been read lately, as a leader's is.
    pub is_read: bool,
    /// None of the writes is of a later entry.
    pub logged: Option<LogEnd>,
}

#[derive(Default)]
pub struct Flusher {
    tails: [Tail; 3],
    pub ingesting: Option<Ingesting>,
}

impl Flusher {
    /// Makes the writes durable, and with them the checkpoint if there is one.
    pub fn flush(&mut self, tree: &Tree, sealed: &Sealed, checkpoint: Option<Bytes>) -> Result<()> {
        if let Some(thread) = self.ingesting.take() {
            let filled = thread.join().expect("a thread that panics ends the node")?;
            let holes = filled.holes.map(|holes| Holes::bottomless(&holes.coarsened(MAX_HOLES), &tree.site.caches));
            tree.commit(None, |version| {
                (version.runs, version.values, version.holes) = (filled.runs, filled.values.into(), holes);
                version.slots = Some(Arc::new(filled.slots));
            })?;
        }
        let (version, index) = (tree.version(), &tree.site.caches.index);
        let stamp = index.stamp_of_flush(sealed.is_read);
        let (mut gaps, mut runs, mut extents) = (version.gaps.clone(), Vec::new(), Vec::new());
        let mut has_new_slot = false;
        let is_large = sealed.bytes as u64 > tree.site.space.piece_bytes();
        for ((part, writes), tail) in Part::ALL.into_iter().zip(&sealed.writes).zip(&mut self.tails) {
            let sorted = writes.sorted(part.space());
            if part.space() == Space::Rows && !gaps.is_empty() {
                let live: Vec<_> =
                    sorted.iter().filter(|(_, value)| !expired(value, NEWEST)).map(|&(key, _)| key).collect();
                Arc::make_mut(&mut gaps).fill(&live);
            }
            if let (Some(slots), None, Space::Rows) = (&version.slots, &version.owned, part.space()) {
                has_new_slot |= sorted.iter().any(|(key, _)| !slots.has_key(key));
            }
            let mut writer = RunWriter::new(&tree.site, part, Residence::Pinned, std::mem::take(tail))
                .above(&version.runs[part as usize], &version.values);
            let (mut run, mut last) = (Run { stamp, ..Run::default() }, None);
            for (place, &(key, value)) in sorted.iter().enumerate() {
                if let Some((_, later)) = sorted.get(place + PREFETCHED_VALUES) {
                    prefetch(*later);
                }
                let mut entry = Entry::new(key, part.space().version(value));
                entry.replaced = last.replace((key, entry.version)).filter(|&(last, _)| last == key).map(|(_, at)| at);
                writer.add_with(entry, value)?;
                if is_large && writer.is_full() {
                    extents.extend(writer.end_tables(&mut run)?);
                }
            }
            if stamp != UNINDEXED {
                index.note(version.seed(part), sorted.iter().map(|&(key, _)| key), stamp);
            }
            extents.extend(writer.end_tables(&mut run)?);
            *tail = writer.into_tail();
            runs.extend((run.bytes() > 0).then_some((part, run)));
        }
        let reshapes = version.reshapes;
        tree.commit(checkpoint, |version| {
            version.set_gaps(gaps, reshapes);
            version.slots.take_if(|_| has_new_slot);
            version.logged = version.logged.max(sealed.logged);
            extents.into_iter().for_each(|extent| version.add_values(extent));
            runs.into_iter().for_each(|(part, run)| version.runs[part as usize].insert(0, run));
        })
    }

    /// Looks from each key, and from the gap before it, which the same deletions may have lengthened.
    pub fn find_gaps(&mut self, tree: &Tree, starts: Vec<Bytes>) -> Result<()> {
        let mut found = Arc::unwrap_or_clone(tree.version());
        let starts: BTreeSet<_> =
            starts.iter().flat_map(|start| found.gaps.end_before(start)).chain(starts.clone()).collect();
        starts.into_iter().try_for_each(|start| found.find_gaps(start))?;
        tree.amend(|version| version.set_gaps(found.gaps, found.reshapes));
        Ok(())
    }
}
