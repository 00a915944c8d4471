//! Measures a leader's calls about rows, and finds the tags that most of them name.
//!
//! Invariant: a tag is credited with no more calls than its samples stand for.
//!
//! A busy leader only counts most calls. The samples go to a few counters, by the Space-Saving rule: a new tag takes the place
//! of the coldest, and what that had counted is its margin of error.

use leasehold_machine::timing::MS;
use leasehold_proto::*;
use std::cmp::Reverse;

const WINDOW: u64 = 2_000 * MS;

/// After so many calls of a window, one in [`STRIDE`] is a sample. That is a prime, since calls come in patterns.
const EXACT: u32 = 128;
const STRIDE: u32 = 31;

const COUNTERS: usize = 32;

/// A tag is shown if it has at least one call in so many.
const HOT: u32 = 20;
const SHOWN: usize = 3;
const MAX_TAG_BYTES: usize = 128;

#[derive(Default)]
pub struct Meter {
    since: u64,
    calls: u32,
    counters: Vec<Counter>,
    last: Option<Load>,
}

#[derive(Clone, Default)]
struct Counter {
    tag: Vec<u8>,
    calls: u32,
    inherited: u32,
}

impl Meter {
    pub fn new(micros: u64) -> Meter {
        Meter { since: micros, counters: vec![Counter::default(); COUNTERS], ..Meter::default() }
    }

    /// Of the last whole window.
    pub fn load(&self) -> Option<&Load> {
        self.last.as_ref()
    }

    pub fn count(&mut self, request: &Request) {
        let key = match request {
            Request::Lock(lock) => lock.keys.first().map(|(key, _)| key),
            Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => {
                writes.first().map(|write| &write.key)
            }
            Request::Resolve { carried, .. } => carried.iter().flatten().next().map(|write| &write.key),
            Request::Get(get) => get.keys.first(),
            Request::Scan(scan) => Some(&scan.start),
            _ => return,
        };
        self.calls += 1;
        if (self.calls <= EXACT || (self.calls - EXACT).is_multiple_of(STRIDE))
            && let Some(tag) = key.and_then(|key| tag(key)).filter(|tag| tag.len() <= MAX_TAG_BYTES)
        {
            self.sample(tag, if self.calls <= EXACT { 1 } else { STRIDE });
        }
    }

    fn sample(&mut self, tag: &[u8], weight: u32) {
        let Some(counter) = self.counters.iter_mut().min_by_key(|it| (it.tag != tag, it.calls + it.inherited)) else {
            return;
        };
        if counter.tag != tag {
            tag.clone_into(&mut counter.tag);
            counter.inherited += std::mem::take(&mut counter.calls);
        }
        counter.calls += weight;
    }

    pub fn tick(&mut self, micros: u64) {
        let elapsed = micros.saturating_sub(self.since);
        if elapsed < WINDOW {
            return;
        }
        let rate = |calls: u32| (u64::from(calls) * 1_000 * MS).div_ceil(elapsed);
        self.counters.sort_by_key(|it| Reverse(it.calls));
        let hot = self.counters.iter().take(SHOWN).filter(|it| it.calls > self.calls / HOT);
        let tags = hot.map(|it| (Key::copy_from_slice(&it.tag), rate(it.calls))).collect();
        self.last = Some(Load { calls_per_sec: rate(self.calls), tags });
        self.counters.iter_mut().for_each(|it| (it.calls, it.inherited) = (0, 0));
        (self.since, self.calls) = (micros, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn hot_tags_stand_out_among_thousands_and_are_forgotten_once_they_cool() {
        let (mut meter, mut rng) = (Meter::new(0), SmallRng::seed_from_u64(1));
        for _ in 0..60_000 {
            let key = match rng.random_range(0..100) {
                0..30 => "seat/{opera}/1".into(),
                30..40 => "seat/{match}/1".into(),
                40..60 => "account/1".into(),
                _ => format!("seat/{{{}}}/1", rng.random_range(0..5_000)),
            };
            meter.count(&Request::Get(Get { at: Timestamp::NONE, keys: vec![key.into()] }));
        }
        meter.tick(WINDOW - 1);
        assert_eq!(meter.load(), None);
        meter.tick(WINDOW);
        let Load { calls_per_sec, tags } = meter.load().unwrap();
        let thousands = Vec::from_iter(tags.iter().map(|(tag, calls)| (&tag[..], (calls + 500) / 1_000)));
        assert_eq!((*calls_per_sec, thousands), (30_000, vec![(&b"opera"[..], 9), (b"match", 3)]));
        meter.tick(2 * WINDOW);
        assert_eq!(meter.load(), Some(&Load::default()));
    }
}
