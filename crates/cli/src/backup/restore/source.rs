//! A backup of any release, and the moment of it that is to be restored.

use super::read_only::ReadOnly;
use super::task::{Chunk, Form};
use super::until::Until;
use crate::backup::folder::Record;
use crate::backup::patience::Outage;
use crate::backup::{Progress, contents, format::Reader};
use crate::file::FileArg;
use crate::output;
use crate::snapshots::When;
use anyhow::{Context, Error, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::{self, LocalBoxStream};
use leasehold::Key;
use leasehold_backup::clock::Readings;
use leasehold_backup::{Archive, Contents, Location, Part, Plan, Secret, Store, Summary};
use leasehold_proto::restore::Moment;
use leasehold_proto::{ClusterName, PackedRow, Timestamp, has_tag, prefix_end, slot};
use std::fs::File;
use std::io::{BufReader, Seek};

/// Parts that the command reads at once.
const READ_AHEAD: usize = 16;

pub struct Source {
    kept: Kept,
    asked: Option<Until>,
    pub until: Timestamp,
    /// Of the base that an unfinished restore began with. Any other takes the newest.
    base: Option<Timestamp>,
}

enum Kept {
    Parts(Contents),
    /// Those of 0.3.0 and earlier are checked as they are opened.
    ReleasedFile(File, Summary),
    ReleasedFolder(contents::Contents),
}

impl Source {
    pub async fn open(location: &Location, secret: Option<&Secret>, when: Option<When>) -> Result<Source> {
        let store = match location {
            Location::Url(url) => Store::bucket(url)?,
            Location::Path(path) if path.is_dir() => Store::Folder(path.clone()),
            Location::Path(path) => Store::file(rereadable(&FileArg::Path(path.clone()))?),
            Location::Standard => Store::file(rereadable(&FileArg::Standard)?),
        };
        let is_released = store.is_released();
        ensure!(!is_released || secret.is_none(), "it is not encrypted, so leave out --key-file");
        let kept = match &store {
            Store::File(file) if is_released => {
                Kept::ReleasedFile(file.try_clone()?, Reader::new(BufReader::new(&**file))?.verify(checked())?)
            }
            Store::Folder(path) if is_released => Kept::ReleasedFolder(contents::Contents::read(path, checked())?),
            _ => Kept::Parts(Outage::Fail.repeat(|| Contents::read(store.clone(), secret)).await?),
        };
        let asked = when.map(|when| match when {
            When::OfCluster(at) => Until::Timestamp(at.timestamp()),
            When::Other(until) => until,
        });
        let mut source = Source { kept, asked, until: Timestamp::NONE, base: None };
        ensure!(
            source.asked.is_none() || source.is_continuous(),
            "--until and --before need the folder of `backup --follow`, and it is none"
        );
        source.choose()?;
        if let Some(When::OfCluster(at)) = when {
            let own = source.plan().map(|(_, plan)| ClusterName { id: plan.base.cluster, recovery: 0 }.to_string());
            ensure!(own == Some(at.cluster()), "{at} is not a timestamp of this backup's cluster");
        }
        Ok(source)
    }

    /// Finds the moment among those that are not known to be damaged.
    fn choose(&mut self) -> Result<()> {
        let (last, whole) = match &self.kept {
            Kept::Parts(contents) => (contents.through(), contents.expect_whole()),
            Kept::ReleasedFile(_, summary) => (summary.timestamp, Ok(())),
            Kept::ReleasedFolder(contents) => (contents.through, contents.expect_whole()),
        };
        let covered = |(until, readings): (Until, &Readings)| {
            let at = until.timestamp(readings, last)?;
            if let Kept::Parts(contents) = &self.kept {
                return contents.plan(at).map(|_| at);
            }
            let first = self.summary().timestamp;
            ensure!((first..=last).contains(&at), "it covers the timestamps from {first} to {last}, and not {at}");
            Ok(at)
        };
        self.until = match (self.asked.zip(self.readings()).map(covered), whole) {
            (None, whole) => whole.map(|()| last)?,
            (Some(Err(refusal)), Err(damage)) => return Err(damage.context(refusal)),
            (Some(until), _) => until?,
        };
        Ok(())
    }

    /// Takes the moment and the base of an earlier run, unless that was of something else, or of less than is asked for now.
    pub fn go_on_with(&mut self, moment: Moment) -> Result<()> {
        let has_it = match &self.kept {
            Kept::Parts(contents) => contents.plans(moment.until).any(|plan| {
                plan.base.summary.timestamp == moment.base && identity(&contents.archive, &plan) == moment.backup
            }),
            _ => self.moment().backup == moment.backup && moment.until <= self.until,
        };
        ensure!(has_it, "this is another backup, or no longer has the parts that it began with");
        ensure!(self.asked.is_none() || self.until == moment.until, "this one is up to timestamp {}", self.until);
        let has_gone_on = match &self.kept {
            Kept::Parts(contents) => contents.has_commits_after(moment.until),
            _ => self.until > moment.until,
        };
        ensure!(
            self.asked.is_some() || !has_gone_on,
            "the backup has later commits, up to timestamp {}. To do without them, add --until {}",
            self.until,
            moment.until
        );
        (self.asked, self.until, self.base) = (Some(Until::Timestamp(moment.until)), moment.until, Some(moment.base));
        Ok(())
    }

    /// Tells it from any other that a restore might be repeated with.
    pub fn moment(&self) -> Moment {
        let Summary { timestamp: base, bytes, .. } = self.summary();
        let released = u128::from(base.0) << 64 | u128::from(bytes);
        Moment {
            backup: self.plan().map_or(released, |(archive, plan)| identity(archive, &plan)),
            base,
            until: self.until,
        }
    }

    /// Lets `work` see every version that the backup has, up to the moment.
    pub async fn with_oldest_base<T>(&mut self, work: impl AsyncFnOnce(&Source) -> T) -> T {
        let chosen = self.base;
        if let Kept::Parts(contents) = &self.kept {
            self.base = contents.plans(self.until).next().map(|it| it.base.summary.timestamp);
        }
        let outcome = work(self).await;
        self.base = chosen;
        outcome
    }

    pub async fn check_all(&mut self) -> Result<()> {
        if let Kept::Parts(contents) = &mut self.kept {
            contents.check(READ_AHEAD, checked()).await?;
        }
        self.choose()
    }

    /// Reads the parts that the moment takes. If a base is damaged, an older one may serve.
    pub async fn check_needed(&mut self, cluster: ReadOnly<'_>, prefix: Option<&Key>) -> Result<()> {
        let prefix = prefix.cloned().unwrap_or_default();
        loop {
            let parts = self.parts(&prefix, &prefix);
            let Kept::Parts(contents) = &mut self.kept else { return Ok(()) };
            let parts = Vec::from_iter(parts.into_iter().map(|(part, _)| part));
            let Some((part, damage)) = cluster.check(&contents.archive, &parts, checked()).await? else {
                return Ok(());
            };
            ensure!(self.base.is_none(), damage);
            contents.give_up(&part, Error::msg(damage)).await?;
            self.choose()?;
        }
    }

    /// `None` for a released form.
    pub fn plan(&self) -> Option<(&Archive, Plan<'_>)> {
        let Kept::Parts(contents) = &self.kept else { return None };
        let plans = contents.plans(self.until).filter(|it| self.base.is_none_or(|at| at == it.base.summary.timestamp));
        Some((&contents.archive, plans.last().expect("the moment was chosen from its own")))
    }

    /// Those that can have a key under `prefix`, from `start` on. The base's come by their first keys.
    fn parts(&self, prefix: &Key, start: &Key) -> Vec<(Part, Option<Key>)> {
        let Some((_, Plan { base, changes, .. })) = self.plan() else { return Vec::new() };
        let (end, slot) = (prefix_end(prefix), has_tag(prefix).then(|| slot(prefix)));
        let rows = base
            .parts
            .iter()
            .filter(|it| it.keys.end() >= start && end.as_ref().is_none_or(|end| it.keys.start() < end));
        let mut parts = Vec::from_iter(rows.map(|it| (it.part.clone(), Some(it.keys.start().clone()))));
        parts.sort_by(|one, other| one.1.cmp(&other.1));
        let changes = changes.into_iter().filter(|it| slot.is_none_or(|slot| it.slots.contains(&slot)));
        parts.extend(changes.map(|it| (it.part.clone(), None)));
        parts
    }

    /// The base and then the commits, for one process to read. It may leave out keys that are not under `prefix`, keys before
    /// `start`, and keys from one that `is_past` on.
    pub fn read<'a>(
        &'a self,
        prefix: &Key,
        start: &Key,
        is_past: impl Fn(&Key) -> bool + 'a,
    ) -> Result<LocalBoxStream<'a, Result<Chunk>>> {
        let mut base = match &self.kept {
            Kept::Parts(_) => {
                let parts = self.parts(prefix, start).into_iter();
                let parts = parts.filter(move |(_, first)| !first.as_ref().is_some_and(&is_past));
                return Ok(self.read_parts(parts.map(|(part, first)| (part, first.is_some()))));
            }
            Kept::ReleasedFile(base, _) | Kept::ReleasedFolder(contents::Contents { base, .. }) => base,
        };
        base.rewind()?;
        let (mut reader, mut left) = (Reader::new(BufReader::new(base))?, self.summary().rows);
        let mut next = move || {
            let rows = reader.next_rows()?;
            left = left.wrapping_sub(rows.as_ref().map_or(0, Vec::len) as u64);
            ensure!(rows.is_some() || left == 0, "the file changed while it was being read");
            Ok(rows.map(|rows| Chunk::packed(rows.into_iter().map(|(key, it)| PackedRow::new(key, Some(it))), true)))
        };
        Ok(between_others(std::iter::from_fn(move || next().transpose())).chain(self.read_changes()?).boxed_local())
    }

    pub fn read_all(&self) -> Result<LocalBoxStream<'_, Result<Chunk>>> {
        self.read(&Key::new(), &Key::new(), |_| false)
    }

    /// Like [`Source::read_all`], but it may leave out any other keys.
    pub fn read_keys(&self, keys: &[&[u8]]) -> Result<LocalBoxStream<'_, Result<Chunk>>> {
        let Some((_, Plan { base, changes, .. })) = self.plan() else { return self.read_all() };
        let rows = base.parts.iter().filter(|it| keys.iter().any(|key| it.keys.start() <= key && it.keys.end() >= key));
        let changes = changes.iter().filter(|it| keys.iter().any(|key| it.slots.contains(&slot(key))));
        let parts = rows.map(|it| (it.part.clone(), true)).chain(changes.map(|it| (it.part.clone(), false)));
        Ok(self.read_parts(Vec::from_iter(parts).into_iter()))
    }

    pub fn read_changes(&self) -> Result<LocalBoxStream<'_, Result<Chunk>>> {
        let Kept::ReleasedFolder(contents) = &self.kept else {
            let parts = self.plan().into_iter().flat_map(|(_, plan)| plan.changes);
            return Ok(self.read_parts(parts.map(|it| (it.part.clone(), false))));
        };
        let pack = |records: Vec<Record>| {
            let writes = records.iter().filter_map(|record| match record {
                Record::Write(key, value) => Some(PackedRow::new(key, value.as_deref())),
                _ => None,
            });
            Chunk::packed(writes, false)
        };
        Ok(between_others(contents.changes(self.until)?.map(move |records| records.map(pack))))
    }

    /// Each with whether it is the base's.
    fn read_parts<'a>(&'a self, parts: impl Iterator<Item = (Part, bool)> + 'a) -> LocalBoxStream<'a, Result<Chunk>> {
        let Some((archive, plan)) = self.plan() else { return stream::empty().boxed_local() };
        let writes = Form::writes_of(&plan);
        let read = move |(part, is_base): (Part, bool)| {
            let (archive, form) = (archive.clone(), if is_base { Form::Rows } else { writes });
            // A task of its own goes on while the reader waits for the cluster, so its request does not time out.
            let read = tokio::spawn(async move { Outage::Fail.repeat(|| archive.read(&part)).await });
            async move { Ok(Chunk::of_part(form, read.await??)) }
        };
        stream::iter(parts).map(read).buffered(READ_AHEAD).boxed_local()
    }

    /// At least as many as the commits up to the moment have.
    pub fn deletes(&self) -> u64 {
        match &self.kept {
            Kept::ReleasedFolder(contents) => contents.deletes,
            _ => self.plan().into_iter().flat_map(|(_, plan)| plan.changes).map(|it| it.deletes).sum(),
        }
    }

    /// Of the base.
    pub fn summary(&self) -> Summary {
        match &self.kept {
            Kept::Parts(_) => self.plan().expect("it has parts").1.base.summary,
            Kept::ReleasedFile(_, summary) | Kept::ReleasedFolder(contents::Contents { summary, .. }) => *summary,
        }
    }

    fn readings(&self) -> Option<&Readings> {
        match &self.kept {
            Kept::Parts(contents) => contents.is_continuous.then_some(&contents.readings),
            Kept::ReleasedFile(..) => None,
            Kept::ReleasedFolder(contents) => Some(&contents.readings),
        }
    }

    pub fn is_continuous(&self) -> bool {
        self.readings().is_some()
    }

    /// The moment, if it is an end that may move on.
    pub fn open_end(&self) -> Option<Timestamp> {
        (self.is_continuous() && self.asked.is_none()).then_some(self.until)
    }

    pub fn time(&self) -> Option<String> {
        Some(self.readings()?.time_of(self.until)?.to_string())
    }

    pub fn followed_to(&self) -> Timestamp {
        match &self.kept {
            Kept::Parts(contents) => contents.followed_to,
            Kept::ReleasedFile(_, summary) => summary.timestamp,
            Kept::ReleasedFolder(contents) => contents.followed_to,
        }
    }

    /// What is wrong with the moments that were not asked for.
    pub fn damage(&self) -> Option<String> {
        let (through, damage) = match &self.kept {
            Kept::Parts(contents) => (contents.through(), contents.damage.as_ref()?),
            Kept::ReleasedFile(..) => return None,
            Kept::ReleasedFolder(contents) => (contents.through, contents.damage.as_ref()?),
        };
        let after = if through < self.followed_to() { format!(" after timestamp {through}") } else { String::new() };
        Some(format!("The backup is damaged{after}: {}", output::message(damage)))
    }
}

/// A restore's record counts parts, and a copy of a backup that was followed by itself has the same id with other parts.
fn identity(archive: &Archive, Plan { base, changes, .. }: &Plan) -> u128 {
    let parts = base.parts.iter().map(|it| &it.part).chain(changes.iter().map(|it| &it.part));
    parts.fold(archive.id(), |identity, part| identity ^ part.id)
}

/// Lets an interrupt through, although reading never waits.
fn between_others<'a>(chunks: impl Iterator<Item = Result<Chunk>> + 'a) -> LocalBoxStream<'a, Result<Chunk>> {
    let give = async |chunk| {
        tokio::task::yield_now().await;
        chunk
    };
    stream::iter(chunks).then(give).boxed_local()
}

fn checked() -> impl FnMut(u64) {
    let mut progress = Progress::start();
    move |bytes| progress.note(|| format!("{} MB checked", bytes / 1_000_000))
}

/// A backup is read twice, which a pipe cannot be.
fn rereadable(path: &FileArg) -> Result<File> {
    let mut file = path.open()?;
    if matches!(file.stream_position(), Ok(0)) {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    std::io::copy(&mut file, &mut copy).with_context(|| format!("cannot copy {path} to the folder in TMPDIR"))?;
    copy.rewind()?;
    Ok(copy)
}
