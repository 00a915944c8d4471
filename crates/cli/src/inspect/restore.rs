//! Tells of a restore that has not finished, since the cluster looks whole without its rows.

use super::health::Problem;
use super::survey::Survey;
use crate::backup::restore::marker::{KEY, Marker};
use leasehold_proto::{Get, META, Request, Response, Timestamp};

/// `None` also if the marker's shard does not answer, or this certificate may not read it.
pub fn problem(survey: &mut Survey) -> Option<Problem> {
    // The read would wait for its timestamp.
    survey.leader(META)?;
    let (shard, get) = (survey.map.shard_of(KEY), Get { at: Timestamp::NONE, keys: vec![KEY.into()] });
    let Response::Values { mut values, .. } = survey.ask_leaders([(shard, Request::Get(get))]).remove(&shard)? else {
        return None;
    };
    let Marker { until, .. } = Marker::parse(&values.pop()??).ok()?;
    Some(Problem {
        what: format!("A restore up to timestamp {until} is unfinished, so rows are missing or old."),
        advice: "Keep applications away. Unless `leasehold restore` is still running, run it again.".into(),
    })
}
