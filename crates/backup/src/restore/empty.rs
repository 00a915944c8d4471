//! A restore into an empty cluster.
//!
//! Invariant: rows are written only by the record's owner, while it says [`Phase::Loading`], into shards that were closed before
//! any application had a row or a lock there. Only `--overwrite` waives the last. A shard that has been open since refuses them.
//!
//! An unsafe recovery can take the record or a shard back. The shards' own flags and the marker row then still show that the
//! restore is unfinished, and it begins again under the same rule.

use super::losses::{is_readable, lost};
use super::{Cluster, Losses, Snapshot, expect_no_loss, heirs, record, reopen_all, snapshot, timestamp, update};
use anyhow::{Context, Result, bail, ensure};
use leasehold_coordinator::Error;
use leasehold_proto::format::New;
use leasehold_proto::restore::{ClusterRestore, Lost, Moment, Phase, Progress, Restores};
use leasehold_proto::*;
use std::mem::discriminant;

pub const HAS_ROWS: &str = "the cluster has rows already: restore into a new one, or give --prefix or --overwrite";
const TAKEN_OVER: &str = "another restore into this cluster has taken over, or its record has been lost";
pub const HAS_CHANGED: &str = "another restore into this cluster has begun or ended meanwhile";

/// The cluster, as a restore finds it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Empty,
    Unfinished(Moment),
    /// It may have rows and applications. They may have begun with the restore of this moment.
    Serving(Option<Moment>),
}

impl Target {
    pub async fn find(cluster: &impl Cluster) -> Result<Target> {
        let record = record(cluster).await?;
        Ok(match earlier(cluster, &record).await? {
            Some(restore) => Target::Unfinished(restore.moment),
            None if !has_rows(cluster, &cluster.map().portions()).await? => Target::Empty,
            None => Target::Serving(record.cluster.map(|it| it.moment)),
        })
    }

    /// Without looking for rows.
    pub async fn find_among_rows(cluster: &impl Cluster) -> Result<Target> {
        let earlier = earlier(cluster, &record(cluster).await?).await?;
        Ok(earlier.map_or(Target::Serving(None), |it| Target::Unfinished(it.moment)))
    }
}

/// For the repeat of a restore that has ended. Once the history has passed its start, any loss may have been a later one.
pub async fn expect_nothing_lost(cluster: &impl Cluster) -> Result<()> {
    let began = record(cluster).await?.cluster.context(HAS_CHANGED)?.began;
    for portion @ Portion { shard, .. } in cluster.map().portions() {
        let Lost { loss, ranges, .. } = lost(cluster, portion, None).await?;
        ensure!(
            ranges.is_empty() && (loss == Loss::NONE || is_readable(cluster, &[portion], began).await?),
            "this restore had ended, but shard {shard} has lost rows, and may lack some of the backup's. To bring back those \
             that are absent, add --shard {shard}. Or restore into a new cluster"
        );
    }
    Ok(())
}

pub fn unfinished(moment: Moment) -> String {
    format!("the cluster has an unfinished restore, up to timestamp {}", moment.until)
}

/// An unsafe recovery may have taken the record back to before the first row. That restore's start is then not known.
async fn earlier(cluster: &impl Cluster, record: &Restores) -> Result<Option<ClusterRestore>> {
    let unknown = |moment, phase| ClusterRestore { moment, began: Timestamp::NONE, owner: Timestamp::NONE, phase };
    let loading = |moment| unknown(moment, Phase::Loading(Progress::default()));
    let Some(restore) = record.unfinished() else { return Ok(cluster.marker().await?.map(loading)) };
    if restore.phase != Phase::Closing {
        return Ok(Some(restore.clone()));
    } else if cluster.marker().await?.is_some() {
        return Ok(Some(loading(restore.moment)));
    }
    // Either the marker was lost, or the closed shards were never checked for rows.
    Ok(Some(match snapshot(cluster, RESTORE_SNAPSHOT, restore.began, &cluster.map().portions()).await? {
        Snapshot::Unreadable => unknown(restore.moment, Phase::Reclosing),
        _ => restore.clone(),
    }))
}

/// What one run is asked to do.
#[derive(Clone, Copy)]
pub struct Fill {
    pub moment: Moment,
    /// A snapshot that the caller keeps readable.
    pub began: Timestamp,
    /// It may begin again in shards that applications have used since.
    pub overwrite: bool,
    pub lacks_rows: bool,
    /// As in [`Replay`].
    pub writes_once: bool,
}

/// The right to write the record, until another run takes it.
#[derive(Clone, Copy)]
pub struct Claim {
    /// Each batch of rows [names it](PackedWrites::closed_by).
    pub owner: Timestamp,
    /// That of the first run whose rows still count.
    pub began: Timestamp,
}

impl Fill {
    /// `load` writes the rows, and may [save](Claim::save) how far it has come.
    pub async fn run(
        self,
        cluster: &impl Cluster,
        load: impl AsyncFnOnce(Claim, Progress) -> Result<()>,
    ) -> Result<()> {
        cluster.see_missing_rows_as_absent();
        let (all, (claim, progress)) = (&cluster.map().portions(), self.begin(cluster).await?);
        if let Some(progress) = progress {
            load(claim, progress).await?;
            reopen_all(cluster, all, claim.began, self.lacks_rows).await?;
            claim.set(cluster, Phase::Loaded).await?;
        }
        open(cluster, all, claim.owner).await?;
        cluster.set_marker(None, async || claim.expect_held(cluster).await).await?;
        // Those may have waited for a shard's recovery.
        expect_no_loss(cluster, all, claim.began).await?;
        claim.set(cluster, Phase::Ended).await
    }

    /// Gives no progress if all is loaded.
    async fn begin(self, cluster: &impl Cluster) -> Result<(Claim, Option<Progress>)> {
        let found = record(cluster).await?;
        let earlier = earlier(cluster, &found).await?;
        let (goes_on, exposed) = self.judge(cluster, earlier.as_ref()).await?;
        let is_first = earlier.as_ref().is_none_or(|it| it.phase == Phase::Closing);
        let refuse = |why: String| Error::Invalid(if is_first { why } else { self.may_be_in_use() });
        let mut obstacle = in_the_way(cluster, &exposed).await?;
        // Otherwise the earlier run's shards are to be opened.
        if let Some(why) = obstacle.take_if(|_| earlier.is_none() || !is_first) {
            bail!(refuse(why));
        }
        let (claim, phase) = self.claim(cluster, &found, earlier.as_ref(), goes_on, &exposed).await?;
        if phase == Phase::Loaded {
            return Ok((claim, None));
        }
        // Whoever has locked a row as absent could still commit. A closed shard grants no more locks, so one that is not found now
        // has ended, and its rows are found next.
        if obstacle.is_none() {
            self.close(cluster, claim.owner).await?;
            obstacle = in_the_way(cluster, &exposed).await?;
        }
        if let Some(why) = obstacle {
            claim.take_back(cluster, &exposed, is_first).await?;
            bail!(refuse(why));
        }
        cluster.set_marker(Some(self.moment), async || claim.expect_held(cluster).await).await?;
        let progress = if let Phase::Loading(progress) = phase { progress } else { Progress::default() };
        claim.save(cluster, &progress).await?;
        Ok((claim, Some(progress)))
    }

    /// Whether the earlier run's rows are all there and untouched, and the shards in which an application may have some.
    async fn judge(self, cluster: &impl Cluster, earlier: Option<&ClusterRestore>) -> Result<(bool, Vec<Portion>)> {
        let all = cluster.map().portions();
        let Some(earlier) = earlier else { return Ok((false, all)) };
        ensure!(earlier.moment == self.moment, "{}", unfinished(earlier.moment));
        if earlier.phase == Phase::Closing {
            return Ok((false, all));
        } else if earlier.phase == Phase::Reclosing {
            return Ok((false, if self.overwrite { Vec::new() } else { all }));
        }
        let (closed, is_loaded) = (Losses::find(cluster, &all).await?.closed, earlier.phase == Phase::Loaded);
        let is_whole = snapshot(cluster, RESTORE_SNAPSHOT, earlier.began, &all).await? == Snapshot::Readable;
        if is_whole && (is_loaded || closed == all) {
            return Ok((true, Vec::new()));
        }
        ensure!(self.overwrite || !is_loaded || closed == all, Error::Invalid(self.may_be_in_use()));
        let is_exposed = |it: &Portion| !(self.overwrite || closed.contains(it));
        Ok((false, all.into_iter().filter(is_exposed).collect()))
    }

    fn may_be_in_use(self) -> String {
        format!(
            "{}, but a shard has been open since, and applications may have written there. To begin again and undo that, add \
             --overwrite. To keep the rows as they are, run `leasehold reopen --shard N --yes` for each shard, and \
             `leasehold delete --prefix '{}'`",
            unfinished(self.moment),
            RESTORE_MARKER.escape_ascii()
        )
    }

    /// Fails if the record has changed since it was `found`, other than by its owner's progress.
    async fn claim(
        self,
        cluster: &impl Cluster,
        found: &Restores,
        earlier: Option<&ClusterRestore>,
        goes_on: bool,
        exposed: &[Portion],
    ) -> Result<(Claim, Phase)> {
        let began = earlier.filter(|_| goes_on).map_or(self.began, |it| it.began);
        let claim = Claim { owner: timestamp(cluster).await?, began };
        let state = |record: &Restores| record.cluster.as_ref().map(|it| (it.owner, discriminant(&it.phase)));
        let take = |record: &mut Restores| {
            if let Some(own) = record.cluster.as_ref().filter(|it| it.owner == claim.owner) {
                return Ok(own.phase.clone());
            }
            ensure!(state(record) == state(found), HAS_CHANGED);
            let phase = match record.unfinished().map(|it| it.phase.clone()) {
                _ if earlier.is_none_or(|it| it.phase == Phase::Closing) => Phase::Closing,
                Some(phase) if goes_on => phase,
                _ if !exposed.is_empty() => Phase::Reclosing,
                // Its last tasks may still be running.
                Some(Phase::Loading(Progress { deadline, .. })) => {
                    Phase::Loading(Progress { deadline, ..Default::default() })
                }
                _ => Phase::Loading(Progress::default()),
            };
            record.cluster =
                Some(ClusterRestore { moment: self.moment, began, owner: claim.owner, phase: phase.clone() });
            Ok(phase)
        };
        let phase = update(cluster, take).await?;
        if !goes_on && phase != Phase::Closing {
            cluster.note("The restore begins again, since a shard may have lost rows.");
        }
        Ok((claim, phase))
    }

    async fn close(self, cluster: &impl Cluster, owner: Timestamp) -> Result<()> {
        tell(cluster, &cluster.map().portions(), Replay { owner, ended_at: None, writes_once: self.writes_once })
            .await?;
        // A shard ignores an earlier command than the last that it has heard.
        let all = cluster.map().portions();
        ensure!(
            Losses::find(cluster, &all).await?.closed == all,
            "a later command has opened a shard since this began"
        );
        Ok(())
    }
}

impl Claim {
    /// Before any task gets a later deadline than the last that was saved.
    pub async fn save(self, cluster: &impl Cluster, progress: &Progress) -> Result<()> {
        self.set(cluster, Phase::Loading(progress.clone())).await
    }

    async fn set(self, cluster: &impl Cluster, phase: Phase) -> Result<()> {
        update(cluster, |record| {
            self.own(record)?.phase = phase.clone();
            if phase == Phase::Ended {
                record.shards.clear();
            }
            Ok(())
        })
        .await
    }

    async fn expect_held(self, cluster: &impl Cluster) -> Result<()> {
        self.own(&mut record(cluster).await?).map(drop)
    }

    fn own(self, record: &mut Restores) -> Result<&mut ClusterRestore> {
        record.cluster.as_mut().filter(|it| it.owner == self.owner).ok_or_else(|| anyhow::anyhow!(TAKEN_OVER))
    }

    /// This run has written no row. Its replay ends when it began, so every snapshot stays readable.
    async fn take_back(self, cluster: &impl Cluster, exposed: &[Portion], is_first: bool) -> Result<()> {
        tell(cluster, exposed, Replay { owner: self.owner, ended_at: Some(self.owner), writes_once: true }).await?;
        if !is_first {
            return Ok(());
        } else if cluster.marker().await?.is_some() {
            cluster.set_marker(None, async || self.expect_held(cluster).await).await?;
        }
        forget(cluster, self.owner).await
    }
}

async fn forget(cluster: &impl Cluster, owner: Timestamp) -> Result<()> {
    update(cluster, |record| Ok(record.cluster.take_if(|it| it.owner == owner && it.phase != Phase::Ended)))
        .await
        .map(drop)
}

/// Unless a later command than `owner` has closed them.
pub(super) async fn open(cluster: &impl Cluster, portions: &[Portion], owner: Timestamp) -> Result<()> {
    tell(cluster, portions, Replay { owner, ended_at: Some(timestamp(cluster).await?), writes_once: true }).await
}

/// Before an operator opens a shard. The marker's own shard may have lost it.
pub(super) async fn mark_if_half_loaded(cluster: &impl Cluster, restore: &ClusterRestore) -> Result<()> {
    let &ClusterRestore { moment, began, owner, phase: Phase::Loading(_) | Phase::Reclosing } = restore else {
        return Ok(());
    };
    cluster.see_missing_rows_as_absent();
    cluster.set_marker(Some(moment), async || Claim { owner, began }.expect_held(cluster).await).await
}

/// After that. Its marker stays, and goes on telling of the missing rows.
pub(super) async fn give_up_if_open(cluster: &impl Cluster, restore: &ClusterRestore) -> Result<()> {
    let is_open = Losses::find(cluster, &cluster.map().portions()).await?.closed.is_empty();
    if is_open { forget(cluster, restore.owner).await } else { Ok(()) }
}

async fn tell(cluster: &impl Cluster, portions: &[Portion], replay: Replay) -> Result<()> {
    let answers = cluster.call_portions(portions, Request::Replay(New(replay))).await?;
    answers.into_iter().find(|it| *it != Response::Done).map_or(Ok(()), |refusal| bail!(Error::from(refusal)))
}

/// Says which lock or row of an application is there.
async fn in_the_way(cluster: &impl Cluster, portions: &[Portion]) -> Result<Option<String>> {
    const LISTED: u32 = 1_000;
    for answer in cluster.call_portions(portions, Request::Locks { prefix: Key::new(), limit: LISTED }).await? {
        let Response::Locks(locks) = answer else { bail!(Error::from(answer)) };
        for lock in &locks {
            let answer = cluster.call(lock.primary, Request::Leases { txns: vec![lock.holder] }).await?;
            let Response::Leases(open) = answer else { bail!(Error::from(answer)) };
            if locks.len() == LISTED as usize || !(open.is_empty() || lock.key.starts_with(RESTORE_MARKER)) {
                let key = lock.key.escape_ascii();
                let see = "and may yet commit: see `leasehold locks`";
                return Ok(Some(format!("an application has locked \"{key}\" in this cluster, {see}")));
            }
        }
    }
    Ok(has_rows(cluster, &heirs(&cluster.map(), portions)).await?.then(|| HAS_ROWS.to_owned()))
}

/// Other than the marker.
async fn has_rows(cluster: &impl Cluster, portions: &[Portion]) -> Result<bool> {
    let mut unread = Some(Key::new());
    while let Some(start) = unread.take() {
        let scan = Scan { at: Timestamp::NONE, start, end: None, limit: 2, order: Order::Ascending };
        for answer in cluster.call_portions(portions, Request::Scan(scan).for_a_restore()).await? {
            match answer {
                Response::Rows { rows, resume, .. } if rows.iter().all(|(key, _)| key.starts_with(RESTORE_MARKER)) => {
                    unread = unread.into_iter().chain(resume).min();
                }
                // Any number of rows may be in a damaged range.
                Response::Rows { .. } | Response::Damaged { .. } => return Ok(true),
                refusal => bail!(Error::from(refusal)),
            }
        }
    }
    Ok(false)
}
