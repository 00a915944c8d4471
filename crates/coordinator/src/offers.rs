//! The groups of keys of which a call locks the first that is free.
//!
//! Blocks of adjacent seats overlap, so each key is kept once, and groups name it by number. They all lie in one buffer,
//! since most are only looked at.

use leasehold_proto::{Bytes, Expect, Key};
use rustc_hash::FxHashMap;

#[derive(Clone, Debug, Default)]
pub struct Offers {
    /// A key comes again only with another expectation.
    pub(crate) wanted: Vec<(Key, Expect)>,
    /// For each of those, the first that has its key.
    pub(crate) firsts: Vec<usize>,
    /// Positions in `wanted`, one group after another, and where each group ends.
    pub(crate) members: Vec<usize>,
    pub(crate) ends: Vec<usize>,
}

impl Offers {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.wanted.iter().map(|(key, _)| key)
    }

    /// Empty if there is no such group.
    pub fn group(&self, index: usize) -> impl Iterator<Item = &(Key, Expect)> {
        self.members(index).iter().map(|&offer| &self.wanted[offer])
    }

    pub(crate) fn members(&self, index: usize) -> &[usize] {
        let Some(&end) = self.ends.get(index) else { return &[] };
        &self.members[index.checked_sub(1).map_or(0, |before| self.ends[before])..end]
    }
}

impl<K: AsRef<[u8]>, G: IntoIterator<Item = (K, Expect)>> FromIterator<G> for Offers {
    fn from_iter<I: IntoIterator<Item = G>>(groups: I) -> Offers {
        let (mut given, mut offers) = (Vec::new(), Offers::default());
        for group in groups {
            given.extend(group);
            offers.ends.push(given.len());
        }
        let (mut distinct, mut buffer) = (Vec::<&(K, Expect)>::new(), Vec::new());
        let mut latest = FxHashMap::<&[u8], usize>::default();
        for member @ (key, expect) in &given {
            let (new, key) = (distinct.len(), key.as_ref());
            let offer = latest.entry(key).or_insert(new);
            if distinct.get(*offer).is_none_or(|(_, earlier)| earlier != expect) {
                offers.firsts.push(offers.firsts.get(*offer).copied().unwrap_or(new));
                distinct.push(member);
                buffer.extend_from_slice(key);
                *offer = new;
            }
            offers.members.push(*offer);
        }
        let mut buffer = Bytes::from(buffer);
        offers
            .wanted
            .extend(distinct.iter().map(|(key, expect)| (buffer.split_to(key.as_ref().len()), expect.clone())));
        offers
    }
}
