//! Reads history files, and refuses any that the checker could misjudge.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustc_hash::{FxHashMap, FxHashSet};

use super::model::{
    Call, Delta, Detach, Extension, Fed, Feed, History, Key, Line, Moment, NEVER, Reply, Request, Resume, Told, Txn,
    TxnId, Unlock, Value, Write,
};
use super::published::Look;
use crate::history::{self, Event, Fault, FaultKind, Micros, Outcome, StockStep, VERSION};

/// The longest line, which bounds the memory spent on a file that is no history.
const MAX_LINE: u64 = 1 << 30;

pub fn load(paths: &[PathBuf]) -> Result<History> {
    let mut loader = Loader::default();
    for path in paths {
        loader.history.files.extend(files_in(path).with_context(|| format!("cannot read {}", path.display()))?);
    }
    for (index, path) in (0..).zip(loader.history.files.clone()) {
        loader.read_file(index, &path)?;
    }
    loader.finish()
}

fn files_in(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.metadata()?.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let files = history::files_in(path)?;
    ensure!(!files.is_empty(), "the folder holds no .jsonl file");
    Ok(files)
}

#[derive(Default)]
struct Names(FxHashMap<Box<str>, u32>);

impl Names {
    fn number(&mut self, name: String) -> u32 {
        let next = self.0.len() as u32;
        *self.0.entry(name.into()).or_insert(next)
    }

    fn into_list(self) -> Vec<Box<str>> {
        let mut list = vec![Box::default(); self.0.len()];
        self.0.into_iter().for_each(|(name, number)| list[number as usize] = name);
        list
    }
}

#[derive(Default)]
struct Loader {
    history: History,
    keys: Names,
    clients: Names,
    txns: FxHashMap<String, TxnId>,
    writers: FxHashMap<(Key, u64), TxnId>,
    /// Outcomes that were read before the file that begins their transaction.
    early: Vec<(String, Told)>,
    /// These too may name a transaction of a later file.
    resumes: Vec<(String, TxnId)>,
    aborts: Vec<(String, Moment)>,
    extensions: Vec<(String, Extension)>,
}

impl Loader {
    fn read_file(&mut self, file: u32, path: &Path) -> Result<()> {
        let mut reader = BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
        let (mut bytes, mut started) = (Vec::new(), false);
        for number in 1.. {
            let place = || format!("{}:{number}", path.display());
            bytes.clear();
            if reader.by_ref().take(MAX_LINE).read_until(b'\n', &mut bytes).with_context(place)? == 0 {
                break;
            }
            ensure!((bytes.len() as u64) < MAX_LINE, "{}: the line is longer than {MAX_LINE} bytes", place());
            if bytes.trim_ascii().is_empty() {
                continue;
            }
            let event = match serde_json::from_slice::<Event>(bytes.trim_ascii_end()) {
                Ok(event) => event,
                Err(error) if started && error.is_eof() && !bytes.ends_with(b"\n") => {
                    self.history.notes.push(format!("{}: ignored a last line that was cut short", place()));
                    break;
                }
                Err(error) => {
                    bail!("{}: not a history event (one JSON object a line, UTF-8, no BOM): {error}", place())
                }
            };
            ensure!(
                started || matches!(event, Event::History { .. }),
                "{}: a history file starts with {{\"type\":\"history\",\"version\":{VERSION}}}",
                place()
            );
            started = true;
            self.add(event, Line { file, number }).with_context(place)?;
        }
        ensure!(started, "{}: the file is empty", path.display());
        Ok(())
    }

    fn add(&mut self, event: Event, line: Line) -> Result<()> {
        let at = |t: Micros| in_range(t).map(|t| Moment { t, line });
        match event {
            Event::History { version, clock_error_us } => {
                ensure!(version == VERSION, "this history has version {version}; only version {VERSION} can be read");
                self.history.clock_error = self.history.clock_error.max(in_range(clock_error_us)?);
            }
            Event::Cluster { nodes } => self.history.nodes.get_or_insert_default().extend(nodes),
            Event::Fault(fault) => {
                in_range(fault.blur_us.max(fault.from).max(fault.until.unwrap_or(0)))?;
                ensure!(fault.until.is_none_or(|until| until >= fault.from), "the fault ends before it starts");
                self.history.faults.push((fault, line));
            }
            Event::Calm { t } => self.history.calm = self.history.calm.max(Some(at(t)?)),
            Event::Begin {
                t,
                txn,
                client,
                lease_ms,
                start_now,
                pinned,
                serializable,
                max_hold_ms,
                as_of,
                as_of_time,
            } => {
                self.begin(
                    txn,
                    client,
                    Txn {
                        lease: lease_ms.map(micros),
                        start_now: start_now || lease_ms.is_none(),
                        pinned: pinned || lease_ms.is_none(),
                        began: at(t)?,
                        max_hold: max_hold_ms.map(micros),
                        as_of,
                        as_of_time,
                        serializable,
                        ..Txn::default()
                    },
                )?;
            }
            Event::Resume { t, txn, client, of } => {
                ensure!(txn != of, "{txn:?} resumes itself; each owner needs a name of its own");
                self.resumes.push((of, self.history.txns.len() as TxnId));
                let resume = Some(Resume { asked: at(t)?, answer: None });
                self.begin(txn, client, Txn { began: at(t)?, lease: Some(0), resume, ..Txn::default() })?;
            }
            Event::Resumed { t, txn } => {
                let resume = self.resuming(&txn)?.ok_or_else(|| anyhow!("{txn:?} has no resume under way"))?;
                resume.answer = Some((at(t)?, None));
            }
            Event::Detach { t, txn, ttl_ms } => {
                let (asked, ttl) = (at(t)?, micros(ttl_ms));
                self.idle(&txn)?.detach =
                    Some(Detach { asked, ttl, answered: None, promised: asked.t + ttl, extended: (0, 0) });
            }
            Event::Detached { t, txn } => {
                let detach = self.begun(&txn)?.detach.as_mut().filter(|detach| detach.answered.is_none());
                detach.ok_or_else(|| anyhow!("{txn:?} has no detach under way"))?.answered = Some(at(t)?);
            }
            Event::Extend { t, txn, ttl_ms } => {
                self.extensions.push((txn, Extension { asked: at(t)?, ttl: micros(ttl_ms), answer: None }));
            }
            Event::Extended { t, txn, asked, ok } => {
                let open =
                    |(name, it): &&mut (String, Extension)| *name == txn && it.asked.t == asked && it.answer.is_none();
                let open = self.extensions.iter_mut().rfind(open);
                open.ok_or_else(|| anyhow!("{txn:?} has no such extension under way"))?.1.answer = Some((at(t)?.t, ok));
            }
            Event::Abort { t, txn } => self.aborts.push((txn, at(t)?)),
            Event::Get { t, txn, keys } => {
                let keys = self.number_keys(keys);
                self.call(&txn, at(t)?, Request::Get { keys })?;
            }
            Event::Scan { t, txn, from, to, limit, reverse } => {
                self.call(&txn, at(t)?, Request::Scan { from: from.into(), to: to.into(), limit, reverse })?;
            }
            Event::Lock { t, txn, keys, wait_ms, expect, take, groups } => {
                let (keys, expect) = (self.number_keys(keys), self.number_rows(expect));
                let group = |group: Vec<usize>| group.into_iter().map(|key| keys.get(key).copied()).collect();
                let groups = groups.into_iter().map(group).collect::<Option<Box<[_]>>>();
                let groups = groups.context("a group names a position that \"keys\" does not have")?;
                // It may take any of them, as `skip_locked` does.
                let take = take.or((!groups.is_empty()).then_some(u32::MAX));
                self.call(&txn, at(t)?, Request::Lock { keys, wait: micros(wait_ms), expect, take, groups })?;
            }
            Event::Unlock { t, txn, keys } => {
                let keys = self.number_keys(keys);
                let txn = self.idle(&txn)?;
                let (calls_before, writes_before) = (txn.calls.len(), txn.writes.len());
                txn.unlocks.push(Unlock { at: at(t)?, keys, calls_before, writes_before });
            }
            Event::Rows { t, txn, start_ts, rows } => {
                let rows = self.number_rows(rows);
                self.reply(&txn, at(t)?, Reply::Rows { ts: start_ts, rows })?;
            }
            Event::Failed { t, txn, error, .. } => match self.resuming(&txn)? {
                Some(resume) => resume.answer = Some((at(t)?, Some(error))),
                None => self.reply(&txn, at(t)?, Reply::Failed(error))?,
            },
            Event::Write { txn, key, value, ttl_ms } => {
                let (key, value) = (self.keys.number(key), hash(value));
                self.idle(&txn)?.writes.push(Write { key, value, delta: None, ttl: ttl_ms.map(micros), line });
                let id = self.txns[&txn];
                if let Some(other) = value.and_then(|value| self.writers.insert((key, value), id)) {
                    let name = &self.history.txn(other).name;
                    ensure!(other == id, "{name:?} wrote the same value to this key; values must tell writers apart");
                }
            }
            Event::Add { txn, key, amount } => {
                let (key, delta) = (self.keys.number(key), Some(Delta { amount: amount.into(), taken: false }));
                self.idle(&txn)?.writes.push(Write { key, value: None, delta, ttl: None, line });
            }
            Event::Take { t, txn, key, amount } => {
                let key = self.keys.number(key);
                self.call(&txn, at(t)?, Request::Take { key, amount })?;
            }
            Event::Taken { t, txn } => {
                self.reply(&txn, at(t)?, Reply::Taken)?;
                let taker = self.begun(&txn)?;
                let Some(&Request::Take { key, amount }) = taker.calls.last().map(|call| &call.request) else {
                    bail!("{txn:?} has no take under way");
                };
                let delta = Some(Delta { amount: -i128::from(amount), taken: true });
                taker.writes.push(Write { key, value: None, delta, ttl: None, line });
            }
            Event::Commit { t, txn, .. } => self.idle(&txn)?.commit = Some(at(t)?),
            Event::Rollback { t, txn, keeps_hold } => {
                self.begun(&txn)?.keeps_hold = keeps_hold;
                let detach_failed = self.begun(&txn)?.detach.is_some_and(|detach| detach.answered.is_none());
                if detach_failed { self.begun(&txn)? } else { self.idle(&txn)? }.rollback = Some(at(t)?);
            }
            Event::Outcome { t, txn, outcome, commit_ts, .. } => {
                let told = Told { at: at(t)?, outcome, commit_ts };
                match self.txns.get(&txn) {
                    Some(&id) => self.history.txns[id as usize].told.push(told),
                    None => self.early.push((txn, told)),
                }
            }
            Event::Watch { consumer: name, from, to, after } => {
                ensure!(self.feed(&name).is_err(), "consumer {name:?} starts twice");
                self.history.feeds.push(Feed { name, line, from, to, after, commits: Vec::new(), through: None });
            }
            Event::Fed { t, consumer, commit_ts, writes } => {
                let fed = Fed { at: at(t)?, ts: commit_ts, writes: self.number_rows(writes) };
                self.feed(&consumer)?.commits.push(fed);
            }
            Event::FedThrough { consumer, through } => {
                let feed = self.feed(&consumer)?;
                feed.through = feed.through.max(Some((through, line)));
            }
            Event::Basket { t, basket, step } => self.history.published.step(basket, at(t)?, step)?,
            Event::Stock { t, key, step } => {
                if let StockStep::Available { asked, .. } = step {
                    in_range(asked)?;
                }
                self.history.stocks.step(key, at(t)?, step)?
            }
            Event::Look { t, asked, key, value, search: is_search } => {
                self.history.published.looks.push(Look { asked: in_range(asked)?, at: at(t)?, key, value, is_search });
            }
            Event::Trial { t, asked, told } => self.history.published.trials.push((in_range(asked)?, at(t)?, told)),
            Event::Shown { t, consumer, commit_ts, writes } => {
                self.history.published.feeds.entry(consumer).or_default().push((at(t)?, commit_ts, writes));
            }
            Event::Restored { t, at: ts, from, to, rows, published } => {
                self.history.restores += 1;
                let restored = at(t)?;
                self.history.published.restores.extend(published.map(|rows| (restored, ts, rows)));
                let name = format!("restore {}", self.history.restores);
                // As a snapshot that began before anything else, it may have any timestamp.
                self.begin(name.clone(), name.clone(), Txn { start_now: true, began: at(0)?, ..Txn::default() })?;
                self.call(
                    &name,
                    at(t)?,
                    Request::Scan { from: from.into(), to: to.into(), limit: None, reverse: false },
                )?;
                let rows = self.number_rows(rows.into_iter().map(|(key, value)| (key, Some(value))));
                self.reply(&name, at(t)?, Reply::Rows { ts, rows })?;
            }
        }
        Ok(())
    }

    fn feed(&mut self, name: &str) -> Result<&mut Feed> {
        let feed = self.history.feeds.iter_mut().find(|feed| feed.name == name);
        feed.ok_or_else(|| anyhow!("consumer {name:?} has no earlier \"watch\" line"))
    }

    fn begin(&mut self, name: String, client: String, txn: Txn) -> Result<()> {
        let earlier = self.txns.insert(name.clone(), self.history.txns.len() as TxnId);
        ensure!(earlier.is_none(), "transaction {name:?} begins twice; is a file given twice?");
        self.history.txns.push(Txn { name: name.into(), client: self.clients.number(client), ..txn });
        Ok(())
    }

    fn resuming(&mut self, name: &str) -> Result<Option<&mut Resume>> {
        Ok(self.begun(name)?.resume.as_mut().filter(|resume| resume.answer.is_none()))
    }

    fn number_keys(&mut self, keys: Vec<String>) -> Box<[Key]> {
        keys.into_iter().map(|key| self.keys.number(key)).collect()
    }

    fn number_rows(&mut self, rows: impl IntoIterator<Item = (String, Option<String>)>) -> Box<[(Key, Value)]> {
        rows.into_iter().map(|(key, value)| (self.keys.number(key), hash(value))).collect()
    }

    fn begun(&mut self, name: &str) -> Result<&mut Txn> {
        let id = self.txns.get(name).ok_or_else(|| anyhow!("transaction {name:?} has no earlier \"begin\" line"))?;
        Ok(&mut self.history.txns[*id as usize])
    }

    /// A transaction that may take its next step.
    fn idle(&mut self, name: &str) -> Result<&mut Txn> {
        let txn = self.begun(name)?;
        ensure!(txn.ending().is_none(), "transaction {name:?} goes on after its commit, rollback or detach");
        ensure!(txn.resume.is_none() || txn.resumed().is_some(), "{name:?} goes on, but has not resumed anything");
        ensure!(txn.calls.last().is_none_or(|call| call.reply.is_some()), "the last call of {name:?} has no reply");
        Ok(txn)
    }

    fn call(&mut self, name: &str, sent: Moment, request: Request) -> Result<()> {
        let txn = self.idle(name)?;
        let resumed = txn.resume.as_ref().map(|resume| resume.asked);
        let (unlocked, own_rows) = Default::default();
        let call = Call { sent, request, reply: None, writes_before: txn.writes.len(), unlocked, own_rows, resumed };
        ensure!(
            txn.lease.is_some() || call.claims().is_empty(),
            "{name:?} locks, but its \"begin\" line has no lease_ms"
        );
        txn.calls.reserve_exact(txn.calls.len().max(1));
        txn.calls.push(call);
        Ok(())
    }

    fn reply(&mut self, name: &str, at: Moment, reply: Reply) -> Result<()> {
        let call = self.begun(name)?.calls.last_mut().filter(|call| call.reply.is_none());
        call.ok_or_else(|| anyhow!("{name:?} gets a reply, but has no call under way"))?.reply = Some((at, reply));
        Ok(())
    }

    fn finish(mut self) -> Result<History> {
        let files = self.history.files.clone();
        let place = |line: Line| format!("{}:{}", files[line.file as usize].display(), line.number);
        for (name, told) in std::mem::take(&mut self.early) {
            self.begun(&name).with_context(|| place(told.at.line))?.told.push(told);
        }
        for (name, attempt) in std::mem::take(&mut self.resumes) {
            let line = self.history.txn(attempt).began.line;
            let old = self.begun(&name).with_context(|| place(line))?;
            ensure!(old.detach.is_some_and(|it| it.answered.is_some()), "{}: {name:?} was never detached", place(line));
            old.attempts.push(attempt);
            self.history.txns[attempt as usize].resumes = Some(self.txns[&name]);
        }
        for (name, extension) in std::mem::take(&mut self.extensions) {
            let place = || place(extension.asked.line);
            let detach = self.begun(&name).with_context(place)?.detach.as_mut();
            ensure!(
                detach.is_some_and(|it| it.extend(extension).is_some()),
                "{}: {name:?} was never detached",
                place()
            );
        }
        for (name, at) in std::mem::take(&mut self.aborts) {
            let aborted = &mut self.begun(&name).with_context(|| place(at.line))?.aborted;
            *aborted = Some(aborted.map_or(at, |earlier| earlier.min(at)));
        }
        let writes = || self.history.txns.iter().flat_map(|txn| &txn.writes);
        let counters: FxHashSet<Key> = writes().filter(|write| write.delta.is_some()).map(|write| write.key).collect();
        if let Some(write) = writes().find(|write| write.delta.is_none() && counters.contains(&write.key)) {
            bail!("{}: this writes a counter, which a history may only add to and take from", place(write.line));
        }
        super::owners::join(&mut self.history);
        for txn in &mut self.history.txns {
            txn.told.sort_by_key(|told| told.at);
            for told in txn.told.iter().filter(|told| told.outcome == Outcome::Committed) {
                ensure!(told.commit_ts.is_some() || txn.writes.is_empty(), "{}: no commit_ts", place(told.at.line));
            }
        }
        if let Some(nodes) = &mut self.history.nodes {
            nodes.sort();
            nodes.dedup();
            for (fault, line) in &self.history.faults {
                check_names(fault, nodes, &self.clients, &mut self.history.notes).with_context(|| place(*line))?;
            }
        }
        self.history.keys = self.keys.into_list();
        self.history.clients = self.clients.into_list();
        Ok(self.history)
    }
}

/// A misspelt name would hide a fault, and so turn a permitted refusal into a violation.
fn check_names(fault: &Fault, nodes: &[String], clients: &Names, notes: &mut Vec<String>) -> Result<()> {
    if let Some(peer) = fault.peers.iter().find(|peer| !nodes.contains(peer)) {
        bail!("the peer {peer:?} is not one of the cluster's nodes");
    }
    if !nodes.contains(&fault.target) {
        ensure!(fault.kind != FaultKind::Disk, "the target {:?} is not one of the cluster's nodes", fault.target);
        if !clients.0.contains_key(fault.target.as_str()) {
            notes.push(format!("a fault names {:?}, which is no node and began no transaction", fault.target));
        }
    }
    Ok(())
}

fn in_range(t: Micros) -> Result<Micros> {
    ensure!(t < NEVER, "the time {t} is out of range; times are in microseconds");
    Ok(t)
}

fn micros(millis: u32) -> Micros {
    Micros::from(millis) * 1000
}

fn hash(value: Option<String>) -> Value {
    let (value, mut hasher) = (value?, DefaultHasher::new());
    value.hash(&mut hasher);
    let number = value.parse::<i64>().ok().filter(|number| number.to_string() == value);
    Some(number.map_or(hasher.finish(), |number| number as u64))
}
