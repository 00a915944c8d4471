//! What one sync writes.
//!
//! A record is its segment's salt, a checksum, a length and a body. The body is a [`Head`] and then
//! [`Item`]s. The salt is drawn anew each time a file is reused, so neither an earlier life's
//! records nor a user's bytes can pass for one.

use super::overwritten::Written;
use crate::direct::Aligned;
use leasehold_machine::disk::{Entry, Position};
use leasehold_proto::GroupId;
use leasehold_proto::format::{NEWEST, New, within};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub type Salt = [u8; 8];

const FRAME_BYTES: usize = 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Head {
    /// One more than in the record before.
    pub serial: u64,
    /// No segment before this one was needed when the record was written.
    pub oldest: u64,
    pub position: Position,
}

#[derive(Serialize, Deserialize)]
pub enum Item<'a> {
    Node(#[serde(with = "serde_bytes")] &'a [u8]),
    Replica(GroupId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Replaces the group's entries from `first` on.
    Append(#[serde(borrow)] Entries<'a>),
    /// Copied from an old segment, so that it can be reused.
    Moved(#[serde(borrow)] Entries<'a>),
    Trim(GroupId, u64),
    Remove(GroupId),
    /// See [super::overwritten].
    Written(New<8, Written>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entries<'a> {
    pub group: GroupId,
    pub first: u64,
    pub last: u64,
    /// A list of entries that includes `first..=last`.
    #[serde(with = "serde_bytes")]
    pub encoded: &'a [u8],
}

/// Builds a record on the end of a buffer.
pub struct Builder<'a> {
    buffer: &'a mut Aligned,
    start: usize,
}

impl<'a> Builder<'a> {
    pub fn new(buffer: &'a mut Aligned, head: Head) -> Builder<'a> {
        let start = buffer.len();
        buffer.resize(start + FRAME_BYTES);
        encode(&head, buffer);
        Builder { buffer, start }
    }

    pub fn add(&mut self, item: Item) {
        within(NEWEST, || encode(&item, self.buffer));
    }

    /// Adds an [`Item::Append`], whose entries it encodes in place.
    pub fn append(&mut self, group: GroupId, entries: &[Entry]) {
        let (first, last) = (entries[0].index, entries[entries.len() - 1].index);
        self.add(Item::Append(Entries { group, first, last, encoded: &[] }));
        // The item ends with a length of zero, in one byte.
        self.buffer.resize(self.buffer.len() - 1);
        encode(&postcard::experimental::serialized_size(entries).expect("counting cannot fail"), self.buffer);
        encode(entries, self.buffer);
    }

    pub fn finish(self, salt: Salt) {
        let record = &mut self.buffer[self.start..];
        let length = u32::try_from(record.len() - FRAME_BYTES).expect("a batch is far below 4 GiB");
        record[16..20].copy_from_slice(&length.to_le_bytes());
        let sum = xxh3_64(&record[16..]);
        record[8..16].copy_from_slice(&sum.to_le_bytes());
        record[..8].copy_from_slice(&salt);
    }
}

fn encode(value: &(impl Serialize + ?Sized), buffer: &mut Aligned) {
    postcard::to_io(value, buffer).expect("writing to memory cannot fail");
}

pub struct Record<'a> {
    pub head: Head,
    /// Each with the offset at which it ends.
    pub items: Vec<(Item<'a>, usize)>,
    pub end: usize,
}

/// The record at `offset`, if a whole one is there. An error if it is whole and cannot be decoded.
pub fn parse(bytes: &[u8], offset: usize, salt: Salt) -> postcard::Result<Option<Record<'_>>> {
    checked_body(bytes, offset, salt).map(|body| parse_body(body, offset)).transpose()
}

/// The record that has just been built on the end of `bytes`, from `offset` on.
pub fn parse_built(bytes: &[u8], offset: usize) -> Record<'_> {
    parse_body(&bytes[offset + FRAME_BYTES..], offset).expect("the record was just built")
}

fn parse_body(body: &[u8], offset: usize) -> postcard::Result<Record<'_>> {
    let (head, mut rest) = postcard::take_from_bytes(body)?;
    let mut record = Record { head, items: Vec::new(), end: offset + FRAME_BYTES + body.len() };
    while !rest.is_empty() {
        let item;
        (item, rest) = within(NEWEST, || postcard::take_from_bytes(rest))?;
        record.items.push((item, record.end - rest.len()));
    }
    Ok(record)
}

fn checked_body(bytes: &[u8], offset: usize, salt: Salt) -> Option<&[u8]> {
    let (sum, checked) = bytes.get(offset..)?.strip_prefix(&salt)?.split_first_chunk()?;
    let length = u32::from_le_bytes(*checked.first_chunk()?) as usize;
    let checked = checked.get(..4 + length).filter(|checked| xxh3_64(checked) == u64::from_le_bytes(*sum))?;
    Some(&checked[4..])
}

#[test]
fn the_format_samples_hold() {
    let mut record = Aligned::default();
    let mut builder =
        Builder::new(&mut record, Head { serial: 1, oldest: 2, position: Position { lineage: 3, sequence: 4 } });
    builder.append(5, &[Entry { index: 6, term: 7, members: false, data: "entry".into() }]);
    builder.finish(*b"the salt");
    leasehold_samples::check("wal", |samples| {
        samples.add::<Head>().add::<Item>().add::<Vec<Entry>>().add_bytes("a record", &record)
    });
}
