//! Sets of key ranges.

use crate::rows::{Hole, Part};

/// In order, and none is empty or touches another.
#[derive(Clone, Debug, Default, PartialEq, Hash, serde::Serialize, serde::Deserialize)]
pub struct RangeSet(Vec<Hole>);

impl FromIterator<Hole> for RangeSet {
    fn from_iter<T: IntoIterator<Item = Hole>>(ranges: T) -> RangeSet {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| range.start < range.end));
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let touches = next.part == kept.part && next.start <= kept.end;
            if touches && next.end > kept.end {
                kept.end = next.end.clone();
            }
            touches
        });
        RangeSet(ranges)
    }
}

impl std::ops::Deref for RangeSet {
    type Target = [Hole];

    fn deref(&self) -> &[Hole] {
        &self.0
    }
}

impl RangeSet {
    pub fn of(range: Hole) -> RangeSet {
        RangeSet::from_iter([range])
    }

    /// From the first range to the last of its part.
    pub fn span(&self) -> Option<Hole> {
        let first = self.first()?;
        let last = &self[self.partition_point(|range| range.part == first.part) - 1];
        Some(Hole { end: last.end.clone(), ..first.clone() })
    }

    /// The ranges that end after this key.
    pub fn after(&self, part: Part, key: &[u8]) -> &[Hole] {
        &self[self.partition_point(|range| (range.part, &range.end[..]) <= (part, key))..]
    }

    pub fn find(&self, part: Part, key: &[u8]) -> Option<&Hole> {
        self.after(part, key).first().filter(|range| range.contains(part, key))
    }

    pub fn overlapping(&self, range: &Hole) -> impl Iterator<Item = &Hole> {
        self.after(range.part, &range.start).iter().take_while(|other| other.overlaps(range))
    }

    pub fn add(&mut self, more: &RangeSet) {
        *self = self.iter().chain(more.iter()).cloned().collect();
    }

    pub fn without(&self, other: &RangeSet) -> RangeSet {
        let mut left = Vec::new();
        for range in self.iter() {
            let mut start = range.start.clone();
            for cut in other.overlapping(range) {
                let start = std::mem::replace(&mut start, cut.end.clone());
                left.push(Hole { part: range.part, start, end: cut.start.clone() });
            }
            left.push(Hole { start, ..range.clone() });
        }
        RangeSet::from_iter(left)
    }

    pub fn within(&self, other: &RangeSet) -> RangeSet {
        self.without(&self.without(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn a_set_has_the_keys_that_its_ranges_have() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..2_000 {
            let [a, b] = [(); 2].map(|()| {
                let range = |_| {
                    let [start, end] = [(); 2].map(|()| vec![rng.random_range(0..12u8)].into());
                    Hole { part: Part::ALL[rng.random_range(0..2)], start, end }
                };
                Vec::from_iter((0..6).map(range))
            });
            let [first, second] = [&a, &b].map(|ranges| RangeSet::from_iter(ranges.clone()));
            let mut both = first.clone();
            both.add(&second);
            let sets = [first.without(&second), first.within(&second), both];
            for (part, key) in Part::ALL.into_iter().flat_map(|part| (0..12).map(move |key| (part, [key]))) {
                let [a, b] = [&a, &b].map(|ranges| ranges.iter().any(|range| range.contains(part, &key)));
                assert_eq!(sets.each_ref().map(|set| set.find(part, &key).is_some()), [a && !b, a && b, a || b]);
            }
        }
    }
}
