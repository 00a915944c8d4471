//! The checker's verdict: what it judged, what it found, and the lines that prove it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};

use serde::Serialize;

use super::model::{History, Line};

/// How many violations of each kind are spelt out. The rest are only counted.
const SHOWN_PER_KIND: u64 = 5;
/// How much of a cited line is quoted.
const QUOTED_CHARS: usize = 400;

/// A way of breaking a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    LostCommit,
    TwoOutcomes,
    TornSnapshot,
    StaleSnapshot,
    LostSnapshot,
    WrongAnswer,
    WrongCount,
    WrongFeed,
    WrongBasket,
    Oversold,
    LostUpdate,
    WriteSkew,
    TwoHolders,
    LateHandoff,
    LostLiveLock,
    ZombieCommit,
    NoRecovery,
}

/// How many cases of each promise the history allowed a verdict on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Judged {
    /// Acknowledged writes that a later read had to show.
    pub p1_durable_writes: u64,
    /// Transactions that wrote and whose outcome somebody was told.
    pub p2_outcomes: u64,
    /// Those of them that were settled after an unknown outcome or the client's death, or asked for again.
    pub p2_outcomes_asked_later: u64,
    /// Rows compared with the committed state, absent ones included.
    pub p3_rows: u64,
    /// Rows that a committed transaction locked or wrote after reading, checked for a rival's write.
    pub updates: u64,
    /// Grants that had to show the commit of an earlier holder.
    pub grants: u64,
    /// Answers of `lock_first`.
    pub groups: u64,
    /// Takes and lock calls that nothing could have refused.
    pub sure_calls: u64,
    /// Spans in which a lock was certainly held.
    pub holds: u64,
    /// Lock calls that needed the lock of a silenced client.
    pub p4_handoffs: u64,
    /// Transactions of clients in touch with the shards, whose commit shows whether they kept their locks.
    pub p5_live_holders: u64,
    /// Those of them that held for longer than their lease.
    pub p5_beyond_lease: u64,
    /// Those of them that held through a fault.
    pub p5_through_faults: u64,
    /// Commits tried after the lease had to be over.
    pub p6_zombies: u64,
    /// Detached transactions that were resumed.
    pub resumes: u64,
    /// Transactions that an operator or their `max_hold` ended.
    pub aborts: u64,
    /// Reads of counters that were compared with the sum of their deltas.
    pub counts: u64,
    /// Reservations that were committed.
    pub takes: u64,
    /// Commits that a consumer got from the feed.
    pub fed: u64,
    /// Rows that were deleted for their ttl.
    pub expired: u64,
    /// Reads, searches and fed writes of keys that holds publish.
    pub published: u64,
    pub trials: u64,
    /// Answers of `available`, and those of them that had only one right value, beside a basket.
    pub available: u64,
    pub exact_available: u64,
    /// Serializable transactions that committed.
    pub serializable: u64,
    /// Restored backups whose rows were compared with the committed state.
    pub restores: u64,
    /// One if the history says when the faults stopped.
    pub recoveries: u64,
}

/// A line of the history.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    pub file: String,
    pub line: u32,
    pub text: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: Kind,
    pub message: String,
    pub evidence: Vec<Evidence>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub violations: u64,
    pub by_kind: BTreeMap<Kind, u64>,
    pub transactions: usize,
    pub committed: usize,
    /// Commits whose outcome nobody was told.
    pub unknown: usize,
    pub faults: usize,
    pub judged: Judged,
    /// The longest judged time from a lease's end to the next grant.
    pub worst_handoff_after_lease_ms: u64,
    pub notes: Vec<String>,
    /// The first few violations of each kind.
    pub examples: Vec<Violation>,
}

#[derive(Default)]
pub struct Findings {
    pub judged: Judged,
    pub worst_handoff: u64,
    by_kind: BTreeMap<Kind, u64>,
    examples: Vec<(Kind, String, BTreeSet<Line>)>,
}

impl Findings {
    pub fn violation(&mut self, kind: Kind, message: String, lines: impl IntoIterator<Item = Line>) {
        let count = self.by_kind.entry(kind).or_default();
        *count += 1;
        if *count <= SHOWN_PER_KIND {
            self.examples.push((kind, message, lines.into_iter().collect()));
        }
    }

    pub fn into_report(self, history: &History) -> anyhow::Result<Report> {
        let quotes = quote(history, self.examples.iter().flat_map(|(_, _, lines)| lines).copied().collect())?;
        let cite = |line: Line| Evidence {
            file: history.files[line.file as usize].display().to_string(),
            line: line.number,
            text: quotes.get(&line).cloned().unwrap_or_default(),
        };
        let examples = self.examples.into_iter().map(|(kind, message, lines)| Violation {
            kind,
            message,
            evidence: lines.into_iter().map(cite).collect(),
        });
        let mut notes = history.notes.clone();
        if history.nodes.is_none() {
            notes.push("no \"cluster\" line vouches for the list of faults, so P4 and P5 were not judged".into());
        }
        Ok(Report {
            violations: self.by_kind.values().sum(),
            by_kind: self.by_kind,
            transactions: history.txns.len(),
            committed: history.txns.iter().filter(|txn| txn.acknowledged().is_some()).count(),
            unknown: history.txns.iter().filter(|txn| txn.is_unsettled()).count(),
            faults: history.faults.len(),
            judged: Judged { restores: history.restores, ..self.judged },
            worst_handoff_after_lease_ms: self.worst_handoff / 1000,
            notes,
            examples: examples.collect(),
        })
    }
}

fn quote(history: &History, wanted: BTreeSet<Line>) -> anyhow::Result<BTreeMap<Line, String>> {
    let mut quotes = BTreeMap::new();
    for file in wanted.iter().map(|line| line.file).collect::<BTreeSet<_>>() {
        let reader = BufReader::new(File::open(&history.files[file as usize])?);
        for (number, bytes) in (1..).zip(reader.split(b'\n')) {
            let (line, bytes) = (Line { file, number }, bytes?);
            if wanted.contains(&line) {
                quotes.insert(line, String::from_utf8_lossy(bytes.trim_ascii()).chars().take(QUOTED_CHARS).collect());
            }
        }
    }
    Ok(quotes)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.examples {
            writeln!(f, "{:?}: {}", violation.kind, violation.message)?;
            for Evidence { file, line, text } in &violation.evidence {
                writeln!(f, "    {file}:{line}: {}", text.replace(char::is_control, " "))?;
            }
        }
        let Self { transactions, committed, unknown, faults, judged, .. } = self;
        writeln!(f, "{transactions} transactions, {committed} committed, {unknown} unknown; {faults} faults")?;
        writeln!(f, "Cases judged:")?;
        let (later, worst) = (judged.p2_outcomes_asked_later, self.worst_handoff_after_lease_ms);
        let (long, faulted) = (judged.p5_beyond_lease, judged.p5_through_faults);
        for (promise, count, what) in [
            ("P1 Durable", judged.p1_durable_writes, "acknowledged writes read back".to_owned()),
            ("P2 One outcome", judged.p2_outcomes, format!("outcomes, {later} asked for later")),
            ("P3 Snapshots", judged.p3_rows, "rows read".to_owned()),
            ("No lost update", judged.updates, "rows updated or locked".to_owned()),
            ("Last holder", judged.grants, "grants that had to show its commit".to_owned()),
            ("First group", judged.groups, "calls of lock_first".to_owned()),
            ("No refusal", judged.sure_calls, "takes and locks that had no cause to fail".to_owned()),
            ("One holder", judged.holds, "locks held".to_owned()),
            ("P4 Freed", judged.p4_handoffs, format!("handoffs, at worst {worst} ms after the lease")),
            (
                "P5 Kept",
                judged.p5_live_holders,
                format!("holders, {long} beyond their lease, {faulted} through faults"),
            ),
            ("P6 No zombies", judged.p6_zombies, "late commits".to_owned()),
            ("One resumer", judged.resumes, "transactions resumed".to_owned()),
            ("Counters", judged.counts, format!("sums read, and {} takes committed", judged.takes)),
            (
                "Available",
                judged.available,
                format!("answers, {} of them exact beside a basket", judged.exact_available),
            ),
            ("Abort", judged.aborts, "holds ended on purpose".to_owned()),
            ("Feed", judged.fed, "commits consumed".to_owned()),
            ("Ttl", judged.expired, "rows expired".to_owned()),
            (
                "Published",
                judged.published,
                format!("reads, searches and fed writes of holds' rows, and {} answers to baskets", judged.trials),
            ),
            ("Serializable", judged.serializable, "commits put in a serial order".to_owned()),
            ("Restore", judged.restores, "to a moment of the run".to_owned()),
            ("Recovery", judged.recoveries, "after the last fault".to_owned()),
        ] {
            writeln!(f, "  {promise:<15}{count:>10}  {}", if count == 0 { "NOT JUDGED" } else { &what })?;
        }
        for note in &self.notes {
            writeln!(f, "Note: {note}")?;
        }
        for (kind, count) in &self.by_kind {
            writeln!(f, "{kind:?}: {count}")?;
        }
        write!(f, "Violations: {}", self.violations)
    }
}
