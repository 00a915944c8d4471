//! Scans that are read a page at a time, while their transaction goes on writing.
//!
//! Invariant: a scan gives the rows that the transaction saw when it was opened, or fails.
//!
//! Each page shows all the writes so far. So a row that is still to come is read before it is first written, taken from or
//! unlocked. Writes wait for the next call meanwhile, since nothing need be read for a scan that is closed by then.

use crate::answer::Answer;
use crate::api::response::Kind;
use crate::api::{self, Response, Rows, ScanMark, Write, request::Call};
use crate::backlog::{FREE_BYTES, ITEM_BYTES, no_room, resize};
use crate::outbox::Speaker;
use crate::read_room::{Fetch, ReadRoom};
use crate::reads::{GET_KEYS, Reader, Source};
use leasehold::limits::{MAX_KEY_BYTES, MAX_WRITE_BYTES};
use leasehold::{Error, Key, Page, Range, Result, Transaction, Value};
use prost::Message;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_OPEN: usize = 1 << 16;
/// Each new row in a scan's way may cost it a page. Past so many writes it reads ahead instead.
const FEW_WRITES: usize = 64;

struct Scan {
    /// What is still to come.
    rest: Range,
    reverse: bool,
    left: u64,
    /// What those of its rows were that have been written since, or why that is not known.
    earlier: Result<BTreeMap<Key, Option<Value>>>,
    /// What it counts as in the gateway's memory.
    bytes: usize,
    /// That its next page is expected to take.
    page_bytes: usize,
}

impl Scan {
    fn needs(&self, key: &Key) -> bool {
        has(&self.rest, key) && self.earlier.as_ref().is_ok_and(|earlier| !earlier.contains_key(key))
    }
}

fn has(range: &Range, key: &Key) -> bool {
    range.start <= key && range.end.as_ref().is_none_or(|end| key < end)
}

fn size(key: &Key, value: &Option<Value>) -> usize {
    ITEM_BYTES + key.len() + value.as_ref().map_or(0, Value::len)
}

pub struct Scans {
    open: BTreeMap<u32, Scan>,
    bytes: usize,
    waiting: Vec<Write>,
    waiting_bytes: usize,
    room: OwnedSemaphorePermit,
    read_room: Arc<ReadRoom>,
}

impl Scans {
    /// `room` has one permit for each byte that the gateway may buffer.
    pub fn new(room: Arc<Semaphore>, read_room: Arc<ReadRoom>) -> Scans {
        Scans { open: BTreeMap::new(), bytes: 0, waiting: Vec::new(), waiting_bytes: 0, room: no_room(room), read_room }
    }

    /// For the stream's other reads.
    pub fn reader<'a>(&'a self, source: Source<'a>) -> Reader<'a> {
        Reader::new(source, &self.read_room)
    }

    /// Whether a request with these writes must go through [`Scans::write`].
    pub fn concern(&self, writes: &[Write]) -> bool {
        !self.open.is_empty() || !self.waiting.is_empty() || writes.iter().any(|write| write.scan.is_some())
    }

    /// Has `apply` make a request's writes, by its call at the latest. An error ends the transaction.
    pub async fn write(
        &mut self,
        txn: &mut Transaction,
        writes: Vec<Write>,
        call: Option<&Call>,
        apply: fn(&mut Transaction, Write) -> Result<()>,
    ) -> Result<()> {
        self.waiting_bytes += writes.iter().map(|write| write.encoded_len() + ITEM_BYTES).sum::<usize>();
        self.waiting.extend(writes);
        if call.is_none() && self.waiting_bytes < MAX_WRITE_BYTES && self.fits() {
            return Ok(());
        }
        let mut writes = std::mem::take(&mut self.waiting);
        self.waiting_bytes = 0;
        let closing = writes.iter().filter_map(|write| write.scan.as_ref()).filter(|mark| mark.open.is_none());
        let closed = BTreeSet::from_iter(closing.map(|mark| mark.id));
        let is_last = matches!(call, Some(Call::Commit(_) | Call::Rollback(_) | Call::GiveBack(_)));
        let is_closed = |id: &u32| is_last || closed.contains(id);
        self.bytes -= self.open.extract_if(.., |id, _| is_closed(id)).map(|(_, scan)| scan.bytes).sum::<usize>();
        writes.retain(|write| write.scan.as_ref().is_none_or(|mark| !is_closed(&mark.id)));

        for run in writes.split_inclusive_mut(|write| write.scan.is_some()) {
            self.keep_earlier(txn, run.iter().filter(|write| write.scan.is_none()).map(key_of)).await;
            for write in run {
                match mark_of(write)? {
                    Some(mark) => self.mark(mark)?,
                    None => apply(txn, std::mem::take(write))?,
                }
            }
        }
        match call {
            Some(Call::Take(take)) => self.keep_earlier(txn, [&take.key].into_iter()).await,
            Some(Call::Unlock(unlock)) => self.keep_earlier(txn, unlock.keys.iter()).await,
            _ => {}
        }
        self.fits();
        Ok(())
    }

    /// Opens or closes a scan.
    pub fn mark(&mut self, ScanMark { id, open }: ScanMark) -> Result<()> {
        let Some(api::Scan { start, end, limit, reverse, .. }) = open else {
            self.close(id);
            return Ok(());
        };
        if self.open.len() >= MAX_OPEN || self.open.contains_key(&id) {
            return Err(Error::Invalid(format!("at most {MAX_OPEN} scans may be open, each with an id of its own")));
        }
        // Or the bounds would keep their whole request.
        let rest = Range { start: Key::copy_from_slice(&start), end: end.as_deref().map(Key::copy_from_slice) };
        let (left, bytes) = (limit.unwrap_or(u64::MAX), size(&rest.start, &rest.end));
        self.open.insert(id, Scan { rest, reverse, left, earlier: Ok(BTreeMap::new()), bytes, page_bytes: 0 });
        self.bytes += bytes;
        self.fits().then_some(()).ok_or(Error::from(leasehold::Overload::ClientMemory))
    }

    /// The last message of the answer. Those before it go to the `speaker`.
    pub async fn next_page(&mut self, id: u32, source: Source<'_>, speaker: &Speaker) -> Result<Response> {
        let scan = self.open.get_mut(&id).ok_or_else(|| Error::Invalid(format!("no scan {id} is open")))?;
        let earlier = scan.earlier.as_mut().map_err(|error| error.clone())?;
        let mut reader = Reader::new(source, &self.read_room);
        reader.expected_bytes = scan.page_bytes;
        let (Page { mut rows, rest }, memory) = match scan.left {
            0 => (Page { rows: Vec::new(), rest: None }, self.read_room.reserve(0).await?),
            left => page_within(&mut reader, &scan.rest, scan.reverse, left, earlier).await?,
        };
        scan.page_bytes = reader.expected_bytes;
        if !earlier.is_empty() {
            rows.retain(|(key, _)| !earlier.contains_key(key));
            let has_passed = |key: &Key| rest.as_ref().is_none_or(|rest| !has(rest, key));
            while let Some(next) = if scan.reverse { earlier.last_entry() } else { earlier.first_entry() }
                && has_passed(next.key())
            {
                let (key, value) = next.remove_entry();
                (scan.bytes, self.bytes) = (scan.bytes - size(&key, &value), self.bytes - size(&key, &value));
                rows.extend(value.map(|value| (key, value)));
            }
            rows.sort_by(|(one, _), (other, _)| if scan.reverse { other.cmp(one) } else { one.cmp(other) });
            rows.truncate(scan.left.try_into().unwrap_or(usize::MAX));
        }
        scan.left -= rows.len() as u64;
        let has_next_page = rest.filter(|_| scan.left > 0).map(|rest| scan.rest = rest).is_some();
        let mut answer = Answer::new(speaker);
        let sending = answer.extend(rows.into_iter().map(|(key, value)| (key, Some(value))));
        let sent = memory.while_read(&speaker.outbox.window, sending).await.inspect_err(|_| reader.cancel());
        drop(memory);
        // It must not go on past rows that were never sent.
        if !has_next_page || sent.is_err() {
            self.close(id);
        }
        self.fits();
        sent?;
        Ok(Kind::Rows(Rows { has_next_page, ..answer.last() }).into())
    }

    fn close(&mut self, id: u32) {
        self.bytes -= self.open.remove(&id).map_or(0, |scan| scan.bytes);
        self.fits();
    }

    /// Takes or gives back memory, and returns whether there was enough.
    fn fits(&mut self) -> bool {
        resize(&mut self.room, (self.bytes + self.waiting_bytes).saturating_sub(FREE_BYTES))
    }

    /// Gives the open scans their rows among those that are about to change.
    async fn keep_earlier<'a>(&mut self, txn: &mut Transaction, keys: impl Iterator<Item = &'a Key> + Send) {
        let mut needed = BTreeSet::new();
        for key in keys {
            // One that breaks a limit is for its own write or call to refuse.
            if (1..=MAX_KEY_BYTES).contains(&key.len()) && self.open.values().any(|scan| scan.needs(key)) {
                needed.insert(key.clone());
            }
            if needed.len() == GET_KEYS {
                self.read(txn, std::mem::take(&mut needed)).await;
            }
            tokio::task::coop::consume_budget().await;
        }
        if !needed.is_empty() {
            self.read(txn, needed).await;
        }
    }

    /// A scan for which that fails, or has no room, can go no further. The transaction can.
    async fn read(&mut self, txn: &mut Transaction, keys: BTreeSet<Key>) {
        let (keys, room) = (Vec::from_iter(keys), self.read_room.clone());
        let (mut reader, mut rest) = (Reader::new(Source::Transaction(txn), &room), &keys[..]);
        while !rest.is_empty() {
            let read = reader.values(rest).await;
            // The application has not seen them, so a resumer's writes to them are still blind.
            reader.cancel();
            let values = read.as_ref().map(|(values, _memory)| &values[..]);
            let keys = rest.split_off(..values.map_or(rest.len(), <[_]>::len)).expect("each value has its key");
            self.keep(keys, values).await;
        }
    }

    async fn keep(&mut self, keys: &[Key], values: std::result::Result<&[Option<Value>], &Error>) {
        for scan in self.open.values_mut().filter(|scan| keys.iter().any(|key| scan.needs(key))) {
            let rows = values.map_err(Error::clone).and_then(|values| {
                let rows = keys.iter().zip(values).filter(|(key, _)| scan.needs(key));
                // Copies, since they must not keep a whole request or reply.
                let copy = |bytes: &Key| Key::copy_from_slice(bytes);
                let rows = Vec::from_iter(rows.map(|(key, value)| (copy(key), value.as_ref().map(copy))));
                let bytes: usize = rows.iter().map(|(key, value)| size(key, value)).sum();
                let fits = resize(&mut self.room, (self.bytes + bytes).saturating_sub(FREE_BYTES));
                fits.then_some((rows, bytes)).ok_or(Error::from(leasehold::Overload::ClientMemory))
            });
            match rows {
                Ok((rows, bytes)) => {
                    scan.earlier.as_mut().expect("it needs rows").extend(rows);
                    (scan.bytes, self.bytes) = (scan.bytes + bytes, self.bytes + bytes);
                }
                Err(error) => {
                    scan.earlier = Err(error);
                    self.bytes -= scan.bytes - ITEM_BYTES;
                    (scan.rest, scan.bytes) = (Range::from(..), ITEM_BYTES);
                }
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// A page that has at most `left` rows together with the `earlier` ones that it passes. All that it covers counts as read, so it
/// must not go past the scan's last row. It may be short for that.
async fn page_within<'a>(
    reader: &mut Reader<'a>,
    range: &Range,
    reverse: bool,
    left: u64,
    earlier: &BTreeMap<Key, Option<Value>>,
) -> Result<(Page, Fetch<'a>)> {
    let mut present = earlier.iter().filter(|(_, value)| value.is_some()).map(|(key, _)| key);
    let passed = present.clone().take((left / 2).try_into().unwrap_or(usize::MAX)).count();
    let stop = if reverse { present.nth_back(passed) } else { present.nth(passed) };
    let split =
        |key: &Key| if reverse { (range.after(key), range.before(key)) } else { (range.before(key), range.after(key)) };
    let (part, beyond) = stop.map(split).unzip();
    let rows = (left - passed as u64).saturating_add(earlier.len().saturating_sub(FEW_WRITES) as u64);
    let (Page { rows, rest }, memory) = reader.page(part.unwrap_or_else(|| range.clone()), reverse, rows).await?;
    let whole =
        |Range { start, end }| if reverse { Range { end, ..range.clone() } } else { Range { start, ..range.clone() } };
    Ok((Page { rows, rest: rest.map(whole).or(beyond) }, memory))
}

fn key_of(write: &Write) -> &Key {
    &write.key
}

/// Takes the mark that stands in place of a write, if there is one.
pub fn mark_of(write: &mut Write) -> Result<Option<ScanMark>> {
    match write.scan.take() {
        Some(_) if *write != Write::default() => Err(Error::Invalid("a scan's mark has no key and no value".into())),
        mark => Ok(mark.map(|mark| *mark)),
    }
}
