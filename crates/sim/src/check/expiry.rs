//! A shard deletes by itself only a version that has a ttl, and only once that has passed since its commit was asked for.
//!
//! The other checks judge such a deletion as they do any commit. Those of [published rows](super::published) have other causes.

use super::versions::Versions;
use super::{Findings, Promise, name, published};
use crate::history::History;
use crate::time::At;

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for (id, (_, logged, writes)) in &history.expiries {
        let Some((verdict, _)) = history.verdicts.get(id) else { continue };
        for key in writes.keys().filter(|key| !published::is_for_a_hold(history, versions, key, verdict.timestamp())) {
            findings.tally.count("judged: expired rows");
            let writer = versions.of(key).iter().rfind(|it| it.at < verdict.timestamp()).map(|it| it.writer);
            let due = writer.and_then(|writer| Some(writer.commit_began? + writer.ttls.get(key)?));
            if due.is_none_or(|due| *logged < due) {
                let (writer, due) = (writer.map(name), due.map_or("never".into(), |due| At(due).to_string()));
                findings.broken(
                    Promise::Durable,
                    format!("{key:?} of {writer:?} expired at {}, and was due {due}", At(*logged)),
                );
            }
        }
    }
}
