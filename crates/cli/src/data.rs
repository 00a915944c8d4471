//! `leasehold get`, `put`, `delete`, `scan` and `outcome`: one operation each.

use crate::file::FileArg;
use crate::output;
use crate::snapshots::{self, AsOf};
use crate::spelling::{self, spell};
use crate::target::Target;
use anyhow::{Context, Result, ensure};
use leasehold::limits::MAX_VALUE_BYTES;
use leasehold::{Client, Key, Outcome, Range, Snapshot, Timestamp, Token, Value};
use leasehold_flags as flags;
use leasehold_proto::{PackedRow, Ttl};
use serde_json::json;
use std::io::{self, Read, Write};
use std::process::ExitCode;
use std::time::Duration;

/// Rows in one page of a long scan.
pub const PAGE_ROWS: usize = 1_000;
const ABSENT: u8 = 3;
const UNKNOWN: u8 = 4;

#[derive(clap::Subcommand)]
pub enum Data {
    /// Print a key's value. Exits with 3 if there is no such row
    Get {
        #[arg(value_parser = spelling::parse)]
        key: Key,
        /// Write the value's exact bytes, with no escapes and no newline
        #[arg(long, conflicts_with = "json")]
        raw: bool,
        #[command(flatten)]
        as_of: AsOf,
        #[command(flatten)]
        common: Common,
    },
    /// Write a value. Write any byte as \xNN, and a backslash as \\
    Put {
        #[arg(value_parser = spelling::parse)]
        key: Key,
        #[arg(value_parser = spelling::parse, required_unless_present = "file", allow_negative_numbers = true)]
        value: Option<Value>,
        /// Take the value's exact bytes from a file, or with - from standard input
        #[arg(long, conflicts_with = "value")]
        file: Option<FileArg>,
        /// Have the row deleted after this long, unless it is written again
        #[arg(long, value_parser = flags::duration, value_name = "TIME")]
        ttl: Option<Duration>,
        #[command(flatten)]
        wait: LockWait,
        #[command(flatten)]
        common: Common,
    },
    /// Delete a row, or all under a prefix
    Delete {
        #[arg(value_parser = spelling::parse, required_unless_present = "prefix")]
        key: Option<Key>,
        /// Instead, every row whose key starts with this, in many transactions
        #[arg(long, value_parser = spelling::parse, conflicts_with_all = ["key", "lock_wait"])]
        prefix: Option<Key>,
        /// With --prefix: how fast rows are deleted, in MiB a second [default: 4 for each node]
        #[arg(long, value_name = "MIB", conflicts_with = "key", value_parser = flags::size(flags::MIB, 1..=1 << 20))]
        rate_mib: Option<u64>,
        #[command(flatten)]
        wait: LockWait,
        #[command(flatten)]
        common: Common,
    },
    /// Print the rows from START up to, but not including, END, from one snapshot
    Scan {
        #[arg(value_parser = spelling::parse)]
        start: Option<Key>,
        #[arg(value_parser = spelling::parse)]
        end: Option<Key>,
        /// Instead, the rows whose keys start with this
        #[arg(long, value_parser = spelling::parse, conflicts_with = "start")]
        prefix: Option<Key>,
        /// Stop after this many
        #[arg(long)]
        limit: Option<usize>,
        /// Begin at the highest key
        #[arg(long)]
        reverse: bool,
        #[command(flatten)]
        as_of: AsOf,
        #[command(flatten)]
        common: Common,
    },
    /// Keep a snapshot under a name, for `get --snapshot` and `scan --snapshot`, and print its timestamp
    Snapshot {
        #[arg(value_parser = snapshots::name)]
        name: String,
        /// Take it as of a timestamp, or a time such as 00:00, within the history window
        #[arg(long, value_name = "TIME")]
        at: Option<crate::snapshots::When>,
        /// How long to keep it, up to 30 days
        #[arg(long, default_value = "24h", value_parser = flags::duration, value_name = "TIME")]
        keep: Duration,
        #[command(flatten)]
        common: Common,
    },
    /// List the named snapshots
    Snapshots {
        #[command(flatten)]
        common: Common,
    },
    /// Let go of a named snapshot
    DropSnapshot {
        #[arg(value_parser = snapshots::name)]
        name: String,
        #[command(flatten)]
        common: Common,
    },
    /// Say what became of a transaction whose commit got no answer
    Outcome {
        token: Token,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Clone, clap::Args)]
pub struct Common {
    /// Print JSON, one line for each answer
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Clone, Copy, clap::Args)]
pub struct LockWait {
    /// How long to wait in line for a lock
    #[arg(long, default_value = "30s", value_parser = flags::duration, value_name = "TIME")]
    pub lock_wait: Duration,
}

pub fn run(command: Data) -> Result<ExitCode> {
    let builder = Client::builder().name("leasehold command");
    let (common, builder) = match &command {
        Data::Get { common, .. } | Data::Scan { common, .. } | Data::Outcome { common, .. } => (common, builder),
        Data::Snapshot { common, .. } | Data::Snapshots { common } | Data::DropSnapshot { common, .. } => {
            (common, builder)
        }
        Data::Put { common, wait, .. } | Data::Delete { common, wait, .. } => {
            (common, builder.lock_wait(wait.lock_wait))
        }
    };
    let Common { json, target } = common.clone();
    let error = match target.with_client(builder, async |db| execute(db, command, json).await) {
        Err(error) if !output::is_unread(&error) => error,
        result => return result,
    };
    if json {
        output::json(&output::failure(&error))?;
    } else {
        output::note(format_args!("error: {}", output::message(&error)));
    }
    let unknown = matches!(error.downcast_ref(), Some(leasehold::Error::Unknown { .. }));
    Ok(if unknown { UNKNOWN.into() } else { ExitCode::FAILURE })
}

async fn execute(db: &Client, command: Data, json: bool) -> Result<ExitCode> {
    let committed = |at: Timestamp| if json { output::json(&json!({ "ok": true, "commit_ts": at })) } else { Ok(()) };
    match command {
        Data::Get { key, raw, as_of, .. } => match get(db, &key, as_of).await? {
            value if json => output::json(&json!({ "ok": true, "value": value.map(spell) }))?,
            Some(value) if raw => io::stdout().write_all(&value).and_then(|()| io::stdout().flush())?,
            Some(value) => output::line(spell(value))?,
            None => {
                output::note(format_args!("There is no row {}", spell(key)));
                return Ok(ABSENT.into());
            }
        },
        Data::Put { key, value, file, ttl, .. } => {
            let value = file.map_or(Ok(value), |file| read_value(&file).map(Some))?;
            committed(one_write(db, &key, value.as_ref(), ttl).await?.commit().await?)?;
        }
        Data::Delete { key: None, prefix, rate_mib, .. } => {
            crate::bulk::delete::run(db, prefix.unwrap_or_default(), rate_mib, json).await?
        }
        Data::Delete { key: Some(key), .. } => committed(one_write(db, &key, None, None).await?.commit().await?)?,
        Data::Scan { start, end, prefix, limit, reverse, as_of, .. } => {
            let range = prefix.map_or(Range { start: start.unwrap_or_default(), end }, Range::prefix);
            scan(&as_of.open(db).await?, range, reverse, limit.unwrap_or(usize::MAX), json).await?;
        }
        Data::Snapshot { name, at, keep, .. } => snapshots::keep(db, &name, at, keep, json).await?,
        Data::Snapshots { .. } => snapshots::list(db, json).await?,
        Data::DropSnapshot { name, .. } => snapshots::remove(db, &name, json).await?,
        Data::Outcome { token, .. } => {
            let (outcome, at) = match db.outcome(token).await? {
                Outcome::Committed(at) => ("committed", Some(at)),
                Outcome::RolledBack(_) => ("rolled_back", None),
                Outcome::Undecided => ("undecided", None),
            };
            let answer = json!({ "ok": true, "outcome": outcome, "commit_ts": at });
            if json { output::json(&answer)? } else { output::line(outcome)? }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// A transaction of one write, ready to commit. `None` deletes.
pub async fn one_write(
    db: &Client,
    key: &Key,
    value: Option<&Value>,
    ttl: Option<Duration>,
) -> leasehold::Result<leasehold::Transaction> {
    let mut txn = db.begin().await?;
    match (value, ttl) {
        (Some(value), Some(ttl)) => txn.try_put_with_ttl(key, value, ttl)?,
        (Some(value), None) => txn.try_put(key, value)?,
        (None, _) => txn.try_delete(key)?,
    }
    // Locking first makes it wait its turn behind other writers, where a bare commit could conflict with them.
    txn.lock([key]).await?;
    Ok(txn)
}

async fn get(db: &Client, key: &Key, as_of: AsOf) -> Result<Option<Value>> {
    Ok(if as_of.is_now() { db.begin().await?.get(key).await? } else { as_of.open(db).await?.get(key).await? })
}

async fn scan(snapshot: &Snapshot, range: Range, reverse: bool, mut left: usize, json: bool) -> Result<()> {
    let pages = if reverse { Snapshot::pages_reverse } else { Snapshot::pages };
    let mut pages = pages(snapshot, range, left.min(PAGE_ROWS));
    let mut text = Vec::new();
    while left > 0
        && let Some(page) = pages.next().await?
    {
        text.clear();
        for (key, value) in page.into_iter().take(left) {
            if json {
                let ttl = pages.ttl(&key).and_then(|ttl| Ttl::new(ttl.as_secs() as u32));
                output::importable(&mut text, PackedRow { key: &key, value: Some(&value), ttl });
            } else {
                output::row(&mut text, &key, Some(&value), false);
            }
            text.push(b'\n');
            left -= 1;
        }
        io::stdout().write_all(&text)?;
    }
    Ok(())
}

fn read_value(file: &FileArg) -> Result<Value> {
    let mut value = Vec::new();
    let read = file.open()?.take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut value);
    read.with_context(|| format!("cannot read {file}"))?;
    ensure!(value.len() <= MAX_VALUE_BYTES, "{file} is over the limit of {MAX_VALUE_BYTES} bytes for a value");
    Ok(value.into())
}
