//! What can be restored from a backup.
//!
//! Invariant: a plan lists a whole base and every commit from there to its moment, and nothing that is known to be damaged.
//!
//! A base joins its generation's commits if they begin at or before its timestamp, and one generation's commits join the next's if
//! they end where those begin. Files that were copied at different times and then followed may do neither.
//!
//! Damage to the commits costs only the moments from there to the next base, and damage to the manifest none.

use crate::archive::MISSING;
use crate::clock::{Reading, Readings};
use crate::frame::ENDS_EARLY;
use crate::marks::Mark;
use crate::*;
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use leasehold_proto::Timestamp;
use std::ops::RangeInclusive;

/// 0.4.0 did not store where a generation's commits begin, but ended their first entry within a second of its base's timestamp.
/// Only the first generation gets this allowance, since a later one may have adopted the base of another run.
const FIRST_ENTRY_MICROS: u64 = 2_000_000;

/// The journals of a backup. Its parts are not read until [`Contents::check`].
pub struct Contents {
    pub archive: Archive,
    pub is_continuous: bool,
    pub readings: Readings,
    /// As far as the backup is known to have come, even beyond any damage.
    pub followed_to: Timestamp,
    /// At least one has a base.
    generations: Vec<Listed>,
    /// The first that was found.
    pub damage: Option<Error>,
}

struct Listed {
    generation: Generation,
    base: Option<Base>,
    changes: Vec<ChangePart>,
    start: Option<Start>,
    /// Its own entries leave open whether they begin by its base's timestamp.
    hides_start: bool,
    through: Timestamp,
    /// The next generation's commits follow without a gap.
    goes_on: bool,
}

/// The timestamp after which a generation's commits begin.
#[derive(Clone, Copy)]
enum Start {
    At(Timestamp),
    /// Its first entry ends here, and has no commit.
    NoLaterThan(Timestamp),
}

impl Listed {
    /// Nothing shows that it has the commits from its base up to this timestamp.
    fn in_doubt_until(&self) -> Option<Timestamp> {
        let (Start::NoLaterThan(latest), base) = (self.start?, self.base.as_ref()?.summary.timestamp) else {
            return None;
        };
        let is_allowed = self.generation == Generation::FIRST && latest.tick() <= base.tick() + FIRST_ENTRY_MICROS;
        (latest > base && !is_allowed).then_some(latest)
    }

    fn row_parts(&self) -> impl Iterator<Item = &Part> {
        self.base.iter().flat_map(|base| &base.parts).map(|it| &it.part)
    }

    fn change_parts(&self) -> impl Iterator<Item = &Part> {
        self.changes.iter().map(|it| &it.part)
    }
}

/// What it takes to restore one moment.
pub struct Plan<'a> {
    pub base: &'a Base,
    /// In order. Only their writes above the base's timestamp, and up to `until`, count.
    pub changes: Vec<&'a ChangePart>,
    pub until: Timestamp,
    /// Nothing shows that it has the commits from the base up to this timestamp.
    pub in_doubt_until: Option<Timestamp>,
}

impl Contents {
    pub async fn read(store: Store, secret: Option<&Secret>) -> Result<Contents> {
        let nothing = if let Store::File(_) = store { ENDS_EARLY } else { "it has no manifest, so it is no backup" };
        Contents::of(Archive::find(store, secret).await?.context(nothing)?).await
    }

    pub async fn of(archive: Archive) -> Result<Contents> {
        let mut contents = Contents {
            archive,
            is_continuous: false,
            readings: Readings::default(),
            followed_to: Timestamp::NONE,
            generations: Vec::new(),
            damage: None,
        };
        let manifest = contents.read_manifest().await?;
        let (followed, mut times) = (manifest.as_ref().and_then(|it| it.followed), (Vec::new(), Vec::new()));
        let (mut generation, last) = match &manifest {
            Some(manifest) => {
                let oldest = manifest.bases.first().context("its first copy of the rows is not whole yet")?;
                (oldest.generation, followed.map(|it| it.generation))
            }
            None => {
                let found = Generation::with_bases(&contents.archive.store).await?;
                (found.first().copied().unwrap_or(Generation::FIRST), found.last().copied())
            }
        };
        loop {
            let base = contents.read_base(generation, manifest.as_ref()).await?;
            let mut listed = Listed {
                generation,
                base,
                changes: Vec::new(),
                start: None,
                hides_start: false,
                through: Timestamp::NONE,
                goes_on: false,
            };
            if contents.is_continuous {
                contents.read_changes(&mut listed, followed, &mut times).await?;
                listed.hides_start = listed.in_doubt_until().is_some();
                contents.join(&mut listed).await?;
            }
            let has_next = listed.goes_on || last.is_some_and(|last| generation < last);
            contents.generations.push(listed);
            generation = generation.next();
            if !has_next {
                break;
            }
        }
        contents.expect_a_base()?;
        contents.readings = Readings::new(times.0).except(times.1);
        let promised = followed.map_or(Timestamp::NONE, |it| it.cursor.complete_through());
        contents.followed_to = contents.followed_to.max(contents.through()).max(promised);
        Ok(contents)
    }

    async fn read_manifest(&mut self) -> Result<Option<Manifest>> {
        if let Store::File(_) = self.archive.store {
            return Ok(None);
        }
        let damage = match Manifest::read(&self.archive).await {
            Ok(Some(manifest)) => {
                self.is_continuous = manifest.followed.is_some();
                return Ok(Some(manifest));
            }
            Ok(None) => None,
            Err(error) if !is_damage(&error) => return Err(error),
            Err(error) => Some(error),
        };
        self.is_continuous = self.archive.store.names().await?.iter().any(|name| name.starts_with("changes"));
        if !self.is_continuous {
            return Err(damage.unwrap_or_else(|| anyhow!("it has no manifest: its backup has not finished")));
        }
        self.damage = damage.or_else(|| Some(anyhow!("{MANIFEST}: {MISSING}")));
        Ok(None)
    }

    async fn read_base(&mut self, generation: Generation, manifest: Option<&Manifest>) -> Result<Option<Base>> {
        let kept = manifest.map(|it| it.bases.iter().find(|kept| kept.generation == generation));
        if let Some(None) = kept {
            return Ok(None);
        }
        let name = generation.base();
        let mut entries = Entries::after(&self.archive, &name, Position::default()).await?;
        // A run that lost the race for a bucket's manifest may have begun anew behind it.
        if let Some(kept) = kept.flatten().filter(|_| self.archive.store.is_shared()) {
            entries.stop_at(kept.end);
        }
        let is_described = kept.flatten().is_none_or(|kept| kept.end == entries.end);
        let damage = match Base::of(&name, entries) {
            Ok(base) if is_described => return Ok(Some(base)),
            Ok(_) => anyhow!("{name}: it is not the one that the manifest describes"),
            Err(damage) => damage,
        };
        self.note(generation, damage).await.map(|()| None)
    }

    async fn read_changes(
        &mut self,
        listed: &mut Listed,
        followed: Option<Followed>,
        (readings, undated): &mut (Vec<Reading>, Vec<leasehold_proto::Undated>),
    ) -> Result<()> {
        let name = listed.generation.changes();
        let mark = match followed.filter(|it| it.generation >= listed.generation) {
            Some(it) if it.generation > listed.generation => Mark::default(),
            promised => self.archive.last_mark(&name, promised.map(|it| it.end).unwrap_or_default()).await?,
        };
        self.followed_to = self.followed_to.max(mark.through);
        let Entries::<Synced> { read, rest, end } = Entries::after(&self.archive, &name, Position::default()).await?;
        let is_promised = |end| followed.is_some_and(|it| (it.generation, it.end) == (listed.generation, end));
        let mut is_whole =
            followed.is_none_or(|it| it.generation < listed.generation) || is_promised(Position::default());
        for (synced, end) in read {
            is_whole |=
                is_promised(end) || synced.is_last && followed.is_some_and(|it| it.generation > listed.generation);
            (listed.through, listed.goes_on) = (synced.cursor.complete_through(), synced.is_last);
            let start = synced.parts.first().map_or(Start::NoLaterThan(listed.through), |it| Start::At(it.after));
            listed.start.get_or_insert(start);
            listed.changes.extend(synced.parts);
            readings.extend(synced.readings);
            undated.extend(synced.undated.0);
        }
        if !is_whole || end.offset < mark.entries {
            listed.goes_on = false;
            self.note(listed.generation, rest.unwrap_or_else(|| anyhow!("{name}: {ENDS_EARLY}"))).await?;
        }
        Ok(())
    }

    /// Parts a generation's commits from the earlier ones and from its base, unless they join.
    async fn join(&mut self, listed: &mut Listed) -> Result<()> {
        const CAUSE: &str = "as in a copy that was made while a new base was begun, and then followed";
        let (generation, name) = (listed.generation, listed.generation.changes());
        if let Some(before) = self.generations.last_mut().filter(|it| it.goes_on) {
            before.goes_on = listed.start.is_none_or(|start| match start {
                Start::At(start) => start == before.through,
                Start::NoLaterThan(latest) => latest >= before.through,
            });
            if before.goes_on {
                listed.start = Some(Start::At(before.through));
            } else {
                let gap = anyhow!("{name}: it does not begin where {} ends, {CAUSE}", before.generation.changes());
                self.note(generation, gap).await?;
            }
        }
        if let Some(Start::At(start)) = listed.start
            && let Some(base) = listed.base.take_if(|base| base.summary.timestamp < start)
        {
            let (base, at) = (generation.base(), base.summary.timestamp);
            let gap = anyhow!("{base}: the commits from its timestamp {at} to {start} are not in {name}, {CAUSE}");
            self.note(generation, gap).await?;
        }
        Ok(())
    }

    /// A generation that has been dropped since the manifest was read is not damaged.
    async fn note(&mut self, generation: Generation, damage: Error) -> Result<()> {
        if !is_damage(&damage) {
            return Err(damage);
        }
        let is_dropped = |now: Manifest| now.bases.first().is_some_and(|oldest| generation < oldest.generation);
        if self.damage.is_none()
            && !(self.is_continuous && Manifest::read(&self.archive).await?.is_some_and(is_dropped))
        {
            self.damage = Some(damage);
        }
        Ok(())
    }

    fn expect_a_base(&mut self) -> Result<()> {
        if self.spans().next().is_none() {
            bail!(self.damage.take().unwrap_or_else(|| anyhow!("its base was dropped while it was read: try again")));
        }
        Ok(())
    }

    /// For each base, oldest first: its generation's index, and the timestamps that can be restored from it.
    fn spans(&self) -> impl Iterator<Item = (usize, &Base, RangeInclusive<Timestamp>)> {
        self.generations.iter().enumerate().filter_map(|(index, listed)| {
            let base = listed.base.as_ref()?;
            let last = self.chain(index).iter().map(|it| it.through).fold(base.summary.timestamp, Timestamp::max);
            Some((index, base, base.summary.timestamp..=last))
        })
    }

    /// The generations from this one on, up to the first gap.
    fn chain(&self, index: usize) -> &[Listed] {
        self.generations[index..].split_inclusive(|it| !it.goes_on).next().unwrap_or_default()
    }

    /// The first timestamp that can be restored.
    pub fn first(&self) -> Timestamp {
        self.spans().map(|(.., span)| *span.start()).min().expect("it has a base")
    }

    /// The last timestamp that can be restored.
    pub fn through(&self) -> Timestamp {
        self.spans().map(|(.., span)| *span.end()).max().expect("it has a base")
    }

    pub fn has_commits_after(&self, at: Timestamp) -> bool {
        self.generations.iter().flat_map(|it| &it.changes).any(|it| it.last > at)
    }

    /// From the newest base that reaches `until`.
    pub fn plan(&self, until: Timestamp) -> Result<Plan<'_>> {
        self.plans(until).last().with_context(|| {
            let mut spans = Vec::from_iter(self.spans().map(|(.., span)| span.into_inner()));
            spans.dedup_by_key(|&mut (_, last)| last);
            let spans = Vec::from_iter(spans.iter().map(|(first, last)| format!("from {first} to {last}")));
            format!("it covers the timestamps {}, and not {until}", spans.join(" and "))
        })
    }

    /// One from each base that reaches `until`, oldest first.
    pub fn plans(&self, until: Timestamp) -> impl Iterator<Item = Plan<'_>> {
        self.spans().filter(move |(.., span)| span.contains(&until)).map(move |(index, base, span)| {
            let is_needed = |it: &&ChangePart| it.last > *span.start() && it.after.max(*span.start()) < until;
            let doubt = self.generations[index].in_doubt_until().filter(|_| until > *span.start());
            Plan {
                base,
                in_doubt_until: doubt.map(|latest| latest.min(until)),
                changes: self.chain(index).iter().flat_map(|it| &it.changes).filter(is_needed).collect(),
                until,
            }
        })
    }

    /// The newest generation with a base, if that is in doubt, or will be once the one before has been deleted.
    pub fn doubted(&self) -> Option<Generation> {
        self.generations.iter().rfind(|it| it.base.is_some()).filter(|it| it.hides_start).map(|it| it.generation)
    }

    /// `None` if it is not whole.
    pub fn base(&self, generation: Generation) -> Option<&Base> {
        self.generations.iter().find(|it| it.generation == generation)?.base.as_ref()
    }

    /// Every part.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.generations.iter().flat_map(|it| it.row_parts().chain(it.change_parts()))
    }

    /// Reads every part in this process, so many `at_once`. `progress` hears how many stored bytes that has been.
    pub async fn check(&mut self, at_once: usize, mut progress: impl FnMut(u64)) -> Result<()> {
        let (archive, mut done) = (&self.archive.clone(), 0);
        let read = |part: Part| async move { (archive.read(&part).await.err(), part) };
        let mut outcomes = stream::iter(Vec::from_iter(self.parts().cloned())).map(read).buffered(at_once);
        while let Some((damage, part)) = outcomes.next().await {
            if let Some(damage) = damage {
                self.give_up(&part, damage).await?;
            }
            done += part.length;
            progress(done);
        }
        Ok(())
    }

    /// Fails unless a bucket lists every part. It reads none.
    pub async fn take_stock(&self) -> Result<()> {
        for listed in &self.generations {
            self.archive.take_stock(&listed.generation.base(), listed.row_parts().collect()).await?;
            self.archive.take_stock(&listed.generation.changes(), listed.change_parts().collect()).await?;
        }
        Ok(())
    }

    /// Plans without a part that cannot be read. Fails if nothing is left then, or if it was the storage that failed.
    pub async fn give_up(&mut self, part: &Part, damage: Error) -> Result<()> {
        let has_it = |it: &&mut Listed| it.row_parts().chain(it.change_parts()).any(|listed| listed == part);
        let Some(listed) = self.generations.iter_mut().find(has_it) else { return Ok(()) };
        match listed.changes.iter().position(|it| it.part == *part) {
            Some(index) => {
                (listed.through, listed.goes_on) = (listed.changes[index].after, false);
                listed.changes.truncate(index);
            }
            None => listed.base = None,
        }
        let generation = listed.generation;
        self.note(generation, damage).await?;
        self.expect_a_base()
    }

    /// Fails if it is damaged, and says how much is left.
    pub fn expect_whole(&self) -> Result<()> {
        let Some(damage) = &self.damage else { return Ok(()) };
        ensure!(self.is_continuous, "{damage:#}");
        let through = self.through();
        let time = self.readings.time_of(through).map(|time| format!(" (about {time})")).unwrap_or_default();
        bail!("{damage:#}. It can still be restored, with --until {through}{time}")
    }
}
