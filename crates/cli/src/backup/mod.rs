//! `leasehold backup` and `restore`.

mod base;
mod blocks;
mod contents;
mod export;
mod folder;
mod follow;
mod format;
pub mod jobs;
mod pace;
pub mod patience;
pub mod restore;
pub mod save;

use crate::output;
use leasehold_backup::{Summary, clock};
use std::time::{Duration, Instant};

/// A line on standard error every few seconds.
pub struct Progress(Instant);

impl Progress {
    pub fn start() -> Progress {
        Progress(Instant::now())
    }

    pub fn note(&mut self, line: impl FnOnce() -> String) {
        if self.0.elapsed() >= Duration::from_secs(2) {
            self.0 = Instant::now();
            output::note(line());
        }
    }
}

fn report(verb: &str, summary: Summary, json: bool) -> String {
    let (rows, megabytes) = (output::count(summary.rows as usize, "row"), summary.bytes as f64 / 1e6);
    if json { output::json_text(&summary) } else { format!("{verb} {rows} ({megabytes:.1} MB).") }
}
