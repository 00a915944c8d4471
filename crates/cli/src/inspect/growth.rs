//! What `status` says of a split that does not end, and of shards that have outgrown the memory for locks.

use super::health::{Problem, names};
use super::survey::Survey;
use leasehold_proto::META;

/// A split waits for 10 s at most, and again under each new leader.
const SPLIT_MS: u64 = 30_000;

pub fn problems(survey: &Survey) -> impl Iterator<Item = Problem> {
    stuck_split(survey).into_iter().chain(refused_locks(survey))
}

fn stuck_split(survey: &Survey) -> Option<Problem> {
    let (child, parent) = (survey.splitting?, survey.map.parent(survey.splitting?)?);
    let ms = survey.leader(META).map(|(_, meta)| meta.activity.splitting_ms.0).filter(|&ms| ms >= SPLIT_MS)?;
    Some(Problem {
        what: format!("Shard {child} has been splitting off shard {parent} for {} s.", ms / 1_000),
        advice: "Start or drain any of its nodes that is down. Otherwise look for that shard in their logs.".into(),
    })
}

fn refused_locks(survey: &Survey) -> Option<Problem> {
    let refuses = |&shard: &_| survey.leader(shard).is_some_and(|(_, it)| it.activity.lacks_lock_memory.0);
    let shards = Vec::from_iter(survey.map.born().filter(refuses).map(Some));
    (!shards.is_empty()).then(|| Problem {
        what: format!("{}: refusing new locks, because the memory for them is used up.", names(shards)),
        advice: "See who holds them with `leasehold locks`. End some holds, raise --memory-mib or add nodes.".into(),
    })
}
