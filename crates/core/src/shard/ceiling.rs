//! The read ceiling: a logged timestamp, a little ahead of the oracle, up to which a leader may read by itself.
//!
//! Invariant: a commit timestamp is above every read that any leader of this shard has served, or will.
//!
//! A deposed leader may not know it, and go on reading at or below its ceiling. So a new leader chooses no
//! commit timestamp until the oracle has issued it one above every ceiling in the log. It asks the oracle to
//! skip ahead, and meanwhile still grants, renews, expires and resolves. The ceiling never becomes
//! `max_read_ts`: a commit above it would be hidden from the oracle's next timestamps. Clocks only decide
//! how often a read fits under it.

use super::effect::Effect;
use super::leader::Leader;
use crate::machine::{Context, GroupMessage, Output, Route};
use leasehold_proto::{META, Timestamp};

/// How far ahead of the oracle a new ceiling is, and so about the most that an election makes the oracle skip.
/// It is renewed when half is left.
const HEADROOM_MICROS: u64 = 500_000;

/// A leader asks the oracle every few seconds. After this long without an answer it stops guessing.
const LONGEST_GUESS_MICROS: u64 = 3_000_000;

pub struct Ceiling {
    /// The highest timestamp that earlier leaders can have read at or logged.
    inherited: Timestamp,
    /// The oracle's last timestamp above that, and the monotonic time at which it came.
    passed: Option<(Timestamp, u64)>,
}

impl Ceiling {
    pub fn new(inherited: Timestamp) -> Ceiling {
        Ceiling { inherited, passed: None }
    }

    /// The oracle's last timestamp, once that is above all that earlier leaders did.
    pub fn passed(&self) -> Option<Timestamp> {
        self.passed.map(|(at, _)| at)
    }

    /// The tick that the oracle has probably reached.
    pub fn oracle_estimate(&self, micros: u64) -> Option<u64> {
        let (at, then) = self.passed?;
        (micros - then < LONGEST_GUESS_MICROS).then_some(at.tick() + (micros - then))
    }
}

impl Leader {
    /// Takes note of a timestamp that the oracle issued in this term.
    pub fn pass_ceiling(&mut self, cx: &Context, at: Timestamp) {
        if at > self.ceiling.inherited {
            self.ceiling.passed = Some((at, cx.micros));
        } else {
            self.advance_oracle();
        }
    }

    /// Asks for a timestamp above the inherited ceiling, without waiting for the oracle's clock to get there.
    pub fn advance_oracle(&mut self) {
        let advance = GroupMessage::AdvanceOracle(self.ceiling.inherited);
        self.out.immediate.push(Output::Group(META, Route::Leader, advance));
        self.stamps.ask();
    }

    /// Logs a new ceiling if the oracle is near the last.
    pub fn renew_ceiling(&mut self, cx: &Context) {
        if let Some(tick) = self.ceiling.oracle_estimate(cx.micros)
            && tick + HEADROOM_MICROS / 2 > self.state.header.read_ceiling.tick()
        {
            self.emit(Effect::ReadCeiling(Timestamp::from_tick(tick + HEADROOM_MICROS)));
        }
    }

    /// The lowest timestamp that a transaction may commit at here, or `None` if that needs the oracle first.
    pub fn lowest_commit(&self, start_ts: Timestamp) -> Option<Timestamp> {
        self.max_read_ts.max(start_ts).step().filter(|_| self.ceiling.passed.is_some())
    }
}
