//! Sets of key ranges.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub type Range = std::ops::Range<Bytes>;

pub fn just_after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// From `first` to `last`, both included.
pub fn spanning(first: &[u8], last: &[u8]) -> Range {
    Bytes::copy_from_slice(first)..just_after(last)
}

pub fn contains(range: &Range, key: &[u8]) -> bool {
    *range.start <= *key && *key < *range.end
}

pub fn overlap(one: &Range, other: &Range) -> Range {
    (&one.start).max(&other.start).clone()..(&one.end).min(&other.end).clone()
}

/// In order. None is empty, and none touches another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ranges(Vec<Range>);

impl FromIterator<Range> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range>>(ranges: I) -> Ranges {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by(|one, other| one.start.cmp(&other.start));
        ranges.dedup_by(|next, first| {
            let touches = next.start <= first.end;
            if touches && next.end > first.end {
                first.end = next.end.clone();
            }
            touches
        });
        Ranges(ranges)
    }
}

impl From<Range> for Ranges {
    fn from(range: Range) -> Ranges {
        Ranges::from_iter([range])
    }
}

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range> {
        self.0.iter().cloned()
    }

    /// Those that hold `key` or come after it.
    fn onwards(&self, key: &[u8]) -> &[Range] {
        &self.0[self.0.partition_point(|range| *range.end <= *key)..]
    }

    pub fn holding(&self, key: &[u8]) -> Option<&Range> {
        self.onwards(key).first().filter(|range| *range.start <= *key)
    }

    /// Whether it has any key from `first` to `last`, both included.
    pub fn meets(&self, first: &[u8], last: &[u8]) -> bool {
        self.onwards(first).first().is_some_and(|range| *range.start <= *last)
    }

    pub fn overlaps(&self, range: &Range) -> bool {
        self.onwards(&range.start).first().is_some_and(|next| next.start < range.end)
    }

    pub fn with(&self, other: &Ranges) -> Ranges {
        self.iter().chain(other.iter()).collect()
    }

    pub fn within(&self, bounds: &Range) -> Ranges {
        let near = self.onwards(&bounds.start).iter().take_while(|range| range.start < bounds.end);
        near.map(|range| overlap(range, bounds)).collect()
    }

    pub fn without(&self, other: &Ranges) -> Ranges {
        let mut rest = Vec::new();
        for Range { mut start, end } in self.iter() {
            for cut in other.onwards(&start).iter().take_while(|cut| cut.start < end) {
                rest.push(std::mem::replace(&mut start, cut.end.clone())..cut.start.clone());
            }
            rest.push(start..end);
        }
        rest.into_iter().collect()
    }

    /// Joins neighbours, and what lies between them, until there are at most so many.
    pub fn coarsened(&self, most: usize) -> Ranges {
        let groups = self.0.chunks(self.0.len().div_ceil(most).max(1));
        Ranges(groups.map(|group| group[0].start.clone()..group[group.len() - 1].end.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    #[test]
    fn they_behave_as_sets_of_keys() {
        let mut rng = SmallRng::seed_from_u64(1);
        let key = |number: u8| Bytes::from(vec![number]);
        let mut draw =
            |count| Vec::from_iter((0..count).map(|_| key(rng.random_range(0..20))..key(rng.random_range(0..20))));
        for _ in 0..2_000 {
            let (lists, bounds) = ([draw(4), draw(4)], draw(1).remove(0));
            let [one, other] = lists.clone().map(Ranges::from_iter);
            for key in (0..20).map(key) {
                let [in_one, in_other] = lists.each_ref().map(|list| list.iter().any(|range| range.contains(&key)));
                let has = |ranges: Ranges| ranges.holding(&key).is_some();
                assert_eq!(has(one.with(&other)), in_one || in_other);
                assert_eq!(has(one.without(&other)), in_one && !in_other);
                assert_eq!(has(one.within(&bounds)), in_one && bounds.contains(&key));
                assert!(!in_one || has(one.coarsened(1)) && one.coarsened(1).iter().count() == 1);
            }
            assert!(bounds.is_empty() || one.overlaps(&bounds) != one.within(&bounds).is_empty());
        }
    }
}
