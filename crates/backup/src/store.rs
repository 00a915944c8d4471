//! Where a backup is kept.

use crate::bucket::Bucket;
use crate::{Generation, blocking};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const RESERVE: &str = "reserve";
const RESERVE_BYTES: usize = 256 << 10;

/// As a user names it.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    /// Standard input or output.
    Standard,
    /// A file or folder on the command's machine.
    Path(PathBuf),
    /// `s3://bucket/path`, or `file:///path` for a folder that every node has mounted.
    Url(String),
}

impl Location {
    pub fn parse(name: OsString) -> Result<Location> {
        let is_scheme = |(scheme, _): &(&str, &str)| scheme.bytes().all(|byte| byte.is_ascii_alphanumeric());
        let Some((scheme, rest)) = name.to_str().and_then(|text| text.split_once("://")).filter(is_scheme) else {
            let is_mistyped =
                ["s3:", "file:"].iter().any(|scheme| name.as_encoded_bytes().starts_with(scheme.as_bytes()));
            ensure!(
                !is_mistyped,
                "expected s3://bucket/path or file:///path. For a file of that name, put ./ before it"
            );
            return Ok(if name == "-" { Location::Standard } else { Location::Path(name.into()) });
        };
        let (scheme, host) = (scheme.to_ascii_lowercase(), rest.split('/').next().unwrap_or_default());
        let is_bucket = !host.is_empty() && host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
        match &*scheme {
            "s3" => ensure!(is_bucket, "expected s3://bucket/path"),
            "file" => ensure!(host.is_empty() && rest.len() > 1, "expected file:///path, with three slashes"),
            _ => bail!("only s3:// and file:// are known. For another S3 service, set AWS_ENDPOINT_URL"),
        }
        Ok(Location::Url(format!("{scheme}://{}", rest.trim_end_matches('/'))))
    }
}

impl std::fmt::Display for Location {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Location::Standard => f.write_str("the pipe"),
            Location::Path(path) => path.display().fmt(f),
            Location::Url(url) => url.fmt(f),
        }
    }
}

#[derive(Clone)]
pub enum Store {
    /// One base, whatever name it is asked for.
    File(Arc<File>),
    Folder(PathBuf),
    Bucket(Arc<Bucket>),
}

impl Store {
    pub fn file(file: File) -> Store {
        Store::File(file.into())
    }

    /// For a [`Location::Url`], with this process's `AWS_*` settings.
    pub fn bucket(url: &str) -> Result<Store> {
        Ok(Store::Bucket(Bucket::from_env(url)?.into()))
    }

    /// The same, but a shared folder is created if need be. The nodes may be other users of its group.
    pub fn bucket_to_write(url: &str) -> Result<Store> {
        let create = |folder| fs::DirBuilder::new().recursive(true).mode(0o770).create(folder);
        url.strip_prefix("file://").map(create).transpose()?;
        Store::bucket(url)
    }

    /// Whether nodes can reach it too.
    pub fn is_shared(&self) -> bool {
        matches!(self, Store::Bucket(_))
    }

    /// Whether 0.3.0 or an earlier release wrote it. This crate cannot read that.
    pub fn is_released(&self) -> bool {
        let version = |name| {
            let start = read_range(&*self.open(name).ok()??, 0..20).ok()?;
            Some(u32::from_le_bytes(start.strip_prefix(b"leasehold-")?.get(6..)?.try_into().ok()?))
        };
        !self.is_shared()
            && ["manifest", "base"].into_iter().filter_map(version).find(|it| matches!(it, 1 | 2)) == Some(1)
    }

    /// `None` if it is missing. Not for a bucket.
    pub(crate) fn open(&self, name: &str) -> io::Result<Option<Arc<File>>> {
        match self {
            Store::File(file) => Ok(Some(file.clone())),
            Store::Folder(folder) => unless_missing(File::open(folder.join(name)).map(Arc::new)),
            Store::Bucket(_) => unreachable!("a bucket has no files"),
        }
    }

    /// `None` if it is missing, and fewer bytes if it ends within the range.
    pub async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        if let Store::Bucket(bucket) = self {
            return bucket.get(name, range).await;
        }
        let Some(file) = self.open(name)? else { return Ok(None) };
        blocking(move || Ok(Some(read_range(&file, range.unwrap_or(0..u64::MAX))?.into()))).await
    }

    /// Durably, and all at once.
    pub async fn replace(&self, name: &'static str, bytes: Bytes) -> Result<()> {
        let folder = match self {
            Store::File(_) => unreachable!("a file is only appended to"),
            Store::Folder(folder) => folder.clone(),
            Store::Bucket(bucket) => return bucket.put(name, vec![bytes]).await.context(name),
        };
        let replace = move || {
            let next = folder.join(format!("{name}.next"));
            let mut file = create_private(&next)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            fs::rename(next, folder.join(name))?;
            Ok(File::open(folder)?.sync_all()?)
        };
        blocking(replace).await.context(name)
    }

    /// Like [`Store::replace`], but says whether it was the first. A folder has only one writer.
    pub async fn create(&self, name: &'static str, bytes: Bytes) -> Result<bool> {
        match self {
            Store::Bucket(bucket) => bucket.create(name, bytes).await.context(name),
            _ => self.replace(name, bytes).await.map(|()| true),
        }
    }

    /// Sets aside the room that it takes to drop a generation, unless that has been done. No file system can compress it.
    pub async fn keep_reserve(&self) -> Result<()> {
        if !self.names().await?.iter().any(|name| name == RESERVE) {
            self.replace(RESERVE, rand::random_iter().take(RESERVE_BYTES).collect()).await?;
        }
        Ok(())
    }

    pub async fn release_reserve(&self) -> Result<()> {
        match self {
            Store::Bucket(bucket) => bucket.delete(vec![RESERVE.into()]).await,
            _ => self.remove(RESERVE).await,
        }
    }

    /// What it has at its top.
    pub async fn names(&self) -> Result<Vec<String>> {
        Ok(self.top().await?.into_iter().map(|(name, _)| name).collect())
    }

    /// A name at its top that `is_expected` does not know, other than an empty folder of a bucket.
    pub async fn stray(&self, is_expected: impl Fn(&str) -> bool) -> Result<Option<String>> {
        for (name, is_folder) in self.top().await? {
            match self {
                _ if is_expected(&name) || name == "lost+found" => {}
                Store::Bucket(bucket) if is_folder && !bucket.has_data_in(&name).await? => {}
                _ => return Ok(Some(name)),
            }
        }
        Ok(None)
    }

    /// With whether each is a folder.
    async fn top(&self) -> Result<Vec<(String, bool)>> {
        let describe = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into_owned(), entry.path().is_dir());
        match self {
            Store::File(_) => Ok(Vec::new()),
            Store::Folder(folder) => folder.read_dir()?.map(|entry| Ok(describe(entry?))).collect(),
            Store::Bucket(bucket) => bucket.top().await,
        }
    }

    /// A journal is one file in a folder and many objects in a bucket, and copying a backup does not change that.
    pub(crate) async fn expect_own_layout(&self) -> Result<()> {
        let is_foreign =
            |(name, is_folder): &(String, bool)| Generation::of(name).is_some() && *is_folder != self.is_shared();
        match self {
            _ if !self.top().await?.iter().any(is_foreign) => Ok(()),
            Store::Folder(folder) => {
                bail!(
                    "it was written to a URL: mount it on every node, and give file://{}",
                    folder.canonicalize()?.display()
                )
            }
            _ => bail!("it was written to a folder: copy it to this machine, and give its plain path"),
        }
    }

    /// A journal, with its parts.
    pub async fn remove(&self, name: &str) -> Result<()> {
        match self {
            Store::File(_) => unreachable!("a file is only appended to"),
            Store::Folder(folder) => {
                let path = folder.join(name);
                blocking(move || Ok(unless_missing(fs::remove_file(path)).map(drop)?)).await
            }
            Store::Bucket(bucket) => bucket.delete(bucket.list(name, None).await?.into_keys().collect()).await,
        }
    }
}

/// Readable only by its owner. It is a new file, since a copy of the folder may have a hard link to the old one.
pub fn create_private(path: &Path) -> io::Result<File> {
    unless_missing(fs::remove_file(path))?;
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

pub(crate) fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

pub(crate) fn read_range(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.min(file.metadata()?.len()).saturating_sub(range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}
