//! Small files that are written whole and checked when read.
//!
//! Invariant: a read returns exactly what some write stored, or an error. A file is a checksum and
//! then its contents, and is renamed into place only once it is durable.

use crate::direct::DirectFile;
use crate::error::{At, Result, damaged, unknown, unless_damaged, unless_missing};
use serde::{Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// A file system may discard blocks as it frees them, and the WAL's syncs then wait. So it gets this many at a time.
const FREED_BYTES: usize = 1 << 20;
const FREEING_PAUSE: Duration = Duration::from_millis(1);

pub fn write<T: Serialize + ?Sized>(path: &Path, value: &T) -> Result<()> {
    let contents = postcard::to_stdvec(value).expect("serialising into memory cannot fail");
    replace(path, &[&xxh3_64(&contents).to_le_bytes(), &contents])
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    postcard::from_bytes(contents(path, &fs::read(path).reading(path)?)?).map_err(|error| unknown(path, error))
}

/// Whether the disk itself has the file as it was written.
pub fn is_sound(path: &Path) -> Result<bool> {
    let check = || contents(path, DirectFile::open(path).reading_rows(path)?.read_all().reading_rows(path)?).map(drop);
    Ok(unless_damaged(check())?.is_some())
}

fn contents<'a>(path: &Path, file: &'a [u8]) -> Result<&'a [u8]> {
    let checked = file.split_first_chunk().filter(|(sum, contents)| u64::from_le_bytes(**sum) == xxh3_64(contents));
    checked.map(|(_, contents)| contents).ok_or_else(|| damaged(path, "it fails its checksum"))
}

/// Atomically and durably gives `path` these contents.
pub fn replace(path: &Path, parts: &[&[u8]]) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft).writing(&draft)?;
    parts.iter().try_for_each(|part| file.write_all(part)).and_then(|()| file.sync_data()).writing(&draft)?;
    fs::rename(&draft, path).writing(path)?;
    sync_parent(path)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent(path: &Path) -> Result<()> {
    let folder = path.parent().expect("paths in a data folder are absolute");
    File::open(folder).and_then(|folder| folder.sync_all()).writing(folder)
}

/// Removes a file that nobody reads any more, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    let file = File::options().write(true).open(path);
    unless_missing(fs::remove_file(path)).writing(path)?;
    // Closing it frees whatever is left. One with another link is a fork's too.
    let Ok(file) = file else { return Ok(()) };
    let bytes = file.metadata().ok().filter(|about| about.nlink() == 0).map_or(0, |about| about.len() as usize);
    let lengths = (FREED_BYTES..bytes).step_by(FREED_BYTES).rev();
    lengths.take_while(|&length| file.set_len(length as u64).is_ok()).for_each(|_| std::thread::sleep(FREEING_PAUSE));
    Ok(())
}

pub fn create_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).writing(path)?;
    sync_parent(path)
}

pub fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(folder)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<std::io::Result<_>>())
        .reading(folder)
}
