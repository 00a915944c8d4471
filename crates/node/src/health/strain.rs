//! How full a reactor is, so that leaders follow capacity.
//!
//! A thread's busy share cannot tell, since spare time becomes more rounds. So its groups are counted against the processor time
//! that it has left, and the wait of its calls shows whether that matters.

use super::Delay;
use super::vitals::stretch;
use leasehold_machine::timing::MS;

/// To lead a group is as much work as to have so many replicas.
const LEADING: usize = 4;

/// One more group may make calls wait so many times as long, since a queue grows steeply near a thread's limit.
const STEEPNESS: u64 = 10;

/// In percent. A smaller difference in loss or fullness is noise.
const NOISE: u64 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Strain {
    /// The percent of its processor time that it loses, which is under 100.
    pub(super) loss: u8,
    /// The mean wait of its calls.
    pub(super) wait: Delay,
    /// That does not yet show the last group that it gained or lost.
    pub(super) is_changing: bool,
    /// If its node has a penalty, that is for a slowness which it would show again.
    pub is_explained: bool,
}

impl Strain {
    /// How long calls might wait with one more group.
    pub fn forecast(self) -> Delay {
        Delay::of(STEEPNESS * self.wait.micros())
    }

    /// The part of its delay that is for lost processor time.
    pub fn starvation(self) -> Delay {
        Delay::of(stretch(self.loss.into()))
    }

    pub fn is_loaded(self) -> bool {
        self.wait >= Delay::of(MS)
    }

    /// It has work, and may have less room for more than it shows.
    pub(super) fn is_filling(self) -> bool {
        self.is_changing && self.wait > Delay::of(MS / 10)
    }

    /// Calls wait long enough to pay for a change of leader, and far longer than at the `other`.
    pub(super) fn is_pressed_beside(self, other: Strain) -> bool {
        self.wait.micros() >= (6 * MS).max(2 * other.wait.micros())
    }

    /// For a group that is too little work to need room.
    pub fn weightless(self) -> Strain {
        Strain { is_explained: self.is_explained, ..Strain::default() }
    }

    pub(super) fn without_noise(self) -> Strain {
        Strain { loss: self.loss - self.loss % NOISE as u8, ..self }
    }

    pub(super) fn fullness(self, leads: usize, replicas: usize) -> Fullness {
        Fullness((LEADING * leads + replicas) as u64 * 10_000 / 100u64.saturating_sub(self.loss.into()).max(1))
    }
}

/// A node's work for each unit of its processor time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fullness(u64);

impl Fullness {
    pub fn exceeds(self, other: Fullness) -> bool {
        100 * self.0 > (100 + NOISE) * other.0
    }
}
