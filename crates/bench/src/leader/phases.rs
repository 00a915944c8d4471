//! When each machine finished each phase of a run.

use crate::clock::{Micros, in_secs};
use serde_json::{Value, json};
use std::collections::BTreeMap;

pub struct Phase {
    name: String,
    began: Micros,
    /// The last moment at which each worker finished something.
    finished: BTreeMap<usize, Micros>,
}

impl Phase {
    pub fn new(name: &str, began: Micros) -> Phase {
        Phase { name: name.to_owned(), began, finished: BTreeMap::new() }
    }

    pub fn note(&mut self, worker: usize, now: Micros) {
        self.finished.insert(worker, now);
    }

    /// `origin` is the Unix time of the run's start. A phase with nothing to do has no summary.
    pub fn summary(&self, origin: Micros) -> Option<Value> {
        let mut finished = Vec::from_iter(self.finished.iter().map(|(worker, at)| (at - self.began, *worker)));
        finished.sort_unstable();
        let (last, worker) = *finished.last()?;
        let share = |percent: usize| in_secs(finished[(finished.len() * percent).div_ceil(100) - 1].0);
        Some(json!({
            "name": self.name,
            "began_unix": in_secs(origin + self.began),
            "half_secs": share(50),
            "nine_tenths_secs": share(90),
            "last_secs": in_secs(last),
            "last_worker": worker,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_worker_has_finished_with_its_last_task() {
        let mut phase = Phase::new("loading", 100 * SECOND);
        assert_eq!(phase.summary(0), None);
        (0..10).for_each(|worker| phase.note(worker, (101 + worker as Micros) * SECOND));
        phase.note(3, 130 * SECOND);
        let expected = json!({
            "name": "loading", "began_unix": 1_100.0, "half_secs": 6.0, "nine_tenths_secs": 10.0, "last_secs": 30.0,
            "last_worker": 3,
        });
        assert_eq!(phase.summary(1_000 * SECOND), Some(expected));
    }
}
