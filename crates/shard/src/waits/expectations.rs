//! The lock calls that expect something of rows here while they wait at another shard. They may not stand in line here too,
//! or two calls could deadlock. So they are told when such a row is written, and then ask about it.
//!
//! It is only advice: a call that hears nothing asks again after a second. So no request waits here.

use leasehold_machine::contract::Caller;
use leasehold_machine::timing::{MS, TICK};
use leasehold_proto::TxnId;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// A call is remembered for one to two generations.
const GENERATION_TICKS: u64 = 1_500 * MS / TICK;
/// In one generation. Any more find their rows when they next ask.
const MAX_EXPECTATIONS: usize = 65_536;

#[derive(Default)]
pub struct Expectations {
    /// The newer first, by the hash of the key.
    generations: [FxHashMap<u64, Vec<(Caller, TxnId)>>; 2],
    added: usize,
    ticks: u64,
}

impl Expectations {
    pub fn add(&mut self, key: &[u8], caller: Caller, txn: TxnId) {
        if self.added < MAX_EXPECTATIONS {
            self.added += 1;
            self.generations[0].entry(xxh3_64(key)).or_default().push((caller, txn));
        }
    }

    /// Whom to tell, once.
    #[inline]
    pub fn written(&mut self, key: &[u8]) -> Vec<(Caller, TxnId)> {
        if self.generations.iter().all(|it| it.is_empty() || !it.contains_key(&xxh3_64(key))) {
            return Vec::new();
        }
        let generations = self.generations.iter_mut().filter(|generation| !generation.is_empty());
        let mut told = Vec::from_iter(generations.filter_map(|it| it.remove(&xxh3_64(key))).flatten());
        told.sort_unstable();
        told.dedup();
        told
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks >= GENERATION_TICKS {
            (self.generations[1], self.added, self.ticks) = (std::mem::take(&mut self.generations[0]), 0, 0);
        }
    }
}
