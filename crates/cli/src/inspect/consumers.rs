//! The consumers of the change feed for which the cluster keeps history.

use super::health::Problem;
use super::survey::Survey;
use crate::output;
use crate::spelling::spell;
use leasehold_proto::{ConsumerInfo, META};
use serde::Serialize;
use std::io;
use std::time::Duration;

#[derive(Serialize)]
pub struct Consumer {
    name: String,
    /// As in `watch --part`.
    part: String,
    lag_ms: u64,
    keep_ms: u64,
    silent_ms: u64,
    /// Its history has been given up.
    lost: bool,
    #[serde(skip)]
    needs_place: bool,
}

fn time(ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(ms / 1000)).to_string()
}

pub fn list(survey: &Survey) -> Vec<Consumer> {
    let consumer =
        |&ConsumerInfo { ref name, part: (index, parts), lag_ms, keep_ms, silent_ms, lost, needs_place }| Consumer {
            name: spell(name),
            part: format!("{}/{parts}", index + 1),
            lag_ms,
            keep_ms,
            silent_ms,
            lost,
            needs_place,
        };
    survey.leader(META).into_iter().flat_map(|(_, meta)| &meta.activity.consumers).map(consumer).collect()
}

impl Consumer {
    pub fn problem(&self) -> Option<Problem> {
        let (name, lag, keep) = (&self.name, time(self.lag_ms), time(self.keep_ms));
        let (what, advice) = match self.lost {
            _ if self.needs_place => (
                "has been refused, since a restore, or a repair of the meta group, may have lost its place".into(),
                "Start it once from a cursor or a snapshot",
            ),
            true => (format!("is {lag} behind, and its history has been given up"), "Start it from a new snapshot"),
            false if self.lag_ms > self.keep_ms / 2 => {
                (format!("is {lag} behind, and loses its history at {keep}"), "See that it runs and keeps up")
            }
            false => return None,
        };
        let advice = format!("{advice}, or forget it with `leasehold drop-consumer`.");
        Some(Problem { what: format!("the consumer \"{name}\" {what}"), advice })
    }
}

pub fn print(consumers: &[Consumer]) -> io::Result<()> {
    if consumers.is_empty() {
        return Ok(());
    }
    output::line("")?;
    let row = |it: &Consumer| {
        let kept = if it.lost { "lost".into() } else { time(it.keep_ms) };
        [it.name.clone(), it.part.clone(), time(it.lag_ms), kept, time(it.silent_ms)]
    };
    output::table(["CONSUMER", "PART", "BEHIND", "KEPT FOR", "SILENT"], consumers.iter().map(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_an_unsafe_recovery_may_have_forgotten_is_not_said_to_be_behind() {
        let (name, part) = ("new".into(), "1/1".into());
        let new = Consumer { name, part, lag_ms: 7_000, keep_ms: 60_000, silent_ms: 0, lost: true, needs_place: true };
        let Problem { what, advice } = new.problem().unwrap();
        assert!(what.contains("repair") && !what.contains("behind") && advice.contains("cursor"), "{what}");
    }
}
