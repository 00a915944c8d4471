//! The calls that a leader has got and has not answered.
//!
//! Invariant: a call that it does not list will not be answered any more, or is seconds old and not in a line.
//!
//! So a coordinator repeats only what was lost. A leader past one of its bounds drops calls without a word, which is why
//! none is remembered for long. But it never drops one that waits for a lock, and that stays as long as it is asked about.

use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::timing::MS;
use rustc_hash::FxHashMap;

/// A call is remembered for one to two of these.
const GENERATION: u64 = 2_000 * MS;

#[derive(Default)]
pub struct OpenCalls {
    /// The newer first. Each with when it came, and whether it stands in line.
    generations: [FxHashMap<(Caller, u64), (u64, bool)>; 2],
    turns_at: u64,
}

impl OpenCalls {
    pub fn open(&mut self, ReplyTo { caller, id }: ReplyTo, now: u64) {
        self.generations[0].insert((caller, id), (now, false));
    }

    /// This word may come after the call's last. Returns when the call came, if it is remembered.
    pub fn queued(&mut self, ReplyTo { caller, id }: ReplyTo) -> Option<u64> {
        let (came_at, in_line) = self.generations.iter_mut().find_map(|calls| calls.get_mut(&(caller, id)))?;
        *in_line = true;
        Some(*came_at)
    }

    /// Returns the same.
    pub fn close(&mut self, ReplyTo { caller, id }: ReplyTo) -> Option<u64> {
        let [newer, older] = self.generations.each_mut().map(|calls| calls.remove(&(caller, id)));
        newer.or(older).map(|(came_at, _)| came_at)
    }

    /// Those of these calls that are missing, and those that stand in line.
    pub fn check(&mut self, caller: Caller, mut ids: Vec<u64>) -> (Vec<u64>, Vec<u64>) {
        let ([newer, older], mut in_line) = (&mut self.generations, Vec::new());
        ids.retain(|&id| {
            let found = newer.get(&(caller, id)).or(older.get(&(caller, id))).copied();
            if let Some(call @ (_, true)) = found {
                newer.insert((caller, id), call);
                in_line.push(id);
            }
            found.is_none()
        });
        (ids, in_line)
    }

    pub fn forget(&mut self, caller: Caller) {
        self.generations.iter_mut().for_each(|calls| calls.retain(|&(of, _), _| of != caller));
    }

    pub fn tick(&mut self, now: u64) {
        if now >= self.turns_at {
            self.turns_at = now + GENERATION;
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_in_line_that_is_asked_about_is_remembered_for_good() {
        let (mut open, caller) = (OpenCalls::default(), Caller { node: 1, connection: 1 });
        let [waits, parked, given_up, answered] = [1, 2, 3, 4].map(|id| ReplyTo { caller, id });
        [waits, parked, given_up, answered].into_iter().for_each(|call| open.open(call, 0));
        open.close(answered);
        [waits, given_up, answered].into_iter().for_each(|call| _ = open.queued(call));
        for turn in 0..5 {
            open.tick(turn * GENERATION);
            open.check(caller, vec![waits.id, parked.id, answered.id]);
        }
        assert_eq!(open.check(caller, vec![1, 2, 3, 4]), (vec![2, 3, 4], vec![1]));
        open.forget(caller);
        assert_eq!(open.check(caller, vec![waits.id]), (vec![waits.id], vec![]));
    }
}
