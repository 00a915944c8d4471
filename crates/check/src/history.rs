//! The history format: one [`Event`] a line, as JSON. `docs/history.md` has the rules for a client that records one.
//!
//! Invariant: a request's line is written before the request is made, and a reply's line after it
//! has arrived. So whatever the store did for a call, it did between the two recorded times, and a
//! client that is killed leaves every request that it may have sent on record.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use leasehold_flags::json;
use serde::{Deserialize, Serialize};

/// The version of the format that this crate reads and writes.
pub const VERSION: u32 = 1;

/// Microseconds: since the Unix epoch for a moment, or a length of time.
pub type Micros = u64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// The present, as a history records it.
pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is past 1970").as_micros() as Micros
}

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    /// The first line of every file.
    History {
        version: u32,
        /// The most by which any two clocks that wrote the history may differ.
        #[serde(default)]
        clock_error_us: Micros,
    },
    /// Names the storage nodes, and states that every fault is on record.
    Cluster {
        nodes: Vec<String>,
    },
    /// Something that was done to nodes or clients.
    Fault(Fault),
    /// All faults have been undone, and the store is expected to serve again.
    Calm {
        t: Micros,
    },
    /// A transaction is about to begin. Without a lease it is a read-only snapshot.
    Begin {
        t: Micros,
        txn: String,
        client: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lease_ms: Option<u32>,
        /// It takes its start timestamp now, as a snapshot does, and not with its first read or lock.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        start_now: bool,
        /// Its start timestamp never moves, as a snapshot's does not.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pinned: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        serializable: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        max_hold_ms: Option<u32>,
        /// It is a snapshot at this timestamp of the past.
        #[serde(default, skip_serializing_if = "Option::is_none", with = "json::optional_timestamp")]
        as_of: Option<u64>,
        /// Or at this time of day.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        as_of_time: Option<Micros>,
    },
    /// A client is about to resume the detached transaction `of`, which goes on under the new name if it succeeds.
    Resume {
        t: Micros,
        txn: String,
        client: String,
        of: String,
    },
    /// The resume has succeeded. Otherwise it is answered as `failed`.
    Resumed {
        t: Micros,
        txn: String,
    },
    /// The transaction is about to detach. If that fails, its next line is a rollback.
    Detach {
        t: Micros,
        txn: String,
        ttl_ms: u32,
    },
    Detached {
        t: Micros,
        txn: String,
    },
    /// Any client is about to extend what this transaction has detached.
    Extend {
        t: Micros,
        txn: String,
        ttl_ms: u32,
    },
    /// The call that was `asked` then has ended.
    Extended {
        t: Micros,
        txn: String,
        asked: Micros,
        ok: bool,
    },
    /// An operator is about to abort the transaction.
    Abort {
        t: Micros,
        txn: String,
    },
    /// A read of single keys, without locks.
    Get {
        t: Micros,
        txn: String,
        keys: Vec<String>,
    },
    /// A read of the first `limit` rows in `from..to`.
    Scan {
        t: Micros,
        txn: String,
        from: String,
        to: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        limit: Option<u32>,
        /// From the highest key down.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        reverse: bool,
    },
    /// A request for locks.
    Lock {
        t: Micros,
        txn: String,
        keys: Vec<String>,
        /// How long it may wait. Zero is no-wait.
        wait_ms: u32,
        /// What `lock_if` expects; `null` is absent.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        expect: BTreeMap<String, Option<String>>,
        /// For `skip_locked`: the most rows to take.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        take: Option<u32>,
        /// For `lock_first`: the positions in `keys` of each group's keys.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        groups: Vec<Vec<usize>>,
    },
    /// The transaction is about to drop these locks and their writes.
    Unlock {
        t: Micros,
        txn: String,
        keys: Vec<String>,
    },
    /// The answer to the transaction's last get, scan or lock.
    Rows {
        t: Micros,
        txn: String,
        #[serde(with = "json::timestamp")]
        start_ts: u64,
        rows: Vec<(String, Option<String>)>,
    },
    /// The transaction's last get, scan, lock, take or resume failed.
    Failed {
        t: Micros,
        txn: String,
        error: Failure,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        detail: String,
    },
    /// A buffered put, or with `null` a delete.
    Write {
        txn: String,
        key: String,
        #[serde(deserialize_with = "Option::deserialize")]
        value: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ttl_ms: Option<u32>,
    },
    /// A buffered change to a counter.
    Add {
        txn: String,
        key: String,
        #[serde(deserialize_with = "json::integer")]
        amount: i64,
    },
    /// A request to reserve part of a counter.
    Take {
        t: Micros,
        txn: String,
        key: String,
        #[serde(deserialize_with = "json::integer")]
        amount: u64,
    },
    /// The take has succeeded. Otherwise it is answered as `failed`.
    Taken {
        t: Micros,
        txn: String,
    },
    /// The transaction is about to commit.
    Commit {
        t: Micros,
        txn: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        token: Option<String>,
    },
    /// The transaction is about to be rolled back or dropped.
    Rollback {
        t: Micros,
        txn: String,
        /// It is dropped or given back, which does not end a hold that it has resumed.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        keeps_hold: bool,
    },
    /// What any client was told of the transaction's end.
    Outcome {
        t: Micros,
        txn: String,
        outcome: Outcome,
        #[serde(default, skip_serializing_if = "Option::is_none", with = "json::optional_timestamp")]
        commit_ts: Option<u64>,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        detail: String,
    },
    /// A consumer starts on the commits after a timestamp, to keys in `from..to`.
    Watch {
        consumer: String,
        from: String,
        to: String,
        #[serde(with = "json::timestamp")]
        after: u64,
    },
    /// The next transaction that it got.
    Fed {
        t: Micros,
        consumer: String,
        #[serde(with = "json::timestamp")]
        commit_ts: u64,
        writes: Vec<(String, Option<String>)>,
    },
    /// It was told that it has had every commit up to this timestamp.
    FedThrough {
        consumer: String,
        #[serde(with = "json::timestamp")]
        through: u64,
    },
    /// All the rows in `from..to` of a backup that was restored to the timestamp `at`.
    Restored {
        t: Micros,
        #[serde(with = "json::timestamp")]
        at: u64,
        from: String,
        to: String,
        rows: Vec<(String, String)>,
        /// Those whose keys holds publish, if they were read.
        #[serde(default)]
        published: Option<BTreeMap<String, String>>,
    },
    /// A step of a hold that publishes rows. No transaction of the history uses their keys.
    Basket {
        t: Micros,
        basket: String,
        step: BasketStep,
    },
    /// What a new snapshot had under such a key, or with `search` what `find_hold` gave.
    Look {
        t: Micros,
        asked: Micros,
        key: String,
        value: Option<String>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        search: bool,
    },
    /// What a basket was told about rows that nobody else uses.
    Trial {
        t: Micros,
        asked: Micros,
        told: Trial,
    },
    /// The next commit to such keys that a consumer got. Its timestamp is needed only to judge a restore.
    Shown {
        t: Micros,
        consumer: String,
        #[serde(default, with = "json::timestamp")]
        commit_ts: u64,
        writes: Vec<(String, Option<String>)>,
    },
    /// A step on a counter that no transaction of the history uses.
    Stock {
        t: Micros,
        key: String,
        step: StockStep,
    },
}

/// A request that fails has no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum StockStep {
    /// The counter is about to be created. No other step follows unless that succeeds.
    Fill {
        amount: u64,
    },
    /// A hold is about to begin or resume, to take until it has `most`, and to detach with `net`.
    Reserve {
        basket: u32,
        most: u64,
        net: u64,
        ttl_ms: u32,
    },
    Reserved {
        basket: u32,
    },
    /// It is about to commit, or to be rolled back.
    End {
        basket: u32,
        sale: bool,
    },
    Ended {
        basket: u32,
    },
    /// What `available` gave.
    Available {
        asked: Micros,
        left: u64,
    },
}

/// A request that fails has no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum BasketStep {
    /// It is about to begin or resume, and to detach so that these are all its rows.
    Publish {
        rows: BTreeMap<String, String>,
        ttl_ms: u32,
    },
    Published,
    /// It is about to be rolled back, or to commit this value to some of its keys.
    End {
        sale: Option<String>,
    },
    Ended,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Trial {
    /// Whether a published row is in the snapshots of its client's commits just before and just after the detach.
    Order { shows_before: bool, shows_after: bool },
    /// A resumer has written, unseen, a row that had changed.
    BlindWrite { was_read: bool, conflicts: bool },
    /// A resume with the next handle of a detach that never happened: the kind of its error, or `resumed`.
    UnusedHandle { answer: String },
    /// A buyer has read a seat as free, and locks it after a basket has published it and ended.
    FreeAgain { conflicts: bool },
}

/// Why a get, scan or lock failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// Somebody else held a row, at once or for the whole wait.
    Busy,
    Deadlock,
    /// A row was not as `lock_if` expected.
    Condition,
    /// A counter did not have enough left.
    Insufficient,
    /// A row changed after the start timestamp.
    Conflict,
    /// The transaction's lease ran out.
    Expired,
    /// An operator or its `max_hold` ended the transaction.
    Aborted,
    /// Another had resumed the transaction.
    Resumed,
    /// The transaction to resume had been rolled back, or forgotten.
    Lapsed,
    /// The client stopped waiting for the answer.
    Cancelled,
    TooOld,
    Unavailable,
    Other,
}

/// What a client was told of a transaction's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    RolledBack,
    /// Rolled back because its lease ran out.
    Expired,
    /// Rolled back by an operator, or by its `max_hold`.
    Aborted,
    /// No answer, not decided yet, or too old to tell.
    Unknown,
}

/// A fault. It had no effect outside `from..until`, and full effect from `blur_us` after `from` to
/// `blur_us` before `until`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// A node or a client.
    pub target: String,
    /// For a cut: the nodes at the other end. Empty means everybody.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<String>,
    pub from: Micros,
    /// Missing if it was never undone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<Micros>,
    #[serde(default)]
    pub blur_us: Micros,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub detail: String,
}

impl Fault {
    /// A fault with sharp edges, and for a cut, one from everybody.
    pub fn new(kind: FaultKind, target: &str, from: Micros, until: Option<Micros>, detail: &str) -> Self {
        Self { kind, target: target.to_owned(), peers: Vec::new(), from, until, blur_us: 0, detail: detail.to_owned() }
    }
}

/// What a fault did to its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The process was not running.
    Kill,
    /// The process was frozen.
    Pause,
    /// Nothing passed either way.
    Cut,
    /// Nothing that the target sent arrived.
    CutSends,
    /// Nothing reached the target.
    CutReplies,
    /// The node was down and came back with an old, empty or damaged disk, or lost power.
    Disk,
    /// The target may or may not have worked: a slow disk, packet loss, a starved process.
    Slow,
}

/// The files of the history in a folder, by name.
pub fn files_in(dir: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut files = dir.read_dir()?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "jsonl"));
    files.sort();
    Ok(files)
}

/// Appends events to one file of a history.
#[derive(Debug)]
pub struct Recorder(Mutex<File>);

impl Recorder {
    /// Creates the file, which must not exist yet, and writes its first line.
    pub fn create(path: &Path, clock_error_us: Micros) -> anyhow::Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Self(Mutex::new(file));
        recorder.record(&Event::History { version: VERSION, clock_error_us })?;
        Ok(recorder)
    }

    /// Hands the line to the operating system, so that it outlives this process.
    pub fn record(&self, event: &Event) -> anyhow::Result<()> {
        let mut line = json::to_string(event)?.into_bytes();
        line.push(b'\n');
        self.0.lock().expect("no writer panics").write_all(&line).context("cannot write the history")
    }
}
