//! The file that says which tables and which checkpoint make up a store.

use super::run::Run;
use super::table::{Caches, Summary, Table};
use crate::error::Result;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The runs of each [`super::part::Part`].
pub type Runs = [Vec<Run>; 3];

#[derive(Serialize, Deserialize)]
pub struct Manifest<Line = Summary> {
    pub next_number: u64,
    pub checkpoint: Option<u64>,
    parts: [Vec<(Vec<u8>, Vec<Line>)>; 3],
}

pub fn path(folder: &Path) -> PathBuf {
    folder.join("manifest-2")
}

impl Manifest {
    pub fn new(next_number: u64, checkpoint: Option<u64>, runs: &Runs) -> Manifest {
        let list = |run: &Run| (run.from.clone(), run.tables.iter().map(|table| table.summary.clone()).collect());
        let parts = runs.each_ref().map(|runs| runs.iter().filter(|run| !run.tables.is_empty()).map(list).collect());
        Manifest { next_number, checkpoint, parts }
    }
}

impl<Line: Into<Summary>> Manifest<Line> {
    pub fn open_tables(self, folder: &Path, caches: &Caches) -> Result<Runs> {
        let mut runs = Runs::default();
        for (runs, listed) in runs.iter_mut().zip(self.parts) {
            for (from, lines) in listed {
                let tables = lines.into_iter().map(|line| Table::open(folder, line.into(), caches).map(Arc::new));
                runs.push(Run { from, tables: tables.collect::<Result<_>>()? });
            }
        }
        Ok(runs)
    }
}
