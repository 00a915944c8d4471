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
    /// The newer first. Each with whether it stands in line.
    generations: [FxHashMap<(Caller, u64), bool>; 2],
    turns_at: u64,
}

impl OpenCalls {
    pub fn open(&mut self, ReplyTo { caller, id }: ReplyTo) {
        self.generations[0].insert((caller, id), false);
    }

    /// This word may come after the call's last.
    pub fn queued(&mut self, ReplyTo { caller, id }: ReplyTo) {
        self.generations
            .iter_mut()
            .filter_map(|calls| calls.get_mut(&(caller, id)))
            .for_each(|in_line| *in_line = true);
    }

    pub fn close(&mut self, ReplyTo { caller, id }: ReplyTo) {
        self.generations.iter_mut().for_each(|calls| _ = calls.remove(&(caller, id)));
    }

    /// Those of these calls that are missing, and those that stand in line.
    pub fn check(&mut self, caller: Caller, mut ids: Vec<u64>) -> (Vec<u64>, Vec<u64>) {
        let ([newer, older], mut in_line) = (&mut self.generations, Vec::new());
        ids.retain(|&id| {
            let found = newer.get(&(caller, id)).or(older.get(&(caller, id))).copied();
            if found == Some(true) {
                newer.insert((caller, id), true);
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
        [waits, parked, given_up, answered].into_iter().for_each(|call| open.open(call));
        open.close(answered);
        [waits, given_up, answered].into_iter().for_each(|call| open.queued(call));
        for turn in 0..5 {
            open.tick(turn * GENERATION);
            open.check(caller, vec![waits.id, parked.id, answered.id]);
        }
        assert_eq!(open.check(caller, vec![1, 2, 3, 4]), (vec![2, 3, 4], vec![1]));
        open.forget(caller);
        assert_eq!(open.check(caller, vec![waits.id]), (vec![waits.id], vec![]));
    }
}
