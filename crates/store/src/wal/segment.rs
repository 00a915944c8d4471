//! The WAL's files.
//!
//! Invariant: a file has a segment's name only once it is durable at its full length with a fresh
//! salt. So appending a record changes no metadata, and its sync is one write and one flush.

use super::record::{self, Record, Salt};
use crate::direct::{Aligned, DirectFile, PIECE_BYTES};
use crate::error::{At, Result, damaged, unknown};
use crate::{file, os};
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// Writes cover whole blocks, and go past the page cache.
pub const BLOCK_BYTES: usize = 4096;

/// The salt, the length that the file was given, and a checksum of those and the segment's number.
const HEADER_BYTES: usize = 24;

/// The header has the first block to itself, so no record's write can tear it.
pub const FIRST_RECORD: usize = BLOCK_BYTES;

const FILL_BYTES: usize = 256 << 10;

pub fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}.segment"))
}

/// The numbers of the segments in the folder, in order.
pub fn list(folder: &Path) -> Result<Vec<u64>> {
    let number = |path: &PathBuf| path.file_name()?.to_str()?.strip_suffix(".segment")?.parse().ok();
    let mut numbers: Vec<u64> = file::list(folder)?.iter().filter_map(number).collect();
    numbers.sort();
    Ok(numbers)
}

fn header(number: u64, salt: Salt, bytes: u64) -> Vec<u8> {
    let sum = xxh3_64(&[salt, bytes.to_le_bytes(), number.to_le_bytes()].concat());
    [salt, bytes.to_le_bytes(), sum.to_le_bytes()].concat()
}

/// Real zeros, because space that is only reserved needs a metadata write when it is first used.
fn fill(file: &File, bytes: usize, wipe: bool) -> std::io::Result<()> {
    let zeros = vec![0; FILL_BYTES];
    let start = if wipe { 0 } else { file.metadata()?.len() as usize };
    for offset in (start..bytes).step_by(FILL_BYTES) {
        file.write_all_at(&zeros[..FILL_BYTES.min(bytes - offset)], offset as u64)?;
        os::write_back(file)?;
    }
    Ok(())
}

/// An unneeded segment, and whether its contents must go.
#[derive(Clone, Copy)]
pub struct Reuse {
    pub number: u64,
    pub wipe: bool,
}

/// A segment that is open for writing.
pub struct Segment {
    pub number: u64,
    pub salt: Salt,
    pub bytes: usize,
    pub path: PathBuf,
    file: File,
}

impl Segment {
    /// Makes an empty segment, from the file of an unneeded one if there is one.
    pub fn prepare(folder: &Path, number: u64, bytes: usize, reuse: Option<Reuse>) -> Result<Segment> {
        let draft = folder.join("next");
        let file = match reuse {
            Some(old) => {
                fs::rename(path(folder, old.number), &draft).writing(&draft)?;
                file::sync_parent(&draft)?;
                File::options().write(true).open(&draft)
            }
            None => File::create(&draft),
        };
        let wipe = reuse.is_some_and(|old| old.wipe);
        let file = file.and_then(|file| fill(&file, bytes, wipe).map(|()| file)).writing(&draft)?;
        let salt = rand::random();
        file.write_all_at(&header(number, salt, bytes as u64), 0).writing(&draft)?;
        file.set_len(bytes as u64).and_then(|()| file.sync_all()).writing(&draft)?;
        let path = path(folder, number);
        fs::rename(&draft, &path).writing(&path)?;
        // A change time that is later than this would show a [copy](super::overwritten).
        file.set_modified(std::time::SystemTime::now()).writing(&path)?;
        file::sync_parent(&path)?;
        Segment::open(path, number, salt, bytes)
    }

    fn open(path: PathBuf, number: u64, salt: Salt, bytes: usize) -> Result<Segment> {
        let file = os::open_direct(&path, File::options().write(true)).writing(&path)?;
        os::uncache(&file);
        Ok(Segment { number, salt, bytes, path, file })
    }

    /// Whether the record after `offset` goes in the next segment. One that does not fit in the room left makes the file
    /// longer, which is only slower.
    pub fn is_full(bytes: usize, offset: usize) -> bool {
        offset >= bytes - bytes / 64
    }

    pub fn write_durably(&self, blocks: &Aligned, offset: usize) -> Result<()> {
        self.file.write_all_at(blocks, offset as u64).and_then(|()| self.file.sync_data()).writing(&self.path)
    }
}

/// A segment that has been read, whole or up to its first record's salt.
pub struct Contents {
    pub path: PathBuf,
    pub data: Vec<u8>,
    number: u64,
    salt: Salt,
    pub bytes: usize,
}

impl Contents {
    pub fn read(folder: &Path, number: u64) -> Result<Contents> {
        Contents::read_up_to(folder, number, u64::MAX)
    }

    /// Enough for [`Contents::is_begun`].
    pub fn read_start(folder: &Path, number: u64) -> Result<Contents> {
        Contents::read_up_to(folder, number, (FIRST_RECORD + size_of::<Salt>()) as u64)
    }

    fn read_up_to(folder: &Path, number: u64, limit: u64) -> Result<Contents> {
        let path = path(folder, number);
        let mut file = File::open(&path).reading(&path)?;
        let length = file.metadata().reading(&path)?.len();
        let mut data = vec![0; length.min(limit) as usize];
        file.read_exact(&mut data).reading(&path)?;
        Contents::of(path, number, data, length)
    }

    /// Past the page cache. `pace` hears of each piece, and says whether to go on.
    pub fn read_from_disk(folder: &Path, number: u64, pace: impl Fn(usize) -> bool) -> Result<Contents> {
        let path = path(folder, number);
        let (mut file, mut data) = (DirectFile::open(&path).reading_rows(&path)?, Vec::new());
        let length = fs::metadata(&path).reading_rows(&path)?.len() as usize;
        for offset in (0..length).step_by(PIECE_BYTES).take_while(|_| pace(PIECE_BYTES)) {
            data.extend(file.read_at(offset as u64, PIECE_BYTES.min(length - offset)).reading_rows(&path)?);
        }
        Contents::of(path, number, data, length as u64)
    }

    fn of(path: PathBuf, number: u64, data: Vec<u8>, length: u64) -> Result<Contents> {
        let found = data.get(..HEADER_BYTES).ok_or_else(|| damaged(&path, "it is too short"))?;
        let (salt, bytes) = (found[..8].try_into().unwrap(), u64::from_le_bytes(found[8..16].try_into().unwrap()));
        if found != header(number, salt, bytes) {
            return Err(damaged(&path, "its header fails its checksum"));
        }
        if length < bytes {
            return Err(damaged(&path, "it is too short"));
        }
        Ok(Contents { path, data, number, salt, bytes: bytes as usize })
    }

    /// Whether a first record has been written to it, even in part.
    pub fn is_begun(&self) -> bool {
        self.data.get(FIRST_RECORD..).is_some_and(|rest| rest.starts_with(&self.salt))
    }

    /// Shows `visit` each record and its offset, and returns where the last one ends.
    ///
    /// A record is written only once the one before it is durable. So a crash can tear the last
    /// record alone, and a bad one with any trace of another after it is damage.
    pub fn records(&self, mut visit: impl FnMut(Record, usize) -> Result<()>) -> Result<usize> {
        let mut offset = FIRST_RECORD;
        while let Some(record) =
            record::parse(&self.data, offset, self.salt).map_err(|error| unknown(&self.path, error))?
        {
            let end = record.end;
            visit(record, offset)?;
            offset = end;
        }
        match memchr::memmem::find(self.data.get(offset + 1..).unwrap_or_default(), &self.salt) {
            Some(_) => Err(damaged(&self.path, format_args!("the record at byte {offset} fails its checksum"))),
            None => Ok(offset),
        }
    }

    pub fn open_for_writing(&self) -> Result<Segment> {
        Segment::open(self.path.clone(), self.number, self.salt, self.bytes)
    }
}
