//! The `check` subcommand.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::checker::{self, Report};

/// Judge a recorded history against the promises
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The files of one history, or a folder of them
    #[arg(required = true)]
    pub history: Vec<PathBuf>,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub json: bool,
}

/// Prints the verdict, and fails if there is a violation.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = checker::check(&args.history)?;
    if args.json {
        println!("{}", leasehold_flags::json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    Ok(exit_code(&report))
}

pub(crate) fn exit_code(report: &Report) -> ExitCode {
    if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
