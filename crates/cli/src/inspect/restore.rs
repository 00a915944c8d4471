//! Tells of a restore that has not finished, since the cluster looks whole without its rows.

use super::health::Problem;
use super::survey::Survey;
use crate::admin::ask_meta;
use crate::backup::restore::marker;
use crate::spelling::spell;
use crate::target::Dialler;
use anyhow::Result;
use leasehold_proto::format::New;
use leasehold_proto::{Get, GroupId, META, RESTORE_SNAPSHOT, Request, Response, SnapshotCall, Timestamp};

const NOT_KNOWN: &str = "so it is not known whether a restore is unfinished. See `leasehold status`.";

pub fn problem(survey: &mut Survey) -> Option<Problem> {
    of_record(survey).or_else(|| of_marker(survey)).or_else(|| {
        let shard = closed_shard(survey)?;
        let has_ended = survey.leader(META).is_some() && !names(survey).any(|name| name == RESTORE_SNAPSHOT);
        let again = format!("Run it again. If it cannot be finished, run `leasehold reopen --shard {shard}`.");
        Some(Problem {
            what: format!("A restore has not finished shard {shard}, which refuses reads and locks."),
            advice: if has_ended { left_closed(shard) } else { again },
        })
    })
}

/// For a shard that an unsafe recovery has taken back to before its restore ended.
pub fn left_closed(shard: GroupId) -> String {
    format!(
        "That restore cannot go on, so restore into a new cluster. Or keep applications away, and run `leasehold reopen \
         --shard {shard} --yes` and then `leasehold restore BACKUP --shard {shard} --overwrite`."
    )
}

fn unfinished(survey: &Survey, until: Timestamp) -> Problem {
    let otherwise =
        closed_shard(survey).map(|shard| format!(" If it cannot be finished, run `leasehold reopen --shard {shard}`."));
    Problem {
        what: format!("A restore up to timestamp {until} is unfinished, so rows may be missing or old."),
        advice: format!(
            "Keep applications away. Unless `leasehold restore` is still running, run it again.{}",
            otherwise.unwrap_or_default()
        ),
    }
}

fn of_record(survey: &mut Survey) -> Option<Problem> {
    if !names(survey).any(|name| name == RESTORE_SNAPSHOT) {
        return None;
    }
    let Response::Restores(record) = survey.ask_leaders([(META, Request::Restores(New(None)))]).remove(&META)? else {
        return None;
    };
    Some(unfinished(survey, record.0.unfinished()?.moment.until))
}

/// `None` also if a missing leader, which is a problem of its own, hides the marker, or this certificate may not read it.
fn of_marker(survey: &mut Survey) -> Option<Problem> {
    // The read would wait for its timestamp.
    survey.leader(META)?;
    let shard = survey.map.shard_of(marker::KEY);
    let leader = survey.leader(shard)?.0;
    let Some(answer) = read_marker(survey) else {
        return Some(Problem {
            what: format!("Shard {shard} did not answer a read, so it is not known whether a restore is unfinished."),
            advice: format!(
                "If that shard has no other problem, check that {} reaches the meta group's leader.",
                spell(survey.address(leader))
            ),
        });
    };
    let Response::Values { mut values, .. } = answer else { return None };
    Some(unfinished(survey, marker::parse(&values.pop()??).ok()?.until))
}

fn read_marker(survey: &mut Survey) -> Option<Response> {
    let (shard, get) = (survey.map.shard_of(marker::KEY), Get { at: Timestamp::NONE, keys: vec![marker::KEY.into()] });
    survey.ask_leaders([(shard, Request::Get(get))]).remove(&shard)
}

fn closed_shard(survey: &Survey) -> Option<GroupId> {
    survey.map.born().find(|&shard| survey.leader(shard).is_some_and(|(_, it)| it.activity.is_replaying.0))
}

fn names(survey: &Survey) -> impl Iterator<Item = &str> {
    survey.leader(META).into_iter().flat_map(|(_, it)| &it.activity.snapshots).map(|kept| &*kept.name)
}

/// For `finalize`, since this release could not go on with it.
pub fn of_an_earlier_release(dialler: &Dialler, survey: &mut Survey) -> Result<Vec<String>> {
    if survey.map.has(9) {
        return Ok(Vec::new());
    }
    // The survey has no names if it was taken during an election.
    let list = Request::Snapshot(0, SnapshotCall::List.into());
    let Some(kept) = ask_meta(dialler, &list, |it| if let Response::Snapshots(all) = it { Some(all) } else { None })?
    else {
        return Ok(vec![format!("The meta group did not answer, {NOT_KNOWN}")]);
    };
    let names = Vec::from_iter(kept.iter().map(|it| &*it.name).filter(|name| name.starts_with(RESTORE_SNAPSHOT)));
    Ok(if survey.map.format < 8 { without_record(survey, &names) } else { with_record(survey, &names) })
}

/// A restore of 0.5.0.
fn with_record(survey: &Survey, names: &[&str]) -> Vec<String> {
    let whole = (names.contains(&RESTORE_SNAPSHOT) || closed_shard(survey).is_some()).then(|| {
        format!(
            "A restore of 0.5.0 is unfinished, and its rows with a ttl may have expired. Restore into a new cluster. To do \
             without those rows, finish it with the `leasehold restore` of 0.5.0. {}",
            keep_as_they_are()
        )
    });
    // Either release would take the end of a basket since its first run for a deletion, and leave that sale out.
    let of_shards = names.iter().filter(|&&name| name != RESTORE_SNAPSHOT).map(|name| {
        format!(
            "A `restore --shard` of 0.5.0 is unfinished, so rows are missing. Run `leasehold drop-snapshot {}`, and that \
             restore again after `finalize`. It then also brings back rows that have been deleted since it began.",
            spell(name)
        )
    });
    whole.into_iter().chain(of_shards).collect()
}

fn keep_as_they_are() -> String {
    format!(
        "To keep the rows as they are, run `leasehold reopen --shard N --yes` for each shard, and `leasehold delete --prefix '{}'`.",
        spell(marker::KEY)
    )
}

/// A restore of 0.4.1 or earlier has none.
fn without_record(survey: &mut Survey, names: &[&str]) -> Vec<String> {
    let (mut steps, finish) = (Vec::new(), "Finish it with the `leasehold restore` of 0.4.1");
    let (marker, shard) = (read_marker(survey), survey.map.shard_of(marker::KEY));
    let is_marked = matches!(&marker, Some(Response::Values { values, .. }) if values[0].is_some());
    // Only the marker keeps the shards closed after a restore of 0.4.0, and only until this command.
    if survey.map.format < 7 && is_marked {
        steps.push(format!(
            "A restore of 0.4.0 is unfinished, so rows are missing or old. Restore into a new cluster. To keep the rows as they \
             are, run `leasehold delete --prefix '{}'`.",
            spell(marker::KEY)
        ));
    } else if !matches!(marker, Some(Response::Values { .. } | Response::Damaged { .. })) {
        steps.push(format!("Shard {shard} did not answer a read, {NOT_KNOWN}"));
    } else if is_marked || closed_shard(survey).is_some() {
        steps.push(format!(
            "A restore is unfinished, so rows are missing or old. {finish}, or restore into a new cluster. {}",
            keep_as_they_are()
        ));
    }
    steps.extend(names.iter().map(|name| {
        format!(
            "A restore has kept a snapshot. {finish}, or give it up with `leasehold drop-snapshot {}`.",
            spell(name)
        )
    }));
    steps
}
