//! Finds a key's place among sorted keys, with few waits for memory.
//!
//! A binary search of a table's index misses the cache at nearly every step. Here the keys form a tree, whose nodes are
//! short stretches of one buffer. Each is fetched whole before it is searched.

use crate::os;

const NODE_KEYS: usize = 16;

#[derive(Default)]
struct Level {
    bytes: Vec<u8>,
    /// Where each key lies in them.
    spans: Vec<[u32; 2]>,
}

impl Level {
    fn key(&self, [start, end]: [u32; 2]) -> &[u8] {
        &self.bytes[start as usize..end as usize]
    }
}

impl<'a> FromIterator<&'a [u8]> for Level {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(keys: I) -> Level {
        let mut level = Level::default();
        for key in keys {
            level.spans.push([level.bytes.len(), level.bytes.len() + key.len()].map(|at| at as u32));
            level.bytes.extend_from_slice(key);
        }
        level.bytes.shrink_to_fit();
        level
    }
}

/// The first level has all the keys, and each other the last key of every node in the level before.
pub struct Fences(Vec<Level>);

impl Fences {
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Fences {
        let mut levels = vec![Level::from_iter(keys)];
        while let Some(below) = levels.last().filter(|level| level.spans.len() > NODE_KEYS) {
            levels.push(below.spans.chunks(NODE_KEYS).map(|node| below.key(node[node.len() - 1])).collect());
        }
        Fences(levels)
    }

    /// How many keys are lower.
    pub fn rank(&self, key: &[u8]) -> usize {
        let descend = |node: usize, level: &Level| {
            let spans = level.spans.chunks(NODE_KEYS).nth(node)?;
            os::prefetch(level.key([spans[0][0], spans[spans.len() - 1][1]]));
            Some(node * NODE_KEYS + spans.partition_point(|&span| level.key(span) < key))
        };
        self.0.iter().rev().try_fold(0, descend).unwrap_or(self.0[0].spans.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_is_that_of_a_binary_search_at_every_size_and_among_equal_keys() {
        for count in [0, 1, 15, 16, 17, 32, 255, 256, 257, 4_097u16] {
            let keys = Vec::from_iter((0..count).map(|n| (n / 3 * 2 + 1).to_be_bytes()));
            let fences = Fences::new(keys.iter().map(|key| &key[..]));
            for key in (0..count + 3).map(u16::to_be_bytes) {
                assert_eq!(fences.rank(&key), keys.partition_point(|other| *other < key), "{key:?} of {count}");
            }
        }
    }
}
