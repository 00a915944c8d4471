//! Tells damage from every other way in which a disk lets a node down.
//!
//! Invariant: a file is damaged only if the system has answered, and the answer is not what was written: bytes that fail
//! their checksum, or fewer bytes or files than there were. An error says nothing about the file, so it is fatal. The
//! exception is a disk that cannot read a table or a value. That makes a hole, which destroys nothing if the error passes.

use leasehold_machine::rows::StoreError;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

pub(crate) fn damaged(path: &Path, why: impl Display) -> StoreError {
    StoreError::Damaged(format!("{} is damaged: {why}", path.display()))
}

/// `None` for damage.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

const UNREADABLE: &str = "the disk cannot read";

pub(crate) fn is_unreadable(error: &StoreError) -> bool {
    matches!(error, StoreError::Damaged(why) if why.starts_with(UNREADABLE))
}

/// For work that can make no hole, where damage costs the whole store.
pub(crate) fn fatal_if_unreadable(error: StoreError) -> StoreError {
    match error {
        StoreError::Damaged(why) if why.starts_with(UNREADABLE) => StoreError::Fatal(why),
        error => error,
    }
}

/// For bytes that pass their checksum and cannot be decoded.
pub(crate) fn unknown(path: &Path, why: impl Display) -> StoreError {
    StoreError::Fatal(format!("{} holds data that this release does not understand: {why}", path.display()))
}

/// For a file of a store that may have been lost, and that is not needed here.
pub(crate) fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Names the file in an error, and decides what kind it is.
pub(crate) trait At<T> {
    fn reading(self, path: &Path) -> Result<T>;
    /// For a table or a value file.
    fn reading_rows(self, path: &Path) -> Result<T>;
    fn writing(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn reading(self, path: &Path) -> Result<T> {
        self.map_err(|error| match error.kind() {
            ErrorKind::NotFound => damaged(path, "it is missing"),
            ErrorKind::UnexpectedEof => damaged(path, "it is too short"),
            _ => StoreError::Fatal(format!("cannot read {}: {error}", path.display())),
        })
    }

    fn reading_rows(self, path: &Path) -> Result<T> {
        match self {
            // File systems give the second for a failed checksum of their own.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG)) => {
                Err(StoreError::Damaged(format!("{UNREADABLE} {}: {error}", path.display())))
            }
            result => result.reading(path),
        }
    }

    fn writing(self, path: &Path) -> Result<T> {
        self.map_err(|error| StoreError::Fatal(format!("cannot write {}: {error}", path.display())))
    }
}

impl<T> At<T> for lsm_tree::Result<T> {
    fn reading(self, path: &Path) -> Result<T> {
        self.reading_rows(path)
    }

    fn reading_rows(self, path: &Path) -> Result<T> {
        use lsm_tree::Error::*;
        self.or_else(|error| match error {
            Io(error) => Err(error).reading_rows(path),
            // The library parses a block's header before it checks it.
            ChecksumMismatch { .. } | InvalidHeader(_) | InvalidTag(_) => {
                Err(damaged(path, "a block fails its checksum"))
            }
            // So it does with the table of contents. A table is opened only once its footer has shown it to be ours.
            Unrecoverable => Err(damaged(path, "its table of contents cannot be read")),
            other => Err(unknown(path, other)),
        })
    }

    fn writing(self, path: &Path) -> Result<T> {
        self.map_err(|error| match error {
            lsm_tree::Error::Io(error) => error,
            other => io::Error::other(other),
        })
        .writing(path)
    }
}
