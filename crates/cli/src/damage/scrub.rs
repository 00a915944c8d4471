//! `leasehold scrub`.
//!
//! Invariant: it succeeds only if every replica has ended a pass that began after the command did, and has no hole left.
//!
//! A restart forgets the pass, so a node that has restarted is asked again. The replicas go on if the command is stopped.

use super::{Lost, SHOW_EVERY, check_request, group_name};
use crate::inspect::survey::{Absence, Survey};
use crate::output::{self, count};
use crate::spelling::spell;
use crate::target::Target;
use anyhow::{Context, Result};
use leasehold_flags as flags;
use leasehold_proto::{Command, GroupId, Integrity, META, NodeId, Request, Response};
use serde::Serialize;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(250);
/// How long it waits for what it has no reason to expect, such as a node's return. That covers a restart or an election.
const GRACE: Duration = Duration::from_secs(5);

/// Check every replica's files now, and wait until all damage is mended. Exits with 1 if some is not
#[derive(clap::Args)]
pub struct Args {
    /// Only this shard, or `meta`
    #[arg(long, value_parser = crate::admin::group)]
    shard: Option<GroupId>,
    /// Only the replicas on this node
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    node: Option<String>,
    /// How long to wait for a mend or a rebuild while nothing else advances
    #[arg(long, default_value = "30m", value_name = "TIME", value_parser = flags::duration)]
    wait: Duration,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Default, Serialize)]
struct Report {
    ok: bool,
    replicas: usize,
    /// Those whose pass has ended.
    scrubbed: usize,
    scrubbed_bytes: u64,
    total_bytes: u64,
    /// Ranges, since the command began.
    mended: u64,
    /// Ranges that some replica cannot read yet.
    damaged: u64,
    lost: Vec<Lost>,
    /// The replicas that are not known to be sound.
    unfinished: Vec<Unfinished>,
}

#[derive(Serialize)]
struct Unfinished {
    /// `None` for the meta group.
    shard: Option<GroupId>,
    address: String,
    why: String,
    /// It should end without an operator.
    #[serde(skip)]
    advances: bool,
}

/// A replica that has agreed to scrub.
struct Pass {
    /// Its node's.
    start: u64,
    /// As last seen.
    mended: u64,
}

#[derive(Default)]
struct Scrub {
    passes: BTreeMap<(NodeId, GroupId), Pass>,
    /// Why a replica would not begin when it was last asked.
    refusals: BTreeMap<(NodeId, GroupId), String>,
    mended: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let report = scrub(&args).inspect_err(|error| _ = args.json.then(|| output::json(&output::failure(error))))?;
    if args.json {
        output::json(&report)?;
    } else {
        print(&report)?;
    }
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn scrub(args: &Args) -> Result<Report> {
    let mut dialler = args.target.dialler()?;
    let mut survey = Survey::take(&dialler)?;
    check_request(&mut survey, "scrub", args.shard)?;
    let find = |address: &String| {
        let node = survey.map.nodes.iter().find(|node| node.address == *address).map(|node| node.id);
        node.with_context(|| format!("the cluster has no node {address}: see `leasehold status`"))
    };
    let only = args.node.as_ref().map(find).transpose()?;
    // The endpoints may restart meanwhile.
    dialler.endpoints.extend(survey.map.meta.iter().map(|&node| survey.address(node).to_owned()));

    let (mut scrub, mut progress) = (Scrub::default(), None);
    let (mut advanced_at, mut expected_at, mut shown_at) = (Instant::now(), Instant::now(), Instant::now());
    loop {
        let groups = survey.map.born().chain([META]).filter(|&group| args.shard.is_none_or(|only| only == group));
        let replicas = groups.flat_map(|group| survey.map.replicas(group).iter().map(move |&node| (node, group)));
        let replicas = Vec::from_iter(replicas.filter(|&(node, _)| only.is_none_or(|only| only == node)));
        let report = scrub.report(&survey, &replicas);
        let now = Some((report.scrubbed, report.scrubbed_bytes, report.mended));
        if std::mem::replace(&mut progress, now) != now {
            advanced_at = Instant::now();
        }
        if report.unfinished.iter().any(|replica| replica.advances) {
            expected_at = Instant::now();
        }
        if report.ok || expected_at.elapsed() > GRACE || advanced_at.elapsed() > args.wait {
            return Ok(report);
        }
        if shown_at.elapsed() >= SHOW_EVERY {
            shown_at = Instant::now();
            output::note(format_args!("{}, and {} still damaged.", summary(&report), report.damaged));
        }
        scrub.ask(&mut survey, &replicas);
        std::thread::sleep(POLL);
        survey = Survey::take(&dialler)?;
    }
}

impl Scrub {
    fn ask(&mut self, survey: &mut Survey, replicas: &[(NodeId, GroupId)]) {
        let unasked = replicas.iter().filter(|replica| !self.passes.contains_key(replica));
        let requests = unasked.map(|&(node, group)| (node, group, Request::Command(Command::Scrub.into())));
        for ((node, group), response) in survey.ask(requests.collect::<Vec<_>>()) {
            if let Response::Invalid(why) = response {
                self.refusals.insert((node, group), why);
            } else if let (Response::Done, Ok(status)) = (response, &survey.nodes[&node]) {
                let mended = survey.replica(node, group).map_or(0, |replica| replica.integrity.mended);
                self.passes.insert((node, group), Pass { start: status.start, mended });
            }
        }
    }

    /// The survey must be from after the last [`Scrub::ask`].
    fn report(&mut self, survey: &Survey, replicas: &[(NodeId, GroupId)]) -> Report {
        self.passes.retain(|(node, _), pass| match survey.nodes.get(node) {
            Some(Ok(status)) => status.start == pass.start,
            _ => true,
        });
        let mut report = Report { replicas: replicas.len(), ..Report::default() };
        for &(node, group) in replicas {
            let unfinished = self.judge(survey, node, group, &mut report).map(|(why, advances)| Unfinished {
                shard: (group != META).then_some(group),
                address: spell(survey.address(node)),
                why,
                advances,
            });
            report.unfinished.extend(unfinished);
            if survey.replica(node, group).is_some_and(|replica| replica.integrity.lost > 0) {
                report.lost.extend(Lost::in_group(survey, group));
            }
        }
        report.lost.sort();
        report.lost.dedup();
        Report { ok: report.unfinished.is_empty(), mended: self.mended, ..report }
    }

    /// Counts a replica. Says why it is not known to be sound, and whether that should end by itself.
    fn judge(&mut self, survey: &Survey, node: NodeId, group: GroupId, report: &mut Report) -> Option<(String, bool)> {
        let is_led = survey.leader(group).is_some();
        let status = match (&survey.nodes[&node], survey.replica(node, group)) {
            (Err(Absence::Down(why)), _) => return Some((format!("its node is down: {why}"), false)),
            (Err(Absence::Refused(why)), _) => return Some((format!("its node cannot be asked: {why}"), false)),
            (Ok(_), None) => return Some(("it has not arrived yet".into(), is_led)),
            (Ok(_), Some(status)) => status,
        };
        let Integrity { holes, lost, mended, is_scrubbing, scrubbed_bytes, total_bytes, .. } = status.integrity;
        report.total_bytes += total_bytes;
        report.damaged += u64::from(holes);
        if survey.older_copy(group) == Some(node) {
            return Some(("it has older copies of lost rows, in a store that cannot catch up".into(), false));
        }
        let waiting = status.waiting.as_ref().map(|why| (format!("it is recovering: {}", spell(why)), is_led));
        let Some(pass) = self.passes.get_mut(&(node, group)) else {
            let refusal = self.refusals.remove(&(node, group)).map(|why| (spell(why), false));
            return waiting.or(refusal).or(Some(("it has not begun".into(), true)));
        };
        self.mended += mended.saturating_sub(std::mem::replace(&mut pass.mended, mended));
        if is_scrubbing {
            report.scrubbed_bytes += scrubbed_bytes;
            return Some(("its pass has not ended".into(), true));
        }
        report.scrubbed += 1;
        report.scrubbed_bytes += total_bytes;
        match (holes.saturating_sub(lost), lost) {
            (0, 0) => waiting,
            (0, lost) => {
                Some((format!("no replica that answers has {}", count(lost as usize, "damaged range")), false))
            }
            (left, _) => Some((format!("it has not mended {}", count(left as usize, "damaged range")), is_led)),
        }
    }
}

fn summary(Report { replicas, scrubbed, scrubbed_bytes, total_bytes, mended, .. }: &Report) -> String {
    let [done, total] = [scrubbed_bytes, total_bytes].map(|&bytes| bytes as f64 / 1e6);
    let (replicas, mended) = (count(*replicas, "replica"), count(*mended as usize, "range"));
    format!("Scrubbed {scrubbed} of {replicas}, {done:.1} of {total:.1} MB. Mended {mended}")
}

fn print(report: &Report) -> Result<()> {
    output::line(format!("{}.{}", summary(report), if report.ok { " No damage is left." } else { "" }))?;
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for Unfinished { shard, address, why, .. } in &report.unfinished {
        alike.entry((address, why)).or_default().push(*shard);
    }
    for ((address, why), groups) in alike {
        output::line(format!("- {} on {address}: {why}.", crate::inspect::health::names(groups)))?;
    }
    for lost in &report.lost {
        output::line(format!("- In {}, no replica that answers can read {lost}.", group_name(lost.shard)))?;
    }
    if !report.ok {
        output::line("`leasehold status` says what to do.")?;
    }
    Ok(())
}
