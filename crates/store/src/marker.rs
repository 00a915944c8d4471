//! The synced-position marker: a WAL's last synced position, kept outside its data folder, until the machine boots.
//!
//! Invariant: a marker that can be read is the last one set for that node during this boot. So a
//! folder whose log has reached it has lost nothing that the node acknowledged.
//!
//! A marker is named for the node and not for the folder, so swapping or restoring the folder leaves
//! it alone. Losing a marker is always safe: the node then asks its peers.

use crate::error::{At, Result};
use leasehold_core::node::disk::Position;
use leasehold_core::rows::StoreError;
use leasehold_proto::NodeId;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A lineage, a sequence number and a checksum. The data folder's path follows.
const MARKER_BYTES: usize = 24;

/// How long a marker outlives its data folder, which may only have been moved for a moment.
const GRACE: Duration = Duration::from_secs(600);

pub struct Markers {
    folder: PathBuf,
    data_folder: PathBuf,
    /// Seeds the checksums, so that none holds after a boot, whatever `folder` is stored on.
    boot: u64,
    held: Option<((u64, NodeId), File)>,
}

impl Markers {
    pub fn open(parent: &Path, data_folder: &Path) -> Result<Markers> {
        let user = crate::os::user();
        let folder = parent.join(format!("leasehold-{user}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&folder).writing(&folder)?;
        let found = fs::symlink_metadata(&folder).writing(&folder)?;
        if !found.is_dir() || found.uid() != user || found.mode() & 0o022 != 0 {
            return Err(StoreError::Fatal(format!(
                "{} must be a folder that only this user can write",
                folder.display()
            )));
        }
        // A system that does not name its boots gets markers that last as long as the process.
        let boot = fs::read("/proc/sys/kernel/random/boot_id").map_or_else(|_| rand::random(), |id| xxh3_64(&id));
        for path in crate::file::list(&folder)? {
            // Another starting node may get there first.
            let _ = remove_if_abandoned(&path);
        }
        Ok(Markers { folder, data_folder: data_folder.into(), boot, held: None })
    }

    pub fn get(&mut self, cluster: u64, node: NodeId) -> Result<Option<Position>> {
        let mut bytes = [0; MARKER_BYTES];
        let read = self.hold(cluster, node)?.read_exact_at(&mut bytes, 0);
        let word = |at: usize| u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap());
        let position = Position { lineage: word(0), sequence: word(8) };
        Ok((read.is_ok() && bytes == self.encode(position)).then_some(position))
    }

    pub fn set(&mut self, cluster: u64, node: NodeId, position: Position) -> Result<()> {
        let bytes = self.encode(position);
        self.hold(cluster, node)?.write_all_at(&bytes, 0).writing(&self.folder)
    }

    /// Panics if the marker stays, because going on would be unsafe.
    pub fn forget(&mut self, cluster: u64, node: NodeId) {
        let path = self.path(cluster, node);
        let removed = fs::remove_file(&path);
        assert!(!path.exists(), "can neither update nor remove {}: {removed:?}", path.display());
    }

    fn path(&self, cluster: u64, node: NodeId) -> PathBuf {
        self.folder.join(format!("{cluster:016x}-{node}"))
    }

    fn encode(&self, position: Position) -> [u8; MARKER_BYTES] {
        let mut bytes = [0; MARKER_BYTES];
        bytes[..8].copy_from_slice(&position.lineage.to_le_bytes());
        bytes[8..16].copy_from_slice(&position.sequence.to_le_bytes());
        let sum = xxh3_64_with_seed(&bytes[..16], self.boot);
        bytes[16..].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    fn hold(&mut self, cluster: u64, node: NodeId) -> Result<&File> {
        if self.held.as_ref().is_none_or(|(owner, _)| *owner != (cluster, node)) {
            let path = self.path(cluster, node);
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(&path).writing(&path)?;
            if file.try_lock().is_err() {
                return Err(StoreError::Fatal(format!("another process is running node {node} of this cluster")));
            }
            let name = self.data_folder.as_os_str().as_bytes();
            let named = file.write_all_at(name, MARKER_BYTES as u64);
            named.and_then(|()| file.set_len((MARKER_BYTES + name.len()) as u64)).writing(&path)?;
            self.held = Some(((cluster, node), file));
        }
        Ok(&self.held.as_ref().expect("it was set above").1)
    }
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.modified()?.elapsed().is_ok_and(|age| age > GRACE) {
        let bytes = fs::read(path)?;
        let data_folder = Path::new(OsStr::from_bytes(bytes.get(MARKER_BYTES..).unwrap_or_default()));
        if !data_folder.try_exists()? && File::open(path)?.try_lock().is_ok() {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
