//! A history in memory, grouped by transaction, with keys numbered and values hashed.

use std::collections::BTreeMap;
use std::path::PathBuf;

use crate::history::{Failure, Fault, Micros, Outcome, SECOND};

pub type Key = u32;
pub type TxnId = u32;
pub type Ts = u64;
/// The hash of a value, or `None` for an absent row. A decimal integer is its own hash.
pub type Value = Option<u64>;

/// Later than any recorded time, with room left to add to it.
pub const NEVER: Micros = u64::MAX / 4;

/// Where an event stands in the history's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub file: u32,
    pub number: u32,
}

/// When an event happened, and the line that says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub t: Micros,
    pub line: Line,
}

#[derive(Default)]
pub struct History {
    pub files: Vec<PathBuf>,
    pub clock_error: Micros,
    /// `None` unless the history states that it lists every fault.
    pub nodes: Option<Vec<String>>,
    pub faults: Vec<(Fault, Line)>,
    pub calm: Option<Moment>,
    pub keys: Vec<Box<str>>,
    pub clients: Vec<Box<str>>,
    pub txns: Vec<Txn>,
    pub feeds: Vec<Feed>,
    pub published: super::published::Published,
    pub stocks: super::stocks::Stocks,
    /// Each is also among the transactions, as a snapshot.
    pub restores: u64,
    pub notes: Vec<String>,
}

/// What one consumer got.
pub struct Feed {
    pub name: String,
    pub line: Line,
    pub from: String,
    pub to: String,
    pub after: Ts,
    pub commits: Vec<Fed>,
    pub through: Option<(Ts, Line)>,
}

pub struct Fed {
    pub at: Moment,
    pub ts: Ts,
    pub writes: Box<[(Key, Value)]>,
}

impl History {
    pub fn key(&self, key: Key) -> &str {
        &self.keys[key as usize]
    }

    pub fn txn(&self, id: TxnId) -> &Txn {
        &self.txns[id as usize]
    }

    pub fn each_txn(&self) -> impl Iterator<Item = (TxnId, &Txn)> {
        (0..).zip(&self.txns)
    }

    /// Those that were told that they had resumed this one.
    pub fn winners(&self, id: TxnId) -> impl Iterator<Item = TxnId> {
        self.txn(id).attempts.iter().copied().filter(|&attempt| self.txn(attempt).resumed().is_some())
    }

    /// Until then a hold must be kept, whatever else becomes of its resumers.
    pub fn kept_until(&self, id: TxnId, detach: Detach) -> Micros {
        let may_end = |it: &&Txn| it.detach.is_some() || it.is_unsettled() || it.acknowledged().is_some();
        let enders =
            self.winners(id).map(|id| self.txn(id)).filter(|it| may_end(it) || !it.keeps_hold && it.rollback.is_some());
        let asked = enders.filter_map(Txn::ending).map(|at| at.t);
        asked.fold(detach.kept_until().min(self.txn(id).may_be_ended_from()), Micros::min)
    }

    /// Whether `a` came before `b`, whichever clocks took the two times.
    pub fn before(&self, a: Micros, b: Micros) -> bool {
        a + self.clock_error < b
    }
}

#[derive(Default)]
pub struct Txn {
    pub name: Box<str>,
    pub client: u32,
    /// `None` for a snapshot.
    pub lease: Option<Micros>,
    /// Whether it took its start timestamp when it began, or only with its first call.
    pub start_now: bool,
    pub pinned: bool,
    pub serializable: bool,
    pub as_of: Option<Ts>,
    pub as_of_time: Option<Micros>,
    pub began: Moment,
    pub calls: Vec<Call>,
    /// In the order made; a later write to a key replaces an earlier one.
    pub writes: Vec<Write>,
    /// Until [`super::baskets::apply_unlocks`], which leaves the writes that they have dropped.
    pub unlocks: Vec<Unlock>,
    pub dropped: Vec<Write>,
    pub commit: Option<Moment>,
    pub rollback: Option<Moment>,
    /// Earliest first.
    pub told: Vec<Told>,
    pub max_hold: Option<Micros>,
    /// When an operator first asked to abort it.
    pub aborted: Option<Moment>,
    pub detach: Option<Detach>,
    /// Those that tried to resume it.
    pub attempts: Vec<TxnId>,
    pub resume: Option<Resume>,
    /// The one that it tried to resume.
    pub resumes: Option<TxnId>,
    /// The first owner, which may be itself.
    pub family: TxnId,
    pub keeps_hold: bool,
    pub has_own_writes: bool,
    /// It is a resumer, and a later one shows that it did not commit.
    pub superseded: bool,
    /// How many of its calls earlier owners made.
    pub inherited: usize,
    /// How many of its first writes are judged as another owner's.
    pub borrowed_writes: usize,
    /// When this owner first heard that it held a lock.
    pub first_held: Option<Moment>,
}

pub struct Unlock {
    pub at: Moment,
    pub keys: Box<[Key]>,
    pub calls_before: usize,
    pub writes_before: usize,
}

#[derive(Clone, Copy)]
pub struct Detach {
    pub asked: Moment,
    /// The longest that it may last from its answer, with all extensions.
    pub ttl: Micros,
    /// If it succeeded.
    pub answered: Option<Moment>,
    /// The latest end that the detach or an extension has been granted.
    pub promised: Micros,
    /// By extensions alone, which outlast a later detach: until when it is promised to last, and may last.
    pub extended: (Micros, Micros),
}

#[derive(Clone, Copy)]
pub struct Extension {
    pub asked: Moment,
    pub ttl: Micros,
    /// With whether it succeeded.
    pub answer: Option<(Micros, bool)>,
}

impl Detach {
    /// A request that was delayed may count from a heartbeat interval earlier.
    pub fn kept_until(&self) -> Micros {
        self.promised.saturating_sub(SECOND)
    }

    /// `None` if the detach has not succeeded. A copy of the request may count from an interval after it was sent.
    pub fn extend(&mut self, Extension { asked, ttl, answer }: Extension) -> Option<()> {
        let latest = answer.map_or(NEVER / 2, |(at, _)| at + SECOND + ttl);
        self.extend_to((if let Some((_, true)) = answer { asked.t + ttl } else { 0 }, latest))
    }

    pub fn extend_to(&mut self, (promised, latest): (Micros, Micros)) -> Option<()> {
        self.ttl = self.ttl.max(latest.saturating_sub(self.answered?.t));
        self.promised = self.promised.max(promised);
        self.extended = (self.extended.0.max(promised), self.extended.1.max(latest));
        Some(())
    }
}

pub struct Resume {
    pub asked: Moment,
    /// Without a failure, it succeeded.
    pub answer: Option<(Moment, Option<Failure>)>,
}

impl Resume {
    /// Whether it is known never to have had the transaction.
    pub fn has_lost(&self) -> bool {
        // A copy of the request may have won, but no lease is so short that it could have lapsed since.
        self.answer.is_some_and(|(at, failure)| match failure {
            Some(Failure::Lapsed) => at.t < self.asked.t + SECOND,
            failure => failure == Some(Failure::Resumed),
        })
    }
}

#[derive(Clone)]
pub struct Write {
    pub key: Key,
    pub value: Value,
    /// In place of a value.
    pub delta: Option<Delta>,
    pub ttl: Option<Micros>,
    pub line: Line,
}

#[derive(Clone, Copy)]
pub struct Delta {
    pub amount: i128,
    /// It was reserved first.
    pub taken: bool,
}

pub struct Told {
    pub at: Moment,
    pub outcome: Outcome,
    pub commit_ts: Option<Ts>,
}

#[derive(Clone)]
pub struct Call {
    pub sent: Moment,
    pub request: Request,
    pub reply: Option<(Moment, Reply)>,
    /// How many of the transaction's writes came before it.
    pub writes_before: usize,
    /// Those of its keys that were unlocked later, and when.
    pub unlocked: Vec<(Key, Moment)>,
    /// The rows for which it showed writes of its own that were dropped later.
    pub own_rows: Vec<Key>,
    /// When its owner asked to resume the transaction, unless that is the first.
    pub resumed: Option<Moment>,
}

#[derive(Clone)]
pub enum Request {
    Get { keys: Box<[Key]> },
    Scan { from: Box<str>, to: Box<str>, limit: Option<u32>, reverse: bool },
    Lock { keys: Box<[Key]>, wait: Micros, expect: Box<[(Key, Value)]>, take: Option<u32>, groups: Box<[Box<[Key]>]> },
    Take { key: Key, amount: u64 },
}

#[derive(Clone)]
pub enum Reply {
    Rows { ts: Ts, rows: Box<[(Key, Value)]> },
    Taken,
    Failed(Failure),
}

/// A call that returned rows.
#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub call: &'a Call,
    pub answered: Moment,
    pub ts: Ts,
    pub rows: &'a [(Key, Value)],
}

impl Read<'_> {
    /// The keys of a grant that were never unlocked.
    pub fn kept(self) -> impl Iterator<Item = Key> {
        self.rows.iter().map(|row| row.0).filter(|&key| self.call.unlocked_at(key).is_none())
    }

    /// What it shows of this row, if it covers it.
    pub fn shows(&self, history: &History, key: Key) -> Option<Value> {
        let listed = self.rows.iter().find(|row| row.0 == key).map(|row| row.1);
        listed.or(self.scanned(history).is_some_and(|range| range.contains(&history.key(key))).then_some(None))
    }

    /// The range in which a scan lists every row. One that is full has seen nothing past its last.
    pub fn scanned<'a>(&'a self, history: &'a History) -> Option<std::ops::Range<&'a str>> {
        let Request::Scan { from, to, limit, reverse } = &self.call.request else { return None };
        Some(match self.rows.last().map(|row| history.key(row.0)) {
            _ if limit.is_none_or(|limit| self.rows.len() < limit as usize) => from..to,
            Some(last) if *reverse => last..to,
            last => from..last.unwrap_or(from),
        })
    }
}

impl Call {
    pub fn unlocked_at(&self, key: Key) -> Option<Moment> {
        self.unlocked.iter().find(|(unlocked, _)| *unlocked == key).map(|&(_, at)| at)
    }

    pub fn is_lock(&self) -> bool {
        matches!(self.request, Request::Lock { .. })
    }

    /// The rows that it may lock, or take a share in.
    pub fn claims(&self) -> &[Key] {
        match &self.request {
            Request::Lock { keys, .. } => keys,
            Request::Take { key, .. } => std::slice::from_ref(key),
            Request::Get { .. } | Request::Scan { .. } => &[],
        }
    }

    pub fn failure(&self) -> Option<(Moment, Failure)> {
        match self.reply {
            Some((at, Reply::Failed(failure))) => Some((at, failure)),
            _ => None,
        }
    }

    pub fn read(&self) -> Option<Read<'_>> {
        match &self.reply {
            Some((answered, Reply::Rows { ts, rows })) => Some(Read { call: self, answered: *answered, ts: *ts, rows }),
            _ => None,
        }
    }
}

impl Txn {
    pub fn resumed(&self) -> Option<Moment> {
        self.resume.as_ref()?.answer.filter(|(_, failure)| failure.is_none()).map(|(at, _)| at)
    }

    /// It is known to have committed its hold, or to have detached it again.
    pub fn has_used_hold(&self) -> bool {
        self.acknowledged().is_some() || self.detach.is_some_and(|detach| detach.answered.is_some())
    }

    /// When its present owner began it, or asked to resume it.
    pub fn owned_from(&self) -> Moment {
        self.resume.as_ref().map_or(self.began, |resume| resume.asked)
    }

    /// The calls of its present owner.
    pub fn own_calls(&self) -> &[Call] {
        &self.calls[self.inherited..]
    }

    /// The earliest that an operator or its `max_hold` may have ended it. A lease clock may be a little ahead.
    pub fn may_be_ended_from(&self) -> Micros {
        let limit = self.max_hold.map(|limit| (self.began.t + limit).saturating_sub(SECOND));
        limit.into_iter().chain(self.aborted.map(|at| at.t)).min().unwrap_or(NEVER)
    }

    pub fn reads(&self) -> impl DoubleEndedIterator<Item = Read<'_>> {
        self.calls.iter().filter_map(Call::read)
    }

    /// The calls of each owner that made any. Each has a snapshot of its own.
    pub fn calls_by_owner(&self) -> impl Iterator<Item = &[Call]> {
        self.calls.chunk_by(|a, b| a.resumed == b.resumed)
    }

    /// The lock calls that were granted at least one row.
    pub fn grants(&self) -> impl Iterator<Item = Read<'_>> {
        self.reads().filter(|read| read.call.is_lock() && !read.rows.is_empty())
    }

    /// The counters that it has taken from, each with when it asked and when it heard.
    pub fn takes(&self) -> impl Iterator<Item = (Key, Moment, Moment)> {
        self.calls.iter().filter_map(|call| match (&call.request, &call.reply) {
            (&Request::Take { key, .. }, &Some((answered, Reply::Taken))) => Some((key, call.sent, answered)),
            _ => None,
        })
    }

    /// What its first `count` writes add to each counter.
    pub fn deltas(&self, count: usize) -> BTreeMap<Key, i128> {
        let mut sums = BTreeMap::new();
        for (key, delta) in self.writes[..count].iter().filter_map(|write| Some((write.key, write.delta?))) {
            *sums.entry(key).or_default() += delta.amount;
        }
        sums
    }

    pub fn locked(&self, key: Key) -> bool {
        self.grants().any(|grant| grant.kept().any(|kept| kept == key))
    }

    /// Whether this read of its own reached a row that it neither held nor had written.
    pub fn is_plain(&self, read: &Read) -> bool {
        let is_own = |key: &Key| {
            let mut held = self.grants().take_while(|grant| grant.answered < read.answered);
            self.writes[..read.call.writes_before].iter().any(|write| write.key == *key)
                || held.any(|grant| grant.rows.iter().any(|row| row.0 == *key))
        };
        match &read.call.request {
            Request::Get { keys } => !keys.iter().all(is_own),
            Request::Scan { .. } => true,
            Request::Lock { .. } | Request::Take { .. } => false,
        }
    }

    /// The timestamp that it ended up reading at.
    pub fn start_ts(&self) -> Option<Ts> {
        self.reads().next_back().map(|read| read.ts)
    }

    /// The first time anybody heard that it had committed.
    pub fn acknowledged(&self) -> Option<&Told> {
        self.told.iter().find(|told| told.outcome == Outcome::Committed)
    }

    /// The first time anybody heard that it had been rolled back.
    pub fn rolled_back(&self) -> Option<&Told> {
        self.told.iter().find(|told| matches!(told.outcome, Outcome::RolledBack | Outcome::Expired | Outcome::Aborted))
    }

    /// Whether it asked to commit, and nobody heard what came of that.
    pub fn is_unsettled(&self) -> bool {
        self.commit.is_some() && !self.superseded && self.told.iter().all(|told| told.outcome == Outcome::Unknown)
    }

    /// The first time anybody heard that its lease had run out.
    pub fn expired(&self) -> Option<Moment> {
        let calls = self.calls.iter().filter_map(Call::failure).filter(|(_, why)| *why == Failure::Expired);
        let told = self.told.iter().filter(|told| told.outcome == Outcome::Expired);
        calls.map(|(at, _)| at).chain(told.map(|told| told.at)).min()
    }

    /// When its client asked to end it, or to detach it.
    pub fn ending(&self) -> Option<Moment> {
        self.detach.map(|detach| detach.asked).or(self.commit).or(self.rollback)
    }

    /// The last put or delete of each key, ordered by key number, among the first `count` writes.
    pub fn last_writes(&self, count: usize) -> Vec<&Write> {
        let mut writes: Vec<_> = self.writes[..count].iter().rev().filter(|write| write.delta.is_none()).collect();
        writes.sort_by_key(|write| write.key);
        writes.dedup_by_key(|write| write.key);
        writes
    }

    /// When the row may be deleted, if its commit gives that a ttl.
    pub fn due(&self, key: Key) -> Option<Micros> {
        Some(self.commit?.t + self.writes.iter().rfind(|write| write.key == key)?.ttl?)
    }

    /// The writes that a commit makes visible.
    pub fn final_writes(&self) -> Vec<&Write> {
        self.last_writes(self.writes.len())
    }
}
