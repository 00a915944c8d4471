//! The two ways in which a disk lets a node down.

use leasehold_core::rows::StoreError;
use std::io::{self, ErrorKind};
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// A file is not what was written. What it held can be fetched from the peers.
    #[error("{0}")]
    Damaged(String),
    /// The system refused an operation. Rebuilding would not help, so the node stops.
    #[error("{0}")]
    Failed(String),
}

pub(crate) type Result<T> = std::result::Result<T, Fault>;

pub(crate) fn damaged(path: &Path, why: impl std::fmt::Display) -> Fault {
    Fault::Damaged(format!("{} is damaged: {why}", path.display()))
}

/// Names the file in an error, and decides what kind of fault it is.
pub(crate) trait At<T> {
    fn reading(self, path: &Path) -> Result<T>;
    fn writing(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn reading(self, path: &Path) -> Result<T> {
        self.map_err(|error| match (error.kind(), error.raw_os_error()) {
            (ErrorKind::NotFound, _) => damaged(path, "it is missing"),
            (ErrorKind::UnexpectedEof, _) => damaged(path, "it is too short"),
            (_, None | Some(libc::EIO)) => damaged(path, error),
            _ => Fault::Failed(format!("cannot read {}: {error}", path.display())),
        })
    }

    fn writing(self, path: &Path) -> Result<T> {
        self.map_err(|error| Fault::Failed(format!("cannot write {}: {error}", path.display())))
    }
}

impl<T> At<T> for lsm_tree::Result<T> {
    fn reading(self, path: &Path) -> Result<T> {
        self.or_else(|error| into_io(error).reading(path))
    }

    fn writing(self, path: &Path) -> Result<T> {
        self.or_else(|error| into_io(error).writing(path))
    }
}

fn into_io<T>(error: lsm_tree::Error) -> io::Result<T> {
    Err(match error {
        lsm_tree::Error::Io(error) => error,
        lsm_tree::Error::ChecksumMismatch { .. } => io::Error::other("a block fails its checksum"),
        other => io::Error::other(other),
    })
}

impl From<Fault> for StoreError {
    fn from(fault: Fault) -> StoreError {
        StoreError(fault.to_string())
    }
}
