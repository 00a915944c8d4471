//! Splits shards while the load and the faults go on.

use super::mix::pick;
use super::{Cue, Run};
use crate::time::MS;
use leasehold_proto::{Command, Cut, GroupId, META, Request, slot};
use rand::Rng;

/// With more, few shards would have a key.
const MOST_SHARDS: usize = 8;

impl Run {
    /// The command may be lost or refused. Another follows soon.
    pub(super) fn split(&mut self) {
        let gap = self.within(self.mix.split_gap.unwrap_or_default());
        self.cues.push(self.world.now + gap, Cue::Split);
        let (shards, rng) = (self.world.newest_map().shards.len(), &mut self.world.rng);
        let key = pick(rng, &self.mix.keys);
        let cut = if rng.random() { Cut::To(shards as u32 + 1) } else { Cut::Slot(slot(&key) as u16) };
        if let Some(leader) =
            self.world.leader(META).filter(|_| shards < MOST_SHARDS.max(2 * self.mix.setup.shards as usize))
        {
            self.world.ask(leader, 0, META, Request::Command(Command::Split(cut).into()));
        }
    }

    /// A split takes a few milliseconds, which faults that come at random would seldom hit.
    pub(super) fn born(&mut self, child: GroupId) {
        if !self.mix.node_faults.is_empty() && self.world.rng.random_ratio(1, 4) {
            let longest = pick(&mut self.world.rng, &[MS, 10 * MS, 100 * MS]);
            let delay = self.within(longest);
            self.cues.push(self.world.now + delay, Cue::AfterBirth(child));
        }
    }
}
