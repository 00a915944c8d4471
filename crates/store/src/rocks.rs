//! The state stores on RocksDB, for comparison: a database for each, with no journal.

use crate::error::{At, Result, damaged};
use crate::report::Reporter;
use crate::{Options, file};
use bytes::Bytes;
use leasehold_core::node::disk::{Opened, Store, StoreId};
use leasehold_core::rows::{Put, Rows, Space, StoreError, expired};
use leasehold_proto::Timestamp;
use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamilyDescriptor, CompactionDecision, DB};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

const FAMILIES: [&str; 4] = ["rows", "history", "verdicts", "default"];

pub struct Stores {
    folder: PathBuf,
    options: Options,
    cache: Cache,
}

impl Stores {
    pub fn open(folder: PathBuf, options: &Options, _: Arc<Reporter>) -> Result<Stores> {
        file::create_folder(&folder)?;
        Ok(Stores { folder, options: options.clone(), cache: Cache::new_lru_cache(options.memory_bytes / 2) })
    }

    pub fn list(&self) -> Result<Vec<StoreId>> {
        let parse = |path: &PathBuf| {
            let (group, generation) = path.file_name()?.to_str()?.split_once('-')?;
            Some(StoreId { group: group.parse().ok()?, generation: generation.parse().ok()? })
        };
        Ok(file::list(&self.folder)?.iter().filter_map(parse).collect())
    }

    pub fn open_store(&mut self, id: StoreId) -> Result<Opened> {
        let (path, horizon) = (self.path(id), Arc::new(AtomicU64::new(0)));
        let family = |name| {
            let (mut options, mut blocks) = (rocksdb::Options::default(), BlockBasedOptions::default());
            blocks.set_block_cache(&self.cache);
            blocks.set_bloom_filter(10.0, false);
            blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
            blocks.set_partition_filters(true);
            blocks.set_cache_index_and_filter_blocks(true);
            blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);
            options.set_block_based_table_factory(&blocks);
            options.set_compression_type(rocksdb::DBCompressionType::None);
            options.set_write_buffer_size(self.options.memtable_bytes / 2);
            options.set_max_write_buffer_number(4);
            options.set_target_file_size_base(self.options.table_bytes as u64);
            options.set_max_bytes_for_level_base(4 * self.options.table_bytes as u64);
            if std::env::var_os("ROCKSDB_UNIVERSAL").is_some() {
                options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
                options.set_level_zero_file_num_compaction_trigger(8);
            }
            let horizon = horizon.clone();
            if name != "default" {
                options.set_compaction_filter("expiry", move |_, _: &[u8], value: &[u8]| {
                    if expired(value, Timestamp(horizon.load(SeqCst))) {
                        CompactionDecision::Remove
                    } else {
                        CompactionDecision::Keep
                    }
                });
            }
            ColumnFamilyDescriptor::new(name, options)
        };
        let (mut options, mut env) =
            (rocksdb::Options::default(), rocksdb::Env::new().map_err(|error| damaged(&path, error))?);
        env.lower_thread_pool_cpu_priority();
        options.set_env(&env);
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_atomic_flush(true);
        options.set_max_background_jobs(4);
        options.set_bytes_per_sync(512 << 10);
        let db =
            DB::open_cf_descriptors(&options, &path, FAMILIES.map(family)).map_err(|error| damaged(&path, error))?;
        file::sync_parent(&path)?;
        let checkpoint = db.get("checkpoint").map_err(|error| damaged(&path, error))?.map(Bytes::from);
        let store = RocksStore { db: Arc::new(db), horizon, visible: 0, progress: Arc::default(), flushing: None };
        Ok(Opened { store: Box::new(store), checkpoint })
    }

    pub fn destroy(&mut self, id: StoreId) {
        let _ = std::fs::remove_dir_all(self.path(id)).writing(&self.folder);
    }

    fn path(&self, id: StoreId) -> PathBuf {
        self.folder.join(format!("{}-{}", id.group, id.generation))
    }
}

struct RocksStore {
    db: Arc<DB>,
    horizon: Arc<AtomicU64>,
    visible: u64,
    progress: Arc<(AtomicU64, OnceLock<StoreError>)>,
    flushing: Option<JoinHandle<()>>,
}

fn failed(error: rocksdb::Error) -> StoreError {
    StoreError(error.into_string())
}

impl RocksStore {
    fn family(&self, space: Space) -> &rocksdb::ColumnFamily {
        self.db.cf_handle(FAMILIES[space as usize]).unwrap()
    }

    fn commit(&self, batch: rocksdb::WriteBatch) {
        if let Err(error) = self.db.write_without_wal(batch) {
            let _ = self.progress.1.set(failed(error));
        }
    }
}

impl Rows for RocksStore {
    fn get(&self, space: Space, key: &[u8]) -> std::result::Result<Option<Bytes>, StoreError> {
        Ok(self.db.get_pinned_cf(self.family(space), key).map_err(failed)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> std::result::Result<(), StoreError> {
        let mut options = rocksdb::ReadOptions::default();
        end.into_iter().for_each(|end| options.set_iterate_upper_bound(end));
        let mut entries = self.db.raw_iterator_cf_opt(self.family(space), options);
        entries.seek(start);
        while entries.item().is_some_and(|(key, value)| visit(key, value)) {
            entries.next();
        }
        entries.status().map_err(failed)
    }

    fn visible(&self) -> u64 {
        self.visible
    }
}

impl Store for RocksStore {
    fn write(&mut self, index: u64, puts: Vec<Put>) {
        let mut batch = rocksdb::WriteBatch::default();
        puts.iter().for_each(|put| batch.put_cf(self.family(put.space), &put.key, &put.value));
        self.commit(batch);
        self.visible = self.visible.max(index);
    }

    fn checkpoint(&mut self, index: u64, blob: Vec<u8>) {
        let mut batch = rocksdb::WriteBatch::default();
        batch.put("checkpoint", blob);
        self.commit(batch);
        let (db, progress, earlier) = (self.db.clone(), self.progress.clone(), self.flushing.take());
        self.flushing = Some(std::thread::spawn(move || {
            earlier.map(JoinHandle::join);
            match db.flush_cfs_opt(&FAMILIES.map(|name| db.cf_handle(name).unwrap()), &Default::default()) {
                Ok(()) => progress.0.store(index, SeqCst),
                Err(error) => drop(progress.1.set(failed(error))),
            }
        }));
    }

    fn checkpointed(&self) -> std::result::Result<u64, StoreError> {
        self.progress.1.get().cloned().map_or(Ok(self.progress.0.load(SeqCst)), Err)
    }

    fn set_horizon(&mut self, horizon: Timestamp) {
        self.horizon.store(horizon.0, SeqCst);
    }

    fn backlog(&self) -> usize {
        0
    }
}

impl Drop for RocksStore {
    fn drop(&mut self) {
        self.flushing.take().map(JoinHandle::join);
    }
}
