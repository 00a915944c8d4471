//! A restore of the rows that one shard has lost, beside applications.
//!
//! Invariant: every run for the same loss has the first run's snapshot and ranges, or writes nothing because that has ended.
//!
//! Shard 0's restore is interrupted, and shard 1 is split off. A restore of either is then a repeat. Each takes its keys out of
//! the record as it ends, and the snapshot goes with the last.
//!
//! An unsafe recovery of the meta group can lose the record. So the shard is told before the first row, and a repeat is refused.

use super::losses::lost;
use super::{Cluster, Snapshot, expect_finalized, record, reopen_all, snapshot, update};
use anyhow::{Result, bail, ensure};
use leasehold_proto::restore::{Lost, LostRange, Restores, ShardPhase, ShardRestore, is_in_tagged_part};
use leasehold_proto::{ClusterMap, Loss, META, Portion, RESTORE_SNAPSHOT, RecoveryKind, Timestamp};

const ROW_BY_ROW: &str = "To choose rows, list those that differ with --prefix and --dry-run, and import them";

/// What one run is asked to do.
#[derive(Clone, Copy)]
pub struct Refill {
    pub portion: Portion,
    pub until: Timestamp,
    /// A snapshot that the caller keeps readable.
    pub began: Timestamp,
    pub lacks_rows: bool,
}

/// Which rows it may write, if they are absent.
#[derive(Clone)]
pub struct Missing {
    /// None that an application has written or deleted since.
    pub since: Timestamp,
    ranges: Vec<LostRange>,
}

impl Missing {
    pub fn may_have(&self, key: &[u8]) -> bool {
        let is_tagged = is_in_tagged_part(key);
        let next = self.ranges.partition_point(|it| (it.is_tagged, &it.end[..]) <= (is_tagged, key));
        self.ranges.is_empty() || self.ranges.get(next).is_some_and(|it| it.is_tagged == is_tagged && *it.start <= *key)
    }
}

struct Plan {
    /// The record that has the shard now, and the one that is to.
    found: Option<ShardRestore>,
    next: ShardRestore,
    missing: Missing,
    loss: Loss,
}

impl Refill {
    /// Writes nothing. Fails if [`Refill::run`] would refuse.
    pub async fn has_ended(self, cluster: &impl Cluster) -> Result<bool> {
        Ok(self.plan(cluster).await?.is_none())
    }

    /// `load` writes the rows.
    pub async fn run(self, cluster: &impl Cluster, load: impl AsyncFnOnce(Missing) -> Result<()>) -> Result<()> {
        let Plan { next, missing, loss, .. } = loop {
            let Some(plan) = self.plan(cluster).await? else { return Ok(()) };
            let begin = |record: &mut Restores| {
                let is_as_planned = of_shard(record, &cluster.map(), self.portion) == plan.found.as_ref();
                if is_as_planned {
                    replace(record, &cluster.map(), self.portion, |_| true, Some(plan.next.clone()));
                }
                Ok(is_as_planned)
            };
            if update(cluster, begin).await? {
                break plan;
            }
        };
        let Missing { since: began, ranges } = missing.clone();
        lost(cluster, self.portion, Some(loss)).await?;
        load(missing).await?;
        let last = if reopen_all(cluster, &[self.portion], began, self.lacks_rows).await? {
            ShardRestore { phase: ShardPhase::Unfinished { began, ranges, is_incomplete: true }, ..next }
        } else {
            ShardRestore { until: self.until, phase: ShardPhase::Ended(loss), ..next }
        };
        // Another run may have ended it, and a third have begun for a later loss.
        let is_own = |it: &ShardRestore| it.name == last.name && !matches!(it.phase, ShardPhase::Ended(_));
        change(cluster, self.portion, is_own, Some(last.clone())).await
    }

    /// `None` if it has ended.
    async fn plan(self, cluster: &impl Cluster) -> Result<Option<Plan>> {
        expect_finalized(cluster)?;
        let (Refill { portion, until, .. }, shard) = (self, self.portion.shard);
        let Lost { loss, ranges, has_begun } = lost(cluster, portion, None).await?;
        // Read second, since another run may reopen the shard and end in between.
        let found = of_shard(&record(cluster).await?, &cluster.map(), portion).cloned();
        let name = format!("{RESTORE_SNAPSHOT}-shard-{shard}-from-{}", self.began);
        let (mut name, mut oldest, mut missing) = (name, until, Missing { since: self.began, ranges });
        match &found {
            Some(earlier @ ShardRestore { phase: ShardPhase::Ended(made_good), .. }) if *made_good == loss => {
                if earlier.until == until {
                    return Ok(None);
                }
                // Otherwise the record may have gone back to before a restore of this very moment.
                let is_the_last = cluster.map().recoveries.0.of(META).all(|it| it.kind == RecoveryKind::Intact);
                ensure!(
                    loss == Loss::NONE && is_the_last,
                    "shard {shard} has lost nothing since it was restored up to timestamp {}, so only rows that have been \
                     deleted would come back. {ROW_BY_ROW}",
                    earlier.until
                );
            }
            Some(earlier @ ShardRestore { phase: ShardPhase::Unfinished { began, ranges, .. }, .. }) => {
                if self.goes_on_with(cluster, earlier, *began).await? {
                    (name, oldest, missing.since) = (earlier.name.clone(), until.min(earlier.until), *began);
                }
                if missing.ranges.is_empty() {
                    missing.ranges.clone_from(ranges);
                }
            }
            _ => ensure!(
                !has_begun,
                "shard {shard} has lost nothing since a restore of it began, and the cluster no longer has that one's record. \
                 So rows that have been deleted since would come back. {ROW_BY_ROW}. Then `leasehold reopen` the shard, if \
                 `status` says that it awaits rows"
            ),
        }
        ensure!(
            loss.ranges == 0 || !missing.ranges.is_empty(),
            "shard {shard} awaits no rows: it has been reopened, or has given up only verdicts. So rows that have been deleted \
             outside any lost range would come back. {ROW_BY_ROW}"
        );
        let phase =
            ShardPhase::Unfinished { began: missing.since, ranges: missing.ranges.clone(), is_incomplete: false };
        Ok(Some(Plan {
            found,
            next: ShardRestore { name, portions: vec![portion], until: oldest, phase },
            missing,
            loss,
        }))
    }

    /// False if an operator has dropped its name, so that this counts as a first run.
    async fn goes_on_with(self, cluster: &impl Cluster, earlier: &ShardRestore, began: Timestamp) -> Result<bool> {
        let name = &earlier.name;
        match snapshot(cluster, name, began, &[self.portion]).await? {
            Snapshot::Dropped => Ok(false),
            Snapshot::Unreadable => bail!(
                "the cluster has given up the snapshot of this restore's earlier run, so rows that were deleted since would \
                 come back. To accept that, run `leasehold drop-snapshot {name}`, and then the restore again"
            ),
            Snapshot::Readable if earlier.until < self.until => bail!(
                "the shard has rows of an older moment, which would stay in place of this one's. Finish that restore, which is \
                 up to timestamp {}. Or give --overwrite to replace them, and what applications have written since. Those that \
                 this moment lacks stay even so. To keep both, run `leasehold drop-snapshot {name}`",
                earlier.until
            ),
            Snapshot::Readable => Ok(true),
        }
    }
}

/// Before a run takes its snapshot. From then on the end of every basket there can be told from a deletion.
pub async fn announce(cluster: &impl Cluster, portion: Portion) -> Result<()> {
    lost(cluster, portion, None).await.map(drop)
}

/// Once a restore with `--overwrite` has brought back all their rows.
pub async fn forget_unfinished(cluster: &impl Cluster, portions: &[Portion]) -> Result<()> {
    let is_unfinished = |it: &ShardRestore| matches!(it.phase, ShardPhase::Unfinished { .. });
    if record(cluster).await?.shards.iter().any(is_unfinished) {
        let forget = |record: &mut Restores| {
            portions.iter().for_each(|&it| replace(record, &cluster.map(), it, is_unfinished, None));
            Ok(())
        };
        update(cluster, forget).await?;
    }
    Ok(())
}

/// Once an operator has reopened the shard. One that was interrupted stays, since it may yet be repeated.
pub(super) async fn forget_incomplete(cluster: &impl Cluster, portion: Portion) -> Result<()> {
    let is_over = |it: &ShardRestore| matches!(it.phase, ShardPhase::Unfinished { is_incomplete: true, .. });
    if record(cluster).await?.shards.iter().any(is_over) {
        change(cluster, portion, is_over, None).await
    } else {
        Ok(())
    }
}

/// Does nothing if no record that `is_meant` has keys of the portion.
async fn change(
    cluster: &impl Cluster,
    portion: Portion,
    is_meant: impl Fn(&ShardRestore) -> bool,
    next: Option<ShardRestore>,
) -> Result<()> {
    update(cluster, |record| {
        let map = &cluster.map();
        if record.shards.iter().any(|it| is_meant(it) && has_keys_of(it, map, portion)) {
            replace(record, map, portion, &is_meant, next.clone());
        }
        Ok(())
    })
    .await
}

/// Takes the portion's keys out of the records that are meant.
fn replace(
    record: &mut Restores,
    map: &ClusterMap,
    portion: Portion,
    is_meant: impl Fn(&ShardRestore) -> bool,
    next: Option<ShardRestore>,
) {
    for restore in record.shards.iter_mut().filter(|it| is_meant(it)) {
        restore.portions = restore.portions.iter().flat_map(|&whole| without(map, whole, portion)).collect();
    }
    record.shards.retain(|it| !it.portions.is_empty());
    record.shards.extend(next);
}

fn of_shard<'a>(record: &'a Restores, map: &ClusterMap, portion: Portion) -> Option<&'a ShardRestore> {
    record.shards.iter().find(|it| has_keys_of(it, map, portion))
}

fn has_keys_of(restore: &ShardRestore, map: &ClusterMap, portion: Portion) -> bool {
    restore.portions.iter().any(|&it| covers(map, it, portion) || covers(map, portion, it))
}

fn covers(map: &ClusterMap, whole: Portion, part: Portion) -> bool {
    whole.layout <= part.layout && map.ancestor(part.shard, whole.layout) == whole.shard
}

/// The keys of `whole` that are not in `part`. If it covers that, they are the other half of each split between the two.
fn without(map: &ClusterMap, whole: Portion, part: Portion) -> Vec<Portion> {
    if !covers(map, whole, part) {
        return Vec::from_iter((!covers(map, part, whole)).then_some(whole));
    }
    let other_half = |child| {
        let parent = map.parent(child).filter(|&parent| parent == map.ancestor(part.shard, child))?;
        let layout = child + 1;
        Some(Portion { shard: if map.ancestor(part.shard, layout) == child { parent } else { child }, layout })
    };
    (whole.layout..part.layout).filter_map(other_half).collect()
}
