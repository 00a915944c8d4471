//! Compare-and-swap for a file in a shared folder, with no lock that a paused writer could keep.
//!
//! Invariant: a draft replaces the file only if no other has done so since [`Draft::begin`] returned.
//!
//! Each writer makes its draft, removes all the others, and only then reads the file. So of two writers, the later either
//! reads what the earlier has written, or has removed the draft that the earlier would rename.

use crate::store::unless_missing;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub struct Draft {
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    pub fn begin(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<Draft> {
        // `object_store` lists no name that ends in `#` and digits, and its own have no leading zero.
        let prefix = format!("{name}#0");
        let draft =
            Draft { path: folder.join(format!("{prefix}{}", rand::random::<u64>())), target: folder.join(name) };
        let mut file = File::create_new(&draft.path)?;
        for entry in folder.read_dir()? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) && entry.path() != draft.path {
                unless_missing(fs::remove_file(entry.path()))?;
            }
        }
        match file.write_all(bytes).and_then(|()| file.sync_all()) {
            // That is how NFS says that another writer has removed it.
            Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => {
                unless_missing(fs::remove_file(&draft.path)).map(|_| draft)
            }
            written => written.map(|()| draft),
        }
    }

    /// Says whether it has replaced the file.
    pub fn commit(self) -> io::Result<bool> {
        let renamed = unless_missing(fs::rename(&self.path, &self.target))?;
        File::open(self.target.parent().expect("it is in a folder"))?.sync_all()?;
        Ok(renamed.is_some())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // Or else the next writer removes it.
        _ = fs::remove_file(&self.path);
    }
}
