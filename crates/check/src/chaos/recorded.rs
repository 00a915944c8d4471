//! The client's API, with every request and reply written to a history.
//!
//! The store's refusals are part of the record and come back as `None` or an [`Outcome`]. An `Err`
//! means that the record itself could not be kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use leasehold::limits::DEFAULT_LEASE_MS;
use leasehold::proto::{PackedRow, PackedWrites, Request, Response, Txn, Verdict};
use leasehold::testing::Step;
use leasehold::{
    AbortReason, At, Bytes, Client, Error, Expect, HoldHandle, Snapshot, Timestamp, Token, Transaction, TxnOptions,
};
use tokio::time::{Instant, sleep, timeout};

use crate::history::{Event, Failure, Micros, Outcome, Recorder, now};

/// How long to keep asking for the outcome of a commit.
const SETTLE_PATIENCE: Duration = Duration::from_secs(30);

/// Keys with their values, as the history has them.
pub type Rows = Vec<(String, Option<String>)>;

/// A client that records under one name.
pub struct Session {
    db: Client,
    name: String,
    recorder: Arc<Recorder>,
    count: AtomicU64,
    /// The cluster may be no older, so no earlier time of day is asked for.
    began: Micros,
}

/// When a transaction takes its start timestamp, and whether that may move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Usual,
    Pinned,
    Now,
    /// As usual, and its commit checks its reads.
    Serializable,
    /// As usual, with a `max_hold` of one lease.
    Limited,
    /// As usual, as this attempt of this run.
    Attempt(u64, u32),
}

/// How to lock.
#[derive(Clone, Copy, Debug)]
pub enum Mode {
    /// Zero is no-wait.
    Wait(Duration),
    /// Waits in line, and drops the call after this long.
    Cancel(Duration),
    SkipLocked(u32),
}

enum View {
    Txn(Box<Transaction>),
    Snapshot(Snapshot),
}

/// A transaction or a snapshot.
pub struct Recorded<'a> {
    session: &'a Session,
    name: String,
    view: View,
    needs_token: bool,
    /// The start timestamp as the history last showed it.
    shown: Option<Timestamp>,
    /// No other shard is told of its commit, or of a resumer's detach, as if its coordinator were cut off just then.
    pub loses_verdict: bool,
}

#[derive(Clone, Copy)]
enum Past {
    Timestamp(Timestamp),
    Time(Micros),
}

impl Session {
    pub fn new(db: Client, name: &str, recorder: Arc<Recorder>) -> Self {
        Self { db, name: name.to_owned(), recorder, count: AtomicU64::new(0), began: now() }
    }

    pub fn db(&self) -> &Client {
        &self.db
    }

    pub fn record(&self, event: &Event) -> Result<()> {
        self.recorder.record(event)
    }

    pub fn next_name(&self) -> String {
        format!("{}:{}", self.name, self.count.fetch_add(1, Ordering::Relaxed))
    }

    fn announce(&self, lease: Option<Duration>, start: Start, past: Option<Past>) -> Result<String> {
        let txn = self.next_name();
        let lease_ms = lease.map(|lease| lease.as_millis() as u32);
        self.recorder.record(&Event::Begin {
            t: now(),
            txn: txn.clone(),
            client: self.name.clone(),
            lease_ms,
            start_now: start == Start::Now,
            pinned: start == Start::Pinned,
            serializable: start == Start::Serializable,
            max_hold_ms: lease.filter(|_| start == Start::Limited).map(|lease| lease.as_millis() as u32),
            as_of: if let Some(Past::Timestamp(at)) = past { Some(at.0) } else { None },
            as_of_time: if let Some(Past::Time(time)) = past { Some(time) } else { None },
        })?;
        Ok(txn)
    }

    pub async fn begin(&self, lease: Duration, start: Start) -> Result<Option<Recorded<'_>>> {
        let name = self.announce(Some(lease), start, None)?;
        let options = match start {
            Start::Usual => TxnOptions::default(),
            Start::Pinned => TxnOptions::default().pinned(),
            Start::Serializable => TxnOptions::default().serializable(),
            Start::Now => TxnOptions::default().start_now(),
            Start::Attempt(run, attempt) => TxnOptions::default().attempt(run, attempt),
            Start::Limited => TxnOptions::default().max_hold(lease),
        };
        let txn = self.db.begin_with(options.lease(lease)).await.ok();
        Ok(txn.map(|txn| Recorded {
            session: self,
            name,
            view: View::Txn(Box::new(txn)),
            needs_token: false,
            shown: None,
            loses_verdict: false,
        }))
    }

    pub async fn resume(&self, of: String, handle: HoldHandle) -> Result<Option<Recorded<'_>>> {
        let name = self.next_name();
        self.recorder.record(&Event::Resume { t: now(), txn: name.clone(), client: self.name.clone(), of })?;
        match self.db.resume(handle).await {
            Ok(txn) => {
                self.recorder.record(&Event::Resumed { t: now(), txn: name.clone() })?;
                // An earlier owner may have deleted a row.
                Ok(Some(Recorded {
                    session: self,
                    name,
                    view: View::Txn(Box::new(txn)),
                    needs_token: true,
                    shown: Some(Timestamp::NONE),
                    loses_verdict: false,
                }))
            }
            Err(error) => {
                let detail = error.to_string();
                let error = match error {
                    Error::AlreadyResumed | Error::HandleReplaced | Error::Committed { .. } => Failure::Resumed,
                    Error::RolledBack(_) | Error::TooOld => Failure::Lapsed,
                    error => failure(&error),
                };
                self.recorder.record(&Event::Failed { t: now(), txn: name, error, detail }).map(|()| None)
            }
        }
    }

    /// Commits them as packed rows, as a restore does.
    pub async fn load(&self, keys: BTreeSet<String>, lock_wait: Duration) -> Result<()> {
        let txn = self.announce(Some(Duration::from_millis(DEFAULT_LEASE_MS.into())), Start::Usual, None)?;
        for key in keys.iter().cloned() {
            self.recorder.record(&Event::Write { txn: txn.clone(), key, value: Some(spell(&txn)), ttl_ms: None })?;
        }
        self.recorder.record(&Event::Commit { t: now(), txn: txn.clone(), token: None })?;
        let rows = keys.iter().map(|key| PackedRow::new(key.as_bytes(), Some(txn.as_bytes()))).collect();
        let result = self.db.commit_packed(PackedWrites { rows, ..Default::default() }, lock_wait).await;
        self.told(&txn, result.clone())?;
        if let Err(Error::Unknown { token }) = result { self.settle(&txn, token, true).await } else { Ok(()) }
    }

    pub async fn extend(&self, txn: &str, handle: HoldHandle, ttl: Duration) -> Result<()> {
        let asked = now();
        self.recorder.record(&Event::Extend { t: asked, txn: txn.to_owned(), ttl_ms: ttl.as_millis() as u32 })?;
        let ok = self.db.extend(handle, ttl).await.is_ok();
        self.recorder.record(&Event::Extended { t: now(), txn: txn.to_owned(), asked, ok })
    }

    /// Aborts a transaction, as an operator would.
    pub async fn abort(&self, txn: &str, Txn { id, primary, .. }: Txn) -> Result<()> {
        self.recorder.record(&Event::Abort { t: now(), txn: txn.to_owned() })?;
        match self.db.call_leader(primary, Request::Abort { txn: id }).await.map(|reply| reply.response) {
            Ok(Response::Decided(Verdict::Committed(at))) => self.told(txn, Ok(at)).map(drop),
            Ok(Response::Decided(Verdict::RolledBack { reason, .. })) => {
                self.told(txn, Err(Error::RolledBack(reason))).map(drop)
            }
            _ => Ok(()),
        }
    }

    pub async fn snapshot(&self) -> Result<Option<Recorded<'_>>> {
        self.open(None, self.db.snapshot()).await
    }

    /// With `by_name` the cluster is asked for the snapshot that [`Session::keep`] has named.
    pub async fn snapshot_at(&self, at: Timestamp, by_name: bool) -> Result<Option<Recorded<'_>>> {
        self.open(
            Some(Past::Timestamp(at)),
            self.db.snapshot_at(if by_name { At::Name(self.name_of(at)) } else { at.into() }),
        )
        .await
    }

    pub async fn snapshot_from(&self, ago: Duration) -> Result<Option<Recorded<'_>>> {
        let time = self.began.max(now() - ago.as_micros() as Micros);
        self.open(Some(Past::Time(time)), self.db.snapshot_at(std::time::UNIX_EPOCH + Duration::from_micros(time)))
            .await
    }

    /// Has the present kept for a while.
    pub async fn keep(&self, time: Duration) -> Option<Timestamp> {
        let snapshot = self.db.snapshot().await.ok()?;
        snapshot.keep(&self.name_of(snapshot.timestamp()), Some(time)).await.ok().map(|()| snapshot.timestamp())
    }

    fn name_of(&self, at: Timestamp) -> String {
        format!("{} at {at}", self.name)
    }

    async fn open(
        &self,
        past: Option<Past>,
        snapshot: impl Future<Output = Result<Snapshot, Error>>,
    ) -> Result<Option<Recorded<'_>>> {
        let name = self.announce(None, Start::Now, past)?;
        Ok(snapshot.await.ok().map(|view| Recorded {
            session: self,
            name,
            view: View::Snapshot(view),
            needs_token: false,
            shown: None,
            loses_verdict: false,
        }))
    }

    /// Asks once what became of a transaction. With `force`, an undecided one is rolled back.
    pub async fn ask(&self, txn: &str, token: Token, force: bool) -> Result<Option<Outcome>> {
        let answer = if force { self.db.settle(token).await } else { self.db.outcome(token).await };
        match answer {
            Ok(leasehold::Outcome::Committed(at)) => self.told(txn, Ok(at)).map(Some),
            Ok(leasehold::Outcome::RolledBack(reason)) => self.told(txn, Err(Error::RolledBack(reason))).map(Some),
            Err(Error::TooOld) => self.record_outcome(txn, Outcome::Unknown, None, "too old".into()).map(Some),
            Ok(leasehold::Outcome::Undecided) | Err(_) => Ok(None),
        }
    }

    /// Asks until the answer is final.
    pub async fn settle(&self, txn: &str, token: Token, force: bool) -> Result<()> {
        let start = Instant::now();
        while self.ask(txn, token, force).await?.is_none() && start.elapsed() < SETTLE_PATIENCE {
            sleep(Duration::from_millis(250)).await;
        }
        Ok(())
    }

    fn told(&self, txn: &str, result: Result<Timestamp, Error>) -> Result<Outcome> {
        let outcome = match &result {
            Ok(_) => Outcome::Committed,
            Err(Error::Unknown { .. }) => Outcome::Unknown,
            Err(Error::RolledBack(AbortReason::Expired | AbortReason::NeverOpened)) => Outcome::Expired,
            Err(Error::RolledBack(AbortReason::Aborted | AbortReason::MaxHold)) => Outcome::Aborted,
            Err(error) if *error == Error::given_back() => Outcome::Expired,
            Err(_) => Outcome::RolledBack,
        };
        let detail = result.as_ref().err().map(|error| error.kind().to_owned()).unwrap_or_default();
        self.record_outcome(txn, outcome, result.ok().map(|at| at.0), detail)
    }

    fn record_outcome(&self, txn: &str, outcome: Outcome, commit_ts: Option<u64>, detail: String) -> Result<Outcome> {
        self.recorder.record(&Event::Outcome { t: now(), txn: txn.to_owned(), outcome, commit_ts, detail })?;
        Ok(outcome)
    }
}

impl Recorded<'_> {
    pub fn name(&self) -> &str {
        &self.name
    }

    fn record(&self, event: impl FnOnce(u64, String) -> Event) -> Result<()> {
        self.session.recorder.record(&event(now(), self.name.clone()))
    }

    fn txn(&mut self) -> Result<&mut Transaction> {
        match &mut self.view {
            View::Txn(txn) => Ok(txn),
            View::Snapshot(_) => anyhow::bail!("a snapshot can only read"),
        }
    }

    pub async fn get(&mut self, keys: &[String]) -> Result<Option<Rows>> {
        self.record(|t, txn| Event::Get { t, txn, keys: keys.to_vec() })?;
        let values = match (&mut self.view, keys) {
            (View::Txn(txn), [key]) => txn.get(key).await.map(|value| vec![value]),
            (View::Txn(txn), _) => txn.batch_get(keys).await,
            (View::Snapshot(snapshot), [key]) => snapshot.get(key).await.map(|value| vec![value]),
            (View::Snapshot(snapshot), _) => snapshot.batch_get(keys).await,
        };
        self.reply(values.map(|values| paired(keys, values)))
    }

    pub async fn scan(&mut self, from: &str, to: &str, limit: u32) -> Result<Option<Rows>> {
        self.scan_either_way(from, to, limit, false).await
    }

    pub async fn scan_either_way(&mut self, from: &str, to: &str, limit: u32, reverse: bool) -> Result<Option<Rows>> {
        self.record(|t, txn| Event::Scan { t, txn, from: from.into(), to: to.into(), limit: Some(limit), reverse })?;
        let rows = match &mut self.view {
            View::Txn(txn) if reverse => txn.scan_reverse(from..to, limit as usize).await,
            View::Snapshot(snapshot) if reverse => snapshot.scan_reverse(from..to, limit as usize).await,
            View::Txn(txn) => txn.scan(from..to, limit as usize).await,
            View::Snapshot(snapshot) => snapshot.scan(from..to, limit as usize).await,
        };
        self.reply(rows.map(|rows| rows.iter().map(|(key, value)| (lossy(key), Some(spell(value)))).collect()))
    }

    pub async fn lock(&mut self, keys: &[String], mode: Mode) -> Result<Option<Rows>> {
        self.lock_if(keys.iter().map(|key| (key.clone(), Expect::Any)).collect(), mode).await
    }

    pub async fn lock_if(&mut self, wanted: Vec<(String, Expect)>, mode: Mode) -> Result<Option<Rows>> {
        let keys: Vec<String> = wanted.iter().map(|(key, _)| key.clone()).collect();
        let expect = wanted.iter().filter_map(|(key, expect)| match expect {
            Expect::Absent => Some((key.clone(), None)),
            Expect::Equals(value) => Some((key.clone(), Some(spell(value)))),
            _ => None,
        });
        let (wait, take) = match mode {
            Mode::Wait(wait) => (wait, None),
            Mode::Cancel(_) => (Duration::from_secs(30), None),
            Mode::SkipLocked(take) => (Duration::ZERO, Some(take)),
        };
        let (wait_ms, expect) = (wait.as_millis() as u32, expect.collect());
        self.record(|t, txn| Event::Lock { t, txn, keys: keys.clone(), wait_ms, expect, take, groups: Vec::new() })?;
        let txn = self.txn()?;
        if let Some(take) = take {
            return match txn.skip_locked(wanted, take as usize).await {
                Ok(rows) if rows.is_empty() => self.failed(Failure::Busy, "nothing taken".into()),
                rows => {
                    self.reply(rows.map(|rows| rows.iter().map(|(k, v)| (lossy(k), v.as_ref().map(spell))).collect()))
                }
            };
        }
        let plain = wanted.iter().all(|(_, expect)| *expect == Expect::Any);
        let call = if plain { txn.lock(&keys) } else { txn.lock_if(wanted) };
        let call = if wait.is_zero() { call.no_wait() } else { call.wait(wait) };
        let values = match mode {
            Mode::Cancel(after) => timeout(after, call).await,
            _ => Ok(call.await),
        };
        match values {
            Ok(values) => self.reply(values.map(|values| paired(&keys, values))),
            Err(_) => self.failed(Failure::Cancelled, String::new()),
        }
    }

    /// Each group has positions in `keys`, which must all be absent if they are `unsold`.
    pub async fn lock_first(&mut self, keys: &[String], groups: Vec<Vec<usize>>, unsold: bool) -> Result<Option<Rows>> {
        let named = Vec::from_iter(groups.iter().map(|it| Vec::from_iter(it.iter().map(|&key| keys[key].clone()))));
        let expect = keys.iter().filter(|_| unsold).map(|key| (key.clone(), None)).collect();
        self.record(|t, txn| Event::Lock { t, txn, keys: keys.to_vec(), wait_ms: 0, expect, take: None, groups })?;
        let (txn, expect) = (self.txn()?, || if unsold { Expect::Absent } else { Expect::Any });
        let rows = match txn.lock_first(named.iter().map(|group| group.iter().map(|key| (key, expect())))).await {
            Ok(None) => return self.failed(Failure::Busy, "nothing taken".into()),
            Ok(Some(group)) => txn.batch_get(&named[group]).await.map(|values| paired(&named[group], values)),
            Err(error) => Err(error),
        };
        self.reply(rows)
    }

    /// Says whether it has succeeded. If not, the transaction must be rolled back.
    pub async fn unlock(&mut self, keys: &[String]) -> Result<bool> {
        self.record(|t, txn| Event::Unlock { t, txn, keys: keys.to_vec() })?;
        Ok(self.txn()?.unlock(keys).await.is_ok())
    }

    /// Puts `value`, or deletes the row. The history leaves out a value's trailing spaces, and counts them.
    pub fn write(&mut self, key: &str, value: Option<String>) -> Result<()> {
        self.record(|_, txn| Event::Write {
            txn,
            key: key.to_owned(),
            value: value.as_ref().map(spell),
            ttl_ms: None,
        })?;
        self.needs_token |= value.is_none();
        match value {
            Some(value) => self.txn()?.put(key, value),
            None => self.txn()?.delete(key),
        }
        Ok(())
    }

    pub fn put_with_ttl(&mut self, key: &str, value: String, ttl: Duration) -> Result<()> {
        let ttl_ms = Some(ttl.as_millis() as u32);
        self.record(|_, txn| Event::Write { txn, key: key.to_owned(), value: Some(spell(&value)), ttl_ms })?;
        self.txn()?.put_with_ttl(key, value, ttl);
        Ok(())
    }

    pub fn add(&mut self, key: &str, amount: i64) -> Result<()> {
        self.record(|_, txn| Event::Add { txn, key: key.to_owned(), amount })?;
        self.needs_token = true;
        self.txn()?.add(key, amount);
        Ok(())
    }

    /// Says whether it has succeeded.
    pub async fn take(&mut self, key: &str, amount: u64, mode: Mode) -> Result<bool> {
        self.record(|t, txn| Event::Take { t, txn, key: key.to_owned(), amount })?;
        self.needs_token = true;
        let taken = match mode {
            Mode::Wait(wait) => Ok(self.txn()?.take_within(key, amount, wait).await),
            Mode::Cancel(after) => timeout(after, self.txn()?.take(key, amount)).await,
            Mode::SkipLocked(_) => anyhow::bail!("a take cannot skip"),
        };
        match taken {
            Ok(Ok(())) => self.record(|t, txn| Event::Taken { t, txn }).map(|()| true),
            Ok(Err(error)) => self.reply(Err(error)).map(|_| false),
            Err(_) => self.failed(Failure::Cancelled, String::new()).map(|_| false),
        }
    }

    /// Commits, and settles an unknown outcome. With `cancel`, drops the call after that long.
    pub async fn commit(mut self, with_token: bool, cancel: Option<Duration>) -> Result<(Outcome, Option<Token>)> {
        // A delete whose outcome stays unknown could explain any later absence of its row, and a delta any sum.
        let mut token = if with_token || self.needs_token { self.txn()?.token().await.ok() } else { None };
        // A take, or a lock call that failed, may have moved it.
        if self.txn()?.start_ts().zip(self.shown).is_some_and(|(start_ts, shown)| start_ts != shown) {
            self.record(|t, txn| Event::Get { t, txn, keys: Vec::new() })?;
            self.reply(Ok(Vec::new()))?;
        }
        self.record(|t, txn| Event::Commit { t, txn, token: token.map(|token| token.to_string()) })?;
        let lost = self.verdict_is_lost()?;
        let Self { session, name, view: View::Txn(txn), .. } = self else { anyhow::bail!("a snapshot cannot commit") };
        let answer = tokio::select! {
            answer = timeout(cancel.unwrap_or(Duration::MAX), txn.commit()) => answer.ok(),
            () = lost => None,
        };
        let outcome = match answer {
            Some(result) => {
                if let Err(Error::Unknown { token: given }) = &result {
                    token = token.or(Some(*given));
                }
                session.told(&name, result)?
            }
            None => session.record_outcome(&name, Outcome::Unknown, None, "cancelled".into())?,
        };
        if let (Outcome::Unknown, Some(token)) = (outcome, token) {
            session.settle(&name, token, !token.opened).await?;
        }
        Ok((outcome, token))
    }

    /// Completes once the next call has its verdict, and the coordinator has forgotten the transaction instead of passing that on.
    fn verdict_is_lost(&mut self) -> Result<impl Future<Output = ()> + use<>> {
        let control = Some(self.txn()?.control()).filter(|_| self.loses_verdict);
        control.iter().for_each(|control| control.stop_at(Step::BeforeResolve));
        Ok(async move {
            let Some(control) = control else { return std::future::pending().await };
            control.stopped().await;
            control.abandon();
        })
    }

    /// Once it holds a lock.
    pub fn identity(&mut self) -> Result<Option<Txn>> {
        let txn = self.txn()?;
        Ok(txn.identity().filter(|_| txn.lease() != leasehold::Lease::None))
    }

    /// Drops the transaction if that fails.
    pub async fn detach(mut self, ttl: Duration) -> Result<Option<HoldHandle>> {
        self.record(|t, txn| Event::Detach { t, txn, ttl_ms: ttl.as_millis() as u32 })?;
        let (lost, txn) = (self.verdict_is_lost()?, self.txn()?);
        let next_handle = txn.next_handle();
        let handle = tokio::select! {
            handle = txn.detach(ttl) => handle.ok(),
            () = lost => next_handle,
        };
        let Some(handle) = handle else { return self.rollback(false).await.map(|()| None) };
        self.record(|t, txn| Event::Detached { t, txn }).map(|()| Some(handle))
    }

    /// Gives it up without a word to the store, as an application does whose connection to a gateway is stuck. It keeps its
    /// rows for as long as the result lives.
    pub fn lose(self) -> Result<impl Sized + use<>> {
        self.record(|t, txn| Event::Rollback { t, txn, keeps_hold: true })?;
        Ok(self.view)
    }

    /// Locks rows without waiting. Its own `earlier` attempt must not be what refuses it.
    pub async fn lock_again(&mut self, keys: &[String], earlier: Txn) -> Result<Option<Rows>> {
        self.record(|t, txn| Event::Lock {
            t,
            txn,
            keys: keys.to_vec(),
            wait_ms: 0,
            expect: <_>::default(),
            take: None,
            groups: Vec::new(),
        })?;
        let values = self.txn()?.lock(keys).no_wait().await;
        if let Err(error) = &values
            && error.holder().is_some_and(|holder| holder.txn == earlier.id)
        {
            anyhow::bail!("{} was refused by its own earlier attempt: {error}", self.name);
        }
        self.reply(values.map(|values| paired(keys, values)))
    }

    /// Rolls back and waits for the verdict, or just drops the transaction.
    pub async fn rollback(self, wait: bool) -> Result<()> {
        self.record(|t, txn| Event::Rollback { t, txn, keeps_hold: !wait })?;
        if let (View::Txn(txn), true) = (self.view, wait) {
            // Whatever the answer, a transaction that was never asked to commit must not.
            let _ = txn.rollback().await;
        }
        Ok(())
    }

    fn reply(&mut self, result: Result<Rows, Error>) -> Result<Option<Rows>> {
        let error = match result {
            Ok(rows) => {
                let start_ts = match &self.view {
                    View::Txn(txn) => txn.start_ts().context("the client returned rows without a start timestamp")?,
                    View::Snapshot(snapshot) => snapshot.timestamp(),
                };
                self.record(|t, txn| Event::Rows { t, txn, start_ts: start_ts.0, rows: rows.clone() })?;
                self.shown = Some(start_ts);
                return Ok(Some(rows));
            }
            Err(error) => error,
        };
        self.failed(failure(&error), error.to_string())
    }

    fn failed(&mut self, error: Failure, detail: String) -> Result<Option<Rows>> {
        self.record(|t, txn| Event::Failed { t, txn, error, detail }).map(|()| None)
    }
}

fn failure(error: &Error) -> Failure {
    match error {
        Error::Locked { .. } | Error::LockTimeout { .. } => Failure::Busy,
        Error::Unexpected { .. } => Failure::Condition,
        Error::Insufficient { .. } => Failure::Insufficient,
        Error::Conflict { .. } | Error::StaleWrite { .. } => Failure::Conflict,
        Error::Deadlock => Failure::Deadlock,
        Error::RolledBack(AbortReason::Aborted | AbortReason::MaxHold) => Failure::Aborted,
        Error::RolledBack(_) => Failure::Expired,
        _ if *error == Error::given_back() => Failure::Expired,
        _ if *error == Error::resumer_too_old() => Failure::TooOld,
        Error::Overloaded { .. } | Error::Unavailable(_) => Failure::Unavailable,
        Error::TooOld => Failure::TooOld,
        _ => Failure::Other,
    }
}

fn paired(keys: &[String], values: Vec<Option<Bytes>>) -> Rows {
    keys.iter().cloned().zip(values.iter().map(|value| value.as_ref().map(spell))).collect()
}

fn lossy(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// Padding makes a value big without making the history big.
pub fn spell(value: &impl AsRef<[u8]>) -> String {
    let text = String::from_utf8_lossy(value.as_ref());
    match text.trim_end_matches(' ') {
        word if word.len() == text.len() => word.to_owned(),
        word => format!("{word}+{}", text.len() - word.len()),
    }
}
