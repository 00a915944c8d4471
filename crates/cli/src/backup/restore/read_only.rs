//! All that a dry run can do with a cluster, and that a restore does before it has decided to write.
//!
//! Invariant: nothing here changes the cluster, or hands out the client.

use super::live::Live;
use super::parallel;
use crate::bulk::{self, Scanner};
use anyhow::Result;
use leasehold::{Client, Range};
use leasehold_backup::restore::empty::Target;
use leasehold_backup::{Archive, Part};

#[derive(Clone, Copy)]
pub struct ReadOnly<'a>(&'a Client);

impl<'a> ReadOnly<'a> {
    pub fn new(db: &'a Client) -> Self {
        ReadOnly(db)
    }

    pub async fn target(self, may_be_empty: bool) -> Result<Target> {
        let cluster = &Live::new(self.0);
        if may_be_empty { Target::find(cluster).await } else { Target::find_among_rows(cluster).await }
    }

    /// For scans beside applications.
    pub fn rate(self, asked_mib: Option<u64>) -> Option<u64> {
        bulk::rate(self.0, asked_mib, false)
    }

    pub fn scan(self, range: Range, bytes_per_sec: Option<u64>) -> Scanner<'a> {
        Scanner::new(self.0, range, bytes_per_sec)
    }

    /// As [`parallel::check`].
    pub async fn check(
        self,
        archive: &Archive,
        parts: &[Part],
        progress: impl FnMut(u64),
    ) -> Result<Option<(Part, String)>> {
        parallel::check(self.0, archive, parts, progress).await
    }
}
