//! What can be restored from the folder of a continuous backup.
//!
//! Invariant: the base and the changes before `end` have been checked, and hold every commit up to `through`.
//!
//! Damage to the changes or the manifest costs only what comes after it, since the changes say how far they are whole.

use super::blocks::Position;
use super::clock::{Reading, Readings};
use super::folder::{BASE, CHANGES, Changes, MANIFEST, Manifest, Record};
use super::format::{Reader, Summary};
use anyhow::{Context, Error, Result, anyhow, ensure};
use leasehold::Timestamp;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

/// Changes from 0.2.0 do not name their base, but begin within this many microseconds of it.
const SOON_AFTER_BASE: u64 = 10_000_000;

pub struct Contents {
    folder: PathBuf,
    pub base: File,
    pub summary: Summary,
    pub readings: Readings,
    pub through: Timestamp,
    /// As far as the follower is known to have come, even beyond the damage.
    pub followed_to: Timestamp,
    pub deletes: u64,
    /// Why the folder does not reach as far as it did.
    pub damage: Option<Error>,
    end: Position,
}

impl Contents {
    /// Checks every byte. `progress` hears how many have been read.
    pub fn read(folder: &Path, mut progress: impl FnMut(u64)) -> Result<Contents> {
        let manifest = Manifest::read(folder).transpose();
        ensure!(
            manifest.is_some() || folder.join(CHANGES).exists(),
            "it has no manifest, so it is not from `backup --follow`"
        );
        let manifest = manifest.unwrap_or_else(|| Err(anyhow!("{MANIFEST}: it is missing")));
        ensure!(!matches!(manifest, Ok(Manifest { base: None, .. })), "its first copy of the rows is not whole yet");

        let base = File::open(folder.join(BASE)).context(BASE)?;
        let summary = Reader::new(BufReader::new(&base)).and_then(|base| base.verify(&mut progress)).context(BASE)?;
        let described = manifest.as_ref().map_or(Some(summary), |manifest| manifest.base);
        ensure!(described == Some(summary), "{BASE}: it is not the file that the manifest describes");

        let base_bytes = base.metadata()?.len();
        let mut contents = Contents {
            folder: folder.to_owned(),
            base,
            summary,
            readings: Readings::default(),
            through: summary.timestamp,
            followed_to: summary.timestamp,
            deletes: 0,
            damage: None,
            end: Position::default(),
        };
        contents.read_changes(manifest, |bytes| progress(base_bytes + bytes));
        Ok(contents)
    }

    fn read_changes(&mut self, manifest: Result<Manifest>, mut progress: impl FnMut(u64)) {
        let promised = manifest.as_ref().ok().map(|manifest| (manifest.end, manifest.cursor.complete_through()));
        let (mut is_whole, mut follows_base, mut readings) = (false, None, Vec::new());
        let Err(stop) = Changes::open(&self.folder).and_then::<std::convert::Infallible, _>(|mut changes| {
            loop {
                self.end = changes.position();
                if let Some((end, through)) = promised.filter(|_| !is_whole) {
                    is_whole = self.end == end;
                    ensure!(
                        is_whole || self.end.offset < end.offset,
                        "{CHANGES}: it is not the file that the manifest describes"
                    );
                    self.through = if is_whole { through } else { self.through };
                }
                progress(self.end.offset);
                for record in changes.next_block()? {
                    follows_base.get_or_insert_with(|| self.is_first_after_base(&record));
                    match record {
                        // Another commit may share its timestamp. Past the manifest's end, a restart may drop it.
                        Record::Commit(at) if !is_whole => self.through = self.through.max(Timestamp(at.0 - 1)),
                        Record::Synced(cursor) => self.through = self.through.max(cursor.complete_through()),
                        Record::Write(_, None) => self.deletes += 1,
                        Record::BareClock(micros, at) => readings.push(Reading { micros, at, steady_after: at }),
                        Record::Clock(reading) => readings.push(reading),
                        _ => {}
                    }
                }
            }
        });
        self.followed_to = self.through.max(promised.map_or(self.through, |(_, through)| through));
        if is_whole || follows_base == Some(true) {
            self.readings = Readings::new(readings);
        } else {
            (self.through, self.end) = (self.summary.timestamp, Position::default());
        }
        self.damage = (!is_whole).then(|| manifest.err().unwrap_or(stop));
    }

    fn is_first_after_base(&self, record: &Record) -> bool {
        let base = self.summary.timestamp;
        let is_soon = |at: Timestamp| at > base && at.tick() - base.tick() < SOON_AFTER_BASE;
        match record {
            Record::Synced(cursor) => cursor.complete_through() == base,
            Record::Commit(at) | Record::Clock(Reading { at, .. }) | Record::BareClock(_, at) => is_soon(*at),
            Record::Write(..) => false,
        }
    }

    /// The records of the commits up to `until`, a block at a time.
    pub fn changes(&self, until: Timestamp) -> Result<impl Iterator<Item = Result<Vec<Record>>> + use<>> {
        let mut changes = (self.end.offset > 0).then(|| Changes::open(&self.folder)).transpose()?;
        let end = self.end;
        let mut next = move || {
            let Some(open) = changes.as_mut().filter(|changes| changes.position() != end) else { return Ok(None) };
            ensure!(open.position().offset < end.offset, "{CHANGES}: it changed while it was being read");
            let mut records = open.next_block()?;
            if let Some(later) = records.iter().position(|record| matches!(record, Record::Commit(at) if *at > until)) {
                records.truncate(later);
                changes = None;
            }
            Ok(Some(records))
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// Fails if it is damaged, and says how much is left.
    pub fn expect_whole(&self) -> Result<()> {
        let Some(damage) = &self.damage else { return Ok(()) };
        let time = self.readings.time_of(self.through).map(|time| format!(" (about {time})")).unwrap_or_default();
        Err(anyhow!("{damage:#}. What came before that can be restored, with --until {}{time}", self.through))
    }
}
