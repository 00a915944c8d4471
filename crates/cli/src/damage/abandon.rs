//! `leasehold abandon-range`.
//!
//! Invariant: nothing is given up without `--yes`, and nothing but ranges that the shard's leader listed when the command began,
//! unless it had too many to list.

use super::reopen::until_restored;
use super::{Lost, SHOW_EVERY, check_request};
use crate::inspect::damage::older_copy;
use crate::inspect::survey::Survey;
use crate::output::{self, count};
use crate::spelling;
use crate::target::{Dialler, Target};
use anyhow::{Context, Result, bail, ensure};
use leasehold_proto::{Command, Contents, DamagedRange, GroupId, Key, NodeId, ReplicaStatus, Request, Response};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// Give up the rows of a shard that no replica can read. They are lost for good
#[derive(clap::Args)]
pub struct Args {
    /// As `leasehold status` or `leasehold scrub` names it
    #[arg(long)]
    shard: GroupId,
    /// Only the range that has this key [default: every range that is lost]
    #[arg(long, value_parser = spelling::parse, allow_hyphen_values = true)]
    key: Option<Key>,
    /// Go ahead. Without this it only says what would be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { shard, key, yes, target }: Args) -> Result<ExitCode> {
    let dialler = target.dialler()?;
    let mut survey = once_judged(&dialler, shard)?;
    check_request(&mut survey, "abandon-range", Some(shard))?;
    let (_, leader) =
        elected(&survey, shard).with_context(|| format!("shard {shard} has no leader: see `leasehold status`"))?;
    let mut chosen = leader.integrity.lost_ranges.clone();
    let unlisted = if key.is_some() { 0 } else { (leader.integrity.lost as usize).saturating_sub(chosen.len()) };
    ensure!(!chosen.is_empty(), "shard {shard} has no range that is known to be lost: run `leasehold scrub`");
    if let Some(key) = key {
        let row = DamagedRange { contents: Contents::Rows, end: Some([&key[..], &[0]].concat().into()), start: key };
        chosen.retain(|range| overlap(range, &row));
        ensure!(!chosen.is_empty(), "that key is in no range that `leasehold status` lists for shard {shard}");
    }

    output::line(format!("In shard {shard}, no replica that answers can read:"))?;
    chosen.iter().try_for_each(|range| output::line(format!("- {}", Lost::new(shard, range))))?;
    let ranges = count(chosen.len() + unlisted, "range");
    if unlisted > 0 {
        output::line(format!("- {}", count(unlisted, "more range")))?;
        chosen = [Contents::Rows, Contents::Records]
            .map(|contents| DamagedRange { contents, start: Key::new(), end: None })
            .into();
    }
    if let Some(node) = survey.older_copy(shard) {
        let (has, keep) = older_copy(&spelling::spell(survey.address(node)));
        output::line(format!("{has} {keep}"))?;
    }
    let records = chosen
        .iter()
        .any(|range| range.contents == Contents::Records)
        .then_some("The outcome of a commit whose verdict is among them could no longer be learnt. ");
    let has_rows = chosen.iter().any(|range| range.contents == Contents::Rows);
    let meanwhile = if has_rows { format!(" {}", until_restored(shard)) } else { String::new() };
    ensure!(
        yes,
        "what cannot be read there would be deleted for good, and what can would stay.{meanwhile} {}The shard would lose its \
         history: open transactions that use it would fail as too old, and consumers and backups that follow would have to start \
         afresh. If no disk with these rows can come back, repeat this with --yes",
        records.unwrap_or_default()
    );
    give_up(&dialler, shard, &chosen)?;
    output::line(format!("Gave up {ranges}.{meanwhile}"))?;
    Ok(ExitCode::SUCCESS)
}

/// A leader calls no range lost while it asks its peers for it, which it does again from time to time.
fn once_judged(dialler: &Dialler, shard: GroupId) -> Result<Survey> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let survey = Survey::take(dialler)?;
        let is_asking = elected(&survey, shard).is_some_and(|(_, it)| it.integrity.holes != it.integrity.lost);
        if !is_asking || Instant::now() >= deadline {
            return Ok(survey);
        }
        std::thread::sleep(POLL);
    }
}

/// It does not serve yet if its majority needs a replica that keeps older copies.
fn elected(survey: &Survey, shard: GroupId) -> Option<(NodeId, &ReplicaStatus)> {
    let replicas = survey.map.replicas(shard).iter().filter_map(|&node| Some((node, survey.replica(node, shard)?)));
    replicas.filter(|(node, replica)| replica.leader == Some(*node)).max_by_key(|(_, replica)| replica.term)
}

/// A large range goes in steps, and the leader may change between them.
fn give_up(dialler: &Dialler, shard: GroupId, chosen: &[DamagedRange]) -> Result<()> {
    let (mut deadline, mut refusal, mut last) = (Instant::now() + PATIENCE, None, Vec::new());
    let mut shown_at = Instant::now();
    while Instant::now() < deadline {
        let mut survey = Survey::take(dialler)?;
        if let Some((node, ReplicaStatus { integrity, .. })) = elected(&survey, shard) {
            let mut next = integrity.lost_ranges.clone();
            next.retain(|range| chosen.iter().any(|it| covers(it, range)));
            let Some(first) = next.first() else {
                // Otherwise what is left of one may not have been judged yet.
                if integrity.holes == integrity.lost {
                    return Ok(());
                }
                std::thread::sleep(POLL);
                continue;
            };
            if shown_at.elapsed() >= SHOW_EVERY {
                shown_at = Instant::now();
                output::note(format_args!("Now at {}", Lost::new(shard, first)));
            }
            let request = |range: &DamagedRange| (node, shard, Request::Command(Command::GiveUp(range.clone()).into()));
            let answer = survey.ask(next.iter().map(request).collect()).remove(&(node, shard));
            if last != next {
                (deadline, refusal, last) = (Instant::now() + PATIENCE, None, next);
                continue;
            } else if let Some(Response::Invalid(reason)) = answer {
                refusal = Some(reason);
            }
        }
        std::thread::sleep(POLL);
    }
    bail!(
        refusal
            .unwrap_or(format!("shard {shard} has not finished, so only a part may be gone: see `leasehold status`"))
    )
}

fn overlap(one: &DamagedRange, other: &DamagedRange) -> bool {
    let begins_before =
        |one: &DamagedRange, other: &DamagedRange| other.end.as_ref().is_none_or(|end| one.start < *end);
    one.contents == other.contents && begins_before(one, other) && begins_before(other, one)
}

fn covers(whole: &DamagedRange, part: &DamagedRange) -> bool {
    let ends_within = whole.end.as_ref().is_none_or(|end| part.end.as_ref().is_some_and(|own| own <= end));
    whole.contents == part.contents && whole.start <= part.start && ends_within
}
