//! Finds out whether a link carries so many bytes promptly, by sending them.
//!
//! Invariant: a trial adds no more than about twice [`PROMPT`] to any queue.
//!
//! It begins with an empty message, which times the round trip. Each further step is twice as large as the last, and
//! leaves only once that has been answered in time. A link that fails is tried less and less often.

use super::message::Part;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;
use std::collections::BTreeMap;

/// How much longer than the empty message a step may take.
pub const PROMPT: u64 = 50 * MS;

/// Of the last step. A shaper lets a smaller burst through, however narrow the link.
const BYTES: std::ops::RangeInclusive<u32> = 64 << 10..=8 << 20;

/// How long a pass counts, a step is waited for, and a trial is remembered that nobody asks about.
const VALID: u64 = 500 * MS;

/// The pause after a failure, which doubles with each that has cost bytes.
const PAUSE: std::ops::RangeInclusive<u64> = 50 * MS..=3_200 * MS;

#[derive(Clone, Copy)]
pub struct Demand {
    /// To be carried within [`PROMPT`].
    pub bytes: u32,
    /// The longest that an empty message may take.
    pub round_trip: u64,
    /// If it is known, it stands in for the empty message. Each step may take it twice, since TCP's window grows only by round trips.
    pub distance: u64,
}

#[derive(Clone, Copy)]
enum State {
    /// `round_trip` is the empty message's, once that is back.
    Running {
        bytes: u32,
        round_trip: Option<u64>,
    },
    Passed,
    Failed {
        bytes: u32,
    },
}

struct Trial {
    demand: Demand,
    state: State,
    since: u64,
    pause: u64,
    asked_at: u64,
}

#[derive(Default)]
pub struct Trials(BTreeMap<NodeId, Trial>);

impl Trials {
    pub fn has_passed(&self, now: u64, peer: NodeId) -> bool {
        self.0.get(&peer).is_some_and(|trial| matches!(trial.state, State::Passed) && now < trial.since + VALID)
    }

    /// Returns the first step, if a trial is due.
    pub fn ask(&mut self, now: u64, reactor: u8, peer: NodeId, demand: Demand) -> Option<Part> {
        let demand = Demand { bytes: demand.bytes.clamp(*BYTES.start(), *BYTES.end()), ..demand };
        let last = self.0.get_mut(&peer).and_then(|trial| {
            (now < std::mem::replace(&mut trial.asked_at, now) + VALID).then_some((
                trial.state,
                now - trial.since,
                trial.pause,
            ))
        });
        let pause = match last {
            Some((State::Passed | State::Running { .. }, age, _)) if age < VALID => return None,
            // A failure says nothing of a much smaller demand.
            Some((State::Failed { bytes }, age, pause)) if age < pause && demand.bytes > bytes / 4 => return None,
            Some((State::Failed { bytes: 1.. } | State::Running { bytes: 1.., .. }, _, pause)) => {
                (2 * pause).min(*PAUSE.end())
            }
            _ => *PAUSE.start(),
        };
        let round_trip = (demand.distance > 0).then_some(2 * demand.distance);
        let bytes = round_trip.map_or(0, |_| *BYTES.start());
        self.0.insert(
            peer,
            Trial { demand, state: State::Running { bytes, round_trip }, since: now, pause, asked_at: now },
        );
        Some(step(now, reactor, bytes))
    }

    /// The step that left at `sent_at` has been answered. Returns the next.
    pub fn answered(&mut self, now: u64, reactor: u8, peer: NodeId, sent_at: u64, of_bytes: u32) -> Option<Part> {
        let trial = self.0.get_mut(&peer).filter(|trial| trial.since == sent_at)?;
        let State::Running { bytes, round_trip } = trial.state else { return None };
        if bytes != of_bytes {
            return None;
        }
        let (took, next) = (now - sent_at, (2 * bytes).clamp(BYTES.start() / 2, trial.demand.bytes));
        trial.since = now;
        trial.state = if took > round_trip.map_or(trial.demand.round_trip, |empty| empty + PROMPT) {
            State::Failed { bytes }
        } else if bytes == trial.demand.bytes {
            State::Passed
        } else {
            State::Running { bytes: next, round_trip: round_trip.or(Some(took)) }
        };
        matches!(trial.state, State::Running { .. }).then(|| step(now, reactor, next))
    }
}

fn step(sent_at: u64, reactor: u8, bytes: u32) -> Part {
    Part::Trial { reactor, sent_at, padding: vec![0; bytes as usize].into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a link passes for a megabyte, and the longest that a step took on it in milliseconds.
    fn tried(bytes_per_ms: u64, round_trip_ms: u64) -> (bool, u64) {
        let (mut trials, demand) = (Trials::default(), Demand { bytes: 1 << 20, round_trip: 40 * MS, distance: 0 });
        let (mut now, mut longest) = (MS, 0);
        let mut next = trials.ask(now, 0, 2, demand);
        while let Some(Part::Trial { sent_at, padding, .. }) = next {
            longest = padding.len() as u64 / bytes_per_ms;
            now += (round_trip_ms + longest) * MS;
            next = trials.answered(now, 0, 2, sent_at, padding.len() as u32);
        }
        (trials.has_passed(now, 2), longest)
    }

    #[test]
    fn only_a_wide_and_free_link_passes_and_a_narrow_one_is_not_filled() {
        assert_eq!([tried(100_000, 30), tried(100_000, 45), tried(5_000, 1)], [(true, 10), (false, 0), (false, 52)]);
    }
}
