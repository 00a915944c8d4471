//! `leasehold import`.
//!
//! Invariant: when it stops at a bad line, every line before that is loaded, and none after it.

use super::backslashes::{self, Backslashes};
use crate::backup::Progress;
use crate::backup::restore::live::Live;
use crate::backup::restore::task::may_be_published;
use crate::data::Common;
use crate::file::FileArg;
use crate::output;
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use leasehold::{Client, Loader};
use leasehold_backup::restore::{empty, record};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use leasehold_proto::PackedRow;
use serde::Deserialize;
use serde_json::json;
use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};
use std::num::NonZeroU32;
use std::process::ExitCode;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, block_in_place};

/// Lines are parsed in blocks of about this size, so many at once.
const BLOCK_BYTES: u64 = 2 << 20;
const BLOCKS_AT_ONCE: usize = 16;
/// The largest row takes less, however it is spelled.
const MAX_LINE_BYTES: usize = 16 << 20;

/// Load rows as `scan --json` prints them: a line such as {"key":"seat/1","value":"ann"} for each
#[derive(clap::Args)]
pub struct Args {
    /// The file, or - for standard input
    #[arg(default_value = "-")]
    file: FileArg,
    /// Load them although the cluster has rows. Those with the same keys are replaced, and the rest stay
    #[arg(long)]
    overwrite: bool,
    /// How fast rows are written, in MiB a second [default: no limit into an empty cluster, otherwise 4 for each node]
    #[arg(long, value_name = "MIB", value_parser = flags::size(flags::MIB, 1..=1 << 20))]
    rate_mib: Option<u64>,
    /// What a backslash within a key or value means. Without this it is refused, unless its line says, as those of `scan --json` do
    #[arg(long, value_name = "MEANING")]
    backslashes: Option<Backslashes>,
    #[command(flatten)]
    common: Common,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    /// `null` deletes, but a line that lacks it does not.
    #[serde(deserialize_with = "Option::deserialize")]
    value: Option<String>,
    ttl: Option<NonZeroU32>,
    backslashes: Option<Backslashes>,
}

/// Some lines, up to a bad one if there is one.
#[derive(Default)]
struct Block {
    rows: Vec<u8>,
    lines: u64,
    next_is_bad: Option<Error>,
}

pub fn run(Args { file, overwrite, rate_mib, backslashes, common }: Args) -> Result<ExitCode> {
    let mut input = BufReader::new(file.open()?);
    let (rows, bytes) = common.target.with_threads(4, Client::builder().name("leasehold import"), async |db| {
        let is_empty = async || {
            // Its shards would refuse too, and advise nothing.
            if let Some(restore) = record(&Live::new(db)).await?.unfinished() {
                bail!("{}. Finish that first: see `leasehold status`", empty::unfinished(restore.moment));
            }
            let is_empty = super::is_empty(db).await?;
            ensure!(is_empty || overwrite, "the cluster has rows already: give --overwrite to load these among them");
            Ok(is_empty)
        };
        is_empty().await?;
        // A pipe may take long to begin.
        block_in_place(|| input.fill_buf().map(drop)).with_context(|| format!("cannot read {file}"))?;
        let is_empty = is_empty().await?;
        let (loader, mut interrupts) =
            (db.loader().rate_limit(super::rate(db, rate_mib, is_empty)), Interrupts::catch()?);
        let loaded = tokio::select! {
            loaded = load(loader, read(input, backslashes), &file, is_empty) => loaded,
            _ = interrupts.next() => Err(anyhow!("interrupted")),
        };
        loaded.map_err(|error| super::incomplete(error, "import", "run it again with --overwrite"))
    })?;
    if common.json {
        output::json(&json!({ "rows": rows, "bytes": bytes }))?;
    } else {
        output::line(format!("Imported {} ({:.1} MB).", output::count(rows, "row"), bytes as f64 / 1e6))?;
    }
    Ok(ExitCode::SUCCESS)
}

type Blocks = mpsc::Receiver<io::Result<JoinHandle<Block>>>;

/// Gives the rows and their bytes.
async fn load(mut loader: Loader, mut blocks: Blocks, file: &FileArg, is_empty: bool) -> Result<(usize, usize)> {
    let (mut lines, mut rows, mut bytes, mut published, mut progress) = (0, 0, 0, 0, Progress::start());
    while let Some(block) = blocks.recv().await {
        let block = block.with_context(|| format!("cannot read {file}"))?.await?;
        for row in PackedRow::all_in(&block.rows) {
            if !is_empty && may_be_published(row.ttl) {
                published += 1;
                continue;
            }
            (rows, bytes) = (rows + 1, bytes + row.bytes());
            loader.write(row).await?;
        }
        lines += block.lines;
        if let Some(problem) = block.next_is_bad {
            loader.flush().await?;
            return Err(problem.context(format!("it has loaded all before line {} of {file}", lines + 1)));
        }
        progress.note(|| format!("{rows} rows ({} MB) so far", bytes / 1_000_000));
    }
    loader.flush().await?;
    if published > 0 {
        let rows = output::count(published, "row");
        output::note(format_args!(
            "Left out {rows} with a ttl of 1 s. Baskets publish such rows, and one could erase a sale."
        ));
    }
    Ok((rows, bytes))
}

/// On a thread that the runtime does not wait for, since a pipe may never end.
fn read(mut input: impl BufRead + Send + 'static, backslashes: Option<Backslashes>) -> Blocks {
    let ((sender, blocks), runtime) = (mpsc::channel(BLOCKS_AT_ONCE), tokio::runtime::Handle::current());
    let mut next = move || {
        let mut text = Vec::with_capacity(BLOCK_BYTES as usize + (64 << 10));
        if input.by_ref().take(BLOCK_BYTES).read_to_end(&mut text)? as u64 == BLOCK_BYTES {
            input.by_ref().take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut text)?;
        }
        Ok(text)
    };
    std::thread::spawn(move || {
        loop {
            let text: io::Result<Vec<u8>> = next();
            let is_last = !text.as_ref().is_ok_and(|text| text.len() as u64 >= BLOCK_BYTES);
            if sender.blocking_send(text.map(|text| runtime.spawn_blocking(move || parse(&text, backslashes)))).is_err()
                || is_last
            {
                return;
            }
        }
    });
    blocks
}

fn parse(mut text: &[u8], backslashes: Option<Backslashes>) -> Block {
    let mut block = Block::default();
    while !text.is_empty() {
        let rest = text;
        let line = &rest[..text.skip_until(b'\n').expect("reading memory cannot fail")];
        if let Err(problem) = parse_line(line, backslashes, &mut block.rows) {
            return Block { next_is_bad: Some(problem), ..block };
        }
        block.lines += 1;
    }
    block
}

fn parse_line(line: &[u8], flag: Option<Backslashes>, rows: &mut Vec<u8>) -> Result<()> {
    ensure!(line.len() <= MAX_LINE_BYTES, "it is longer than {} MiB", MAX_LINE_BYTES >> 20);
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_end();
    match line.trim_ascii_start() {
        [] => return Ok(()),
        [b'{', ..] => {}
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => bail!("it is in UTF-16: save it as UTF-8"),
        _ => bail!(r#"expected one object such as {{"key":"seat/1","value":"ann"}}, as `scan --json` prints"#),
    }
    let Line { key, value, ttl, backslashes: mark } = serde_json::from_slice(line)
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column", " at column")))?;
    let bytes = |text| backslashes::read(text, mark, flag);
    let key = bytes(&key).context("in its key")?;
    let value = value.as_deref().map(bytes).transpose().context("in its value")?;
    let row = PackedRow { key: &key, value: value.as_deref(), ttl };
    Loader::check(&row)?;
    row.append_to(rows);
    Ok(())
}
