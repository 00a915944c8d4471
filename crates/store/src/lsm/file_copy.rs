//! Copies a store's files as they are, when damage keeps its rows from being read out.
//!
//! Invariant: every read of the copy has the same result as in the original, an error too.
//!
//! Nothing here looks into a file, so nothing has to say which rows the damage hides. The tables and value files go first,
//! each in pieces and in order, and then the manifest. A file that is missing becomes an empty one.

use super::ingest::Filled;
use super::manifest::Manifest;
use super::table::{self, Table};
use super::values::ValueFile;
use super::version::Version;
use super::writer::Site;
use crate::error::{At, Result};
use crate::{file, os};
use bytes::Bytes;
use leasehold_core::rows::{Put, Space, StoreError};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// The key of a piece.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Name {
    Table(u64),
    Values(u64),
    Manifest,
}

/// An empty file, which says that the store is such a copy.
pub fn mark(folder: &Path) -> PathBuf {
    folder.join("damaged-copy")
}

fn open(path: &Path) -> Result<Box<dyn Read>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Box::new(io::empty())),
        file => Ok(Box::new(file.reading(path)?)),
    }
}

/// Gives `send` the pieces, until it returns `false`.
pub fn read(site: &Site, version: &Version, piece_bytes: usize, send: impl Fn(Put) -> bool) -> Result<()> {
    let send_all = |name: Name, path: &Path, contents: &mut dyn Read| loop {
        let mut piece = Vec::new();
        let is_last = contents.take(piece_bytes as u64).read_to_end(&mut piece).reading(path)? < piece_bytes;
        let is_wanted = send(Put { space: Space::Rows, key: encode(&name), value: piece.into() });
        if is_last || !is_wanted {
            return Result::Ok(is_wanted);
        }
    };
    let tables = version.tables().map(|table| (Name::Table(table.summary.number), table.path(), u64::MAX));
    let values = version.values.iter().map(|(&number, it)| (Name::Values(number), &*it.file.path, it.bytes));
    for (name, path, bytes) in tables.chain(values) {
        if !send_all(name, path, &mut open(path)?.take(bytes))? {
            return Ok(());
        }
    }
    let manifest = encode(&Manifest::new(site.last_number.load(SeqCst), None, &version.runs));
    send_all(Name::Manifest, &site.folder, &mut &manifest[..]).map(drop)
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("serialising into memory cannot fail").into()
}

fn senseless(_: postcard::Error) -> StoreError {
    StoreError::Damaged("the pieces of its files make no sense".into())
}

/// Makes the files durable, in a store that has none.
pub fn write(site: &Site, pieces: impl Iterator<Item = Put>) -> Result<Filled> {
    let (mut manifest, mut open) = (Vec::new(), None::<(PathBuf, File)>);
    file::replace(&mark(&site.folder), &[])?;
    let finish = |(path, file): (PathBuf, File)| file.sync_data().writing(&path);
    for Put { key, value, .. } in pieces {
        let path = match postcard::from_bytes(&key).map_err(senseless)? {
            Name::Table(number) => table::path(&site.folder, number),
            Name::Values(number) => ValueFile::new(site, number).path.clone(),
            Name::Manifest => {
                manifest.extend_from_slice(&value);
                continue;
            }
        };
        open.take_if(|(other, _)| *other != path).map_or(Ok(()), finish)?;
        let (path, file) = match &mut open {
            Some(open) => open,
            none => none.insert((path.clone(), File::create(&path).writing(&path)?)),
        };
        file.write_all(&value).and_then(|()| os::write_back(file)).writing(path)?;
    }
    if let Some((path, file)) = open {
        file::sync_parent(&path)?;
        finish((path, file))?;
    }
    let manifest: Manifest = postcard::from_bytes(&manifest).map_err(senseless)?;
    site.last_number.fetch_max(manifest.last_number, SeqCst);
    let mut version = Version::new(site.caches.clone());
    version.runs = manifest.runs(|line| Ok(Table::new(site, line)))?;
    version.find_values(site)?;
    Ok(Filled { runs: version.runs, values: Arc::unwrap_or_clone(version.values) })
}
