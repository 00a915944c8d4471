//! The synced-position marker: a WAL's last synced position, kept outside its data folder, until the machine boots.
//!
//! Invariant: a marker that can be read is the last one set for that node during this boot. So a
//! folder whose log has reached it has lost nothing that the node acknowledged on this machine.
//!
//! A marker is named for the node and not for the folder, so swapping or restoring the folder leaves
//! it alone. Losing a marker is always safe: the node then asks its peers. A running node makes it anew, since a
//! login manager may empty the folder. While there is no room for it, the node goes on without.
//!
//! Its file also has the settings of the replicas' lease clocks, which likewise mean nothing after a boot.

use crate::error::{At, Result};
use leasehold_machine::disk::{ClockSetting, Position};
use leasehold_machine::rows::StoreError;
use leasehold_proto::{GroupId, META, NodeId};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Seek};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A lineage, a sequence number and a checksum. The data folder's path follows, and ends in a zero.
const MARKER_BYTES: usize = 24;

/// Past the longest path. The meta group's lease clock is here, and each shard's follows.
const CLOCKS_AT: u64 = 8 << 10;

/// Of a lease clock's setting, with its checksum.
const MAX_WORDS: usize = 4;

/// How long a marker outlives its data folder, which may only have been moved for a moment.
const GRACE: Duration = Duration::from_secs(600);

pub struct Markers {
    folder: PathBuf,
    data_folder: PathBuf,
    /// Seeds the checksums, so that none holds after a boot, whatever `folder` is stored on.
    boot: u64,
    /// Likewise for the lease clocks. A time namespace shifts the machine's clock as a boot does.
    clock_origin: u64,
    held: Option<((u64, NodeId), File)>,
    /// The held file has the data folder's path.
    is_named: bool,
    has_warned: bool,
}

/// As for a [folder](crate::folder::Folder).
impl Drop for Markers {
    fn drop(&mut self) {
        self.held.iter().for_each(|(_, file)| _ = file.unlock());
    }
}

impl Markers {
    pub fn open(parent: &Path, data_folder: &Path) -> Result<Markers> {
        let folder = parent.join(format!("leasehold-{}", crate::os::user()));
        let is_there = claim_folder(&folder)?;
        // A system that does not name its boots gets markers that last as long as the process.
        let boot = fs::read("/proc/sys/kernel/random/boot_id").map_or_else(|_| rand::random(), |id| xxh3_64(&id));
        let clock_origin = xxh3_64_with_seed(&fs::read("/proc/self/timens_offsets").unwrap_or_default(), boot);
        for path in if is_there { crate::file::list(&folder)? } else { Vec::new() } {
            // Another starting node may get there first.
            let _ = remove_if_abandoned(&path);
        }
        Ok(Markers {
            folder,
            data_folder: data_folder.into(),
            boot,
            clock_origin,
            held: None,
            is_named: false,
            has_warned: false,
        })
    }

    pub fn get(&mut self, cluster: u64, node: NodeId) -> Result<Option<Position>> {
        Ok(self.read(cluster, node, 0)?.map(|[lineage, sequence]| Position { lineage, sequence }))
    }

    pub fn set(&mut self, cluster: u64, node: NodeId, position: Position) -> Result<()> {
        self.write(cluster, node, 0, [position.lineage, position.sequence])
    }

    pub fn lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId) -> Result<Option<ClockSetting>> {
        let words = self.read(cluster, node, place_of_clock(group))?;
        Ok(words.map(|[ms, term, at_micros]| ClockSetting { ms, term, at_micros }))
    }

    pub fn set_lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId, to: ClockSetting) -> Result<()> {
        self.write(cluster, node, place_of_clock(group), [to.ms, to.term, to.at_micros])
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

    /// `None` unless they were written during this boot.
    fn read<const N: usize>(&mut self, cluster: u64, node: NodeId, at: u64) -> Result<Option<[u64; N]>> {
        let bytes = &mut [[0; 8]; MAX_WORDS][..=N];
        self.hold(cluster, node)?;
        let Some((_, file)) = &self.held else { return Ok(None) };
        let read = file.read_exact_at(bytes.as_flattened_mut(), at);
        let sound = read.is_ok() && bytes[N] == self.checksum(at, &bytes[..N]);
        Ok(sound.then(|| std::array::from_fn(|word| u64::from_le_bytes(bytes[word]))))
    }

    fn write<const N: usize>(&mut self, cluster: u64, node: NodeId, at: u64, words: [u64; N]) -> Result<()> {
        let bytes = &mut [[0; 8]; MAX_WORDS][..=N];
        bytes[..N].copy_from_slice(&words.map(u64::to_le_bytes));
        bytes[N] = self.checksum(at, &bytes[..N]);
        self.hold(cluster, node)?;
        let Some((_, file)) = &self.held else { return Ok(()) };
        let is_written = put(file, at, |file| file.write_all_at(bytes.as_flattened(), at)).writing(&self.folder)?;
        if !is_written && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("{} is full, so this node's next restart may count as a reboot", self.folder.display());
        }
        Ok(())
    }

    fn checksum(&self, at: u64, words: &[[u8; 8]]) -> [u8; 8] {
        xxh3_64_with_seed(words.as_flattened(), if at < CLOCKS_AT { self.boot } else { self.clock_origin })
            .to_le_bytes()
    }

    /// It holds none if there is no room to make the file.
    fn hold(&mut self, cluster: u64, node: NodeId) -> Result<()> {
        let is_removed = |file: &File| file.metadata().is_ok_and(|about| about.nlink() == 0);
        self.held.take_if(|(owner, _)| *owner != (cluster, node));
        let removed = self.held.take_if(|(_, file)| is_removed(file));
        if self.held.is_none() && claim_folder(&self.folder)? {
            let path = self.path(cluster, node);
            let opened = File::options().read(true).write(true).create(true).truncate(false).open(&path);
            let Some(file) = if_room(opened).writing(&path)? else { return Ok(()) };
            if file.try_lock().is_err() {
                return Err(StoreError::Fatal(format!("another process is running node {node} of this cluster")));
            }
            if let Some((_, mut removed)) = removed {
                put(&file, 0, |mut file| io::copy(&mut removed, &mut file).map(drop)).writing(&path)?;
                (&file).rewind().writing(&path)?;
            }
            (self.held, self.is_named) = (Some(((cluster, node), file)), false);
        }
        if let Some((_, file)) = self.held.as_ref().filter(|_| !self.is_named) {
            let name = [self.data_folder.as_os_str().as_bytes(), &[0]].concat();
            self.is_named = if_room(file.write_all_at(&name, MARKER_BYTES as u64)).writing(&self.folder)?.is_some();
        }
        Ok(())
    }
}

fn if_room<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Ok(None),
        result => result.map(Some),
    }
}

/// Says whether there was room to `write` at that place. If not the file ends there, so that nothing older is read in its stead.
fn put(file: &File, at: u64, write: impl FnOnce(&File) -> io::Result<()>) -> io::Result<bool> {
    let is_written = if_room(write(file))?.is_some();
    if !is_written && file.metadata()?.len() > at {
        file.set_len(at)?;
    }
    Ok(is_written)
}

/// Says whether there was room for it.
fn claim_folder(folder: &Path) -> Result<bool> {
    if if_room(DirBuilder::new().recursive(true).mode(0o700).create(folder)).writing(folder)?.is_none() {
        return Ok(false);
    }
    let found = fs::symlink_metadata(folder).writing(folder)?;
    if !found.is_dir() || found.uid() != crate::os::user() || found.mode() & 0o022 != 0 {
        return Err(StoreError::Fatal(format!("{} must be a folder that only this user can write", folder.display())));
    }
    Ok(true)
}

fn place_of_clock(group: GroupId) -> u64 {
    CLOCKS_AT + 8 * MAX_WORDS as u64 * if group == META { 0 } else { u64::from(group) + 1 }
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.modified()?.elapsed().is_ok_and(|age| age > GRACE) {
        let bytes = fs::read(path)?;
        let name = bytes.get(MARKER_BYTES..).and_then(|rest| rest.split(|&byte| byte == 0).next());
        let data_folder = Path::new(OsStr::from_bytes(name.unwrap_or_default()));
        if !data_folder.try_exists()? && File::open(path)?.try_lock().is_ok() {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[test]
fn a_write_that_finds_no_room_leaves_nothing_older_in_its_place() {
    let parent = tempfile::tempdir().unwrap();
    let mut markers = Markers::open(parent.path(), "/data".as_ref()).unwrap();
    let position = Position { lineage: 5, sequence: 6 };
    markers.set(1, 2, position).unwrap();
    markers.set_lease_clock(1, 2, 0, ClockSetting { ms: 7, term: 8, at_micros: 9 }).unwrap();
    for (at, left) in [(place_of_clock(0), Some(position)), (0, None)] {
        let (_, file) = markers.held.as_ref().unwrap();
        assert!(!put(file, at, |_| Err(io::ErrorKind::StorageFull.into())).unwrap());
        assert_eq!((markers.get(1, 2).unwrap(), markers.lease_clock(1, 2, 0).unwrap().is_some()), (left, false));
    }
}

#[test]
fn the_format_samples_hold() {
    let parent = tempfile::tempdir().unwrap();
    let mut markers = Markers::open(parent.path(), "/data".as_ref()).unwrap();
    (markers.boot, markers.clock_origin) = (1, 2);
    markers.set(0xc3, 40, Position { lineage: 5, sequence: 6 }).unwrap();
    for group in [META, 1] {
        markers.set_lease_clock(0xc3, 40, group, ClockSetting { ms: 7, term: 8, at_micros: 9 }).unwrap();
    }
    let path = markers.path(0xc3, 40);
    let bytes = fs::read(&path).unwrap();
    leasehold_samples::check("marker", |samples| {
        samples
            .add_text("its name", path.file_name().unwrap().to_str().unwrap())
            .add_bytes("its start", &bytes[..32])
            .add_bytes("from byte 8192", &bytes[8_192..])
    });
}
