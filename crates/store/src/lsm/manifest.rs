//! The file that says which tables and which checkpoint make up a store. Its value files are those that the tables list.

use super::hash_index::UNINDEXED;
use super::run::Run;
use super::table::{Summary, Table};
use crate::error::Result;
use leasehold_core::node::disk::LogEnd;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The runs of each [`super::part::Part`].
pub type Runs = [Vec<Run>; 3];

#[derive(Serialize, Deserialize)]
pub struct Manifest<Listed = ListedRun, Logged = Option<LogEnd>> {
    pub last_number: u64,
    pub checkpoint: Option<u64>,
    pub parts: [Vec<Listed>; 3],
    /// No row is of a later entry.
    pub logged: Logged,
}

#[derive(Serialize, Deserialize)]
pub struct ListedRun {
    pub from: Vec<u8>,
    pub newest: Vec<Summary>,
    pub older: Vec<Summary>,
}

pub fn path(folder: &Path) -> PathBuf {
    folder.join("manifest-4")
}

impl Manifest {
    pub fn new(last_number: u64, checkpoint: Option<u64>, runs: &Runs) -> Manifest {
        let lines = |tables: &[Arc<Table>]| tables.iter().map(|table| table.summary.clone()).collect();
        let list =
            |run: &Run| ListedRun { from: run.from.clone(), newest: lines(&run.newest), older: lines(&run.older) };
        let parts = runs.each_ref().map(|runs| runs.iter().filter(|run| run.bytes() > 0).map(list).collect());
        Manifest { last_number, checkpoint, parts, logged: None }
    }
}

impl<Listed: Into<ListedRun>, Logged> Manifest<Listed, Logged> {
    pub fn runs(self, mut table: impl FnMut(Summary) -> Result<Table>) -> Result<Runs> {
        let mut tables =
            |lines: Vec<Summary>| -> Result<_> { lines.into_iter().map(|line| table(line).map(Arc::new)).collect() };
        let mut runs = Runs::default();
        for (runs, listed) in runs.iter_mut().zip(self.parts) {
            for ListedRun { from, newest, older } in listed.into_iter().map(Into::into) {
                runs.push(Run { from, newest: tables(newest)?, older: tables(older)?, stamp: UNINDEXED });
            }
        }
        Ok(runs)
    }
}
