//! `leasehold finalize`.
//!
//! The checks spare the operator an outage, and safety does not rest on them. A node that goes back after them is shut
//! out with its folder unharmed, until it runs the new build again.

use crate::admin::{POLL, tell_meta};
use crate::inspect::formats::{self, describe};
use crate::inspect::survey::{Absence, Survey};
use crate::output;
use crate::spelling::spell;
use crate::target::Target;
use anyhow::{Result, ensure};
use leasehold_proto::format::NEWEST;
use leasehold_proto::{Command, Format};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// How long the nodes get to hear of it.
const PATIENCE: Duration = Duration::from_secs(10);

/// End an upgrade: let the cluster use the new build's format. No node can go back afterwards
#[derive(clap::Args)]
pub struct Args {
    /// Only say whether it would go ahead
    #[arg(long)]
    dry_run: bool,
    /// Do not wait for old clients that have fallen silent. If they are only cut off, they lose their locks
    #[arg(long)]
    ignore_silent_clients: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    output::line(finalize(&args)?)?;
    Ok(ExitCode::SUCCESS)
}

fn finalize(args: &Args) -> Result<String> {
    let dialler = args.target.dialler()?;
    let survey = Survey::take(&dialler)?;
    let format = Some(formats::newest(&survey)).filter(|&newest| newest > survey.map.format).unwrap_or(NEWEST);
    if survey.map.format >= format {
        return Ok(format!("The cluster has format {format} already."));
    }
    let obstacles = obstacles(&survey, format, args);
    obstacles.iter().for_each(|obstacle| output::note(format_args!("{obstacle}")));
    ensure!(obstacles.is_empty(), "the cluster cannot move to format {format} yet");
    if args.dry_run {
        return Ok(format!(
            "Every node and connected client knows format {format}, so `leasehold finalize` would go ahead."
        ));
    }
    tell_meta(&dialler, Command::Finalize(format))?;
    let deadline = Instant::now() + PATIENCE;
    let has_heard = |survey: Survey| survey.nodes.values().flatten().all(|status| status.format >= format);
    while !Survey::take(&dialler).is_ok_and(has_heard) {
        if Instant::now() >= deadline {
            return Ok(format!(
                "The cluster has format {format}, but not every node has heard of it: see `leasehold status`."
            ));
        }
        std::thread::sleep(POLL);
    }
    Ok(format!("The cluster has format {format}."))
}

fn obstacles(survey: &Survey, format: Format, args: &Args) -> Vec<String> {
    let nodes = survey.nodes.iter().filter_map(|(&node, status)| {
        let what = match status {
            Ok(status) if status.build.format >= format => return None,
            Ok(status) => format!("runs {}. Restart it with the new build", describe(&status.build)),
            Err(Absence::Down(why)) => {
                format!("does not answer ({why}). Start it with the new build, or drain and remove it")
            }
            Err(Absence::Refused(why)) => format!("refuses this command: {why}"),
        };
        Some(format!("Node {} {what}.", spell(survey.address(node))))
    });
    let clients = formats::old_clients(survey).into_iter().filter_map(|client| match client.silent {
        true if args.ignore_silent_clients => None,
        true => Some(format!("{client}. If it is gone for good, add --ignore-silent-clients.")),
        false => Some(format!("{client}. Upgrade or stop it.")),
    });
    nodes.chain(clients).collect()
}
