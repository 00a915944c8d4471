//! Claims a data folder.
//!
//! Invariant: one process at a time uses a folder, and only one that is empty or in a format that it knows. Nothing
//! in the folder has a later format than the folder itself.

use crate::error::At;
use crate::file;
use leasehold_machine::disk::FolderId;
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::{Format, NEWEST, OLDEST};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

/// The format is in a file's name, where no damage to contents can change it.
const FORMAT_PREFIX: &str = "leasehold-format-";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("{0} is not empty and is not a Leasehold data folder")]
    Foreign(PathBuf),
    #[error("the data folder {0} has format {1:?}, and this version reads only formats 1 to {NEWEST}")]
    Format(PathBuf, String),
    #[error("cannot use {0} as a data folder: {1}")]
    Unusable(PathBuf, io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub struct Folder {
    pub path: PathBuf,
    /// That of its format file, which is only ever renamed.
    pub id: FolderId,
    lock: File,
    pub format: Arc<FormatFile>,
}

/// Closing would not do while a child process, between its fork and its exec, has a copy of the descriptor.
impl Drop for Folder {
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// The empty file whose name gives the folder's format.
pub struct FormatFile {
    folder: PathBuf,
    named: Mutex<Format>,
    wanted: AtomicU8,
    /// Stays open through its renamings.
    pub file: File,
}

fn format_path(folder: &Path, format: Format) -> PathBuf {
    folder.join(format!("{FORMAT_PREFIX}{format}"))
}

/// Whether opening the folder raises its format, so that the release which used it last cannot go on.
pub fn is_old(path: &Path) -> bool {
    (1..OLDEST).any(|format| format_path(path, format).exists())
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
        // A copy from before an upgrade adds its own file.
        let formats = names.iter().filter_map(|name| name.strip_prefix(FORMAT_PREFIX));
        let format = match formats.max_by_key(|name| (name.len(), *name)) {
            Some(name) if let Some(format) = (1..=NEWEST).find(|format| format.to_string() == name) => format,
            Some(other) => return Err(OpenError::Format(path, other.into())),
            None if names.iter().any(|name| name != "lost+found") => return Err(OpenError::Foreign(path)),
            None => {
                File::create(format_path(&path, OLDEST)).and_then(|_| lock.sync_all()).map_err(unusable)?;
                file::sync_parent(&path)?;
                OLDEST
            }
        };
        if let Err(error) = make_private(&lock) {
            tracing::warn!(%error, ?path, "other users can read the data folder: give this node's user a folder of its own");
        }
        let file = File::open(format_path(&path, format)).map_err(unusable)?;
        let about = file.metadata().map_err(unusable)?;
        let born = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let id = FolderId { inode: about.ino(), born: born.map(|it| it.as_nanos() as u64) };
        let format = FormatFile { folder: path.clone(), named: format.into(), wanted: format.max(OLDEST).into(), file };
        Ok(Folder { path, id, lock, format: format.into() })
    }
}

/// Only the top folder. A change to anything in it would make it pass for a copy.
fn make_private(folder: &File) -> io::Result<()> {
    let mode = folder.metadata()?.mode();
    if mode & 0o077 == 0 { Ok(()) } else { folder.set_permissions(fs::Permissions::from_mode(mode & !0o077)) }
}

impl FormatFile {
    pub fn get(&self) -> Format {
        self.wanted.load(SeqCst)
    }

    pub fn path(&self) -> PathBuf {
        format_path(&self.folder, *self.named.lock().unwrap())
    }

    /// The format files that are not the folder's own.
    pub fn strays(&self) -> Vec<PathBuf> {
        (1..*self.named.lock().unwrap()).map(|it| format_path(&self.folder, it)).filter(|it| it.exists()).collect()
    }

    /// Does not wait for the disk. The next writer renames the file.
    pub fn raise(&self, format: Format) {
        self.wanted.fetch_max(format, SeqCst);
    }

    /// For a folder that has been in no cluster. A later build may have claimed it, and a cluster would take that format from it.
    pub fn reset(&self) -> Result<Format, StoreError> {
        self.wanted.store(OLDEST, SeqCst);
        self.settle()
    }

    /// Returns the newest format that may be written, once builds that do not know it are sure to refuse the folder.
    pub fn settle(&self) -> Result<Format, StoreError> {
        let (mut named, wanted) = (self.named.lock().unwrap(), self.get());
        if *named != wanted {
            let path = format_path(&self.folder, wanted);
            fs::rename(format_path(&self.folder, *named), &path).writing(&path)?;
            file::sync_parent(&path)?;
            *named = wanted;
        }
        Ok(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_the_same_after_it_is_renamed_and_raised_and_a_copy_is_not() {
        let root = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["first", "renamed", "copy"].map(|name| root.path().join(name));
        let folder = Folder::claim(&first).unwrap();
        folder.format.raise(NEWEST);
        folder.format.settle().unwrap();
        let id = folder.id;
        drop(folder);
        fs::rename(&first, &renamed).unwrap();
        assert_eq!(Folder::claim(&renamed).unwrap().id, id);
        assert!(std::process::Command::new("cp").arg("-a").args([&renamed, &copy]).status().unwrap().success());
        assert!(Folder::claim(&copy).unwrap().id.differs_from(id));
    }

    #[test]
    fn a_birth_time_tells_a_reused_inode_and_a_missing_one_tells_nothing() {
        let id = |inode, born| FolderId { inode, born };
        assert!(id(1, Some(5)).differs_from(id(1, Some(6))) && id(1, None).differs_from(id(2, None)));
        assert!(!id(1, Some(5)).differs_from(id(1, None)) && !id(1, None).differs_from(id(1, None)));
    }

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
