//! `leasehold split`. It asks for one split at a time, so it can be interrupted and run again.

use crate::admin::{POLL, tell_meta};
use crate::inspect::survey::Survey;
use crate::output::{self, count};
use crate::spelling::{self, spell};
use crate::target::Target;
use anyhow::{Result, ensure};
use leasehold_proto::{Command, Cut, Key, MAX_SHARDS, SLOTS, slot};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A refusal stands once nothing has been under way for this long. A new or busy replica is not always current.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("cut").required(true)))]
pub struct Args {
    /// Halve the widest shard until there are this many
    #[arg(long, group = "cut", value_name = "SHARDS", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SHARDS)))]
    to: Option<u32>,
    /// Give this tag's keys a shard of their own, with any other keys of their slot
    #[arg(long, group = "cut", value_parser = tag)]
    tag: Option<Key>,
    #[command(flatten)]
    target: Target,
}

/// With its braces or without.
fn tag(text: &str) -> Result<Key> {
    let tag = spelling::parse(text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text))?;
    ensure!(!tag.is_empty() && !tag.contains(&b'}'), "a tag is what stands between a key's braces");
    Ok(tag)
}

pub fn run(Args { to, tag, target }: Args) -> Result<ExitCode> {
    let (dialler, slot) = (target.dialler()?, tag.as_ref().map(|tag| slot(&[b"{", &tag[..], b"}"].concat())));
    let cut = slot.map_or(Cut::To(to.unwrap_or_default()), |slot| Cut::Slot(slot as u16));
    let (mut shown, mut busy_at) = (String::new(), Instant::now());
    let mut show = |line: String| {
        if line != shown {
            output::note(format_args!("{line}"));
            shown = line;
        }
    };
    loop {
        let Survey { map, splitting, .. } = Survey::take(&dialler)?;
        let alone = slot
            .map(|slot| map.slots[slot])
            .filter(|&shard| (0..SLOTS).filter(|&it| map.slots[it] == shard).count() == 1);
        if let Some((child, parent)) = splitting.and_then(|child| Some((child, map.parent(child)?))) {
            show(format!("Splitting shard {child} off shard {parent}"));
            busy_at = Instant::now();
        } else if let Some((shard, tag)) = alone.zip(tag.as_ref()) {
            output::line(format!("{{{}}} has shard {shard} to itself.", spell(tag)))?;
            return Ok(ExitCode::SUCCESS);
        } else if to.is_some_and(|to| map.layout >= to) {
            output::line(format!("The cluster has {}.", count(map.shards.len(), "shard")))?;
            return Ok(ExitCode::SUCCESS);
        } else if let Err(refusal) = tell_meta(&dialler, Command::Split(cut)) {
            if !map.moves.is_empty() {
                show(format!("Waiting, since {refusal}"));
                busy_at = Instant::now();
            }
            ensure!(busy_at.elapsed() < SETTLING, refusal);
        }
        std::thread::sleep(POLL);
    }
}
