//! How versions and verdicts are spelled in the state store.
//!
//! | Space | Key | Timestamp in the header | Rest of the value |
//! |---|---|---|---|
//! | `Rows` | the row's key | when it was committed | its ttl, if any, and the value; a deletion expires, and has at most the time that its key was [written](Row::written) |
//! | `Verdicts` | coordinator, number | the verdict's | the reason for a rollback |
//! | `Verdicts` | 16 bytes of ones, a number | the highest commit's so far | a record of the [change log](super::change_log) |
//! | `Verdicts` | 15 bytes of ones, 254, a time, a number | none until it is struck out | a record of the [expiry queue](super::expiry_queue) |
//!
//! The newest version costs one point read however often the row has changed, and an older one costs a second.

use super::overlay::View;
use crate::Result;
use crate::table::Blob;
use leasehold_machine::format;
use leasehold_machine::rows::{
    self, EXPIRES, HAS_SECRET, HAS_TTL, HEADER_BYTES, Hole, NEWEST, Put, REPLACES, Space, verdict_key,
};
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::*;

/// A value of the `Rows` space.
#[derive(Clone)]
pub struct Row {
    flags: u8,
    pub version: Timestamp,
    stored: Bytes,
}

impl Row {
    /// As if it had been deleted at `version`.
    pub fn absent(version: Timestamp) -> Row {
        Row { flags: EXPIRES, version, stored: Bytes::from_static(&[0; HEADER_BYTES]) }
    }

    pub fn parse(stored: Bytes) -> Result<Row> {
        let (flags, version) = header(&stored)?;
        let row = Row { flags, version, stored };
        if row.stored.len() < row.value_start() { Err(format::malformed("a ttl is cut short")) } else { Ok(row) }
    }

    fn value_start(&self) -> usize {
        HEADER_BYTES + if self.flags & HAS_TTL == 0 { 0 } else { size_of::<Ttl>() }
    }

    /// Whether its key may have had an earlier version.
    pub fn may_replace(&self) -> bool {
        self.flags & REPLACES != 0
    }

    pub fn ttl(&self) -> Option<Ttl> {
        Ttl::new(u32::from_be_bytes(self.stored[HEADER_BYTES..self.value_start()].try_into().ok()?))
    }

    /// When an application last wrote or deleted its key. That is its version, unless it withdraws a published row.
    pub fn written(&self) -> Timestamp {
        let earlier = self.stored[HEADER_BYTES..].first_chunk().filter(|_| self.flags & EXPIRES != 0);
        earlier.map_or(self.version, |&at| Timestamp(u64::from_be_bytes(at)))
    }

    pub fn bytes(&self) -> Option<&[u8]> {
        (self.flags & EXPIRES == 0).then(|| &self.stored[self.value_start()..])
    }

    pub fn value(&self) -> Option<Value> {
        (self.flags & EXPIRES == 0).then(|| self.stored.slice(self.value_start()..))
    }
}

fn header(stored: &[u8]) -> Result<(u8, Timestamp)> {
    rows::header(stored).ok_or_else(|| format::malformed("a value is too short"))
}

/// Whether a snapshot at `at` can find a value for this stored row, in it or in an older version.
pub fn may_show(stored: &[u8], at: Timestamp) -> bool {
    rows::header(stored)
        .is_some_and(|(flags, version)| if version <= at { flags & EXPIRES == 0 } else { flags & REPLACES != 0 })
}

/// Spells writes for the store.
#[derive(Default)]
pub struct Puts {
    pub batch: WriteBatch,
    /// The change log's record that is being written.
    pub(super) changes: Vec<u8>,
    /// The versions that have yet to join the expiry queue.
    pub expiring: Vec<(Ttl, Timestamp, Blob)>,
    /// To be erased before them.
    pub erased: Option<Hole>,
}

impl Puts {
    /// `replaced` is the version that the key had, or `NONE`.
    pub fn row(&mut self, key: &[u8], replaced: Timestamp, value: Option<&[u8]>, ttl: Option<Ttl>, at: Timestamp) {
        let flags = if value.is_some() { 0 } else { EXPIRES } | if replaced == Timestamp::NONE { 0 } else { REPLACES };
        self.add_row(key, flags, value, ttl, at);
    }

    pub fn withdrawal(&mut self, key: &[u8], written: Timestamp, at: Timestamp) {
        self.add(Space::Rows, key, EXPIRES | REPLACES, at, &written.0.to_be_bytes());
    }

    fn add_row(&mut self, key: &[u8], flags: u8, value: Option<&[u8]>, ttl: Option<Ttl>, at: Timestamp) {
        let Some((value, ttl)) = value.zip(ttl) else {
            return self.add(Space::Rows, key, flags, at, value.unwrap_or_default());
        };
        let mut header = [flags | HAS_TTL; HEADER_BYTES + size_of::<Ttl>()];
        header[1..HEADER_BYTES].copy_from_slice(&at.0.to_be_bytes());
        header[HEADER_BYTES..].copy_from_slice(&ttl.get().to_be_bytes());
        self.batch.push(Space::Rows, key, &header, value);
        self.expiring.push((ttl, at, key.into()));
    }

    /// Whatever version the key had.
    pub fn loaded_row(&mut self, PackedRow { key, value, ttl }: PackedRow, at: Timestamp) {
        let flags = REPLACES | if value.is_some() { rows::BLIND } else { EXPIRES };
        self.add_row(key, flags, value, ttl, at);
    }

    pub fn verdict(&mut self, txn: TxnId, verdict: Verdict, last_secret: Option<u128>) {
        let flags = EXPIRES | if last_secret.is_some() { HAS_SECRET } else { 0 };
        let mut rest = last_secret.map_or(Vec::new(), |secret| secret.to_be_bytes().into());
        if let Verdict::RolledBack { reason: why, .. } = verdict {
            format::append(&why, &mut rest);
        }
        self.add(Space::Verdicts, &verdict_key(txn), flags, verdict.timestamp(), &rest);
    }

    pub fn change_record(&mut self, key: &[u8], high: Timestamp) {
        let mut record = std::mem::take(&mut self.changes);
        self.add(Space::Verdicts, key, EXPIRES, high, &record);
        record.clear();
        self.changes = record;
    }

    /// `kept` are keys and stored values.
    pub fn erase(&mut self, range: &Hole, kept: &[(Key, Bytes)]) {
        kept.iter().for_each(|(key, value)| self.batch.push(range.part.space(), key, &[], value));
        self.erased = Some(range.clone());
    }

    pub(super) fn add(&mut self, space: Space, key: &[u8], flags: u8, at: Timestamp, rest: &[u8]) {
        let mut header = [flags; HEADER_BYTES];
        header[1..].copy_from_slice(&at.0.to_be_bytes());
        self.batch.push(space, key, &header, rest);
    }
}

/// A stored verdict's timestamp, its secret, and the reason if it is a rollback.
fn verdict_parts(stored: &[u8]) -> Result<(Timestamp, Option<u128>, &[u8])> {
    let ((flags, at), rest) = (header(stored)?, &stored[HEADER_BYTES..]);
    if flags & HAS_SECRET == 0 {
        return Ok((at, None, rest));
    }
    let (secret, reason) = rest.split_first_chunk().ok_or_else(|| format::malformed("a verdict is too short"))?;
    Ok((at, Some(u128::from_be_bytes(*secret)), reason))
}

fn parse_verdict(stored: &[u8]) -> Result<Verdict> {
    let (at, _, reason) = verdict_parts(stored)?;
    Ok(match reason {
        [] => Verdict::Committed(at),
        mut reason => Verdict::RolledBack { reason: format::take(&mut reason)?, floor: at },
    })
}

/// The verdict that a write stores, if it stores one.
pub fn verdict_in(put: &Put) -> Option<(TxnId, Verdict)> {
    let key = u128::from_be_bytes(put.key[..].try_into().ok().filter(|_| put.space == Space::Verdicts)?);
    Some((TxnId { coordinator: (key >> 64) as u64, number: key as u64 }, parse_verdict(&put.value).ok()?))
}

impl View<'_> {
    pub fn newest(&self, key: &[u8]) -> Result<Option<Row>> {
        self.get(Space::Rows, key, NEWEST)?.map(Row::parse).transpose()
    }

    /// The value that the key had at `at`, given its newest row.
    pub fn value_at(&self, key: &[u8], newest: &Row, at: Timestamp) -> Result<Option<Value>> {
        if newest.version <= at {
            return Ok(newest.value());
        }
        if newest.flags & REPLACES == 0 {
            return Ok(None);
        }
        self.version_at(key, at)
    }

    /// The same, with its ttl.
    pub fn row_at(&self, key: &[u8], newest: Row, at: Timestamp) -> Result<Option<Row>> {
        match newest {
            Row { version, .. } if version <= at => Ok(Some(newest)),
            Row { flags, .. } if flags & REPLACES == 0 => Ok(None),
            _ => self.stored_at(key, at),
        }
    }

    pub fn stored_at(&self, key: &[u8], at: Timestamp) -> Result<Option<Row>> {
        self.get(Space::Rows, key, at)?.map(Row::parse).transpose()
    }

    /// The value in one read, where it is likely to have changed since.
    pub fn version_at(&self, key: &[u8], at: Timestamp) -> Result<Option<Value>> {
        Ok(self.stored_at(key, at)?.and_then(|old| old.value()))
    }

    pub fn verdict(&self, txn: TxnId) -> Result<Option<Verdict>> {
        self.get(Space::Verdicts, &verdict_key(txn), NEWEST)?.map(|stored| parse_verdict(&stored)).transpose()
    }

    /// Of a hold that has ended. Up to release 0.5.0, only one that had had several handles kept it.
    pub fn last_secret(&self, hold: TxnId) -> Result<Option<u128>> {
        self.get(Space::Verdicts, &verdict_key(hold), NEWEST)?.map_or(Ok(None), |stored| Ok(verdict_parts(&stored)?.1))
    }
}

#[test]
fn the_format_samples_hold() {
    use super::{change_log::ChangeLog, expiry_queue::*};
    fn stored(write: impl Fn(&mut Puts)) -> Vec<u8> {
        let mut puts = Puts::default();
        write(&mut puts);
        ExpiryQueue::default().add_records(&mut puts);
        puts.batch.iter().flat_map(|put| [&[put.space as u8], put.key, put.value].concat()).collect()
    }
    let (txn, at, due) = (TxnId { coordinator: 1, number: 2 }, Timestamp(3), Position { due: 4, number: 5 });
    let rows = [PackedRow { ttl: Ttl::new(6), ..PackedRow::new(b"a", Some(b"v")) }, PackedRow::new(b"b", None)];
    let change = |puts: &mut Puts| {
        let mut log = ChangeLog::default();
        log.add((at, txn), Some(&[7]), [&b"k"[..]].into_iter(), (true, true), &Default::default(), puts);
        log.end_record(puts);
    };
    leasehold_samples::check("rows", |samples| {
        samples
            .add_bytes("a new row", &stored(|puts| puts.row(b"k", Timestamp::NONE, Some(b"v"), None, at)))
            .add_bytes("a deletion", &stored(|puts| puts.row(b"k", at, None, None, at)))
            .add_bytes("a ttl and its expiry record", &stored(|puts| puts.row(b"k", at, Some(b"v"), Ttl::new(6), at)))
            .add_bytes("that struck out", &stored(|puts| ExpiryQueue::default().strike_out(&[due], due, at, puts)))
            .add_bytes("packed rows", &PackedRows::from_iter(rows).0)
            .add_bytes("those loaded", &stored(|puts| rows.into_iter().for_each(|row| puts.loaded_row(row, at))))
            .add_bytes("a change record", &stored(change))
            .add_bytes("a plain commit's verdict", &stored(|puts| puts.verdict(txn, Verdict::Committed(at), None)))
            .add_with(|&(verdict, secret)| stored(|puts| puts.verdict(txn, verdict, secret)))
            .add_with(|writes: &Vec<Mutation>| crate::table::carried::encode(writes, Some(at)))
    });
}
