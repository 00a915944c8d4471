//! `leasehold split`. It asks for one split at a time, so it can be interrupted and run again.

use crate::admin::{POLL, tell_meta};
use crate::damage::check_request;
use crate::inspect::survey::Survey;
use crate::output::{self, count, size};
use crate::spelling::{self, spell};
use crate::target::Target;
use anyhow::{Result, ensure};
use leasehold_proto::{ClusterMap, Command, Cut, GroupId, Key, MAX_SHARDS, slot};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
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

/// The shards that are halved on the way to so many.
fn halved(map: &ClusterMap, to: u32) -> BTreeSet<GroupId> {
    let mut widths = BinaryHeap::from_iter(map.widths().into_iter().zip((0..).map(Reverse)));
    let halve = |_| {
        let (width, shard) = widths.pop()?;
        widths.extend([(width / 2, shard), (width.div_ceil(2), shard)]);
        Some(shard.0)
    };
    (map.shards.len()..to as usize).filter_map(halve).collect()
}

/// A node checks its room for one split. But splits follow each other sooner than their files are rewritten.
fn check_disks(survey: &Survey, parents: &BTreeSet<GroupId>) -> Result<()> {
    for node in survey.nodes.values().flatten() {
        let needed: u64 =
            node.replicas.iter().filter(|it| parents.contains(&it.group)).map(|it| it.integrity.total_bytes).sum();
        ensure!(
            needed <= node.free_bytes,
            "{} has {} of disk left, and needs {} to split {}: split fewer at a time, or add nodes first",
            spell(&node.address),
            size(node.free_bytes),
            size(needed),
            count(parents.len(), "shard"),
        );
    }
    Ok(())
}

pub fn run(Args { to, tag, target }: Args) -> Result<ExitCode> {
    let (mut dialler, slot) = (target.dialler()?, tag.as_ref().map(|tag| slot(&[b"{", &tag[..], b"}"].concat())));
    let cut = slot.map_or(Cut::To(to.unwrap_or_default()), |slot| Cut::Slot(slot as u16));
    let mut survey = Survey::take(&dialler)?;
    check_request(&mut survey, "split", None)?;
    check_disks(&survey, &halved(&survey.map, to.unwrap_or(0)))?;
    // The endpoints may restart meanwhile.
    dialler.endpoints.extend(survey.map.meta.iter().map(|&node| survey.address(node).to_owned()));
    let (mut shown, mut busy_at) = (String::new(), Instant::now());
    let mut show = |line: String| {
        if line != shown {
            output::note(format_args!("{line}"));
            shown = line;
        }
    };
    loop {
        let survey = Survey::take(&dialler)?;
        let Survey { map, splitting, nodes, .. } = &survey;
        let alone = slot.map(|slot| map.slots[slot]).filter(|&shard| map.widths()[shard as usize] == 1);
        if let Some((child, parent)) = splitting.and_then(|child| Some((child, map.parent(child)?))) {
            let down = map.replicas(child).iter().find(|node| nodes[node].is_err());
            let wait =
                down.map(|&node| format!(", which ends once {} is back or drained", spell(survey.address(node))));
            show(format!("Splitting shard {child} off shard {parent}{}", wait.unwrap_or_default()));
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

#[test]
fn only_the_widest_shards_need_room() {
    let mut map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 4, 1, 0).unwrap();
    map.plan_split(0, [0]);
    assert_eq!([0, 5, 7, 100].map(|to| Vec::from_iter(halved(&map, to))), [&[][..], &[], &[1, 2], &[0, 1, 2, 3]]);
}
