//! Which of an identity's locks are implicit prepares, so that their values need no prewrite.
//!
//! Invariant: a shard has a floor here only if every key that it has granted is an implicit prepare, none with a higher floor.

use leasehold_proto::*;
use smallvec::SmallVec;

#[derive(Default)]
pub(crate) struct ImplicitPrepares {
    /// `None` once the shard has granted a plain lock.
    floors: SmallVec<[(GroupId, Option<Timestamp>); 2]>,
}

impl ImplicitPrepares {
    pub fn granted(&mut self, shard: GroupId, granted: &Granted) {
        let floor = Some(granted.floor).filter(|&floor| floor != Timestamp::NONE);
        match self.floors.iter_mut().find(|(known, _)| *known == shard) {
            _ if granted.rows.is_empty() => {}
            Some((_, highest)) => *highest = highest.zip(floor).map(|(a, b)| a.max(b)),
            None => self.floors.push((shard, floor)),
        }
    }

    /// A shard that is split off may have got any of its parent's locks, and has granted none of them.
    pub fn has_plain_locks(&mut self, shard: GroupId) {
        self.floors.push((shard, None));
    }

    pub fn floor(&self, shard: GroupId) -> Option<Timestamp> {
        self.floors.iter().find(|(known, _)| *known == shard)?.1
    }
}
