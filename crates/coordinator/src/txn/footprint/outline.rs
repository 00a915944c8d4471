//! A scan as a hold saves it in the clear.
//!
//! Invariant: it has at most one byte of each bound, and may cover every key that the scan did.
//!
//! A bound is often a row's key, which must leave the nodes' files once that row is deleted. But whatever tells for any key
//! whether it lies before a bound gives the bound away. So this keeps a hash of the bounds' common beginning, its *stem*, and the
//! byte that follows in each. That is exact for a prefix. A scan from `seat/` that stopped at `seat/B7` has surely read `seat/A9`
//! and the rows that it found, and perhaps any other `seat/B…`.

use super::{ITEM_BYTES, Range, hash};
use leasehold_proto::{Key, Timestamp, prefix_end};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Outline {
    stem: [u8; 8],
    stem_bytes: usize,
    /// The [`rank`]s after the stem that it has surely read, and those that it may have.
    sure: std::ops::Range<u16>,
    possible: std::ops::Range<u16>,
    /// A hash of both, to tell a repeat.
    bounds: [u8; 8],
    /// As in [`Range`], but both are hashes, in order.
    written: Vec<[u8; 8]>,
    present: Vec<[u8; 8]>,
    pub at: Timestamp,
}

#[derive(Debug, PartialEq)]
pub(super) enum Covered {
    No,
    Perhaps,
    Yes { was_present: bool },
}

/// Orders keys by their byte at this position. One that ends there comes first.
fn rank(key: &[u8], position: usize) -> u16 {
    key.get(position).map_or(0, |&byte| u16::from(byte) + 1)
}

const ABOVE_ALL_RANKS: u16 = 257;

/// Makes one range of those in which an owner has read a whole prefix, so that the bounds between them are not rounded.
pub(super) fn join_pages(ranges: Vec<Range>) -> impl Iterator<Item = Range> {
    let by_start = BTreeMap::from_iter(ranges.iter().enumerate().map(|(index, it)| ((it.at, it.start.clone()), index)));
    let mut ranges = Vec::from_iter(ranges.into_iter().map(Some));
    for first in 0..ranges.len() {
        let Some(Range { start, end, at, .. }) = &ranges[first] else { continue };
        let (whole, mut reached, mut pages) = (prefix_end(start), end, Vec::new());
        while let Some(edge) = reached.as_ref().filter(|edge| edge.starts_with(start))
            && let Some(&next) = by_start.get(&(*at, edge.clone()))
            && let Some(page) = ranges[next].as_ref().filter(|page| page.end.as_ref().is_none_or(|end| edge < end))
        {
            reached = &page.end;
            pages.push(next);
        }
        if *reached == whole {
            ranges[first] =
                [first].into_iter().chain(pages).filter_map(|it| ranges[it].take()).reduce(|mut all, page| {
                    all.end = page.end;
                    all.written.extend(page.written);
                    all.present.extend(page.present);
                    all
                });
        }
    }
    ranges.into_iter().flatten()
}

impl From<Range> for Outline {
    fn from(Range { start, end, written, at, mut present }: Range) -> Outline {
        let bounds = xxh3_64_with_seed(&start, u64::from_le_bytes(hash(end.as_deref().unwrap_or_default())));
        // The end of such a prefix has carried into an earlier byte.
        let (stem_bytes, end) = if start.ends_with(&[255]) && end == prefix_end(&start) {
            (start.len(), None)
        } else {
            (start.iter().zip(end.iter().flatten()).take_while(|(one, other)| one == other).count(), end)
        };
        let (low, high) = (rank(&start, stem_bytes), end.as_ref().map_or(ABOVE_ALL_RANKS, |end| rank(end, stem_bytes)));
        present.sort_unstable();
        let goes_on = |bound: &Key| u16::from(bound.len() > stem_bytes + 1);
        let mut written = Vec::from_iter(written.iter().map(|key| hash(key)));
        written.sort_unstable();
        Outline {
            stem: hash(&start[..stem_bytes]),
            stem_bytes,
            sure: low + goes_on(&start)..high,
            possible: low..high + end.as_ref().map_or(0, goes_on),
            bounds: bounds.to_le_bytes(),
            written,
            present,
            at,
        }
    }
}

impl Outline {
    pub fn covers(&self, key: &[u8]) -> Covered {
        let rank = rank(key, self.stem_bytes);
        if !self.possible.contains(&rank)
            || key.get(..self.stem_bytes).is_none_or(|stem| hash(stem) != self.stem)
            || self.written.binary_search(&hash(key)).is_ok()
        {
            return Covered::No;
        }
        let was_present = self.present.binary_search(&hash(key)).is_ok();
        if was_present || self.sure.contains(&rank) { Covered::Yes { was_present } } else { Covered::Perhaps }
    }

    /// Whether it has read again all that the other did.
    pub fn repeats(&self, earlier: &Outline) -> bool {
        self.bounds == earlier.bounds && self.written.iter().all(|key| earlier.written.binary_search(key).is_ok())
    }

    pub fn bytes(&self) -> usize {
        ITEM_BYTES + size_of_val(&self.written[..]) + size_of_val(&self.present[..])
    }
}

#[test]
fn an_outline_is_never_wrong_and_is_exact_for_a_prefix() {
    let longer = |keys: &[Vec<u8>]| -> Vec<_> {
        keys.iter().flat_map(|key| [0, 1, 7, 255].map(|byte| [&key[..], &[byte]].concat())).collect()
    };
    let keys = std::iter::successors(Some(vec![Vec::new()]), |keys| Some(longer(keys))).take(4).flatten();
    let keys = Vec::from_iter(keys.map(Key::from));
    for (start, end) in keys.iter().flat_map(|start| keys.iter().map(Some).chain([None]).map(move |end| (start, end))) {
        let (start, end) = (start.clone(), end.cloned());
        let is_prefix = end == prefix_end(&start);
        let range = Range { start, end, written: Vec::new(), at: Timestamp(10), present: Vec::new() };
        let outline = Outline::from(range.clone());
        for key in keys.iter().filter(|_| range.end.as_ref().is_none_or(|end| range.start < end)) {
            match outline.covers(key) {
                Covered::Perhaps => assert!(!is_prefix, "{:?}, {key:?}", range.start),
                sure => {
                    assert_eq!(sure != Covered::No, range.covers(key), "{:?}, {:?}, {key:?}", range.start, range.end)
                }
            }
        }
    }
}
