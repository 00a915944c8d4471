//! Answers the change feed from the [change log](super::change_log).
//!
//! Invariant: an answer leaves out no commit and no write that it speaks for, under this leader or any later one.
//!
//! A consumer first asks each primary for its commits. That is a read at a new timestamp: it raises `max_read_ts`, so the
//! primary's later commits are above it, and no open lock or vote anywhere has a say. It then asks the shards that those
//! commits wrote for the values. Each first resolves any of them that is still locked there, as for a reader.

use super::Result;
use super::change_log::{ChangeLog, Item};
use super::leader::Leader;
use crate::machine::{Context, ReplyTo};
use crate::rows::ROWS_PER_STEP;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

const MAX_WAITING: usize = 1_024;

/// One request looks at about this many items of the change log, each record counting for [`RECORD_COST`].
const ITEMS_PER_STEP: usize = 16_384;
const RECORD_COST: usize = 16;

/// The requests that wait for this leader's log to be applied.
#[derive(Default)]
pub struct Consumers {
    waiting: VecDeque<Waiting>,
    /// The last step answered one, and the next may be ready too.
    more: bool,
}

impl Consumers {
    pub fn has_more(&self) -> bool {
        self.more
    }
}

struct Waiting {
    entry: u64,
    /// As it was once that entry had been applied.
    log: Option<ChangeLog>,
    from: ReplyTo,
    request: Request,
    /// It is about the commits above `after`, up to `through`.
    after: Timestamp,
    through: Timestamp,
}

impl Leader {
    /// Serves a [`Request::ListCommits`] or a [`Request::ListWrites`].
    pub fn feed(&mut self, cx: &Context, from: ReplyTo, request: Request, fresh: Option<Timestamp>) -> Result {
        if self.out.is_full() || self.consumers.waiting.len() >= MAX_WAITING || self.oracle.is_full() {
            return self.refuse_as_overloaded(from);
        }
        let (after, through) = match (&request, fresh) {
            (Request::ListCommits(list), Some(fresh)) => (list.after, fresh),
            (Request::ListWrites(ListWrites { txns, .. }), _) => {
                let times = txns.iter().map(|&(at, _)| at);
                let (first, last) = (times.clone().min().unwrap_or_default(), times.max().unwrap_or_default());
                let holders = txns.iter().filter_map(|&(at, txn)| Some((at, self.state.table.get(txn)?)));
                let unresolved = holders.filter(|(at, holder)| holder.may_commit_by(*at));
                let unresolved: Vec<_> = unresolved.map(|(_, holder)| holder.txn).collect();
                if !unresolved.is_empty() {
                    self.wait_for_writers(cx, from, request, last, unresolved);
                    return Ok(());
                }
                (Timestamp(first.0.saturating_sub(1)), last)
            }
            _ => return self.wait_for_oracle(from, request),
        };
        self.raise_max_read_ts(through);
        self.out.hurry();
        self.consumers.waiting.push_back(Waiting {
            entry: self.out.entries(),
            log: None,
            from,
            request,
            after,
            through,
        });
        Ok(())
    }

    /// Answers one request, if the store shows all that had been decided when it came.
    pub fn feed_step(&mut self, cx: &Context) -> Result {
        self.consumers.more = false;
        let (header, applied) = (&self.state.header, self.out.applied());
        let Some(next) = self.consumers.waiting.front_mut().filter(|next| next.entry <= applied) else { return Ok(()) };
        let (log, after) = (*next.log.get_or_insert(header.change_log), next.after);
        let is_too_old = after < header.retention.safe_point.max(log.since);
        if !is_too_old && !log.is_visible(&self.view(cx), after)? {
            return Ok(());
        }
        let Some(Waiting { from, request, through, .. }) = self.consumers.waiting.pop_front() else { return Ok(()) };
        self.consumers.more = !self.consumers.waiting.is_empty();
        match request {
            _ if is_too_old => return self.answer(from, Response::TooOld),
            Request::ListCommits(list) => {
                let commits = self.commits(cx, log, &list, through)?;
                self.answer_read(cx, from, through, 0, Response::Commits(commits));
            }
            Request::ListWrites(list) => match self.writes(cx, log, &list, after)? {
                Ok((writes, write)) => self.answer_read(cx, from, through, write, Response::Writes(writes)),
                Err((at, adders)) => self.wait_for_writers(cx, from, Request::ListWrites(list), at, adders),
            },
            _ => {}
        }
        Ok(())
    }

    fn commits(&self, cx: &Context, log: ChangeLog, list: &ListCommits, through: Timestamp) -> Result<Commits> {
        let view = self.view(cx);
        let only = cx.map.shard_of_range(&list.start, list.end.as_deref());
        let (mut commits, mut work) = (Vec::new(), 0);
        for number in log.seek(&view, list.after)?..log.records {
            let record = view.kept_change_record(number)?;
            let mut current = None;
            for item in record.items() {
                work += 1;
                match (item?, current) {
                    (Item::Commit(at, txn), _) => current = Some((at, txn)),
                    (Item::Primary(mut shards), Some((at, txn))) if list.after < at && at <= through => {
                        shards.push(self.id);
                        shards.retain(|&shard| only.is_none_or(|only| only == shard));
                        commits.extend((!shards.is_empty()).then_some((at, txn, shards)));
                    }
                    _ => {}
                }
            }
            work += RECORD_COST;
            // A primary commits above every verdict that it has seen.
            if work >= ITEMS_PER_STEP && record.high < through {
                return Ok(Commits { commits, through: record.high, more: true });
            }
        }
        Ok(Commits { commits, through, more: false })
    }

    /// With the overlay's last write that they depend on. A counter has no version at a commit's timestamp while
    /// others may still add to it below that: then this returns the timestamp and those others.
    #[expect(clippy::type_complexity)]
    fn writes(
        &self,
        cx: &Context,
        log: ChangeLog,
        list: &ListWrites,
        after: Timestamp,
    ) -> Result<std::result::Result<(Writes, u64), (Timestamp, Vec<Txn>)>> {
        let view = self.view(cx);
        let mut wanted: FxHashMap<_, u32> = list.txns.iter().copied().zip(0..).collect();
        let in_range = |key: &[u8]| list.start <= key && list.end.as_ref().is_none_or(|end| end > key);
        let first = LogPlace { record: log.seek(&view, after)?, item: 0 };
        let first = list.resume.filter(|resume| resume.record >= first.record).unwrap_or(first);
        let (mut answer, mut work, mut bytes) = (Writes::default(), 0, 0);
        'records: for number in first.record..log.records {
            let record = view.kept_change_record(number)?;
            // The commit that is being read, which is out of `wanted` unless it is continued.
            let mut current = None;
            for (place, item) in (0..).zip(record.items()) {
                let is_new = number > first.record || place >= first.item;
                if is_new && (work >= ITEMS_PER_STEP || bytes >= CHUNK_BYTES || answer.writes.len() >= ROWS_PER_STEP) {
                    wanted.extend(current);
                    let is_whole = |&index: &u32| !wanted.contains_key(&list.txns[index as usize]);
                    answer.whole = (0..list.txns.len() as u32).filter(is_whole).collect();
                    answer.resume = Some(LogPlace { record: number, item: place });
                    break 'records;
                }
                work += usize::from(is_new);
                match (item?, current) {
                    (Item::Commit(at, txn), _) => current = wanted.remove_entry(&(at, txn)),
                    (Item::Continued, Some((commit, index))) => _ = wanted.insert(commit, index),
                    (Item::Key(key), Some(((at, _), index))) if is_new && in_range(key) => {
                        let adders = self.state.counters.get(key).into_iter().flat_map(|counter| counter.in_doubt(at));
                        let adders: Vec<_> = adders.filter_map(|txn| Some(self.state.table.get(txn)?.txn)).collect();
                        if !adders.is_empty() {
                            return Ok(Err((at, adders)));
                        }
                        let value = view.newest(key)?.map(|row| view.value_at(key, &row, at)).transpose()?.flatten();
                        bytes += key.len() + value.as_ref().map_or(0, Value::len);
                        answer.writes.push((index, Key::copy_from_slice(key), value));
                    }
                    _ => {}
                }
            }
            work += RECORD_COST;
            if wanted.is_empty() {
                break;
            }
        }
        Ok(Ok((answer, view.last_write())))
    }
}
