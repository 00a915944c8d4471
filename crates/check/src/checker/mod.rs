//! Judges a history against the promises P1 to P6.
//!
//! Invariant: a reported violation is proved by the lines that it cites. Where the record leaves
//! room for an innocent explanation, the case is not judged, and not counted as judged.

mod baskets;
mod conditions;
mod counters;
mod expiry;
mod feed;
mod guards;
mod handoff;
mod holders;
mod load;
mod model;
mod outcomes;
mod owners;
mod published;
mod reads;
mod refusals;
mod report;
mod serial;
mod stocks;
mod versions;
mod writes;

use std::path::PathBuf;

pub use report::{Evidence, Judged, Kind, Report, Violation};

use conditions::Conditions;
use report::Findings;
use versions::Versions;

/// Checks the history that these files make up together. A folder stands for its `.jsonl` files.
pub fn check(paths: &[PathBuf]) -> anyhow::Result<Report> {
    let mut history = load::load(paths)?;
    let deletions = expiry::add_deletions(&mut history);
    let mut findings = Findings::default();
    let versions = Versions::new(&history);
    let conditions = Conditions::new(&history);
    outcomes::check(&history, &mut findings);
    let counters = counters::Counters::new(&history);
    reads::check(&history, &versions, &counters, &mut findings);
    counters::check(&history, &counters, &mut findings);
    feed::check(&history, &counters, &mut findings);
    expiry::check(&history, &versions, deletions, &mut findings);
    writes::check(&history, &versions, &mut findings);
    serial::check(&history, &versions, &counters, &mut findings);
    refusals::check(&history, &versions, &counters, &mut findings);
    baskets::check(&history, &mut findings);
    guards::check(&history, &versions, &mut findings);
    holders::check(&history, &versions, &conditions, &mut findings);
    owners::check(&history, &conditions, &mut findings);
    handoff::check(&history, &conditions, &mut findings);
    published::check(&history, &conditions, &mut findings);
    stocks::check(&history, &conditions, &mut findings);
    findings.into_report(&history)
}
