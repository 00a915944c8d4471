//! Gives a node's gates their patience back once the burst that used it up has ended.
//!
//! Invariant: a load that was not refused before a burst is not refused after it.
//!
//! An overload cuts the wait that a gate tolerates to a tenth of a second, and each refusal keeps it there. On a busy machine
//! the usual load waits for that long now and then, so waits alone never show that the overload is over. The [`Demand`] does.

use super::demand::Demand;
use crate::{MS, Micros};
use leasehold_proto::tolerance::Tolerance;

/// A lull that ends sooner may have been a stall of the application. A longer one is the new usual, and may be an overload too.
const LASTING: Micros = 2_000 * MS;

pub(super) struct Burst {
    pub demand: Demand,
    lull_since: Option<Micros>,
}

impl Burst {
    pub fn new(now: Micros) -> Burst {
        Burst { demand: Demand::new(now), lull_since: None }
    }

    /// Returns whether there is anything to remember.
    pub fn tick<'a>(&mut self, now: Micros, mut gates: impl Iterator<Item = &'a mut Tolerance>) -> bool {
        self.demand.tick(now);
        match (self.lull_since, self.demand.is_in_lull()) {
            (None, false) => return gates.any(|gate| gate.is_cut()),
            (Some(since), true) => return now < since + LASTING,
            (None, true) => gates.for_each(|gate| *gate = Tolerance::default()),
            (Some(_), false) => gates.for_each(|gate| gate.exhaust(now)),
        }
        self.lull_since = self.demand.is_in_lull().then_some(now);
        true
    }
}
