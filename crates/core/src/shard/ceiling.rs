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
use crate::machine::{Context, GroupMessage, Output, ReplyTo, Route};
use leasehold_proto::{META, Response, Timestamp};

/// How far ahead of the oracle a new ceiling is, and so about the most that an election makes the oracle skip.
/// It is renewed when half is left.
const HEADROOM_MICROS: u64 = 500_000;

/// A leader asks the oracle every few seconds. After this long without an answer it stops guessing.
const LONGEST_GUESS_MICROS: u64 = 3_000_000;

/// The ceiling is kept ahead for this long after a read. An idle shard logs none.
const KEEP_AHEAD_MICROS: u64 = 10_000_000;

pub struct Ceiling {
    /// The highest timestamp that earlier leaders can have read at or logged.
    inherited: Timestamp,
    /// The oracle's last timestamp above that, and the monotonic time at which it came.
    passed: Option<(Timestamp, u64)>,
    /// The last two ceilings, each with the number of the entry that it needs.
    logged: [(Timestamp, u64); 2],
    keep_ahead_until: u64,
}

impl Ceiling {
    /// `high` is the highest of the other timestamps in the log.
    pub fn new(logged: Timestamp, high: Timestamp) -> Ceiling {
        Ceiling { inherited: logged.max(high), passed: None, logged: [(logged, 0); 2], keep_ahead_until: 0 }
    }

    /// The oracle's last timestamp, once that is above all that earlier leaders did.
    pub fn passed(&self) -> Option<Timestamp> {
        self.passed.map(|(at, _)| at)
    }

    /// The tick that the oracle has probably reached.
    pub fn oracle_estimate(&self, cx: &Context) -> Option<u64> {
        let (at, then) = self.passed.filter(|(_, then)| cx.micros - then < LONGEST_GUESS_MICROS)?;
        Some(cx.issued.tick().max(at.tick() + (cx.micros - then)))
    }

    /// Once the entry of this number has committed, no later leader commits at or below `at`.
    pub fn entry_covering(&self, at: Timestamp) -> Option<u64> {
        self.logged.iter().find(|(ceiling, _)| at <= *ceiling).map(|&(_, entry)| entry)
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
        self.oracle.ask();
    }

    /// Logs a new ceiling if the oracle is near the last.
    pub fn renew_ceiling(&mut self, cx: &Context) {
        if let Some(tick) = self.ceiling.oracle_estimate(cx)
            && tick + HEADROOM_MICROS / 2 > self.state.header.read_ceiling.tick()
        {
            let ceiling = Timestamp::from_tick(tick + HEADROOM_MICROS);
            self.emit(Effect::ReadCeiling(ceiling));
            self.ceiling.logged = [self.ceiling.logged[1], (ceiling, self.out.entries())];
        }
    }

    pub fn tick_ceiling(&mut self, cx: &Context) {
        if cx.micros < self.ceiling.keep_ahead_until {
            self.renew_ceiling(cx);
        }
    }

    /// Answers a read at `at`, which looked at the overlay's writes up to number `write`.
    pub fn answer_read(&mut self, cx: &Context, to: ReplyTo, at: Timestamp, write: u64, response: Response) {
        self.ceiling.keep_ahead_until = cx.micros + KEEP_AHEAD_MICROS;
        self.renew_ceiling(cx);
        match self.ceiling.entry_covering(at) {
            Some(entry) => self.out.reply_after(entry.max(self.out.entry_of_write(write)), to, response),
            None => self.out.reply(to, response),
        }
    }

    /// Holds all further reads back until this leader has shown that it still leads. A primary that has no record
    /// of a transaction may have collected its verdict, if this leader is deposed and a successor has applied it.
    pub fn confirm_before_reading(&mut self) {
        self.emit(Effect::ReadCeiling(self.state.header.read_ceiling));
        self.ceiling.logged.iter_mut().for_each(|(_, entry)| *entry = self.out.entries());
    }

    /// The lowest timestamp that a transaction may commit at here, or `None` if that needs the oracle first.
    pub fn lowest_commit(&self, start_ts: Timestamp) -> Option<Timestamp> {
        self.max_read_ts.max(start_ts).step().filter(|_| self.ceiling.passed.is_some())
    }
}
