//! How the owners of certificates share the places for consumers, or for named snapshots.
//!
//! Invariant: no certificate can leave another without a place.
//!
//! Limited certificates get half of the places, and those of one owner a quarter. Whatever the others have, each such
//! owner is sure of a few, and the certificates without limits of their half. Only the authority can add owners.

/// Whose places count together.
#[derive(Clone, Copy)]
pub enum Pool {
    Of(u64),
    Limited,
    All,
}

impl Pool {
    pub fn has(self, owner: u64) -> bool {
        match self {
            Pool::Of(one) => owner == one,
            Pool::Limited => owner != 0,
            Pool::All => true,
        }
    }
}

/// The pool that keeps `owner` from one more of `all` places, given the owner of each that is taken.
pub fn full_pool(all: usize, owner: u64, taken: impl Iterator<Item = u64>) -> Option<Pool> {
    let (sure, own, limited) = if owner == 0 { (all / 2, all, usize::MAX) } else { (all / 256, all / 4, all / 2) };
    let mut pools = [(Pool::Of(owner), own, 0), (Pool::Limited, limited, 0), (Pool::All, all, 0)];
    for other in taken {
        pools.iter_mut().for_each(|(pool, _, used)| *used += usize::from(pool.has(other)));
    }
    let [(.., has), ..] = pools;
    pools.into_iter().find(|&(_, places, used)| has >= sure && used >= places).map(|(pool, ..)| pool)
}
