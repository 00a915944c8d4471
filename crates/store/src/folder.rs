//! Claims a data folder.
//!
//! Invariant: one process at a time uses a folder, and only one that is empty or in this format.

use crate::file;
use leasehold_core::rows::StoreError;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The format is in a file's name, where no damage to contents can change it.
const FORMAT_PREFIX: &str = "leasehold-format-";
pub const FORMAT: &str = "5";
/// What they hold is converted as it is read.
const OLD_FORMATS: [&str; 4] = ["1", "2", "3", "4"];

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("{0} is not empty and is not a Leasehold data folder")]
    Foreign(PathBuf),
    #[error("the data folder {0} has format {1:?}, and this version reads only formats 1 to {FORMAT}")]
    Format(PathBuf, String),
    #[error("cannot use {0} as a data folder: {1}")]
    Unusable(PathBuf, io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub struct Folder {
    pub path: PathBuf,
    lock: File,
    /// The file that names an old format, if the folder has one.
    old_format: Option<PathBuf>,
}

/// Closing would not do while a child process, between its fork and its exec, has a copy of the descriptor.
impl Drop for Folder {
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// Whether an earlier release was the last to use the folder.
pub fn is_old(path: &Path) -> bool {
    OLD_FORMATS.iter().any(|format| path.join(format!("{FORMAT_PREFIX}{format}")).exists())
}

impl Folder {
    pub fn claim(path: &Path) -> Result<Folder, OpenError> {
        let unusable = |error| OpenError::Unusable(path.into(), error);
        fs::create_dir_all(path)
            .map_err(
                |error| if error.kind() == ErrorKind::AlreadyExists { ErrorKind::NotADirectory.into() } else { error },
            )
            .map_err(unusable)?;
        let path = path.canonicalize().map_err(unusable)?;
        let lock = File::open(&path).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(path.clone()),
            TryLockError::Error(error) => unusable(error),
        })?;

        let entries = file::list(&path)?;
        let names: Vec<_> =
            entries.iter().filter_map(|entry| entry.file_name()).map(|name| name.to_string_lossy()).collect();
        let named = |format| path.join(format!("{FORMAT_PREFIX}{format}"));
        let old_format = match names.iter().find_map(|name| name.strip_prefix(FORMAT_PREFIX)) {
            Some(FORMAT) => None,
            Some(old) if OLD_FORMATS.contains(&old) => Some(named(old)),
            Some(other) => return Err(OpenError::Format(path, other.into())),
            None if names.iter().any(|name| name != "lost+found") => return Err(OpenError::Foreign(path)),
            None => {
                File::create(named(FORMAT)).and_then(|_| lock.sync_all()).map_err(unusable)?;
                file::sync_parent(&path)?;
                None
            }
        };
        Ok(Folder { path, lock, old_format })
    }

    /// The empty file whose name gives the format.
    pub fn format_file(&self) -> PathBuf {
        self.path.join(format!("{FORMAT_PREFIX}{FORMAT}"))
    }

    /// Makes older releases refuse the folder. It must come before anything is written in the current format.
    pub fn upgrade(&self) -> Result<(), OpenError> {
        let Some(old) = &self.old_format else { return Ok(()) };
        let renamed = fs::rename(old, self.format_file());
        renamed.and_then(|()| self.lock.sync_all()).map_err(|error| OpenError::Unusable(self.path.clone(), error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_a_folder_locked() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::claim(root.path()).unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        assert!(matches!(Folder::claim(root.path()), Err(OpenError::InUse(_))));
        drop(folder);
        Folder::claim(root.path()).unwrap();
    }
}
