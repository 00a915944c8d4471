//! Lists the segments that have been stored, takes new bases, and drops old generations.
//!
//! Invariant: a generation is deleted only after a manifest without it is durable, and the next base has been read back.
//!
//! Deleting also waits for one more entry in the journal. If that is stored, no other writer has taken over with the older manifest.
//!
//! Only that journal decides between two writers. If a base's did too, each could lose one race, and both would end.

use super::super::base::Writer;
use super::super::patience::Outage;
use super::super::report;
use super::place::Opened;
use super::{Schedule, Settings, checks};
use crate::output;
use anyhow::{Context, Result};
use futures_util::future::{Fuse, FusedFuture, FutureExt};
use leasehold::{Client, Consumer, Cursor, Timestamp};
use leasehold_backup::clock::Reading;
use leasehold_backup::*;
use leasehold_proto::format::Since;
use std::pin::pin;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;

const DAY: Duration = Duration::from_secs(86_400);

/// A segment on its way to the store.
pub struct Cut {
    pub parts: JoinSet<Result<Vec<ChangePart>>>,
    pub readings: Vec<Reading>,
    pub undated: Vec<leasehold_proto::Undated>,
    pub cursor: Cursor,
    /// Of the next generation, which begins after it.
    pub next: Option<Journal>,
    pub _room: OwnedSemaphorePermit,
}

pub struct Keeper {
    writer: Writer,
    journal: Journal,
    bases: Vec<Kept>,
    followed: Followed,
    consumer: Consumer,
    schedule: Schedule,
    rolls: UnboundedSender<Journal>,
    /// The last generation that has been asked for.
    newest: Generation,
    base: JoinSet<Result<Kept>>,
    /// Ends well only once: when a backup that was found has first been checked.
    check: JoinSet<Result<checks::Doubted>>,
    deleting: JoinSet<()>,
}

impl Keeper {
    pub fn new(
        db: &Client,
        Opened { archive, journal, bases, followed, check }: Opened,
        consumer: Consumer,
        place: u64,
        &Settings { bytes_per_sec, schedule, .. }: &Settings,
        rolls: UnboundedSender<Journal>,
    ) -> Keeper {
        let (db, generation, (base, deleting)) = (db.clone(), followed.generation, Default::default());
        let writer = Writer {
            db,
            archive,
            generation,
            not_before: Timestamp::NONE,
            goes_on_within: None,
            place,
            skipped: Vec::new(),
            bytes_per_sec,
            outage: Outage::Wait,
        };
        Keeper {
            writer,
            journal,
            bases,
            followed,
            consumer,
            schedule,
            rolls,
            newest: generation,
            base,
            check,
            deleting,
        }
    }

    /// Deletes what is no longer needed before anything is added, since the target may be full. The entries and the manifest
    /// that must come first take the room of its reserve.
    pub async fn make_room(&mut self) -> Result<()> {
        let Writer { db, archive, .. } = self.writer.clone();
        let (through, now) = (self.followed.cursor.complete_through(), jiff::Timestamp::now().as_microsecond());
        let unneeded = self.schedule.unneeded(&self.bases, through, now);
        let names = Outage::Wait.repeat(|| archive.store.names()).await?;
        if let Some(oldest) = self.bases.get(unneeded).map(|it| it.generation)
            && names.iter().any(|name| Generation::of(name).is_some_and(|it| it < oldest))
        {
            if let Some(checked) = self.check.join_next().await {
                self.check.spawn(std::future::ready(Ok(checked??)));
            }
            if unneeded > 0 {
                checks::prove(db, archive.clone(), oldest).await?;
            }
            Outage::Wait.repeat(|| archive.store.release_reserve()).await?;
            self.append_nothing().await?;
            self.bases.drain(..unneeded);
            let manifest = Manifest { bases: self.bases.clone(), followed: Some(self.followed) };
            Outage::Wait.repeat(|| manifest.advance(&archive)).await?;
            self.append_nothing().await?;
            delete_before(archive.store.clone(), oldest).await;
        }
        if let Err(error) = archive.store.keep_reserve().await {
            output::note(format_args!("Cannot set room aside for a full disk: {}", output::message(&error)));
        }
        Ok(())
    }

    /// Until the last cut has been listed.
    pub async fn run(mut self, mut cuts: UnboundedReceiver<Cut>, json: bool) -> Result<()> {
        if self.bases.last().is_none_or(|base| base.generation < self.followed.generation) {
            self.begin_base();
        }
        let (mut batch, mut is_whole, mut has_said, mut has_dropped) = (Vec::new(), false, false, false);
        let (mut finished, mut has_rival, mut doubted) = (None::<Kept>, false, None);
        let (mut proof, mut proven, mut has_advanced) = (pin!(Fuse::terminated()), None, false);
        loop {
            tokio::select! {
                count = cuts.recv_many(&mut batch, super::SEGMENTS_AT_ONCE / 2) => if count == 0 {
                    return Ok(());
                },
                Some(base) = self.base.join_next() => match base? {
                    Err(error) if error.is::<Rival>() => has_rival = true,
                    base => finished = Some(base?),
                },
                Some(checked) = self.check.join_next() => (doubted, is_whole) = (checked??, true),
                generation = &mut proof => proven = Some(generation?),
            }
            if batch.is_empty() {
                continue;
            }
            self.list(std::mem::take(&mut batch)).await?;
            if std::mem::take(&mut has_rival) {
                self.begin_base();
            }
            if std::mem::take(&mut has_dropped) {
                let store = self.writer.archive.store.clone();
                self.deleting = JoinSet::from_iter([delete_before(store, self.bases[0].generation)]);
            }

            // A base that is ahead of the commits would leave a gap in what the backup covers.
            let through = self.followed.cursor.complete_through();
            if let Some(base) = finished.take_if(|base| self.bases.is_empty() || base.summary.timestamp <= through) {
                self.bases.push(base);
                is_whole |= self.check.is_empty();
            }
            let now = jiff::Timestamp::now().as_microsecond();
            let unneeded = if is_whole { self.schedule.unneeded(&self.bases, through, now) } else { 0 };
            let sound = self.bases.iter().take(unneeded + 1).position(|it| Some(it.generation) == proven);
            if sound.unwrap_or(0) < unneeded && proof.is_terminated() {
                let Writer { db, archive, .. } = self.writer.clone();
                proof.set(checks::prove(db, archive, self.bases[unneeded].generation).fuse());
            }
            let dropped = self.bases.drain(..sound.unwrap_or(0)).count();
            let manifest = Manifest { bases: self.bases.clone(), followed: Some(self.followed) };
            // The first shuts out that of an earlier writer, which may still be on its way.
            match std::mem::replace(&mut has_advanced, true) {
                false => Outage::Wait.repeat(|| manifest.advance(&self.writer.archive)).await?,
                true => Outage::Wait.repeat(|| manifest.refresh(&self.writer.archive)).await?,
            }
            self.consumer.acknowledge_later(self.followed.cursor)?;

            let Some(&last) = self.bases.last().filter(|_| is_whole) else { continue };
            // An earlier run may not have finished deleting.
            has_dropped = !has_said || dropped > 0;
            if has_dropped {
                // A check that is under way would miss what is deleted.
                self.check = JoinSet::from_iter([checks::repeat(self.writer.archive.clone())]);
            }
            if !std::mem::replace(&mut has_said, true) {
                output::line(report("Following the commits after a copy of", last.summary, json))?;
            }
            let is_due = self.schedule.is_base_due(&last, through, now) || doubted == Some(last.generation);
            if last.generation == self.newest && is_due {
                self.newest = self.newest.next();
                _ = self.rolls.send(Journal::open(&self.writer.archive, &self.newest.changes(), Position::default())?);
            }
        }
    }

    fn begin_base(&mut self) {
        let writer @ Writer { generation, .. } = Writer { generation: self.followed.generation, ..self.writer.clone() };
        self.base
            .spawn(async move { Ok(writer.write().await.context(generation.base())?.sweep(&writer.archive).await) });
    }

    async fn list(&mut self, mut cuts: Vec<Cut>) -> Result<()> {
        for cuts in cuts.split_inclusive_mut(|cut| cut.next.is_some()) {
            let (mut parts, mut readings, mut undated) = (Vec::new(), Vec::new(), Since(Vec::new()));
            for cut in cuts.iter_mut() {
                parts.extend(cut.parts.join_next().await.expect("it has one task")??);
                readings.append(&mut cut.readings);
                undated.0.append(&mut cut.undated);
            }
            let Cut { cursor, next, .. } = cuts.last_mut().expect("none is empty");
            let cursor = *cursor;
            // It shows where the commits begin, also once the generation before has been deleted.
            if self.followed.end == Position::default() {
                self.append_nothing().await?;
            }
            self.append(Synced { parts, readings, cursor, is_last: next.is_some(), undated }).await?;
            if let Some(next) = next.take() {
                (self.journal, self.followed) = (next, self.followed.next());
                self.writer.not_before = cursor.complete_through();
                self.begin_base();
            }
        }
        Ok(())
    }

    async fn append_nothing(&mut self) -> Result<()> {
        let (parts, readings, undated) = Default::default();
        self.append(Synced { parts, readings, cursor: self.followed.cursor, is_last: false, undated }).await
    }

    async fn append(&mut self, synced: Synced) -> Result<()> {
        let (end, entry) = (self.followed.end, self.journal.entry(self.followed.end, &synced)?);
        self.followed.end = Outage::Wait.repeat(|| self.journal.append(end, entry.clone())).await?;
        self.followed.cursor = synced.cursor;
        if !synced.parts.is_empty() {
            Outage::Wait.repeat(|| self.journal.archive.mark(self.followed)).await?;
        }
        Ok(())
    }
}

/// A failure is no reason to stop storing commits.
async fn delete_before(store: Store, oldest: Generation) {
    let delete = || async {
        for name in store.names().await? {
            if Generation::of(&name).is_some_and(|it| it < oldest) {
                store.remove(&name).await.context(name)?;
            }
        }
        Ok(())
    };
    if let Err(error) = Outage::Wait.repeat(delete).await {
        output::note(format_args!("Cannot delete what is no longer needed: {}", output::message(&error)));
    }
}

/// By the cluster's clock, up to the last commit.
fn span(base: &Kept, through: Timestamp) -> Duration {
    Duration::from_micros(through.tick().saturating_sub(base.summary.timestamp.tick()))
}

/// By this machine's clock, unless that was or is so wrong that the base seems to be from the future.
fn age(base: &Kept, through: Timestamp, now: i64) -> Duration {
    u64::try_from(now - base.micros).map_or(span(base, through), Duration::from_micros)
}

impl Schedule {
    fn is_base_due(&self, last: &Kept, through: Timestamp, now: i64) -> bool {
        let every = self.base_every.or(self.retain.map(|retain| retain.min(DAY)));
        every.is_some_and(|every| age(last, through, now) >= every)
    }

    /// How many of the first bases a later one makes up for. That must be old enough by this machine's clock, and lie far
    /// enough before the last commit by the cluster's, since either can jump.
    fn unneeded(&self, bases: &[Kept], through: Timestamp, now: i64) -> usize {
        let is_old = |base: &Kept| self.retain.is_some_and(|it| age(base, through, now).min(span(base, through)) > it);
        bases.iter().rposition(is_old).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_goes_only_once_the_next_covers_the_retained_time_by_both_clocks() {
        let at = |secs: u64| Timestamp::from_tick(secs * 1_000_000);
        let bases = [0, 100, 200].map(|secs| Kept {
            generation: Generation::FIRST,
            summary: Summary { timestamp: at(secs), ..Summary::default() },
            end: Position::default(),
            micros: secs as i64 * 1_000_000,
        });
        let unneeded = |retain: Option<u64>, through, now: i64| {
            let schedule = Schedule { keep: None, retain: retain.map(Duration::from_secs), base_every: None };
            schedule.unneeded(&bases, at(through), now * 1_000_000)
        };
        assert_eq!(
            [(249, 249), (251, 251), (351, 351)].map(|(through, now)| unneeded(Some(150), through, now)),
            [0, 1, 2]
        );
        assert_eq!(
            [unneeded(Some(150), 249, 9_999), unneeded(Some(150), 9_999, 249), unneeded(None, 9_999, 9_999)],
            [0; 3]
        );
    }
}
