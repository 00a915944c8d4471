//! Sorts keys seven bytes at a time.
//!
//! Keys share long prefixes, which comparing them whole would read again at every step. Here a step compares two integers,
//! and only keys that tie are looked at again.

const STEP_BYTES: usize = 7;

/// The first bytes, and then how many there are. So it orders like the keys, but ties two that go on past those bytes.
fn head(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(&bytes) => u64::from_be_bytes(bytes) | 0xff,
        None => (0..).zip(key).fold(key.len() as u64, |head, (at, &byte)| head | u64::from(byte) << (56 - 8 * at)),
    }
}

/// The numbers below `count` in the order of their keys. Of equal keys the highest comes first.
pub fn by_key<'a>(count: usize, key: impl Fn(u32) -> &'a [u8]) -> impl Iterator<Item = u32> {
    // Each is a head above the complement of its number.
    let mut order = Vec::from_iter((0..count as u32).rev().map(|number| u128::from(!number)));
    let mut ties = vec![(0..count, 0)];
    while let Some((range, depth)) = ties.pop() {
        let (mut start, tied) = (range.start, &mut order[range]);
        for item in &mut *tied {
            *item = u128::from(head(&key(!(*item as u32))[depth..])) << 64 | u128::from(*item as u32);
        }
        tied.sort_unstable();
        for equal in tied.chunk_by(|one, next| one >> 64 == next >> 64) {
            if equal.len() > 1 && (equal[0] >> 64) as u8 == 0xff {
                ties.push((start..start + equal.len(), depth + STEP_BYTES));
            }
            start += equal.len();
        }
    }
    order.into_iter().map(|item| !(item as u32))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    #[test]
    fn keys_that_differ_only_in_length_or_in_zeros_and_ones_sort_as_bytes_do() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut key = || {
            let mut key = vec![[0, 255][rng.random_range(0..2)]; rng.random_range(0..24)];
            key.extend((0..rng.random_range(0..3)).map(|_| [0, 7, 255][rng.random_range(0..3)]));
            key
        };
        let keys = Vec::from_iter((0..3_000).map(|_| key()));
        let mut expected = Vec::from_iter((0..keys.len() as u32).rev());
        expected.sort_by_key(|&number| &keys[number as usize]);
        assert_eq!(Vec::from_iter(by_key(keys.len(), |number| &keys[number as usize])), expected);
    }
}
