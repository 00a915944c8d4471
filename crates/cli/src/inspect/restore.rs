//! Tells of a restore that has not finished, since the cluster looks whole without its rows.

use super::health::Problem;
use super::survey::Survey;
use crate::backup::restore::marker::{KEY, Marker, copies};
use crate::backup::restore::start::NAME;
use crate::spelling::spell;
use leasehold_proto::{Get, META, Request, Response, Timestamp, Value};

pub fn problem(survey: &mut Survey) -> Option<Problem> {
    of_marker(survey).or_else(|| {
        let replays = |&shard: &_| survey.leader(shard).is_some_and(|(_, it)| it.activity.is_replaying.0);
        let shard = survey.map.born().find(replays)?;
        Some(Problem {
            what: format!("A restore has not finished shard {shard}, which refuses reads and locks."),
            advice: format!("Run it again. If it cannot be finished, run `leasehold reopen --shard {shard}`."),
        })
    })
}

/// `None` also if a missing leader, which is a problem of its own, hides the marker, or this certificate may not read it.
fn of_marker(survey: &mut Survey) -> Option<Problem> {
    // The read would wait for its timestamp.
    let has_begun = survey.leader(META)?.1.activity.snapshots.iter().any(|kept| kept.name == NAME);
    let (shard, get) = (survey.map.shard_of(KEY), Get { at: Timestamp::NONE, keys: vec![KEY.into()] });
    let leader = survey.leader(shard)?.0;
    let Some(answer) = survey.ask_leaders([(shard, Request::Get(get))]).remove(&shard) else {
        return Some(Problem {
            what: format!("Shard {shard} did not answer a read, so it is not known whether a restore is unfinished."),
            advice: format!(
                "If that shard has no other problem, check that {} reaches the meta group's leader.",
                spell(survey.address(leader))
            ),
        });
    };
    let Response::Values { mut values, .. } = answer else { return None };
    let Marker { until, .. } = Marker::parse(&values.pop()?.or_else(|| has_begun.then(|| any_copy(survey))?)?).ok()?;
    Some(Problem {
        what: format!("A restore up to timestamp {until} is unfinished, so rows are missing or old."),
        advice: "Keep applications away. Unless `leasehold restore` is still running, run it again.".into(),
    })
}

/// Whether a shard that answers has the marker.
pub fn is_marked(survey: &mut Survey) -> bool {
    any_row(survey, vec![KEY.into()]).is_some()
}

/// For a marker that its own shard has lost.
fn any_copy(survey: &mut Survey) -> Option<Value> {
    any_row(survey, copies(&survey.map))
}

/// Of keys on different shards.
fn any_row(survey: &mut Survey, keys: Vec<Vec<u8>>) -> Option<Value> {
    let get =
        |key: Vec<u8>| (survey.map.shard_of(&key), Request::Get(Get { at: Timestamp::NONE, keys: vec![key.into()] }));
    let gets = Vec::from_iter(keys.into_iter().map(get));
    survey.ask_leaders(gets).into_values().find_map(|answer| match answer {
        Response::Values { mut values, .. } => values.pop()?,
        _ => None,
    })
}
