//! `leasehold backup`.
//!
//! Invariant: a file has its name, and a bucket its manifest, only once the backup is whole and durable.
//!
//! Of two runs in one bucket, the one that creates the manifest wins. Neither deletes anything before that.

use super::base::Writer;
use super::patience::{Outage, may_pass};
use super::{follow, report};
use crate::data::Common;
use crate::output;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use leasehold::{Client, Key, Timestamp};
use leasehold_backup::*;
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use std::fs::{self, File};
use std::io::{IsTerminal, stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Once;
use std::time::Duration;
use tempfile::TempPath;

/// Write one consistent snapshot of a serving cluster to a file or to S3, or keep a backup current
#[derive(clap::Args)]
pub struct Args {
    /// A file that does not exist yet, - for standard output, s3://BUCKET/PATH, or file:///PATH that all nodes share
    #[arg(value_name = "FILE|DIR|URL", value_parser = OsStringValueParser::new().try_map(Location::parse))]
    location: Location,
    /// Encrypt the backup with the key in this file, such as one from `openssl rand -hex 32`
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// How fast all nodes together read rows, in MiB a second [default: 128 for each node]
    #[arg(long, value_name = "MIB", value_parser = flags::size(flags::MIB, 1..=1 << 20))]
    rate_mib: Option<u64>,
    /// Copy the rows to a folder or a URL, and then add every commit until stopped. Run it again to go on
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    schedule: follow::Schedule,
    /// Leave out one shard's rows from FIRST to LAST, such as damaged ones that no replica can read. May be repeated
    #[arg(long, num_args = 3, value_names = ["SHARD", "FIRST", "LAST"], value_parser = spelling::parse)]
    #[arg(allow_hyphen_values = true, conflicts_with_all = ["follow", "keep", "retain", "base_every"])]
    skip: Vec<Key>,
    #[command(flatten)]
    common: Common,
}

fn skipped([shard, first, last]: &[Key; 3]) -> Result<Skipped> {
    let shard = spell(shard).parse().ok().context("--skip takes a shard's number before the keys")?;
    ensure!(first <= last, "--skip takes the lower key first");
    Ok(Skipped { shard, keys: first.clone()..=last.clone() })
}

pub fn run(Args { location, key_file, rate_mib, follow, schedule, skip, common }: Args) -> Result<ExitCode> {
    let skipped = skip.as_chunks().0.iter().map(skipped).collect::<Result<Vec<_>>>()?;
    let (secret, bytes_per_sec) = (key_file.as_deref().map(Secret::read).transpose()?, rate_mib.map(|mib| mib << 20));
    let cannot = || format!("cannot back up to {location}");
    if follow {
        let settings = follow::Settings { location: location.clone(), secret, bytes_per_sec, schedule };
        return follow::run(common, settings).map(|()| ExitCode::SUCCESS).with_context(cannot);
    }
    match &location {
        Location::Path(path) => ensure!(!path.exists(), "{location} {EXISTS}"),
        Location::Standard => ensure!(!stdout().is_terminal(), "a backup is not text: send it to a pipe or a file"),
        Location::Url(_) => {}
    }
    common.target.with_threads(4, Client::builder().name(leasehold_service::audit::BACKUP_PROGRAM), async |db| {
        expect_role(db, &location).await?;
        let shards = db.map().layout;
        ensure!(skipped.iter().all(|it| it.shard < shards), "--skip: the cluster's shards are 0 to {}", shards - 1);
        let (mut interrupts, db, secret) = (Interrupts::catch()?, db.clone(), secret.as_ref());
        let writer = |archive| Writer {
            db,
            archive,
            generation: Generation::FIRST,
            not_before: Timestamp::NONE,
            goes_on_within: Some(Duration::from_secs(10 * 60)),
            place: 0,
            skipped,
            bytes_per_sec,
            outage: Outage::Fail,
        };
        let saved = |base: Kept| report("Saved", base.summary, common.json);
        let saving = async {
            match &location {
                Location::Path(path) => output::line(saved(to_file(path, secret, writer).await?))?,
                Location::Url(url) => output::line(saved(to_bucket(url, secret, writer).await?))?,
                Location::Standard => {
                    let pipe = Store::file(stdout().as_fd().try_clone_to_owned()?.into());
                    let written = writer(Archive::new(pipe, secret)).write_after(Position::default()).await?;
                    output::note(saved(written.kept))
                }
            }
            anyhow::Ok(ExitCode::SUCCESS)
        };
        tokio::select! {
            result = saving => result.with_context(cannot),
            interrupt = interrupts.next() => {
                if location != Location::Standard {
                    output::note("The backup is unfinished. Run it again within 10 minutes to go on from here.");
                }
                Ok(interrupt.exit_code())
            }
        }
    })
}

/// The nodes would refuse too, but only once the backup has begun.
pub async fn expect_role(db: &Client, location: &Location) -> Result<()> {
    if let Location::Url(_) = location {
        db.require_operator("a backup to a URL").await?;
    }
    Ok(())
}

const EXISTS: &str = "exists already, and a backup replaces nothing";

async fn to_file(path: &Path, secret: Option<&Secret>, writer: impl FnOnce(Archive) -> Writer) -> Result<Kept> {
    ensure!(!path.as_os_str().as_encoded_bytes().ends_with(b"/"), "name a file: only --follow takes a folder");
    let partial = std::path::absolute(path)?.with_added_extension("partial");
    let archive = open_partial(&partial, secret).await.with_context(|| partial.display().to_string())?;
    let written = writer(archive.clone()).write().await;
    if written.as_ref().is_err_and(|error| !may_pass(error)) {
        _ = fs::remove_file(&partial);
    }
    let base = written?.kept;
    TempPath::try_from_path(&partial)?.persist_noclobber(path)?;
    File::open(partial.parent().expect("it is absolute"))?.sync_all()?;
    Ok(base)
}

async fn open_partial(path: &Path, secret: Option<&Secret>) -> Result<Archive> {
    let found = path.symlink_metadata().ok();
    let is_private = found.as_ref().is_none_or(|it| it.is_file() && it.mode() & 0o077 == 0);
    ensure!(is_private, "it is not a file that only its owner can read: delete it to begin anew");
    let file = File::options().read(true).write(true).create_new(found.is_none()).mode(0o600).open(path)?;
    let store = Store::file(locked(file, path)?);
    let begun = Archive::find(store.clone(), secret).await.context("delete it to begin anew")?;
    Ok(begun.unwrap_or_else(|| Archive::new(store, secret)))
}

/// Another run may have renamed the file since it was opened, and beginning anew would cut that run's finished backup.
fn locked(file: File, path: &Path) -> Result<File> {
    file.try_lock().context("another backup is writing to it")?;
    let is_still_there = path.metadata().ok().map(|named| named.ino()) == Some(file.metadata()?.ino());
    ensure!(is_still_there, "another backup has just finished with it");
    Ok(file)
}

/// A wrong endpoint looks like an outage. So one that has never answered is named at once, and is not waited for without end.
pub async fn open_bucket(url: &str) -> Result<Store> {
    let (store, first_failure) = (Store::bucket_to_write(url)?, Once::new());
    let say = |error: &anyhow::Error| {
        if may_pass(error) {
            first_failure.call_once(|| output::note(format_args!("Waiting for {url}: {}", output::message(error))));
        }
    };
    Outage::Fail.repeat(|| async { store.probe().await.inspect_err(say) }).await?;
    Ok(store)
}

async fn to_bucket(url: &str, secret: Option<&Secret>, writer: impl FnOnce(Archive) -> Writer) -> Result<Kept> {
    let store = open_bucket(url).await?;
    let names = Outage::Fail.repeat(|| store.names()).await?;
    ensure!(!names.iter().any(|name| name == MANIFEST), "a backup {EXISTS}");
    let expect_only = async |own: Option<String>| {
        let stray = Outage::Fail.repeat(|| store.stray(|name| own.as_deref() == Some(name))).await?;
        stray.map_or(Ok(()), |name| Err(anyhow!("it holds {name:?}, but no backup: give a path of its own")))
    };
    expect_only(Some(Generation::FIRST.base())).await?;
    let begun =
        Outage::Fail.repeat(|| Archive::find(store.clone(), secret)).await.context("it has an unfinished backup")?;
    if begun.is_none() && !names.is_empty() {
        expect_only(None).await?;
    }
    let archive = begun.unwrap_or_else(|| Archive::new(store, secret));
    let written = writer(archive.clone()).write().await?;
    let manifest = Manifest { bases: vec![written.kept], followed: None };
    Outage::Fail.repeat(|| manifest.create(&archive)).await?;
    Ok(written.sweep(&archive).await)
}

#[test]
fn a_partial_file_is_not_taken_once_another_run_has_finished_it() {
    let folder = tempfile::tempdir().unwrap();
    let partial = &folder.path().join("night.partial");
    let [second, third] = [(); 2].map(|()| File::create(partial).unwrap());
    fs::rename(partial, folder.path().join("night")).unwrap();
    assert!(locked(second, partial).is_err());
    let next = File::create(partial).unwrap();
    assert!(locked(third, partial).is_err() && locked(next, partial).is_ok());
}
