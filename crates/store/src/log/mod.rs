//! The log that a node's replicas share, on `raft-engine`.
//!
//! Invariant: one thread writes, in order, and reports a write only after the sync that covers it.

use crate::Options;
use crate::error::{At, Fault, Result, damaged};
use crate::report::Reporter;
use bytes::Bytes;
use leasehold_core::node::disk::{Change, Entry, LogWrite, Recovered, RecoveredReplica};
use leasehold_proto::GroupId;
use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The engine's group for the node's own records.
const NODE: u64 = 1 << 32;
const RECORD: &[u8] = b"record";
const POSITION: &[u8] = b"position";

struct Stored;

impl MessageExt for Stored {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        postcard::take_from_bytes(&entry.value).map_or(0, |(index, _)| index)
    }
}

pub struct Log {
    folder: PathBuf,
    engine: Arc<Engine>,
    writes: Option<(mpsc::Sender<LogWrite>, [JoinHandle<()>; 2])>,
}

impl Log {
    pub fn open(folder: &Path, options: &Options, reporter: Arc<Reporter>) -> Result<(Log, Recovered)> {
        let config = Config {
            dir: folder.to_string_lossy().into(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(options.segment_bytes as u64),
            purge_threshold: ReadableSize(32 * options.segment_bytes as u64),
            enable_log_recycle: true,
            prefill_for_recycle: true,
            prefill_limit: Some(ReadableSize(4 * options.segment_bytes as u64)),
            ..Config::default()
        };
        let engine = Arc::new(Engine::open(config).map_err(|error| damaged(folder, error))?);
        let replica = |group: u64| {
            let record = engine.get(group, RECORD)?.into();
            Some(RecoveredReplica { group: group.try_into().ok()?, record, last_index: engine.last_index(group) })
        };
        let recovered = Recovered {
            position: engine.get(NODE, POSITION).and_then(|bytes| postcard::from_bytes(&bytes).ok()),
            node: engine.get(NODE, RECORD).map(Bytes::from),
            replicas: engine.raft_groups().into_iter().filter_map(replica).collect(),
            stores: Vec::new(),
        };
        let (writes, inbox) = mpsc::channel::<LogWrite>();
        let (alive, stopped) = mpsc::channel::<()>();
        let (writer, purger) = (engine.clone(), engine.clone());
        let writing = thread::Builder::new().name("log".into()).spawn(move || {
            let _alive = alive;
            while let Ok(first) = inbox.recv() {
                match commit(&writer, [first].into_iter().chain(inbox.try_iter().take(1024))) {
                    Ok(sequence) => reporter.synced(sequence),
                    Err(error) => return reporter.fail(&Fault::Failed(format!("cannot write the log: {error}"))),
                }
            }
        });
        let purging = thread::Builder::new().name("purge".into()).spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(500)) == Err(mpsc::RecvTimeoutError::Timeout) {
                let _ = purger.purge_expired_files();
            }
        });
        let writes = Some((writes, [writing.writing(folder)?, purging.writing(folder)?]));
        Ok((Log { folder: folder.into(), engine, writes }, recovered))
    }

    pub fn write(&mut self, write: LogWrite) {
        // The thread ends early only after it has reported a failure.
        let _ = self.writes.as_ref().expect("it is taken only on drop").0.send(write);
    }

    pub fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let mut stored = Vec::new();
        let fetched = self.engine.fetch_entries_to::<Stored>(group.into(), low, high, Some(max_bytes), &mut stored);
        fetched.map_err(|error| damaged(&self.folder, error))?;
        stored
            .iter()
            .map(|entry| postcard::from_bytes(&entry.value).map_err(|error| damaged(&self.folder, error)))
            .collect()
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some((writes, threads)) = self.writes.take() {
            drop(writes);
            threads.into_iter().for_each(|thread| drop(thread.join()));
        }
    }
}

fn commit(engine: &Engine, writes: impl Iterator<Item = LogWrite>) -> raft_engine::Result<u64> {
    let mut batch = LogBatch::default();
    let mut last = None;
    for write in writes {
        last = Some(write.position);
        for change in write.changes {
            match change {
                Change::Node(record) => batch.put(NODE, RECORD.into(), record.into())?,
                Change::Replica(group, record) => batch.put(group.into(), RECORD.into(), record.into())?,
                Change::Append(group, entries) => {
                    let store = |entry| BytesValue { value: postcard::to_stdvec(entry).unwrap(), ..Default::default() };
                    batch.add_entries::<Stored>(group.into(), &entries.iter().map(store).collect::<Vec<_>>())?;
                }
                Change::Trim(group, index) => batch.add_command(group.into(), Command::Compact { index }),
                Change::Remove(group) => batch.add_command(group.into(), Command::Clean),
            }
        }
    }
    let position = last.expect("there is at least one write");
    batch.put(NODE, POSITION.into(), postcard::to_stdvec(&position).unwrap())?;
    engine.write(&mut batch, true)?;
    Ok(position.sequence)
}
