//! What is yet to be done so that the [expiry queue](super::expiry_queue) lists this shard's rows, and only those.
//!
//! Invariant: a key that has been deleted or given to a child is owed a pass over the queue, or the pass under way has yet to
//! reach its records. A row whose record has been given up is ahead of the refill.
//!
//! A deletion does not say when the row was due, so its record has to be searched for. To spare a lookup of every row, deleted
//! keys are noted by a few bits of their hashes. All this is replicated, so a new leader goes on where the last one stopped.

use super::expiry_queue::Position;
use super::versions::Puts;
use crate::table::Blob;
use crate::table::state::State;
use imbl::OrdMap;
use leasehold_machine::rows::{Hole, Part};
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Upkeep {
    /// For the next pass.
    pub owed: Suspects,
    pub pass: Option<(Suspects, Progress)>,
    /// Through the rows, each of which joins the queue again if it has a ttl.
    pub refill: Option<Progress>,
    /// After a refill, a version may be in several records.
    pub has_repeats: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    pub next: Key,
    /// Later versions were written after it began, and do not concern it.
    pub up_to: Timestamp,
}

/// The keys whose records may be stale.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Suspects {
    /// Nothing was noted before the first pass.
    are_unknown: bool,
    /// Those of other shards, which take no lookup to tell.
    pub has_split: bool,
    /// A sparse bitmap.
    words: OrdMap<u16, u64>,
}

impl Suspects {
    fn place(key: &[u8]) -> (u16, u64) {
        // The low bits choose the key's slot.
        let hash = xxh3_64(key) >> 32;
        (hash as u16, 1 << (hash >> 16 & 63))
    }

    pub fn add(&mut self, key: &[u8]) {
        let (word, bit) = Suspects::place(key);
        *self.words.entry(word).or_default() |= bit;
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        let (word, bit) = Suspects::place(key);
        self.are_unknown || self.words.get(&word).is_some_and(|bits| bits & bit != 0)
    }

    pub fn is_empty(&self) -> bool {
        !self.are_unknown && !self.has_split && self.words.is_empty()
    }
}

/// What the leader logs of its [work](crate::leader).
#[derive(Serialize, Deserialize)]
pub enum Chore {
    BeginPass,
    /// Replaces a record by one that has only these rows, and is due at the same time.
    Rewrite {
        record: Position,
        rows: Vec<(Timestamp, Blob)>,
    },
    /// This and the next say where to go on, or `None` at the end.
    PassReaches(Option<Key>),
    RefillReaches(Option<Key>),
    /// These rows expire, and may be in later records too.
    Suspect(Vec<Blob>),
}

impl State {
    pub fn do_chore(&mut self, chore: &Chore, puts: &mut Puts) {
        let start = Progress { next: Key::new(), up_to: self.header.high };
        let upkeep = self.upkeep.get_or_insert_with(|| {
            let refill = (self.verdicts_erased != Timestamp::NONE).then(|| start.clone());
            Upkeep { owed: Suspects { are_unknown: true, ..Suspects::default() }, refill, ..Upkeep::default() }
        });
        let reach = |progress, next: &Option<Key>| Some(Progress { next: next.clone()?, ..progress });
        match chore {
            Chore::BeginPass => upkeep.pass = Some((std::mem::take(&mut upkeep.owed), start)),
            Chore::Rewrite { record, rows } if self.logs_changes => {
                self.expiry_queue.rewrite(*record, rows, self.header.high, puts)
            }
            Chore::Rewrite { .. } => {}
            Chore::PassReaches(next) => {
                upkeep.pass = upkeep.pass.take().and_then(|(suspects, pass)| Some((suspects, reach(pass, next)?)));
            }
            Chore::RefillReaches(next) => {
                (upkeep.refill, upkeep.has_repeats) = (upkeep.refill.take().and_then(|it| reach(it, next)), true);
            }
            Chore::Suspect(keys) => keys.iter().for_each(|key| upkeep.owed.add(key)),
        }
    }
}

impl Upkeep {
    /// An operator has given up `range`, at a time when no version was above `high`.
    pub fn note_erased(&mut self, range: &Hole, high: Timestamp) {
        let [start, end] = [Position::default(), Position::END].map(|it| Key::copy_from_slice(&it.key()));
        if range.overlaps(&Hole { part: Part::Verdicts, start, end }) {
            self.refill = Some(Progress { next: Key::new(), up_to: high });
        }
    }
}
