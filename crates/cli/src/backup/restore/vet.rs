//! Decides whether a backup may be restored, for every mode and for `--check`.
//!
//! Invariant: a source that passes has every row that its cluster had at the moment, unless the operator has said that it need not.
//!
//! [`leasehold_backup::Contents`] offers only moments whose base and commits join. Here their parts are read, and then the moment
//! is searched for signs of rows that were never stored.

use super::marker;
use super::read_only::ReadOnly;
use super::source::Source;
use crate::output;
use crate::spelling::spell;
use anyhow::{Result, bail};
use futures_util::TryStreamExt;
use leasehold::Key;
use leasehold_backup::Skipped;
use std::collections::BTreeSet;

#[derive(Clone, Copy)]
pub enum Needed<'a> {
    /// The parts of other moments too. The command reads them.
    Everything,
    /// Its rows, or those under a prefix. The nodes read them if they can.
    Moment(ReadOnly<'a>, Option<&'a Key>),
}

pub async fn source(source: &mut Source, needed: Needed<'_>, may_lack_rows: bool) -> Result<()> {
    let prefix = match needed {
        Needed::Everything => source.check_all().await.map(|()| None)?,
        Needed::Moment(cluster, prefix) => source.check_needed(cluster, prefix).await.map(|()| prefix)?,
    };
    expect_all_rows(source, prefix, may_lack_rows).await
}

/// It reads few parts.
pub async fn expect_all_rows(source: &Source, prefix: Option<&Key>, may_lack_rows: bool) -> Result<()> {
    match &*why_it_lacks_rows(source, prefix).await?.join(", and ") {
        "" => {}
        why if may_lack_rows => output::note(format_args!("The backup lacks rows: {why}.")),
        why if prefix.is_some() => bail!("it lacks rows, which --prefix would delete: {why}"),
        why => bail!("it lacks rows: {why}. To take the rows that it has, add --incomplete"),
    }
    Ok(())
}

async fn why_it_lacks_rows(source: &Source, prefix: Option<&Key>) -> Result<Vec<String>> {
    // 0.3.0 and earlier left no such signs.
    let Some((_, plan)) = source.plan() else { return Ok(Vec::new()) };
    let skipped = plan.base.skipped.iter().filter(|it| prefix.is_none_or(|prefix| overlaps(it, prefix)));
    let skipped = skipped.map(|Skipped { shard, keys }| {
        format!("it was made with --skip {shard} \"{}\" \"{}\"", spell(keys.start()), spell(keys.end()))
    });
    let gap = plan.in_doubt_until.map(|end| {
        let base = plan.base.summary.timestamp;
        format!(
            "its commits seem to begin at timestamp {end}, after its base at {base}, as in a copy that 0.4.0 followed"
        )
    });
    let markers = markers(source).await?.into_iter();
    let markers =
        markers.map(|key| format!("its own cluster was still being restored at that moment, as the row {key} says"));
    Ok(skipped.chain(gap).chain(markers).collect())
}

fn overlaps(Skipped { keys, .. }: &Skipped, prefix: &Key) -> bool {
    keys.contains(prefix) || keys.start().starts_with(prefix)
}

/// The keys of those that the moment has.
async fn markers(source: &Source) -> Result<BTreeSet<String>> {
    let (mut found, mut chunks) = (BTreeSet::new(), source.read_keys(&marker::KEYS)?);
    while let Some(chunk) = chunks.try_next().await? {
        for row in chunk.rows_and_markers()?.into_iter().filter(|row| marker::KEYS.contains(&row.key)) {
            let key = spell(row.key).to_string();
            _ = if row.value.is_some() { found.insert(key) } else { found.remove(&key) };
        }
    }
    Ok(found)
}
