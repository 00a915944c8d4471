//! What can happen to the data folder of a node.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;

/// Every file under `dir` that holds something, in order.
pub fn files_in_use(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in dir.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(files_in_use(&path)?);
        } else if used(&path)? > 0 {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}

/// Makes `to` a copy of `from`, whatever it held.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for entry in from.read_dir()? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

pub fn empty(dir: &Path) -> io::Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    fs::create_dir_all(dir)
}

/// How much of a file is in use: zeros at its end may be space that was set aside.
fn used(file: &Path) -> io::Result<u64> {
    Ok(fs::read(file)?.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u64 + 1))
}

/// Flips bits of one byte in use, and returns its offset.
pub fn flip(file: &Path, rng: &mut impl Rng) -> io::Result<u64> {
    let offset = rng.random_range(0..used(file)?.max(1));
    let (file, mut byte) = (OpenOptions::new().read(true).write(true).open(file)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], offset).map(|()| offset)
}

/// Cuts off some of what is in use, and returns the new length.
pub fn truncate(file: &Path, rng: &mut impl Rng) -> io::Result<u64> {
    let length = rng.random_range(0..used(file)?.max(1));
    OpenOptions::new().write(true).open(file)?.set_len(length).map(|()| length)
}
