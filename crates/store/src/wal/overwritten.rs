//! Notices that a copy of the WAL has been put back over its files.
//!
//! Invariant: each record says when it was written, so the segment of the last one has changed since only if something else changed it.
//!
//! No program can set a file's change time. A power cut can only leave an earlier one. `chown` and `chmod` advance it too, and look
//! exactly like `cp -a`.
//!
//! A clock that is behind gives the copy an earlier change time too. A copy that keeps modification times then has one well after its
//! change time, which no write leaves. Any other copy [writes every file](Traces), also those that the node never does.

use super::record::Salt;
use super::segment;
use crate::error::{At, Result};
use crate::file::sync_parent;
use crate::folder::FormatFile;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use xxhash_rust::xxh3::xxh3_64;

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

    /// For a start, which writes the last record again. It follows that record, until the next takes its place.
    pub fn trailer(self, salt: Salt) -> [u8; 16] {
        let sum = xxh3_64(&[self.0.to_le_bytes(), salt].concat());
        (u128::from(sum) << 64 | u128::from(self.0)).to_le_bytes()
    }

    /// From the bytes after the last record.
    pub fn of_trailer(rest: &[u8], salt: Salt) -> Option<Written> {
        let written = Written(u64::from_le_bytes(*rest.first_chunk()?));
        rest.starts_with(&written.trailer(salt)).then_some(written)
    }

    /// Whether something else has changed the WAL since this write to that segment.
    pub fn is_overwritten(self, folder: &Path, number: u64) -> Result<bool> {
        let written = Duration::from_millis(self.0);
        let Times { modified, changed, .. } = times(&segment::path(folder, number))?;
        let mut is_overwritten = !(modified.saturating_sub(MARGIN)..=written + MARGIN).contains(&changed);
        // `rsync` skips a segment that was finished in the second of the copy, and undoes only the later ones. The node changes those
        // and the folder at any time, but never gives them an earlier modification time.
        let later = segment::list(folder)?.into_iter().filter(|&it| it > number).map(|it| segment::path(folder, it));
        for path in later.chain([folder.into()]) {
            let Times { modified, changed, .. } = times(&path)?;
            is_overwritten |= !(modified.saturating_sub(MARGIN)..=written.max(modified) + MARGIN).contains(&changed);
        }
        Ok(is_overwritten)
    }
}

/// An empty file beside the segments, for a copy of those alone.
const WITNESS: &str = "witness";

/// What a copy has done to the files that the node never writes. It only renames them, and gives them earlier modification times.
pub struct Traces {
    witness: PathBuf,
    rewritten: Vec<PathBuf>,
    added: Vec<PathBuf>,
}

impl Traces {
    pub fn find(folder: &Path, format: &FormatFile) -> Result<Traces> {
        let (witness, mut rewritten) = (folder.join(WITNESS), Vec::new());
        for path in [format.path(), witness.clone()].into_iter().filter(|it| it.exists()) {
            let Times { born, modified, changed } = times(&path)?;
            rewritten.extend((modified == changed && born.is_some_and(|born| born != changed)).then_some(path));
        }
        Ok(Traces { witness, rewritten, added: format.strays() })
    }

    pub fn are_any(&self) -> bool {
        !self.rewritten.is_empty() || !self.added.is_empty()
    }

    /// Once the log has the finding. The format file's time is also the last purge's, which the copy may lack.
    pub fn clear(self) -> Result<()> {
        // A node must start on a full disk, and the next start tries again.
        if let Err(error) = File::options().append(true).create(true).open(&self.witness) {
            tracing::warn!(%error, path = ?self.witness, "cannot create the file by which a copy of the log is known");
        }
        for path in &self.rewritten {
            File::open(path).and_then(|it| it.set_modified(UNIX_EPOCH).and_then(|()| it.sync_all())).writing(path)?;
        }
        self.added.iter().try_for_each(|path| std::fs::remove_file(path).writing(path).and_then(|()| sync_parent(path)))
    }
}

/// Since 1970.
struct Times {
    born: Option<Duration>,
    modified: Duration,
    changed: Duration,
}

fn times(path: &Path) -> Result<Times> {
    let about = path.metadata().reading(path)?;
    let time = |seconds: i64, nanos: i64| Duration::new(seconds.max(0) as u64, nanos as u32);
    let born = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(Times {
        born,
        modified: time(about.mtime(), about.mtime_nsec()),
        changed: time(about.ctime(), about.ctime_nsec()),
    })
}
