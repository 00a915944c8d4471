//! The file that says which tables, holes and checkpoint make up a store. Its value files are those that the tables list.

use super::hash_index::UNINDEXED;
use super::quarantine::{Holes, Quarantine};
use super::ranges::{Range, Ranges};
use super::run::Run;
use super::scrubber::Passes;
use super::table::{Summary, Table};
use super::version::Version;
use super::writer::Site;
use crate::error::Result;
use crate::file;
use leasehold_machine::position::LogEnd;
use leasehold_proto::{Format, Slots};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The runs of each [`super::part::Part`].
pub type Runs = [Vec<Run>; 3];

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// It moves every other field.
    #[cfg(feature = "next-format")]
    heading: leasehold_proto::format::Since<{ leasehold_proto::format::NEXT }, String>,
    pub last_number: u64,
    pub checkpoint: Option<u64>,
    /// By number, each with its [`Table::marks`].
    tables: BTreeMap<u64, (Summary, [bool; 2])>,
    runs: [Vec<ListedRun>; 3],
    holes: [Vec<ListedHole>; 3],
    /// No row is of a later entry.
    logged: Option<LogEnd>,
    passes: Passes,
    slots: Option<Slots>,
}

#[derive(Serialize, Deserialize)]
struct ListedRun {
    from: Vec<u8>,
    cuts: Ranges,
    newest: Vec<u64>,
    older: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct ListedHole {
    range: Range,
    remains: Vec<ListedRun>,
    is_bottomless: bool,
}

/// Its contents name their format, so the name stays that of the first.
pub fn path(folder: &Path) -> PathBuf {
    folder.join("manifest-6")
}

fn list(runs: &[Run]) -> Vec<ListedRun> {
    let list = |run: &Run| {
        let [newest, older] =
            [&run.newest, &run.older].map(|tables| tables.iter().map(|table| table.summary.number).collect());
        ListedRun { from: run.from.clone(), cuts: run.cuts.clone(), newest, older }
    };
    runs.iter().filter(|run| run.bytes() > 0).map(list).collect()
}

impl Manifest {
    pub fn new(last_number: u64, checkpoint: Option<u64>, version: &Version) -> Manifest {
        let line = |table: &Arc<Table>| (table.summary.number, (table.summary.clone(), table.marks()));
        let hole = |hole: &Arc<Quarantine>| ListedHole {
            range: hole.range.clone(),
            remains: list(&hole.remains),
            is_bottomless: hole.is_bottomless,
        };
        Manifest {
            #[cfg(feature = "next-format")]
            heading: Default::default(),
            last_number,
            checkpoint,
            tables: version.tables().map(line).collect(),
            runs: version.runs.each_ref().map(|runs| list(runs)),
            holes: version.holes.each_ref().map(|holes| holes.0.iter().map(hole).collect()),
            logged: version.logged,
            passes: version.passes,
            slots: version.slots.as_deref().cloned(),
        }
    }

    pub fn write(self, site: &Site, folder: &Path) -> Result<()> {
        // The checkpoint that it names may be of a format that the WAL has yet to hold.
        let format = site.format.settle()?;
        file::write_with_format(&path(folder), &self.laid_out_for(format))
    }

    fn laid_out_for(self, format: Format) -> Manifest {
        match format {
            #[cfg(feature = "next-format")]
            leasehold_proto::format::NEXT.. => {
                Manifest { heading: leasehold_proto::format::Since("next-format".into()), ..self }
            }
            _ => self,
        }
    }

    /// Of the files in the site's folder.
    pub fn into_version(self, site: &Site) -> Result<Version> {
        let table = |(number, (summary, marks))| {
            let table = Table::new(site, summary);
            table.set_marks(marks);
            (number, Arc::new(table))
        };
        let tables = BTreeMap::from_iter(self.tables.into_iter().map(table));
        let run = |ListedRun { from, cuts, newest, older }| {
            let [newest, older] = [newest, older].map(|numbers| numbers.iter().map(|it| tables[it].clone()).collect());
            Run { from, cuts, newest, older, stamp: UNINDEXED }
        };
        let runs = |listed: Vec<ListedRun>| listed.into_iter().map(run).collect();
        let hole = |ListedHole { range, remains, is_bottomless }| {
            Arc::new(Quarantine {
                range,
                remains: runs(remains),
                is_bottomless,
                serial: site.caches.new_id(),
                uncovered: None,
            })
        };
        let mut version = Version::new(site.caches.clone());
        version.runs = self.runs.map(runs);
        version.holes = self.holes.map(|holes| Holes(holes.into_iter().map(hole).collect()));
        (version.logged, version.passes, version.slots) = (self.logged, self.passes, self.slots.map(Arc::new));
        version.find_values(site)?;
        Ok(version)
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("manifest", |samples| samples.add::<Manifest>().add::<super::values::Pointer>());
}
