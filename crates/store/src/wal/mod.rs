//! The WAL that a node's replicas share.

mod index;
mod overwritten;
mod purge;
mod record;
mod recovery;
mod recycler;
mod scrubber;
mod segment;
mod spacing;
mod writer;

use crate::Options;
use crate::error::{At, Result, damaged, unknown};
use crate::folder::FormatFile;
use crate::lsm::{Pacer, Priority, Workers};
use crate::report::Reporter;
use crate::space::DiskSpace;
use index::{Chunk, Index};
use leasehold_machine::disk::{Entry, LogWrite, Recovered, RecoveredReplica};
use leasehold_machine::holes::LogScrub;
use leasehold_machine::rows::StoreError;
use leasehold_proto::GroupId;
use recovery::Found;
use recycler::Recycler;
use scrubber::{Scrubber, Scrubbing};
use spacing::Spacing;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use writer::{Message, Writer};

pub use purge::{Purge, purged_at};
pub use recovery::{newest_node_record, node_record};

struct Shared {
    folder: PathBuf,
    reporter: Arc<Reporter>,
    /// Never held while waiting for the disk.
    index: Mutex<Index>,
    /// Held from looking entries up until they have been read.
    reading: Mutex<()>,
    /// The oldest segment that the last durable record needs, and the one being written.
    oldest: AtomicU64,
    newest: Arc<AtomicU64>,
    /// How many records have ever become durable.
    records: AtomicU64,
    scrubbing: Scrubbing,
    purged_entries: Mutex<purge::Doomed>,
    /// Hears how long each record took to become durable.
    timer: OnceLock<Box<dyn Fn(Duration) + Send + Sync>>,
}

pub struct Wal {
    shared: Arc<Shared>,
    writer: mpsc::Sender<Message>,
    threads: Vec<JoinHandle<()>>,
    reader: Workers,
}

impl Wal {
    /// A damaged WAL is set aside, and an empty one takes its place.
    pub fn open(
        folder: &Path,
        options: &Options,
        format: Arc<FormatFile>,
        purge: Purge,
        pacer: Arc<Pacer>,
        space: Arc<DiskSpace>,
        reporter: Arc<Reporter>,
    ) -> Result<(Wal, Recovered)> {
        let segment_bytes = options.segment_bytes.next_multiple_of(segment::BLOCK_BYTES).max(4 * segment::BLOCK_BYTES);
        let Found { index, files, tail, spares, is_overwritten } =
            match recovery::recover(folder, segment_bytes, &format) {
                Err(StoreError::Damaged(why)) => {
                    let aside = set_aside(folder)?;
                    tracing::error!(
                        "{why}; the log is now in {}, and this node must be rebuilt from its peers",
                        aside.display()
                    );
                    recovery::recover(folder, segment_bytes, &format)?
                }
                found => found?,
            };
        let replica = |(&group, record): (&GroupId, &bytes::Bytes)| RecoveredReplica {
            group,
            record: record.clone(),
            last_index: index.last_index(group),
        };
        let recovered = Recovered {
            position: tail.last.map(|head| head.position),
            node: index.node.clone(),
            replicas: index.replicas.iter().map(replica).collect(),
            is_overwritten,
            ..Recovered::default()
        };
        let shared = Arc::new(Shared {
            folder: folder.into(),
            reporter,
            index: Mutex::new(index),
            reading: Mutex::default(),
            oldest: tail.last.map_or(0, |head| head.oldest).into(),
            newest: Arc::new(tail.segment.number.into()),
            records: tail.last.map_or(0, |head| head.serial + 1).into(),
            scrubbing: Scrubbing::default(),
            purged_entries: Mutex::default(),
            timer: OnceLock::new(),
        });
        let ((messages, inbox), (prepared, ready), (nudge, nudges)) =
            (mpsc::channel(), mpsc::channel(), mpsc::sync_channel(1));
        spares.into_iter().for_each(|spare| drop(prepared.send(spare)));
        let scrubber = Scrubber {
            shared: shared.clone(),
            writer: messages.clone(),
            pacer: pacer.clone(),
            space: space.clone(),
            period: options.scrub_period,
        };
        let writer = Writer {
            shared: shared.clone(),
            format,
            tail,
            inbox,
            spares: ready,
            nudge,
            pacer,
            spacing: Spacing::default(),
            is_overwritten,
        };
        let mut recycler = Recycler {
            shared: shared.clone(),
            segment_bytes,
            files,
            spares: prepared,
            writer: messages.clone(),
            nudges,
            space,
            purge,
        };
        let reader = Workers::start("wal-reader", 1, Priority::Normal).writing(folder)?;
        let mut wal = Wal { shared, writer: messages, threads: Vec::new(), reader };
        wal.spawn("recycler", move |reporter| recycler.run().unwrap_or_else(|fault| reporter.fail(&fault)))?;
        wal.spawn("wal", move |reporter| writer.run().unwrap_or_else(|fault| reporter.fail(&fault)))?;
        wal.spawn("wal-scrub", move |reporter| scrubber.run().unwrap_or_else(|fault| reporter.fail(&fault)))?;
        Ok((wal, recovered))
    }

    fn spawn(&mut self, name: &str, run: impl FnOnce(&Reporter) + Send + 'static) -> Result<()> {
        let reporter = self.shared.reporter.clone();
        self.threads
            .push(thread::Builder::new().name(name.into()).spawn(move || run(&reporter)).writing(&self.shared.folder)?);
        Ok(())
    }

    /// Follows the number of the segment that is being written.
    pub fn newest_segment(&self) -> Arc<AtomicU64> {
        self.shared.newest.clone()
    }

    pub fn scrub_now(&self) {
        self.shared.scrubbing.asked.fetch_add(1, SeqCst);
        self.shared.scrubbing.wake();
    }

    pub fn scrub(&self, group: GroupId) -> LogScrub {
        let scrub = self.shared.scrubbing.progress(group);
        let purged_through = self.shared.purged_entries.lock().unwrap().get(&group).copied();
        LogScrub { purged_through, ..scrub }
    }

    /// Only the first call counts.
    pub fn time_syncs(&self, timer: impl Fn(Duration) + Send + Sync + 'static) {
        self.shared.timer.get_or_init(|| Box::new(timer));
    }

    pub fn write(&mut self, write: LogWrite) {
        // The writer leaves early only after a failure has been reported.
        let _ = self.writer.send(Message::Write(write));
    }

    pub fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        self.shared.entries(group, low, high, max_bytes)
    }

    pub fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> mpsc::Receiver<Vec<Entry>> {
        let (shared, (found, receiver)) = (self.shared.clone(), mpsc::sync_channel(1));
        self.reader.queue.push(Box::new(move || {
            // The node reads again by itself, and so meets any fault that is real.
            if let Ok(entries) = shared.entries(group, low, high, max_bytes) {
                let _ = found.send(entries);
            }
            false
        }));
        receiver
    }
}

impl Shared {
    fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let _reading = self.reading.lock().unwrap();
        let (mut chunks, mut stored) = (Vec::new(), 0);
        for (first, chunk) in self.index.lock().unwrap().chunks(group, low, high) {
            chunks.push((first, chunk));
            stored += chunk.bytes as usize;
            if stored > max_bytes {
                break;
            }
        }
        let (mut found, mut bytes) = (Vec::<Entry>::new(), 0);
        for in_segment in chunks.chunk_by(|(_, one), (_, other)| one.segment == other.segment) {
            let path = segment::path(&self.folder, in_segment[0].1.segment);
            let file = File::open(&path).reading(&path)?;
            for (first, chunk) in in_segment {
                let wanted = low.max(*first)..high.min(chunk.last + 1);
                let entries: Vec<Entry> =
                    postcard::from_bytes(&read_chunk(&file, &path, chunk)?).map_err(|error| unknown(&path, error))?;
                for entry in entries.into_iter().filter(|entry| wanted.contains(&entry.index)) {
                    if entry.index != low + found.len() as u64 {
                        return Err(self.missing(group, low + found.len() as u64));
                    }
                    bytes += entry.data.len();
                    if bytes > max_bytes && !found.is_empty() {
                        return Ok(found);
                    }
                    found.push(entry);
                }
            }
        }
        if found.is_empty() { Err(self.missing(group, low)) } else { Ok(found) }
    }

    fn missing(&self, group: GroupId, index: u64) -> StoreError {
        damaged(&self.folder, format_args!("it lacks entry {index} of group {group}"))
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        let _ = self.writer.send(Message::Stop);
        self.shared.scrubbing.stop.store(true, SeqCst);
        self.threads.iter().for_each(|it| it.thread().unpark());
        for thread in self.threads.drain(..) {
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}

fn read_chunk(file: &File, path: &Path, chunk: &Chunk) -> Result<Vec<u8>> {
    let mut encoded = vec![0; chunk.bytes as usize];
    file.read_exact_at(&mut encoded, chunk.offset.into()).reading(path)?;
    if xxhash_rust::xxh3::xxh3_64(&encoded) != chunk.sum {
        return Err(damaged(path, format_args!("the entries at byte {} fail their checksum", chunk.offset)));
    }
    Ok(encoded)
}

/// An earlier one stays: the node may not have been rebuilt since.
fn set_aside(folder: &Path) -> Result<PathBuf> {
    let mut aside = folder.with_extension("damaged");
    for number in 2.. {
        if !aside.try_exists().reading(&aside)? {
            break;
        }
        aside = folder.with_extension(format!("damaged-{number}"));
    }
    fs::rename(folder, &aside).writing(&aside)?;
    Ok(aside)
}
