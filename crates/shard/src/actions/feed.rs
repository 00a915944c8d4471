//! Answers the change feed from the [change log](crate::mvcc::change_log).
//!
//! Invariant: an answer leaves out no commit and no write that it speaks for, under this leader or any later one.
//!
//! A consumer first asks each primary for its commits. That is a read at a new timestamp: it raises `max_read_ts`, so the
//! primary's later commits are above it, and no open lock or implicit prepare anywhere has a say. It then asks the
//! shards that those commits wrote for the values. Each first resolves any of them that is still locked there, as for a reader.

use super::layout::shards_under;
use super::read::await_writers;
use super::{Act, Effects, OVERLOADED, Outcome, Snapshot, Unfinished};
use crate::mvcc::change_log::{ChangeLog, Item, Record};
use crate::mvcc::prefetch::{self, ITEM_COST, RECORD_COST, ROW_COST};
use crate::mvcc::versions::Row;
use crate::waits::{Call, Until};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::*;
use rustc_hash::FxHashMap;

/// A consumer that is this far behind probably gets a full page, which needs neither the oracle nor a ceiling.
const FAR_BEHIND_MICROS: u64 = 500_000;

/// What is left of one reply. Each does something, however small its page.
struct ReplyBudget(usize);

impl ReplyBudget {
    fn new(asked: u32) -> ReplyBudget {
        ReplyBudget((asked as usize).clamp(1, CHUNK_BYTES))
    }

    fn spend(&mut self, cost: usize) {
        self.0 = self.0.saturating_sub(cost);
    }

    fn is_full(&self) -> bool {
        self.0 == 0
    }
}

pub fn list_commits(s: &Snapshot, call: &Call, list: &ListCommits, waited: Option<Until>, fx: &mut Effects) -> Act {
    admit(s, &waited)?;
    fx.read_at = call.fresh.unwrap_or_default();
    let applied = s.state.header.change_log;
    let page = match (Unfinished::of(waited), call.fresh) {
        (Ok(Unfinished::Commits(page)), _) => page,
        (other, Some(fresh)) => CommitsPage::begin(s, list, await_log(s, list.after, other.err().flatten())?, fresh)?,
        (_, None)
            if applied.high.tick() > list.after.tick() + FAR_BEHIND_MICROS
                && applied.is_visible(&s.rows, list.after)? =>
        {
            CommitsPage::begin(s, list, applied, applied.high)?
        }
        (_, None) => return Err(Until::Timestamp.into()),
    };
    check_history(s, list.after, page.log)?;
    match (page.fill(s, list, call.layout)?, call.fresh) {
        (commits, Some(_)) => Ok(Outcome::Read(fx.read_at, Response::Commits(commits))),
        // It ends below a verdict that has been applied, so it is true under any leader.
        (commits, None) if commits.more => Ok(Outcome::Advice(Response::Commits(commits))),
        (_, None) => Err(Until::Timestamp.into()),
    }
}

pub fn list_writes(s: &Snapshot, list: &ListWrites, waited: Option<Until>, fx: &mut Effects) -> Act {
    admit(s, &waited)?;
    let page = match Unfinished::of(waited) {
        Ok(Unfinished::Writes(page)) => page,
        _ if list.txns.is_empty() => return Ok(Response::Writes(Writes::default()).into()),
        other => WritesPage::begin(s, list, other.err().flatten(), fx)?,
    };
    check_history(s, page.after, page.log)?;
    Ok(Outcome::Read(page.last, Response::Writes(page.fill(s, list)?)))
}

fn admit(s: &Snapshot, waited: &Option<Until>) -> Act<()> {
    if waited.is_none() && (s.out.is_full() || s.parked.is_crowded(true)) { Err(OVERLOADED) } else { Ok(()) }
}

/// The change log, once the store shows all that had been decided when the request took its timestamp.
fn await_log(s: &Snapshot, after: Timestamp, waited: Option<Until>) -> Act<ChangeLog> {
    let log = match waited {
        Some(Until::Applied(_)) => s.state.header.change_log,
        Some(Until::Shown(log)) => log,
        _ => return Err(Until::Applied(s.out.entries()).into()),
    };
    check_history(s, after, log)?;
    if log.is_visible(&s.rows, after)? { Ok(log) } else { Err(Until::Shown(log).into()) }
}

fn check_history(s: &Snapshot, after: Timestamp, log: ChangeLog) -> Act<()> {
    if after < s.state.header.retention.safe_point.max(log.since) { Err(Response::TooOld.into()) } else { Ok(()) }
}

/// The number of the first record from `floor` on that has a commit above `after`.
fn seek(s: &Snapshot, found: Option<&Prefetched>, log: ChangeLog, after: Timestamp, floor: u64) -> Act<u64> {
    match found.and_then(|found| prefetch::seek(found, after, floor)) {
        Some(first) => Ok(first),
        None => Ok(log.seek(&s.rows, after)?.max(floor)),
    }
}

fn record(s: &Snapshot, found: Option<&Prefetched>, number: u64) -> Act<Record> {
    let Some(stored) = found.and_then(|found| found.record(number)) else {
        return Ok(s.rows.kept_change_record(number)?);
    };
    s.rows.add_bytes(stored.len());
    Ok(Record::parse(stored.clone())?)
}

pub struct CommitsPage {
    log: ChangeLog,
    through: Timestamp,
    /// The record to go on from.
    next: u64,
    /// The records before that have every commit up to this.
    complete: Timestamp,
    commits: Vec<(Timestamp, TxnId, Vec<GroupId>)>,
    room: ReplyBudget,
}

impl CommitsPage {
    fn begin(s: &Snapshot, list: &ListCommits, log: ChangeLog, through: Timestamp) -> Act<CommitsPage> {
        // Its parent lists the commits from before its birth.
        let next = seek(s, list.prefetched.as_deref(), log, list.after, s.state.lineage.first_record)?;
        let room = ReplyBudget::new(list.page);
        Ok(CommitsPage { log, through, next, complete: list.after, commits: Vec::new(), room })
    }

    fn fill(mut self, s: &Snapshot, list: &ListCommits, layout: Layout) -> Act<Commits> {
        let (only, mut through, mut more) = (list.ranges.owners(s.cx.map, layout), self.through, false);
        while self.next < self.log.records {
            let (record, mut current) = (record(s, list.prefetched.as_deref(), self.next)?, None);
            self.next += 1;
            let mut planned = 0;
            for item in record.items() {
                self.room.spend(ITEM_COST);
                match (item?, current) {
                    (Item::Commit(at, txn), _) => (current, planned) = (Some((at, txn)), 0),
                    (Item::Planned(layout), _) => planned = layout,
                    (Item::Primary(shards), Some((at, txn))) if list.after < at && at <= through => {
                        let mut shards = shards.into_owned();
                        s.rows.add_work(1);
                        self.room.spend(ITEM_COST * shards.len());
                        shards.push(s.shard);
                        let mut shards = shards_under(s, shards, planned, layout)?;
                        shards.retain(|shard| only.as_ref().is_none_or(|only| only.binary_search(shard).is_ok()));
                        self.commits.extend((!shards.is_empty()).then_some((at, txn, shards)));
                    }
                    _ => {}
                }
            }
            self.room.spend(RECORD_COST);
            // A primary commits below no verdict that it has seen. A hold and its resumer share a timestamp.
            self.complete = Timestamp(record.high.0 - 1);
            if self.complete >= through {
                break;
            } else if self.room.is_full() && self.complete > list.after {
                (through, more) = (self.complete, true);
                break;
            } else if s.is_slice_spent() && self.next < self.log.records {
                return Err(Unfinished::Commits(self).into());
            }
        }
        self.commits.retain(|&(at, ..)| at <= through);
        self.commits.sort_unstable();
        Ok(Commits { commits: self.commits, through, more })
    }
}

/// A commit, and its position in the request.
type Wanted = ((Timestamp, TxnId), u32);

pub struct WritesPage {
    log: ChangeLog,
    /// The commits are above the first, and up to the second.
    after: Timestamp,
    last: Timestamp,
    /// Those that may have writes from `next` on.
    wanted: FxHashMap<(Timestamp, TxnId), u32>,
    next: LogPlace,
    writes: Vec<(u32, Key, Option<Value>)>,
    ttls: Vec<(u32, Ttl)>,
    /// Of their keys and values.
    bytes: usize,
    room: ReplyBudget,
}

impl WritesPage {
    fn begin(s: &Snapshot, list: &ListWrites, waited: Option<Until>, fx: &mut Effects) -> Act<WritesPage> {
        let (after, last) = list.after().zip(list.txns.iter().map(|&(at, _)| at).max()).unwrap_or_default();
        s.rows.add_work(list.txns.len() / 4);
        let holders = list.txns.iter().filter_map(|&(at, txn)| Some((at, s.state.table.get(txn)?)));
        let unresolved: Vec<_> = holders.filter(|(at, it)| it.may_commit_by(*at)).map(|(_, it)| it.txn).collect();
        if !unresolved.is_empty() {
            return Err(Until::Resolved { at: last, writers: unresolved }.into());
        }
        fx.read_at = last;
        let log = await_log(s, after, waited)?;
        let from = list.resume.unwrap_or_default();
        let record = seek(s, list.prefetched.as_deref(), log, after, from.record)?;
        let next = from.max(LogPlace { record, item: 0 });
        let wanted = list.txns.iter().copied().zip(0..).collect();
        Ok(WritesPage {
            log,
            after,
            last,
            wanted,
            next,
            writes: Vec::new(),
            ttls: Vec::new(),
            bytes: 0,
            room: ReplyBudget::new(list.page),
        })
    }

    fn fill(mut self, s: &Snapshot, list: &ListWrites) -> Act<Writes> {
        let (began, found) = (self.next, list.prefetched.as_deref());
        while self.next.record < self.log.records && !self.wanted.is_empty() {
            let record = record(s, found, self.next.record)?;
            // The commit that is being read, which is out of `wanted` unless it is continued.
            let mut current: Option<Wanted> = None;
            for (place, item) in (0..).zip(record.items()) {
                let is_new = place >= self.next.item;
                if self.wanted.is_empty() && current.is_none() {
                    break;
                } else if is_new {
                    self.next.item = place;
                    if self.is_full(s) || s.is_slice_spent() && self.next != began {
                        return self.stop(s, current, list);
                    }
                    self.room.spend(ITEM_COST);
                }
                match (item?, current) {
                    (Item::Commit(at, txn), _) => current = self.wanted.remove_entry(&(at, txn)),
                    (Item::Continued, Some((commit, index))) => _ = self.wanted.insert(commit, index),
                    (Item::Key(key), Some(((at, _), index)))
                        if is_new && list.ranges.contains(key) && s.state.lineage.owns(key) =>
                    {
                        // A counter has no version at a commit's timestamp while others may still add to it below that.
                        let adders = s.state.counters.get(key).into_iter().flat_map(|counter| counter.in_doubt(at));
                        // One that is still open is pushed past all the commits at once.
                        match await_writers(s, std::iter::empty(), adders, self.last) {
                            Err(_) if !self.writes.is_empty() => return Ok(self.answer(current, list)),
                            awaited => awaited?,
                        }
                        let row = match found.and_then(|found| found.row(self.next)) {
                            Some(stored) => {
                                s.rows.add_work(1);
                                Some(Row::parse(stored.clone())?)
                            }
                            None => s.rows.stored_at(key, at)?,
                        };
                        let (value, ttl) = row.map_or((None, None), |row| (row.value(), row.ttl()));
                        self.ttls.extend(ttl.map(|ttl| (self.writes.len() as u32, ttl)));
                        let bytes = key.len() + value.as_ref().map_or(0, Value::len);
                        self.bytes += bytes;
                        self.room.spend(ROW_COST + bytes);
                        self.writes.push((index, Key::copy_from_slice(key), value));
                    }
                    _ => {}
                }
            }
            self.room.spend(RECORD_COST);
            self.next = LogPlace { record: self.next.record + 1, item: 0 };
        }
        Ok(Writes { writes: self.writes, ttls: self.ttls, whole: Vec::new(), resume: None })
    }

    /// Like any read's, its page is cut to what the link carries.
    fn is_full(&self, s: &Snapshot) -> bool {
        self.room.is_full() || self.bytes >= s.cx.page_bytes
    }

    fn stop(mut self, s: &Snapshot, current: Option<Wanted>, list: &ListWrites) -> Act<Writes> {
        if self.is_full(s) || !s.parked.has_room_for_unfinished() {
            return Ok(self.answer(current, list));
        }
        self.wanted.extend(current);
        Err(Unfinished::Writes(self).into())
    }

    /// With more to come.
    fn answer(mut self, current: Option<Wanted>, list: &ListWrites) -> Writes {
        self.wanted.extend(current);
        let is_whole = |&index: &u32| !self.wanted.contains_key(&list.txns[index as usize]);
        let whole = (0..list.txns.len() as u32).filter(is_whole).collect();
        Writes { writes: self.writes, ttls: self.ttls, whole, resume: Some(self.next) }
    }
}
