//! The one thread that appends to the WAL.
//!
//! Invariant: a write is reported only after the sync that covers it, and whoever then looks in the index finds it.
//!
//! Whatever has queued up during one sync becomes a single record for the next.

use super::Shared;
use super::overwritten::Written;
use super::record::{self, Builder, Entries, Head, Item};
use super::segment::{BLOCK_BYTES, FIRST_RECORD, Segment};
use super::spacing::Spacing;
use crate::direct::Aligned;
use crate::error::Result;
use crate::folder::FormatFile;
use crate::lsm::Pacer;
use leasehold_machine::disk::{Change, LogWrite};
use leasehold_proto::format::{Format, New};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Instant;

/// A batch takes no more writes once it has this much, and the buffers keep no more than this.
const BATCH_BYTES: usize = 1 << 20;

pub enum Message {
    Write(LogWrite),
    Move(Vec<Move>),
    /// Write in no segment below this one, and say now which are needed.
    Leave(u64),
    /// Dropped once all that came before it is in the index.
    Fence(SyncSender<()>),
    Stop,
}

/// Entries to copy forward, if they are still needed when their turn comes.
pub struct Move {
    pub group: leasehold_proto::GroupId,
    pub indexes: Range<u64>,
    pub encoded: Vec<u8>,
    pub segment: u64,
    pub end: usize,
}

/// Where the next record goes.
pub struct Tail {
    pub segment: Segment,
    /// The offset of the block in which the last record ends, and its bytes up to there. The next
    /// write repeats them, so even if it is torn they stay as they are.
    pub block: usize,
    pub buffer: Aligned,
    pub last: Option<Head>,
}

impl Tail {
    pub fn empty(segment: Segment) -> Tail {
        Tail { segment, block: FIRST_RECORD, buffer: Aligned::default(), last: None }
    }

    /// Makes the buffer durable, shows it to `written`, and keeps its last partial block.
    pub fn sync(&mut self, written: impl FnOnce(&[u8])) -> Result<()> {
        let length = self.buffer.len();
        self.buffer.resize(length.next_multiple_of(BLOCK_BYTES));
        self.segment.write_durably(&self.buffer, self.block)?;
        self.buffer.resize(length);
        written(&self.buffer);
        let whole = length - length % BLOCK_BYTES;
        self.block += whole;
        self.buffer.remove_first(whole);
        self.buffer.shrink_to(2 * BATCH_BYTES);
        Ok(())
    }
}

pub struct Writer {
    pub shared: Arc<Shared>,
    pub format: Arc<FormatFile>,
    pub tail: Tail,
    pub inbox: Receiver<Message>,
    pub spares: Receiver<Segment>,
    /// Tells the recycler that a spare was taken, or that a segment is no longer needed.
    pub nudge: SyncSender<()>,
    pub pacer: Arc<Pacer>,
    pub spacing: Spacing,
    /// So the log was found, and the node has yet to record that.
    pub is_overwritten: bool,
}

impl Writer {
    pub fn run(mut self) -> Result<()> {
        crate::os::prefer_short_turns();
        let mut stop = false;
        while !stop {
            let (mut writes, mut moves, mut bytes) = (Vec::new(), Vec::new(), 0);
            let (mut sound_from, mut fences) = (0, Vec::new());
            for message in self.inbox.recv().into_iter().chain(self.inbox.try_iter()) {
                match message {
                    Message::Write(write) => {
                        bytes += entry_bytes(&write);
                        writes.push(write);
                    }
                    Message::Move(more) => moves.extend(more),
                    Message::Leave(number) => sound_from = number.max(sound_from),
                    Message::Fence(fence) => fences.push(fence),
                    Message::Stop => stop = true,
                }
                if bytes >= BATCH_BYTES {
                    break;
                }
            }
            if self.shared.reporter.has_failed() {
                break;
            }
            if !writes.is_empty() || !moves.is_empty() || sound_from > 0 {
                let began = Instant::now();
                let format = self.format.settle()?;
                self.commit(&writes, &moves, sound_from, format)?;
                self.shared.timer.get().inspect(|timer| timer(began.elapsed()));
                let gap = self.spacing.after(began, bytes);
                if bytes < BATCH_BYTES {
                    self.pacer.synced(began.elapsed());
                    std::thread::sleep(gap.saturating_sub(began.elapsed()));
                }
            }
        }
        Ok(())
    }

    fn commit(&mut self, writes: &[LogWrite], moves: &[Move], sound_from: u64, format: Format) -> Result<()> {
        if Segment::is_full(self.tail.segment.bytes, self.tail.block) || self.tail.segment.number < sound_from {
            // The recycler leaves only after it has reported a failure, or when the node stops on a full disk.
            let Ok(segment) = self.spares.recv() else { return Ok(()) };
            if self.tail.segment.number >= sound_from {
                self.pacer.segment_filled();
            }
            self.tail = Tail { last: self.tail.last, ..Tail::empty(segment) };
            self.shared.newest.store(self.tail.segment.number, SeqCst);
            let _ = self.nudge.try_send(());
        }
        let (start, block, number) = (self.tail.buffer.len(), self.tail.block, self.tail.segment.number);
        let head = self.encode(writes, moves, format);
        self.tail.sync(|buffer| {
            let mut index = self.shared.index.lock().unwrap();
            self.shared.records.store(head.serial + 1, SeqCst);
            if !writes.is_empty() {
                self.shared.reporter.synced(head.position.sequence);
            }
            record::parse_built(buffer, start)
                .items
                .iter()
                .for_each(|(item, end)| index.apply(item, number, block + end));
        })?;
        self.tail.last = Some(head);
        if self.shared.oldest.swap(head.oldest, SeqCst) != head.oldest {
            let _ = self.nudge.try_send(());
        }
        Ok(())
    }

    fn encode(&mut self, writes: &[LogWrite], moves: &[Move], format: Format) -> Head {
        let Tail { segment, block, buffer, last } = &mut self.tail;
        let begins_segment = *block == FIRST_RECORD && buffer.is_empty();
        let index = self.shared.index.lock().unwrap();
        let position = writes.last().map(|write| write.position).or(last.map(|head| head.position));
        let head = Head {
            serial: last.map_or(0, |head| head.serial + 1),
            oldest: index.oldest().map_or(segment.number, |(oldest, _)| oldest),
            position: position.expect("only what was written can be moved"),
        };
        let mut record = Builder::new(buffer, head);
        if begins_segment {
            index.node.iter().for_each(|node| record.add(Item::Node(node)));
            index.replicas.iter().for_each(|(&group, replica)| record.add(Item::Replica(group, replica)));
        }
        // Moves go first, so that the index says exactly what is needed at their place in the WAL.
        for Move { group, indexes, encoded, segment, end } in moves {
            let entries = Entries { group: *group, first: indexes.start, last: indexes.end - 1, encoded };
            index.live_part(entries, *segment, *end).into_iter().for_each(|live| record.add(Item::Moved(live)));
        }
        drop(index);
        for change in writes.iter().flat_map(|write| &write.changes) {
            match change {
                Change::Node(node) => record.add(Item::Node(node)),
                Change::Replica(group, replica) => record.add(Item::Replica(*group, replica)),
                Change::Append(group, entries) => record.append(*group, entries),
                Change::Trim(group, below) => record.add(Item::Trim(*group, *below)),
                Change::Remove(group) => record.add(Item::Remove(*group)),
            }
        }
        self.is_overwritten &= writes.is_empty();
        if format >= 8 {
            record.add(Item::Written(New(if self.is_overwritten { Written::LONG_AGO } else { Written::now() })));
        }
        record.finish(segment.salt);
        head
    }
}

fn entry_bytes(write: &LogWrite) -> usize {
    let bytes = |change: &Change| match change {
        Change::Append(_, entries) => entries.iter().map(|entry| entry.data.len()).sum(),
        _ => 0,
    };
    write.changes.iter().map(bytes).sum()
}
