//! A file that a command is given, where `-` stands for standard input or output.

use anyhow::{Context, Result};
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::{fmt, io};

#[derive(Clone)]
pub enum FileArg {
    Standard,
    Path(PathBuf),
}

impl From<OsString> for FileArg {
    fn from(name: OsString) -> FileArg {
        if name == "-" { FileArg::Standard } else { FileArg::Path(name.into()) }
    }
}

impl FileArg {
    pub fn open(&self) -> Result<File> {
        let file = match self {
            FileArg::Standard => io::stdin().as_fd().try_clone_to_owned().map(File::from),
            FileArg::Path(path) => File::open(path),
        };
        file.with_context(|| format!("cannot open {self}"))
    }
}

/// Its name as an input.
impl fmt::Display for FileArg {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            FileArg::Standard => f.write_str("standard input"),
            FileArg::Path(path) => path.display().fmt(f),
        }
    }
}
