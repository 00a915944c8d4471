//! Small files that are written whole and checked when read.
//!
//! Invariant: a read returns exactly what some write stored, or an error. A file is a checksum and
//! then its contents, and is renamed into place only once it is durable.

use crate::direct::{DirectFile, PIECE_BYTES};
use crate::error::{At, Result, damaged, unknown, unless_damaged, unless_missing};
use crate::os;
use leasehold_proto::format;
use serde::{Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A file system may discard blocks as it frees them, and the WAL's syncs then wait. So it gets this many at a time.
const FREED_BYTES: usize = 1 << 20;
const FREEING_PAUSE: Duration = Duration::from_millis(1);

pub fn write<T: Serialize + ?Sized>(path: &Path, value: &T) -> Result<()> {
    write_contents(path, &postcard::to_stdvec(value).expect("serialising into memory cannot fail"))
}

/// For a type that later formats may change.
pub fn write_with_format(path: &Path, value: &impl Serialize) -> Result<()> {
    write_contents(path, &format::encode(value))
}

fn write_contents(path: &Path, contents: &[u8]) -> Result<()> {
    replace(path, &[&xxh3_64(contents).to_le_bytes(), contents])
}

/// As [`write()`] for bytes that may be many. They are not copied, and `pace` is called before each piece but the first.
pub fn write_bytes(path: &Path, bytes: &[u8], pace: impl Fn(u64)) -> Result<()> {
    let (length, mut sum) =
        (postcard::to_stdvec(&bytes.len()).expect("serialising into memory cannot fail"), Xxh3::new());
    sum.update(&length);
    sum.update(bytes);
    let (first, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - size_of::<u64>() - length.len()));
    replace_with(path, |file| {
        [&sum.digest().to_le_bytes(), &length[..], first].iter().try_for_each(|part| file.write_all(part))?;
        rest.chunks(PIECE_BYTES).try_for_each(|piece| {
            os::write_back(file)?;
            pace(piece.len() as u64);
            file.write_all(piece)
        })
    })
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    postcard::from_bytes(contents(path, &fs::read(path).reading(path)?)?).map_err(|error| unknown(path, error))
}

pub fn read_with_format<T: DeserializeOwned>(path: &Path) -> Result<T> {
    format::decode(contents(path, &fs::read(path).reading(path)?)?).map_err(|error| unknown(path, error))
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
    replace_with(path, |file| parts.iter().try_for_each(|part| file.write_all(part)))
}

fn replace_with(path: &Path, write: impl FnOnce(&mut File) -> std::io::Result<()>) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft).writing(&draft)?;
    write(&mut file).and_then(|()| file.sync_data()).writing(&draft)?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn many_bytes_go_out_in_paced_pieces_and_make_the_same_file() {
        let folder = tempfile::tempdir().unwrap();
        let (whole, paced) = (folder.path().join("whole"), folder.path().join("paced"));
        for (length, pauses) in [(0, 0), (1_000, 0), (3 * PIECE_BYTES, 3)] {
            let (bytes, paused) = (Vec::from_iter((0..length).map(|at| (at % 251) as u8)), Cell::new(0));
            write(&whole, &bytes).unwrap();
            write_bytes(&paced, &bytes, |_| paused.update(|count| count + 1)).unwrap();
            assert!(fs::read(&whole).unwrap() == fs::read(&paced).unwrap());
            assert_eq!(paused.get(), pauses);
        }
    }
}
