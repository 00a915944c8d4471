//! Runs statements against the shell's transaction.
//!
//! Invariant: what a script puts between `begin` and `commit` is written whole or not at all.
//!
//! A script cannot see its errors. So after a failed `begin` or `resume` its writes do not commit one by one,
//! and a transaction does not commit without a line that was refused, unless that only read, or its keys have been locked since.

use super::syntax::{HELP, Statement};
use crate::data::one_write;
use anyhow::{Context, Result, bail, ensure};
use leasehold::proto::Order;
use leasehold::{Client, Error, Expect, HoldHandle, Key, Range, Timestamp, Transaction, TxnOptions, Value};
use std::collections::BTreeSet;

/// A scan's answer is held in memory.
const MAX_SCAN_BYTES: usize = 64 << 20;
const MAX_HELD_KEYS: usize = 100_000;

pub enum Answer {
    Done,
    Begun(Option<Timestamp>),
    Committed(Timestamp),
    Value(Option<Value>),
    Rows(Vec<(Key, Option<Value>)>),
    Keys(Vec<Key>),
    Group(Option<usize>, Vec<Key>),
    Detached(HoldHandle),
    Extended(std::time::Duration),
    Available(u64),
    Found(Option<leasehold::FoundHold>),
    Help(&'static str),
}

enum State {
    Idle,
    Open(Box<Transaction>),
    BeginFailed,
}

pub struct Session {
    db: Client,
    state: State,
    /// The transaction whose commit is running, or was given up.
    committing: Option<Transaction>,
    /// A line of the open transaction was refused.
    incomplete: bool,
    /// The keys that it has failed to lock.
    unlocked: BTreeSet<Key>,
    /// It has resumed a hold.
    resumed: bool,
    /// It has begun a detach, which may have given such a hold another handle.
    detaching: bool,
    /// Its token, during a first detach that publishes. Giving that up may not roll it back.
    publishing: Option<leasehold::Token>,
    /// A script has gone on to another transaction, so its `rollback` is not meant for this one.
    outlived: bool,
}

impl Session {
    pub fn new(db: Client) -> Session {
        Session {
            db,
            state: State::Idle,
            committing: None,
            incomplete: false,
            unlocked: BTreeSet::new(),
            resumed: false,
            detaching: false,
            publishing: None,
            outlived: false,
        }
    }

    pub fn in_transaction(&self) -> bool {
        !matches!(self.state, State::Idle)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Takes a line that could not be read for a `begin` that failed.
    pub fn fail_begin(&mut self) {
        if !self.is_open() {
            self.state = State::BeginFailed;
        }
    }

    pub fn fate_if_dropped(&self) -> &'static str {
        match (self.resumed, self.detaching) {
            (false, _) => "rolled back",
            (true, false) => "given back, and its handle works again",
            (true, true) => "given back",
        }
    }

    /// The handle that a detach would give to the hold that is resumed.
    pub fn next_handle(&self) -> Option<HoldHandle> {
        if let State::Open(txn) = &self.state { txn.next_handle() } else { None }
    }

    /// Keeps the open transaction, if there is one, from committing.
    pub fn mark_incomplete(&mut self) {
        self.incomplete = self.in_transaction();
    }

    pub fn mark_outlived(&mut self) {
        self.outlived = true;
    }

    /// Keeps it from committing until it has locked these keys after all.
    pub fn mark_unlocked(&mut self, keys: Vec<Key>) {
        self.unlocked.extend(keys);
    }

    pub async fn execute(&mut self, statement: Statement) -> Result<Answer> {
        match (statement, &mut self.state) {
            (Statement::Help, _) => Ok(Answer::Help(HELP)),
            (Statement::Begin { .. } | Statement::Resume(_), State::Open(_)) => {
                bail!("a transaction is open already: commit or roll back first")
            }
            (Statement::Begin { pinned, serializable }, _) => self.begin(pinned, serializable).await,
            (Statement::Resume(handle), _) => self.resume(&handle).await,
            (Statement::Extend(handle, ttl), _) => Ok(Answer::Extended(self.db.extend(handle.parse()?, ttl).await?)),
            (Statement::Available(key), _) => Ok(Answer::Available(self.db.available(key).await?)),
            (Statement::FindHold(key), _) => Ok(Answer::Found(self.db.find_hold(key).await?)),
            (Statement::Held(start, end), _) => held(&self.db, Range { start, end }).await,
            (Statement::Commit | Statement::Rollback | Statement::Detach(..), State::Idle)
            | (Statement::Lock(_) | Statement::LockFirst(_) | Statement::Unlock(_), State::Idle) => {
                bail!("no transaction is open: begin one first")
            }
            (Statement::Commit, _) => self.commit().await,
            (Statement::Rollback, State::Open(_)) if self.resumed && self.outlived => {
                self.take().expect("it is open").give_back().await?;
                bail!("an earlier hold was still open, and was {}", self.fate_if_dropped())
            }
            (Statement::Rollback, _) => {
                if let Some(txn) = self.take() {
                    txn.rollback().await?;
                }
                Ok(Answer::Done)
            }
            (Statement::Exit, _) => {
                self.take();
                Ok(Answer::Done)
            }
            (Statement::Get(key), State::Idle | State::BeginFailed) => {
                Ok(Answer::Value(self.db.begin().await?.get(key).await?))
            }
            (Statement::Scan(start, end), State::Idle | State::BeginFailed) => {
                scan(&mut self.db.begin().await?, Range { start, end }, Order::Ascending).await
            }
            (Statement::ReverseScan(start, end), State::Idle | State::BeginFailed) => {
                scan(&mut self.db.begin().await?, Range { start, end }, Order::Descending).await
            }
            (_, State::BeginFailed) => bail!("the transaction did not begin or resume: try again, or roll back"),

            (Statement::Put(key, value), State::Idle) => self.write_alone(key, Some(value), None).await,
            (Statement::PutWithTtl(key, value, ttl), State::Idle) => {
                self.write_alone(key, Some(value), Some(ttl)).await
            }
            (Statement::Delete(key), State::Idle) => self.write_alone(key, None, None).await,
            (statement @ (Statement::Add(..) | Statement::Take(..)), State::Idle) => {
                let mut txn = self.db.begin().await?;
                count(&mut txn, statement).await?;
                self.finish(txn).await
            }

            (statement @ (Statement::Add(..) | Statement::Take(..)), State::Open(txn)) => count(txn, statement).await,
            (Statement::Put(key, value), State::Open(txn)) => Ok(txn.try_put(key, value).map(|()| Answer::Done)?),
            (Statement::PutWithTtl(key, value, ttl), State::Open(txn)) => {
                Ok(txn.try_put_with_ttl(key, value, ttl).map(|()| Answer::Done)?)
            }
            (Statement::Delete(key), State::Open(txn)) => Ok(txn.try_delete(key).map(|()| Answer::Done)?),
            (Statement::Get(key), State::Open(txn)) => Ok(Answer::Value(txn.get(key).await?)),
            (Statement::Scan(start, end), State::Open(txn)) => scan(txn, Range { start, end }, Order::Ascending).await,
            (Statement::ReverseScan(start, end), State::Open(txn)) => {
                scan(txn, Range { start, end }, Order::Descending).await
            }
            (Statement::Detach(ttl, rows), State::Open(txn)) => {
                let is_whole = !self.incomplete && self.unlocked.is_empty();
                ensure!(is_whole, "the transaction was not detached, because one of its lines was refused");
                self.detaching = true;
                self.publishing = if rows.is_empty() || self.resumed { None } else { Some(txn.token().await?) };
                let result = txn.detach_publishing(ttl, rows).await;
                let may_be_found = self.publishing.take().is_some();
                if result.is_ok()
                    || may_be_found && matches!(result, Err(Error::Unknown { .. } | Error::Committed { .. }))
                {
                    self.state = State::Idle;
                }
                Ok(Answer::Detached(result?))
            }
            (Statement::LockFirst(mut groups), State::Open(txn)) => {
                let offers = groups.iter().map(|group| group.iter().map(|key| (key, Expect::Absent)));
                let index = txn.lock_first(offers).await?;
                let keys = index.map(|index| groups.swap_remove(index)).unwrap_or_default();
                keys.iter().for_each(|key| _ = self.unlocked.remove(key));
                Ok(Answer::Group(index, keys))
            }
            (Statement::Unlock(keys), State::Open(txn)) => Ok(txn.unlock(keys).await.map(|()| Answer::Done)?),
            (Statement::Lock(keys), State::Open(txn)) => {
                let values = txn.lock(&keys).await?;
                keys.iter().for_each(|key| _ = self.unlocked.remove(key));
                Ok(Answer::Rows(keys.into_iter().zip(values).collect()))
            }
        }
    }

    async fn begin(&mut self, pinned: bool, serializable: bool) -> Result<Answer> {
        let options = TxnOptions::default().start_now();
        let options = if serializable { options.serializable() } else { options };
        self.open(async |db| db.begin_with(if pinned { options.pinned() } else { options }).await).await
    }

    async fn resume(&mut self, handle: &str) -> Result<Answer> {
        let answer = self.open(async |db| db.resume(handle.parse()?).await).await;
        self.resumed = answer.is_ok();
        answer
    }

    async fn open(&mut self, open: impl AsyncFnOnce(&Client) -> leasehold::Result<Transaction>) -> Result<Answer> {
        *self = Session { state: State::BeginFailed, ..Session::new(self.db.clone()) };
        let txn = open(&self.db).await?;
        let start_ts = txn.start_ts();
        self.state = State::Open(Box::new(txn));
        Ok(Answer::Begun(start_ts))
    }

    async fn commit(&mut self) -> Result<Answer> {
        let Some(txn) = self.take() else { bail!("nothing was committed, because the transaction did not begin") };
        if self.incomplete || !self.unlocked.is_empty() {
            txn.give_back().await?;
            bail!("the transaction was {}, because one of its lines was refused", self.fate_if_dropped());
        }
        self.finish(txn).await
    }

    async fn write_alone(
        &mut self,
        key: Key,
        value: Option<Value>,
        ttl: Option<std::time::Duration>,
    ) -> Result<Answer> {
        let txn = one_write(&self.db, &key, value.as_ref(), ttl).await?;
        self.finish(txn).await
    }

    async fn finish(&mut self, txn: Transaction) -> Result<Answer> {
        let result = self.committing.insert(txn).commit_in_place().await;
        self.committing = None;
        Ok(Answer::Committed(result?))
    }

    /// The answer to a statement that has been given up.
    pub async fn cut_short(&mut self) -> Result<Answer> {
        if let (Some(token), State::Open(txn)) = (self.publishing.take(), &mut self.state)
            && let Err(Error::Detached | Error::Unknown { .. } | Error::Committed { .. }) = txn.token().await
        {
            self.state = State::Idle;
            return Err(anyhow::Error::from(Error::Unknown { token }).context("interrupted"));
        }
        let Some(mut txn) = self.committing.take() else { bail!("interrupted") };
        // Any call after a commit fails at once, with what is known of that.
        match txn.token().await {
            Err(Error::Committed { at }) => Ok(Answer::Committed(at)),
            Err(unknown @ Error::Unknown { .. }) => Err(anyhow::Error::from(unknown).context("interrupted")),
            _ => bail!("interrupted, and not committed"),
        }
    }

    fn take(&mut self) -> Option<Transaction> {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Open(txn) => Some(*txn),
            _ => None,
        }
    }
}

async fn count(txn: &mut Transaction, statement: Statement) -> Result<Answer> {
    match statement {
        Statement::Add(key, amount) => txn.try_add(key, amount)?,
        Statement::Take(key, amount) => txn.take(key, amount).await?,
        _ => unreachable!("only these change a counter"),
    }
    Ok(Answer::Done)
}

async fn held(db: &Client, range: Range) -> Result<Answer> {
    let keys = db.held(range, MAX_HELD_KEYS + 1).await?;
    ensure!(keys.len() <= MAX_HELD_KEYS, "over {MAX_HELD_KEYS} keys are held: narrow the range");
    Ok(Answer::Keys(keys))
}

async fn scan(txn: &mut Transaction, range: Range, order: Order) -> Result<Answer> {
    let rows = txn.scan_whole(range, order, MAX_SCAN_BYTES).await?;
    let rows = rows.with_context(|| {
        format!("the rows are over {MAX_SCAN_BYTES} bytes: narrow the range, or use `leasehold scan`")
    })?;
    Ok(Answer::Rows(rows.into_iter().map(|(key, value)| (key, Some(value))).collect()))
}
