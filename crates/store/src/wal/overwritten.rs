//! Notices that a copy of the WAL has been put back over its files.
//!
//! Invariant: each record says when it was written, so the segment of the last one has changed since only if something else changed it.
//!
//! No program can set a file's change time. A power cut can only leave an earlier one. `chown` and `chmod` advance it too, and look
//! exactly like `cp -a`.

use crate::error::{At, Result};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// The writer may be held up between reading the clock and writing. No machine is stopped, restored and booted in less.
const MARGIN: Duration = Duration::from_millis(250);

/// Milliseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Written(u64);

impl Written {
    /// For a record that must not hide that the one before it was found overwritten.
    pub const LONG_AGO: Written = Written(0);

    pub fn now() -> Written {
        Written(UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64))
    }

    pub fn is_before_change_of(self, segment: &Path) -> Result<bool> {
        let about = segment.metadata().reading(segment)?;
        let changed = Duration::new(about.ctime().max(0) as u64, about.ctime_nsec() as u32);
        Ok(changed > Duration::from_millis(self.0) + MARGIN)
    }
}
