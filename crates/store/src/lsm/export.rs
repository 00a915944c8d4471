//! Reads all of a store's rows for a snapshot, on a thread of its own.
//!
//! Invariant: the batches end without an error only if every row was in one of them, and they have no later write.
//!
//! The thread starts after a flush, so it needs the tables alone. It reads past the block cache, which stays with the
//! rows that transactions use, and it keeps a few batches ahead of the event loop. Tables that are compacted meanwhile
//! stay on the disk until it has passed them, and value files until it ends.

use super::file_copy;
use super::run::Merge;
use super::scheduler::Scheduler;
use super::values::ValueReader;
use super::version::Version;
use crate::error::Result;
use crate::os;
use bytes::BytesMut;
use leasehold_core::node::disk::{Export, Form};
use leasehold_core::rows::{Put, Space, StoreError};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::task::Poll;

const BATCHES_AHEAD: usize = 8;

const CHECKED_BYTES: usize = 256 << 10;

/// `None` follows the last.
type Batch = std::result::Result<Option<Vec<Put>>, StoreError>;

pub struct Reader {
    batches: SyncSender<Batch>,
    batch_bytes: usize,
    form: Form,
}

/// Dropping it ends the thread.
pub struct Batches(Receiver<Batch>);

pub fn pair(form: Form, batch_bytes: usize) -> (Reader, Batches) {
    let (batches, receiver) = sync_channel(BATCHES_AHEAD);
    (Reader { batches, batch_bytes, form }, Batches(receiver))
}

impl Reader {
    /// In the flusher's turn, so before the next flush.
    pub fn start(self, scheduler: Arc<Scheduler>) -> Result<()> {
        let version = scheduler.tree.version();
        let run = move || {
            let send = |puts| self.batches.send(Ok(Some(puts))).is_ok();
            let end = scheduler.reporter.check(scheduler.holding_files(|| match self.form {
                Form::Rows => read(version, self.batch_bytes, send),
                Form::Files => {
                    file_copy::read(&scheduler.tree.site, &version, self.batch_bytes, |piece| send(vec![piece]))
                }
            }));
            let _ = self.batches.send(end.map(|()| None));
        };
        os::spawn_in_background("export", run).map(drop)
    }
}

/// Reads a copy of damaged files through, and takes its mark away if the damage has gone, as when it was in verdicts that
/// have expired.
pub fn check_copy(scheduler: Arc<Scheduler>) -> Result<()> {
    let run = move || {
        let is_open = || !scheduler.closed.load(SeqCst) && !scheduler.reporter.has_failed();
        let read = scheduler.holding_files(|| read(scheduler.tree.version(), CHECKED_BYTES, |_| is_open()));
        if scheduler.reporter.check(read).is_ok() && is_open() {
            // If it stays, the next start looks again.
            let _ = std::fs::remove_file(file_copy::mark(&scheduler.tree.site.folder));
            scheduler.has_copied_damage.store(false, SeqCst);
        }
    };
    os::spawn_in_background("check", run).map(drop)
}

/// Gives `send` the batches, until it returns `false`.
fn read(version: Arc<Version>, batch_bytes: usize, send: impl Fn(Vec<Put>) -> bool) -> Result<()> {
    let streams = Space::ALL.map(|space| (space, version.stream(space)));
    let mut values = ValueReader::new(version.values.clone());
    drop(version);
    for (space, rows) in streams {
        let mut rows = rows?;
        while rows.key().is_some() {
            if !send(batch(space, &mut rows, &mut values, batch_bytes)?) {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Its rows share one buffer, so the loop has little to free.
fn batch(space: Space, rows: &mut Merge, values: &mut ValueReader, batch_bytes: usize) -> Result<Vec<Put>> {
    let (mut buffer, mut puts, mut bytes) = (BytesMut::with_capacity(batch_bytes), Vec::new(), 0);
    let mut copy = |part: &[u8]| {
        buffer.extend_from_slice(part);
        buffer.split().freeze()
    };
    while bytes < batch_bytes
        && let Some(entry) = rows.advance()?
    {
        let value = values.value(&entry)?;
        bytes += entry.key().len() + value.len();
        puts.push(Put { space, key: copy(entry.key()), value: copy(value) });
    }
    Ok(puts)
}

impl Export for Batches {
    fn next_batch(&mut self) -> Poll<Batch> {
        match self.0.try_recv() {
            Ok(batch) => Poll::Ready(batch),
            Err(TryRecvError::Empty) => Poll::Pending,
            Err(TryRecvError::Disconnected) => {
                Poll::Ready(Err(StoreError::Damaged("it stopped before it was read out".into())))
            }
        }
    }
}
