//! Where the trail's lines go.
//!
//! Invariant: in a file, each line begins at the start of a line and ends in the same file.
//!
//! So a part that a full disk has taken is cut off again. Where that is refused, or a process has died in mid-line, the
//! part stays on a line of its own.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

const BETWEEN_TRIES: Duration = Duration::from_secs(1);

pub enum Output {
    StandardError,
    /// It is opened by its name for each line, so that it can be rotated without a signal.
    File {
        path: PathBuf,
        may_be_torn: bool,
    },
}

impl Output {
    pub fn file(path: &Path) -> io::Result<Output> {
        open(path).map(|_| Output::File { path: path.into(), may_be_torn: true })
    }

    /// Tries for as long as it takes.
    pub fn write(&mut self, line: &str) {
        let mut rest = line.as_bytes();
        while !rest.is_empty() {
            let written = match self {
                Output::StandardError => io::stderr().write(rest),
                Output::File { path, may_be_torn } => {
                    let newline = if *may_be_torn && ends_in_mid_line(path) { "\n" } else { "" };
                    let appended =
                        open(path).and_then(|file| append(&file, &file, [newline, line].concat().as_bytes()));
                    *may_be_torn = appended.is_err();
                    appended.map(|()| line.len())
                }
            };
            match written {
                Ok(count) => rest = &rest[count..],
                Err(error) => {
                    tracing::error!(%error, "cannot write the audit trail, and will try again");
                    std::thread::sleep(BETWEEN_TRIES);
                }
            }
        }
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

/// `writer` writes to `file`.
fn append(file: &File, mut writer: impl Write, bytes: &[u8]) -> io::Result<()> {
    let mut taken = 0;
    while taken < bytes.len() {
        taken += writer.write(&bytes[taken..]).inspect_err(|_| _ = take_back(file, taken as u64))?;
    }
    Ok(())
}

/// Cuts off the bytes that it has just been given, unless another process has appended since.
fn take_back(mut file: &File, taken: u64) -> io::Result<()> {
    let end = file.stream_position()?;
    if end == file.metadata()?.len() { file.set_len(end.saturating_sub(taken)) } else { Ok(()) }
}

/// A pipe has no length, and is not read.
fn ends_in_mid_line(path: &Path) -> bool {
    let last_byte = || {
        let (at, mut byte) = (path.metadata().ok()?.len().checked_sub(1)?, [0]);
        File::open(path).and_then(|file| file.read_exact_at(&mut byte, at)).ok().map(|()| byte)
    };
    last_byte().is_some_and(|byte| byte != *b"\n")
}

#[test]
fn a_line_that_fills_the_disk_leaves_no_part_behind() {
    struct TakesFour<'a>(Option<&'a File>);
    impl Write for TakesFour<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.take().ok_or(io::ErrorKind::StorageFull)?.write(&bytes[..4])
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("trail");
    std::fs::write(&path, "first\n").unwrap();
    for takes in [true, false] {
        let file = open(&path).unwrap();
        assert!(append(&file, TakesFour(takes.then_some(&file)), b"second\n").is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "first\n");
    }
}
