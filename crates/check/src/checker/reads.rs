//! P1 to P3: every row that was read is the committed state at the reader's start timestamp.
//!
//! It makes no difference whether the read took a lock, or whether the reader went on to commit.
//! A start timestamp may move up unless it is pinned, and all earlier reads must
//! still be true at the new one. Each resumer starts afresh, at its resume.

use rustc_hash::{FxHashMap, FxHashSet};

use super::counters::Counters;
use super::model::{Call, History, Key, Line, Moment, Read, Request, Ts, Txn, TxnId, Value};
use super::report::{Findings, Kind};
use super::versions::{Version, Versions};
use crate::history::{Failure, Micros};

/// Twice what the manual gives.
const TIME_OF_DAY_ERROR: Micros = 200_000;

pub fn check(history: &History, versions: &Versions, counters: &Counters, findings: &mut Findings) {
    let mut last_seen = FxHashMap::<(Key, Value), Micros>::default();
    for read in history.txns.iter().flat_map(Txn::reads) {
        for &row in read.rows {
            let seen = last_seen.entry(row).or_default();
            *seen = read.call.sent.t.max(*seen);
        }
    }
    let mut judge = Judge { history, versions, counters, findings, last_seen, read_back: FxHashSet::default() };
    let acknowledged = newest_acknowledged(history);
    for (id, txn) in history.each_txn() {
        for calls in txn.calls_by_owner() {
            let Some(last) = calls.iter().rev().find_map(Call::read) else { continue };
            judge.timestamps(txn, calls, &acknowledged);
            for read in calls.iter().filter_map(Call::read) {
                judge.shape(txn, read);
                judge.rows(id, read, read);
                if read.ts < last.ts {
                    judge.rows(id, read, last);
                }
            }
        }
    }
    history.txns.iter().for_each(|txn| judge.refusals(txn));
    judge.findings.judged.p1_durable_writes = judge.read_back.len() as u64;
}

/// For each acknowledgement that raised the highest acknowledged timestamp: when, and to what.
fn newest_acknowledged(history: &History) -> Vec<(Moment, Ts)> {
    let writers = history.txns.iter().filter(|txn| !txn.writes.is_empty());
    let mut acks: Vec<_> =
        writers.filter_map(|txn| txn.acknowledged().and_then(|a| Some((a.at, a.commit_ts?)))).collect();
    acks.sort_unstable();
    acks.dedup_by(|later, kept| later.1 <= kept.1);
    acks
}

struct Judge<'a> {
    history: &'a History,
    versions: &'a Versions,
    counters: &'a Counters,
    findings: &'a mut Findings,
    /// When the last call that returned each row was sent.
    last_seen: FxHashMap<(Key, Value), Micros>,
    read_back: FxHashSet<(Key, TxnId)>,
}

impl Judge<'_> {
    /// For the calls of one owner.
    fn timestamps(&mut self, txn: &Txn, calls: &[Call], acknowledged: &[(Moment, Ts)]) {
        let (resumed, reads) = (calls[0].resumed, || calls.iter().filter_map(Call::read));
        let started = resumed.unwrap_or(if txn.start_now { txn.began } else { calls[0].sent });
        let earlier = acknowledged.partition_point(|(ack, _)| self.history.before(ack.t, started.t));
        if let Some(as_of) = txn.as_of {
            if let Some(read) = reads().find(|read| read.ts != as_of) {
                let message = format!("{:?} asked for the snapshot at {as_of}, and read at {}", txn.name, read.ts);
                self.findings.violation(Kind::WrongAnswer, message, [txn.began.line, read.answered.line]);
            }
        } else if let Some(time) = txn.as_of_time {
            let writers = self.history.txns.iter().filter(|it| !it.writes.is_empty());
            let commits = writers.filter_map(|it| Some((it.acknowledged()?.commit_ts?, it.commit?)));
            let later = commits.filter(|(_, began)| self.history.before(time + TIME_OF_DAY_ERROR, began.t)).min();
            if let Some(((commit_ts, began), read)) = later.zip(reads().next()).filter(|(it, read)| it.0 <= read.ts) {
                let message =
                    format!("{:?} asked for a time of day, and shows the later commit at {commit_ts}", txn.name);
                self.findings.violation(Kind::WrongAnswer, message, [began.line, txn.began.line, read.answered.line]);
            }
        } else if let (Some((ack, commit_ts)), Some(first)) = (acknowledged[..earlier].last(), reads().next())
            && first.ts < *commit_ts
        {
            let message =
                format!("{:?} read at {}, after a commit at {commit_ts} was acknowledged", txn.name, first.ts);
            self.findings.violation(Kind::StaleSnapshot, message, [ack.line, started.line, first.answered.line]);
        }
        for (earlier, later) in reads().zip(reads().skip(1)) {
            if later.ts < earlier.ts || (txn.pinned && resumed.is_none() && later.ts > earlier.ts) {
                let message =
                    format!("the start timestamp of {:?} moved from {} to {}", txn.name, earlier.ts, later.ts);
                self.findings.violation(Kind::TornSnapshot, message, [earlier.answered.line, later.answered.line]);
            }
        }
    }

    /// Whether the reply has the rows that were asked for, whatever their values.
    fn shape(&mut self, txn: &Txn, read: Read) {
        let name = |row: &(Key, Value)| self.history.key(row.0);
        let as_set = |keys: &[Key]| keys.iter().copied().collect::<FxHashSet<Key>>();
        let got = || read.rows.iter().map(|row| row.0).collect::<FxHashSet<Key>>();
        let same_keys = |keys: &[Key]| keys.iter().eq(read.rows.iter().map(|row| &row.0)) || got() == as_set(keys);
        let fits = match &read.call.request {
            Request::Get { keys } => same_keys(keys),
            Request::Scan { from, to, limit, reverse } => {
                read.rows.is_sorted_by(|a, b| if *reverse { name(a) > name(b) } else { name(a) < name(b) })
                    && read.rows.iter().all(|row| row.1.is_some() && (&**from..&**to).contains(&name(row)))
                    && limit.is_none_or(|limit| read.rows.len() <= limit as usize)
            }
            Request::Take { .. } => false,
            Request::Lock { keys, expect, take, .. } => {
                let expected: FxHashMap<Key, Value> = expect.iter().copied().collect();
                read.rows.iter().all(|(key, value)| expected.get(key).is_none_or(|expected| expected == value))
                    && match take {
                        Some(take) => read.rows.len() <= *take as usize && got().is_subset(&as_set(keys)),
                        None => same_keys(keys),
                    }
            }
        };
        if !fits {
            let message = format!("{:?} got rows that do not answer its request", txn.name);
            self.findings.violation(Kind::WrongAnswer, message, [read.call.sent.line, read.answered.line]);
        }
    }

    /// Judges the rows of `read`, and those that a scan left out, at the timestamp of `at`.
    fn rows(&mut self, reader: TxnId, read: Read, at: Read) {
        let (history, versions) = (self.history, self.versions);
        let txn = history.txn(reader);
        let own = txn.last_writes(read.call.writes_before);
        let mut left_out = Vec::new();
        if let Some(std::ops::Range { start: from, end: to }) = read.scanned(history) {
            let got: FxHashSet<Key> = read.rows.iter().map(|row| row.0).collect();
            let written = own.iter().map(|write| write.key).filter(|&key| (from..to).contains(&history.key(key)));
            let written = written.chain(self.counters.keys_in(from..to));
            left_out.extend(versions.keys_in(history, from, to).iter().copied().chain(written));
            left_out.retain(|key| !got.contains(key));
        }
        for (key, value) in read.rows.iter().copied().chain(left_out.into_iter().map(|key| (key, None))) {
            let wrong = match own.binary_search_by_key(&key, |write| write.key) {
                _ if read.call.own_rows.contains(&key) => None,
                Ok(index) if own[index].value == value => None,
                Ok(index) => Some((Kind::WrongAnswer, "missed its own write".to_owned(), vec![own[index].line])),
                Err(_) if self.counters.has(key) => {
                    self.findings.judged.counts += 1;
                    self.counters.misread(history, txn, [read, at], key, value)
                }
                Err(_) => self.row(txn, read, at.ts, key, value),
            };
            if let Some((kind, what, lines)) = wrong {
                let message = format!("{:?} read {:?} at {} and {what}", txn.name, history.key(key), at.ts);
                let cited = [read.call.sent.line, read.answered.line, at.answered.line];
                self.findings.violation(kind, message, lines.into_iter().chain(cited));
            }
        }
    }

    fn row(&mut self, txn: &Txn, read: Read, ts: Ts, key: Key, value: Value) -> Option<(Kind, String, Vec<Line>)> {
        let (history, versions) = (self.history, self.versions);
        let current = versions.split(key, ts).0.last();
        // The latest timestamp at which the state that was read can have been written.
        let mut written_by = current.filter(|current| current.value == value).map_or(0, |current| current.latest);
        if value.is_none() {
            let may_explain = |delete: &&Version| {
                let deleter = history.txn(delete.txn);
                let sent = deleter.commit.is_some_and(|at| !history.before(read.answered.t, at.t));
                // Its commit cannot follow a rival's write to a row that it had locked.
                let overtaken = || current.is_some_and(|v| Some(v.latest) > deleter.start_ts()) && deleter.locked(key);
                delete.value.is_none() && delete.earliest <= ts && sent && !overtaken()
            };
            let deletes = versions.unsettled(key).iter().filter(may_explain);
            written_by = deletes.map(|delete| delete.latest.min(ts)).fold(written_by, Ts::max);
        } else if current.is_none_or(|current| current.value != value) {
            let Some((id, line)) = versions.writer(key, value) else {
                return Some((Kind::WrongAnswer, "got a value that nobody wrote".to_owned(), Vec::new()));
            };
            let writer = history.txn(id);
            let Some(commit) = versions.committed(id) else {
                let end = writer.rolled_back().map(|told| told.at).or(writer.rollback).unwrap_or(writer.began);
                let what = format!("saw a write of {:?}, which did not commit", writer.name);
                return Some((Kind::TwoOutcomes, what, vec![line, end.line]));
            };
            if let Some(last) = writer.writes.iter().rfind(|write| write.key == key).filter(|last| last.value != value)
            {
                let what = format!("saw a value that {:?} replaced before it committed", writer.name);
                return Some((Kind::TornSnapshot, what, vec![line, last.line]));
            }
            if commit.earliest > ts {
                let what = format!("saw a write of {:?}, which committed later", writer.name);
                return Some((Kind::TornSnapshot, what, vec![line, commit.proof]));
            }
            written_by = commit.latest;
        }
        self.findings.judged.p3_rows += 1;
        let acknowledged_first = |version: &Version| {
            history.txn(version.txn).acknowledged().is_some_and(|ack| history.before(ack.at.t, read.call.sent.t))
        };
        if let Some(current) = current.filter(|current| acknowledged_first(current)) {
            self.read_back.insert((key, current.txn));
        }
        let mut due = current.into_iter().chain(versions.unsettled(key));
        let has_expired = |due| value.is_none() && super::expiry::may_be_gone(history, key, due, ts, read.answered.t);
        let missed =
            due.find(|&due| due.value != value && !has_expired(due) && written_by < due.earliest && due.latest <= ts)?;
        let saw_the_rest = txn.reads().find(|other| {
            other.rows.iter().any(|&(key, value)| versions.writer(key, value).is_some_and(|(id, _)| id == missed.txn))
        });
        let seen_again = self.last_seen.get(&(key, missed.value)).is_some_and(|&t| t > read.call.sent.t);
        let kind = match saw_the_rest {
            Some(_) => Kind::TornSnapshot,
            None if acknowledged_first(missed) && !seen_again => Kind::LostCommit,
            None => Kind::StaleSnapshot,
        };
        let what = format!("missed the write of {:?}, committed by {}", history.txn(missed.txn).name, missed.latest);
        Some((kind, what, versions.proof(missed).chain(saw_the_rest.map(|other| other.answered.line)).collect()))
    }

    /// A `lock_if` must not be refused if every row was as expected for the whole transaction.
    fn refusals(&mut self, txn: &Txn) {
        for call in &txn.calls {
            let (Request::Lock { expect, .. }, Some((at, Failure::Condition))) = (&call.request, call.failure()) else {
                continue;
            };
            let may_differ = |&(key, expected): &(Key, Value)| {
                let mut unsettled = self.versions.unsettled(key).iter();
                if self.counters.has(key)
                    || txn.writes.iter().chain(&txn.dropped).any(|write| write.key == key)
                    || unsettled.any(|v| v.value != expected)
                {
                    return true;
                }
                let list = self.versions.acknowledged(key);
                let sent = |v: &Version| self.history.txn(v.txn).commit.map_or(0, |at| at.t);
                let acked = |v: &Version| self.history.txn(v.txn).acknowledged().map_or(0, |ack| ack.at.t);
                // Versions of one key are in real-time order but for overlapping commits, which only excuse more.
                let start = list.partition_point(|v| self.history.before(acked(v), txn.began.t));
                let end = start + list[start..].partition_point(|v| !self.history.before(at.t, sent(v)));
                (start == 0 && expected.is_some())
                    || list[start.saturating_sub(1)..end].iter().any(|v| v.value != expected)
                    || list[end..].iter().any(|v| !self.history.before(at.t, sent(v)))
            };
            if !expect.iter().any(may_differ) {
                let message = format!("{:?} was refused although every row was as it expected", txn.name);
                self.findings.violation(Kind::WrongAnswer, message, [call.sent.line, at.line]);
            }
        }
    }
}
