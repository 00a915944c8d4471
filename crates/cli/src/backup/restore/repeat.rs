//! Finds the first run of a `restore --shard` again, whatever has been split since.
//!
//! Invariant: from before the first row until a run has succeeded, each of its keys is covered by a name for its [`Start`].
//!
//! Shard 0's restore is interrupted, and shard 1 is split off. A restore of either is then a repeat. The one that ends first
//! hands the name on to the other.

use super::start::{Earlier, NAME, Start};
use crate::backup::patience::Outage;
use anyhow::{Result, bail, ensure};
use leasehold::{At, Client, Error, Portion, Timestamp, Transaction};
use leasehold_proto::{ClusterMap, RESTORE_MARKER};
use std::time::Duration;

/// Meanwhile the cluster keeps the rows that applications replace.
const KEPT_FOR: Duration = Duration::from_secs(7 * 86_400);
const ENDED: &str = "-incomplete";

/// A restore of another moment is a repeat only while the shard is closed.
#[derive(Clone, Copy)]
pub struct ShardRestore {
    portion: Portion,
    until: Timestamp,
    /// It has ended with `--incomplete`, so its name serves only until the shard is reopened.
    has_ended: bool,
}

impl ShardRestore {
    pub fn new(portion: Portion, until: Timestamp) -> ShardRestore {
        ShardRestore { portion, until, has_ended: false }
    }

    fn name(self) -> String {
        let (Portion { shard, layout }, end) = (self.portion, if self.has_ended { ENDED } else { "" });
        format!("{NAME}-shard-{shard}-of-{layout}-until-{}{end}", self.until)
    }

    fn parse(name: &str) -> Option<ShardRestore> {
        let (shard, rest) = name.strip_prefix(NAME)?.strip_prefix("-shard-")?.split_once("-of-")?;
        let (layout, until) = rest.split_once("-until-")?;
        let portion = Portion { shard: shard.parse().ok()?, layout: layout.parse().ok()? };
        let until = Timestamp(until.strip_suffix(ENDED).unwrap_or(until).parse().ok()?);
        Some(ShardRestore { portion, until, has_ended: name.ends_with(ENDED) })
    }

    /// Those of any moment that have all its keys, each with its start.
    async fn unfinished(db: &Client, portion: Portion) -> Result<Vec<(ShardRestore, Timestamp)>> {
        let (Portion { shard, layout }, named) = (portion, db.snapshots().await?);
        let all = named.iter().filter_map(|kept| Some((ShardRestore::parse(&kept.name)?, kept.at)));
        let covers = |it: Portion| it.layout <= layout && db.map().ancestor(shard, it.layout) == it.shard;
        Ok(all.filter(|(it, _)| covers(it.portion)).collect())
    }

    /// Moves `start` back to the first run's, if there was one.
    pub async fn go_on(self, db: &Client, start: &Start<'_>, is_closed: bool) -> Result<()> {
        let list = async || {
            let all =
                Outage::Fail.repeat(|| ShardRestore::unfinished(db, self.portion)).await?.into_iter().map(|(it, _)| it);
            anyhow::Ok(Vec::from_iter(all.filter(|it| is_closed || it.until == self.until)))
        };
        let (mut runs, mut older) = (list().await?, None);
        while let Some(run) = runs.pop() {
            let name = run.name();
            let earlier = start.go_back_to(&name).await?;
            if earlier == Earlier::Unnamed {
                // Another heir's restore may have just handed it on.
                runs = list().await?;
            }
            ensure!(
                earlier != Earlier::Unreadable,
                "the cluster has given up the snapshot of this restore's earlier run, so rows that were deleted since would \
                 come back. To accept that, run `leasehold drop-snapshot {name}`, and then the restore again"
            );
            older = older.or((earlier == Earlier::Readable && run.until < self.until).then_some(name));
        }
        if let Some(name) = older {
            bail!(
                "the shard has rows of an older moment, which would stay in place of this one's. Give --overwrite to \
                 replace them, and what applications have written since. Those that this moment lacks stay even so. To keep \
                 both, run `leasehold drop-snapshot {name}`"
            );
        }
        Ok(())
    }

    /// Before the first row.
    pub async fn begin(self, start: &Start<'_>) -> Result<()> {
        start.keep(&self.name(), KEPT_FOR).await
    }

    /// Once a restore of any kind has brought back all their rows, and nothing else is left to do.
    pub async fn end_all(db: &Client, portions: &[Portion]) -> Result<()> {
        let named = Outage::Fail.repeat(|| async { Ok(db.snapshots().await?) }).await?;
        if named.iter().any(|kept| ShardRestore::parse(&kept.name).is_some()) {
            for &portion in portions {
                ShardRestore::forget(db, portion, |_| true).await?;
            }
        }
        Ok(())
    }

    /// A shard that stays closed awaits another restore, which must undo nothing either.
    pub async fn end_incomplete(self, db: &Client, start: &Start<'_>) -> Result<()> {
        ShardRestore { has_ended: true, ..self }.begin(start).await?;
        ShardRestore::forget(db, self.portion, |it| !it.has_ended && it.until == self.until).await
    }

    /// One that was interrupted keeps its name, since it may yet be repeated.
    pub async fn forget_ended(db: &Client, reopened: Portion) -> Result<()> {
        ShardRestore::forget(db, reopened, |it| it.has_ended).await
    }

    /// Takes the portion's keys out of those names.
    async fn forget(db: &Client, portion: Portion, is_over: impl Fn(&ShardRestore) -> bool) -> Result<()> {
        let list = async || {
            let all = ShardRestore::unfinished(db, portion).await?;
            anyhow::Ok(Vec::from_iter(all.into_iter().filter(|(it, _)| is_over(it))))
        };
        let forget = || async {
            let is_shared = list().await?.iter().any(|(it, _)| !rest(&db.map(), it.portion, portion).is_empty());
            let _turn = if is_shared { take_turn(db).await.ok() } else { None };
            for (earlier, at) in list().await? {
                if earlier.hand_on(db, at, rest(&db.map(), earlier.portion, portion)).await? {
                    db.drop_snapshot(&earlier.name()).await?;
                }
            }
            Ok(())
        };
        Outage::Fail.repeat(forget).await
    }

    /// Returns false if the snapshot has been given up. Its name must then stay, to tell the heirs' restores so.
    async fn hand_on(self, db: &Client, at: Timestamp, heirs: Vec<Portion>) -> Result<bool> {
        let named = db.snapshots().await?;
        let names = heirs.into_iter().map(|portion| ShardRestore { portion, ..self }.name());
        for name in names.filter(|name| named.iter().all(|kept| kept.name != *name)) {
            match db.snapshot_at(At::Timestamp(at)).await {
                Err(Error::TooOld) => return Ok(false),
                snapshot => snapshot?.keep(&name, Some(KEPT_FOR)).await?,
            }
        }
        Ok(true)
    }
}

/// Two heirs that end at once would each hand the name on to the other. Without a turn, only a name can be left over.
async fn take_turn(db: &Client) -> Result<Transaction> {
    if db.map().format >= 7 {
        // The row's shard may await a restore too.
        db.see_missing_rows_as_absent();
    }
    let mut txn = db.begin().await?;
    txn.lock([RESTORE_MARKER]).await?;
    Ok(txn)
}

/// The keys of `whole` that are not in `part`: the other half of each split between the two.
fn rest(map: &ClusterMap, whole: Portion, part: Portion) -> Vec<Portion> {
    let other_half = |child| {
        let parent = map.parent(child).filter(|&parent| parent == map.ancestor(part.shard, child))?;
        let layout = child + 1;
        Some(Portion { shard: if map.ancestor(part.shard, layout) == child { parent } else { child }, layout })
    };
    (whole.layout..part.layout).filter_map(other_half).collect()
}
