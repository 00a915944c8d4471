//! The operator's side of damaged files: finding damage now, and giving up what no replica can read.

pub mod abandon;
pub mod reopen;
pub mod scrub;

use crate::inspect::survey::Survey;
use crate::spelling::spell;
use anyhow::{Result, bail, ensure};
use leasehold_net::Role;
use leasehold_proto::Request;
use leasehold_proto::format::New;
use leasehold_proto::{Contents, DamagedRange, GroupId, META};
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// Between two lines of progress.
const SHOW_EVERY: Duration = Duration::from_secs(2);

/// A range that no replica which answers can read, spelled like any key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Lost {
    /// `None` for the meta group.
    pub shard: Option<GroupId>,
    /// `rows`, or `records` for verdicts and the change log, which have no keys to show.
    pub contents: &'static str,
    pub start: Option<String>,
    /// Exclusive.
    pub end: Option<String>,
}

impl Lost {
    pub fn new(group: GroupId, range: &DamagedRange) -> Lost {
        let shard = (group != META).then_some(group);
        match range.contents {
            Contents::Records => Lost { shard, contents: "records", start: None, end: None },
            Contents::Rows => {
                Lost { shard, contents: "rows", start: Some(spell(&range.start)), end: range.end.as_ref().map(spell) }
            }
        }
    }

    /// As the leader lists them, or else any replica.
    pub fn in_group(survey: &Survey, group: GroupId) -> Vec<Lost> {
        let replicas = survey.map.replicas(group).iter().filter_map(|&node| survey.replica(node, group));
        let mut lists = survey.leader(group).map(|(_, leader)| leader).into_iter().chain(replicas);
        let ranges = lists.find(|it| !it.integrity.lost_ranges.is_empty()).map(|it| &it.integrity.lost_ranges);
        let mut lost = Vec::from_iter(ranges.into_iter().flatten().map(|range| Lost::new(group, range)));
        lost.dedup();
        lost
    }
}

impl fmt::Display for Lost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.start, &self.end) {
            (None, _) => write!(f, "some verdicts or change records"),
            (Some(start), None) => write!(f, "rows from \"{start}\" on"),
            (Some(start), Some(end)) if end.strip_suffix("\\x00") == Some(start) => write!(f, "the row \"{start}\""),
            (Some(start), Some(end)) => write!(f, "rows from \"{start}\" up to \"{end}\""),
        }
    }
}

/// Before anything is sent, so that a refusal is not taken for a replica's answer.
pub fn check_request(survey: &mut Survey, command: &str, shard: Option<GroupId>) -> Result<()> {
    let role = survey.credential.as_ref().map_or(Role::Operator, |own| own.access.role);
    if role < Role::Operator {
        let why = format!("{command} needs an operator's certificate");
        let audited_by = survey.nodes.iter().find(|(_, status)| status.is_ok());
        survey.ask(Vec::from_iter(audited_by.map(|(&node, _)| (node, META, Request::Refused(New(why.clone()))))));
        bail!(leasehold::Error::Forbidden(why));
    }
    let shards = survey.map.layout;
    ensure!(shard.is_none_or(|it| it < shards || it == META), "--shard: the cluster's shards are 0 to {}", shards - 1);
    Ok(())
}

/// "shard 3", "the meta group".
pub fn group_name(shard: Option<GroupId>) -> String {
    shard.map_or("the meta group".into(), |shard| format!("shard {shard}"))
}
