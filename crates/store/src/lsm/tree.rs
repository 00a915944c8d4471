//! One replica's files, and the manifest that names them. Its flusher and its compactor change it side by side.
//!
//! Invariant: the manifest names only durable files, and a file is removed or reused only after a manifest
//! without it is durable. So after a crash the folder holds the last manifest's state, and litter.

use super::manifest::{self, Manifest};
use super::migrate;
use super::scrubber::Passes;
use super::table::Table;
use super::values::{ValueFile, ValueFiles};
use super::version::Version;
use super::writer::Site;
use crate::error::{At, Result, unless_damaged, unless_missing};
use crate::file;
use bytes::Bytes;
use leasehold_machine::rows::StoreError;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// A larger checkpoint is not kept in memory. If its file is damaged, the node is asked for a new one.
const MAX_KEPT_CHECKPOINT_BYTES: usize = 4 << 20;

pub struct Tree {
    pub site: Site,
    /// Held for a whole change, so while the manifest is written.
    files: Mutex<Files>,
    /// That of the durable manifest. Held only to move the pointer, so the event loop never waits for the disk here.
    version: Mutex<Arc<Version>>,
    /// That version's.
    pub serial: AtomicU64,
    has_manifest: AtomicBool,
    pub lacks_checkpoint: AtomicBool,
}

/// All that a manifest has named and that is still there, by number.
#[derive(Default)]
struct Files {
    tables: BTreeMap<u64, Arc<Table>>,
    values: BTreeMap<u64, Arc<ValueFile>>,
    checkpoint: Option<u64>,
    kept_checkpoint: Option<Bytes>,
    /// After a failed write of the manifest nobody knows what it names.
    fault: Option<StoreError>,
}

impl Files {
    fn add<'a>(&mut self, tables: impl Iterator<Item = &'a Arc<Table>>, values: &ValueFiles) {
        self.tables.extend(tables.map(|table| (table.summary.number, table.clone())));
        self.values.extend(values.iter().map(|(&number, extent)| (number, extent.file.clone())));
    }

    fn set_checkpoint(&mut self, number: u64, contents: &Bytes) -> Option<u64> {
        self.kept_checkpoint = (contents.len() <= MAX_KEPT_CHECKPOINT_BYTES).then(|| contents.clone());
        self.checkpoint.replace(number)
    }
}

impl Tree {
    /// An empty tree. [`Tree::load`] or [`Tree::create`] must come next.
    pub fn new(site: Site) -> Tree {
        let version = Mutex::new(Arc::new(Version::new(site.caches.clone())));
        let (files, serial, has_manifest, lacks_checkpoint) = Default::default();
        Tree { site, files, version, serial, has_manifest, lacks_checkpoint }
    }

    /// Whether [`Tree::create`] has ever finished here.
    pub fn exists(&self) -> Result<bool> {
        let begun = self.site.folder.try_exists().reading(&self.site.folder)?;
        Ok(begun && file::list(&self.site.folder)?.iter().any(|path| path.extension() != Some("new".as_ref())))
    }

    pub fn create(&self) -> Result<()> {
        self.site.wait_to_write(0)?;
        file::create_folder(&self.site.folder)?;
        self.commit(None, |version| version.passes = Passes::of_new_store())?;
        self.has_manifest.store(true, SeqCst);
        Ok(())
    }

    /// Takes over a folder that has this version's files.
    pub fn create_from(&self, draft: &Path, version: Version) -> Result<()> {
        self.site.wait_to_write(0)?;
        Manifest::new(self.site.last_number.load(SeqCst), None, &version).write(&self.site, draft)?;
        std::fs::rename(draft, &self.site.folder).writing(&self.site.folder)?;
        file::sync_parent(&self.site.folder)?;
        // Reads go to the parent's tables until now, and those are open.
        while unless_damaged(version.open_next_table())? != Some(false) {}
        self.adopt(version.tables(), &version.values);
        self.publish(version);
        self.has_manifest.store(true, SeqCst);
        Ok(())
    }

    /// Reads the folder, and returns its checkpoint.
    pub fn load(&self) -> Result<Option<Bytes>> {
        migrate::upgrade(&self.site)?;
        let path = manifest::path(&self.site.folder);
        let manifest: Manifest = file::read_with_format(&path)?;
        let checkpoint = manifest.checkpoint.map(|number| file::read(&self.checkpoint_path(number))).transpose()?;
        let mut files = self.files.lock().unwrap();
        self.site.last_number.store(manifest.last_number, SeqCst);
        manifest.checkpoint.zip(checkpoint.as_ref()).map(|(number, contents)| files.set_checkpoint(number, contents));
        let version = manifest.into_version(&self.site)?;
        files.add(version.tables(), &version.values);
        self.publish(version);
        self.has_manifest.store(true, SeqCst);
        // The last process may have died before the manifest's name was durable, and the WAL is trimmed by it.
        file::sync_parent(&path)?;
        self.remove_litter(&files)?;
        Ok(checkpoint)
    }

    pub fn version(&self) -> Arc<Version> {
        self.version.lock().unwrap().clone()
    }

    /// Makes a change durable, and with it the checkpoint if there is one. Reads see it from then on.
    pub fn commit(&self, checkpoint: Option<Bytes>, change: impl FnOnce(&mut Version)) -> Result<()> {
        self.site.wait_to_write(checkpoint.as_ref().map_or(0, |contents| contents.len() as u64))?;
        let number = checkpoint.as_ref().map(|contents| self.write_checkpoint(contents)).transpose()?;
        let mut files = self.files.lock().unwrap();
        files.fault.clone().map_or(Ok(()), Err)?;
        let mut version = Version::clone(&self.version());
        change(&mut version);
        let numbers = version.value_numbers();
        Arc::make_mut(&mut version.values).retain(|number, _| numbers.contains(number));
        let manifest = Manifest::new(self.site.last_number.load(SeqCst), number.or(files.checkpoint), &version);
        manifest.write(&self.site, &self.site.folder).inspect_err(|fault| files.fault = Some(fault.clone()))?;
        files.add(version.tables(), &version.values);
        self.publish(version);
        let replaced = number.zip(checkpoint).and_then(|(number, contents)| files.set_checkpoint(number, &contents));
        self.lacks_checkpoint.fetch_and(replaced.is_none(), SeqCst);
        drop(files);
        replaced.map_or(Ok(()), |number| file::remove(&self.checkpoint_path(number)))
    }

    pub fn has_manifest(&self) -> bool {
        self.has_manifest.load(SeqCst)
    }

    /// For files that have been written, and that no manifest may come to name. They go once nobody uses them.
    pub fn adopt<'a>(&self, tables: impl Iterator<Item = &'a Arc<Table>>, values: &ValueFiles) {
        self.files.lock().unwrap().add(tables, values);
    }

    /// Replaces a damaged checkpoint, and returns how many of it and the manifest were damaged. A commit must follow.
    pub fn check_small_files(&self) -> Result<u64> {
        let files = self.files.lock().unwrap();
        let mut count = 0;
        let mut is_damaged = |path: &PathBuf| -> Result<bool> {
            let is_damaged = !file::is_sound(path)?;
            if is_damaged {
                tracing::error!("{} is damaged, and is written anew", path.display());
                count += 1;
            }
            Ok(is_damaged)
        };
        is_damaged(&manifest::path(&self.site.folder))?;
        if let Some(path) = files.checkpoint.map(|number| self.checkpoint_path(number))
            && is_damaged(&path)?
        {
            match &files.kept_checkpoint {
                Some(contents) => file::write(&path, contents)?,
                None => self.lacks_checkpoint.store(true, SeqCst),
            }
        }
        Ok(count)
    }

    /// For a change to what the manifest does not hold.
    pub fn amend(&self, change: impl FnOnce(&mut Version)) {
        let _files = self.files.lock().unwrap();
        let mut version = Version::clone(&self.version());
        change(&mut version);
        self.publish(version);
    }

    /// Gives up the files that the manifest no longer names. Returns whether a reader still has some.
    pub fn remove_unused(&self) -> Result<bool> {
        let mut files = self.files.lock().unwrap();
        files.fault.clone().map_or(Ok(()), Err)?;
        let tables: Vec<_> = files.tables.extract_if(.., |_, table| Arc::strong_count(table) == 1).collect();
        let (mut emptied, mut unfit) = (Vec::new(), Vec::new());
        for (number, file) in std::mem::take(&mut files.values) {
            // A writer may take up its last file again until this very moment.
            match Arc::try_unwrap(file) {
                Ok(file) if file.has_damage() => unfit.push(file.path.clone()),
                Ok(file) => emptied.push((number, file.path.clone())),
                Err(file) => _ = files.values.insert(number, file),
            }
        }
        let version = self.version();
        let listed = BTreeSet::from_iter(version.tables().map(|table| table.summary.number));
        let in_use = files.tables.len() > listed.len() || files.values.len() > version.values.len();
        drop(files);
        tables.into_iter().try_for_each(|(_, table)| file::remove(table.path()))?;
        unfit.iter().try_for_each(|path| file::remove(path))?;
        self.site.spares.keep(emptied, &version.values, &self.site.space)?;
        Ok(in_use)
    }

    fn publish(&self, mut version: Version) {
        static SERIALS: AtomicU64 = AtomicU64::new(1);
        version.serial = SERIALS.fetch_add(1, SeqCst);
        self.serial.store(version.serial, SeqCst);
        self.site.spares.fence.fetch_max(version.passes.purge.fence, SeqCst);
        let version = Arc::new(version);
        let _freed_after_unlocking = std::mem::replace(&mut *self.version.lock().unwrap(), version);
    }

    fn checkpoint_path(&self, number: u64) -> PathBuf {
        self.site.folder.join(format!("{number}.checkpoint"))
    }

    fn write_checkpoint(&self, contents: &Bytes) -> Result<u64> {
        let number = self.site.new_number();
        let _pressure = self.site.pacer.as_ref().map(|pacer| pacer.checkpointing());
        let pace = |bytes| self.site.pacer.iter().for_each(|pacer| pacer.wait(bytes));
        file::write_bytes(&self.checkpoint_path(number), contents, pace).map(|()| number)
    }

    fn remove_litter(&self, files: &Files) -> Result<()> {
        let mut wanted = BTreeSet::from([manifest::path(&self.site.folder)]);
        wanted.extend(files.tables.values().map(|table| table.path().into()));
        wanted.extend(files.values.values().map(|file| file.path.clone()));
        wanted.extend(files.checkpoint.map(|number| self.checkpoint_path(number)));
        file::list(&self.site.folder)?.into_iter().filter(|path| !wanted.contains(path)).try_for_each(remove)
    }
}

fn remove(path: PathBuf) -> Result<()> {
    unless_missing(std::fs::remove_file(&path)).writing(&path).map(drop)
}
