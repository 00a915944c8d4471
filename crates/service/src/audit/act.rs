//! What a caller has asked for.
//!
//! Invariant: an act takes a few KiB at most, and its rows cover every key that it was given.

use super::line::Line;
use super::who::Who;
use leasehold_proto::{GroupId, Key, prefix_end};
use std::fmt::Display;
use std::sync::Arc;

/// More keys, or longer ones, become the range that they span.
const LISTED_KEYS: usize = 32;
const LISTED_BYTES: usize = 1 << 10;
/// Of a range's bound, a name or a reason.
const TEXT_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub struct Act {
    pub name: &'static str,
    /// What it is about other than rows, such as a node or a transaction.
    pub(super) target: Option<String>,
    pub(super) shard: Option<GroupId>,
    pub rows: Rows,
}

impl Act {
    pub fn new(name: &'static str) -> Act {
        Act { name, target: None, shard: None, rows: Rows::None }
    }

    pub fn target(self, target: impl Display) -> Act {
        Act { target: Some(shortened(&target.to_string())), ..self }
    }

    pub fn shard(self, shard: GroupId) -> Act {
        Act { shard: Some(shard), ..self }
    }

    pub fn keys<'a, K: AsRef<[u8]> + ?Sized + 'a>(mut self, keys: impl IntoIterator<Item = &'a K>) -> Act {
        self.rows.add_keys(keys.into_iter().map(K::as_ref));
        self
    }

    pub fn range(mut self, start: &[u8], end: Option<&[u8]>) -> Act {
        self.rows.add_range(start, end);
        self
    }

    /// It gets its line when it has ended.
    pub fn begin(self, who: &Arc<Who>) -> Entry {
        Entry(Some(Line::new(who.clone(), self)))
    }
}

/// An act that is under way. If it is dropped, its result is `unanswered`.
pub struct Entry(Option<Line>);

impl Entry {
    pub fn act(&mut self) -> &mut Act {
        &mut self.0.as_mut().expect("only its end takes the line").act
    }

    /// For a failure, give its kind. A message may quote a value.
    pub fn end(mut self, result: &str) {
        self.0.take().into_iter().for_each(|line| super::record(Line { result: result.into(), ..line }));
    }

    pub fn refuse(mut self, reason: impl Display) {
        self.0.iter_mut().for_each(|line| line.reason = Some(shortened(&reason.to_string())));
        self.end("forbidden");
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(super::record);
    }
}

/// Its keys are copies, so that they keep no request in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Rows {
    #[default]
    None,
    Keys(Vec<Key>),
    /// The end is exclusive.
    Range(Key, Option<Key>),
}

impl Rows {
    pub fn add(&mut self, other: &Rows) {
        match other {
            Rows::None => {}
            Rows::Keys(keys) => self.add_keys(keys.iter().map(|key| &key[..])),
            Rows::Range(start, end) => self.add_range(start, end.as_deref()),
        }
    }

    pub fn add_keys<'a>(&mut self, keys: impl IntoIterator<Item = &'a [u8]>) {
        let mut unlisted = keys.into_iter().skip_while(|key| self.list(key));
        let Some(first) = unlisted.next() else { return };
        let (least, greatest) =
            unlisted.fold((first, first), |(least, greatest), key| (least.min(key), greatest.max(key)));
        self.add_range(least, Some(&after(greatest)));
    }

    /// Says whether the list now has the key.
    fn list(&mut self, key: &[u8]) -> bool {
        if *self == Rows::None {
            *self = Rows::Keys(Vec::new());
        }
        let Rows::Keys(keys) = self else { return false };
        if keys.iter().any(|listed| listed == key) {
            return true;
        }
        let fits = keys.len() < LISTED_KEYS && keys.iter().map(Key::len).sum::<usize>() + key.len() <= LISTED_BYTES;
        keys.extend(fits.then(|| Key::copy_from_slice(key)));
        fits
    }

    pub fn add_range(&mut self, start: &[u8], end: Option<&[u8]>) {
        let (mut start, mut end) =
            (Key::copy_from_slice(&start[..start.len().min(TEXT_BYTES)]), end.and_then(at_or_above));
        let earlier = match std::mem::take(self) {
            Rows::None => None,
            Rows::Keys(keys) => (keys.iter().min().zip(keys.iter().max()))
                .map(|(least, greatest)| (least.slice(..least.len().min(TEXT_BYTES)), at_or_above(&after(greatest)))),
            Rows::Range(start, end) => Some((start, end)),
        };
        if let Some((earlier_start, earlier_end)) = earlier {
            (start, end) = (start.min(earlier_start), end.zip(earlier_end).map(|(one, other)| one.max(other)));
        }
        *self = Rows::Range(start, end);
    }
}

fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// A short bound that is no lower.
fn at_or_above(end: &[u8]) -> Option<Key> {
    if end.len() <= TEXT_BYTES { Some(Key::copy_from_slice(end)) } else { prefix_end(&end[..TEXT_BYTES]) }
}

pub(super) fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(TEXT_BYTES)].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        let run = (prop::sample::select(&[0u8, 7, 255][..]), prop::sample::select(&[0, 1, 2, 255, 1100][..]));
        prop::collection::vec(run.prop_map(|(byte, count)| vec![byte; count]), 0..3).prop_map(|runs| runs.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn rows_stay_small_and_cover_every_key(calls in prop::collection::vec(prop::collection::vec(key(), 0..4), 1..20)) {
            let mut rows = Rows::None;
            calls.iter().for_each(|keys| rows.add(&Act::new("get").keys(keys).rows));
            for key in calls.iter().flatten() {
                let is_covered = match &rows {
                    Rows::None => false,
                    Rows::Keys(keys) => keys.iter().any(|it| it == key) && keys.concat().len() <= LISTED_BYTES,
                    Rows::Range(start, end) => {
                        start.len() <= TEXT_BYTES
                            && start[..] <= key[..]
                            && end.as_ref().is_none_or(|end| end.len() <= TEXT_BYTES && key[..] < end[..])
                    }
                };
                prop_assert!(is_covered);
            }
        }
    }
}
