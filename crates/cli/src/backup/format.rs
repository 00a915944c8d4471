//! The backup file.
//!
//! Invariant: a reader that reaches the end without an error has seen exactly the rows that were written.
//!
//! It is made of [blocks](super::blocks). The last says that it is the last, so a file cut between two is refused too.

use super::blocks::Blocks;
use anyhow::Result;
pub use leasehold_backup::Summary;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Key, Timestamp, Value};
use serde::{Deserialize, Serialize};
use std::io::{Read, Write};

const MAGIC: &[u8; 16] = b"leasehold-backup";
const BLOCK_ROWS: usize = 2_000;

type Row<'a> = (&'a [u8], &'a [u8]);

#[derive(Serialize, Deserialize)]
enum Block<B> {
    Rows(Vec<(B, B)>),
    End(Summary),
}

pub struct Writer<W> {
    blocks: Blocks<W>,
    block: Vec<(Key, Value)>,
    block_bytes: usize,
    pub summary: Summary,
}

impl<W: Write> Writer<W> {
    pub fn new(file: W, timestamp: Timestamp) -> Result<Self> {
        Ok(Writer {
            blocks: Blocks::create(file, MAGIC)?,
            block: vec![],
            block_bytes: 0,
            summary: Summary { timestamp, rows: 0, bytes: 0 },
        })
    }

    pub fn push(&mut self, key: Key, value: Value) -> Result<()> {
        self.summary.rows += 1;
        self.summary.bytes += (key.len() + value.len()) as u64;
        self.block_bytes += key.len() + value.len();
        self.block.push((key, value));
        if self.block.len() == BLOCK_ROWS || self.block_bytes >= CHUNK_BYTES {
            self.flush_rows()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Summary> {
        self.flush_rows()?;
        self.blocks.write(&Block::<Key>::End(self.summary))?;
        self.blocks.file.flush()?;
        Ok(self.summary)
    }

    fn flush_rows(&mut self) -> Result<()> {
        self.block_bytes = 0;
        let rows = std::mem::take(&mut self.block);
        if rows.is_empty() { Ok(()) } else { self.blocks.write(&Block::Rows(rows)) }
    }
}

pub struct Reader<R> {
    blocks: Blocks<R>,
    body: Vec<u8>,
    /// Known once the last block has been read.
    summary: Option<Summary>,
}

impl<R: Read> Reader<R> {
    pub fn new(file: R) -> Result<Self> {
        Ok(Reader { blocks: Blocks::open(file, MAGIC)?, body: Vec::new(), summary: None })
    }

    /// The next block's rows, or `None` after the last.
    pub fn next_rows(&mut self) -> Result<Option<Vec<Row<'_>>>> {
        if self.summary.is_some() {
            return Ok(None);
        }
        match self.blocks.read(&mut self.body)? {
            Block::Rows(rows) => Ok(Some(rows)),
            Block::End(summary) => {
                self.blocks.expect_end()?;
                self.summary = Some(summary);
                Ok(None)
            }
        }
    }

    /// Reads to the end, and so checks every byte. `progress` hears how many have been read.
    pub fn verify(mut self, mut progress: impl FnMut(u64)) -> Result<Summary> {
        loop {
            self.next_rows()?;
            progress(self.blocks.position.offset);
            if let Some(summary) = self.summary {
                return Ok(summary);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file with a block for each of three rows, and where each of those blocks ends.
    fn sample() -> (Vec<u8>, Vec<usize>) {
        let (mut file, mut ends) = (vec![], vec![]);
        let mut writer = Writer::new(&mut file, Timestamp(7)).unwrap();
        for key in ["a", "b", "c"] {
            writer.push(key.into(), "value".into()).unwrap();
            writer.flush_rows().unwrap();
            ends.push(writer.blocks.file.len());
        }
        writer.finish().unwrap();
        (file, ends)
    }

    fn verify(file: &[u8]) -> Result<Summary> {
        Reader::new(file)?.verify(drop)
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_refused() {
        let (file, _) = sample();
        assert_eq!(verify(&file).unwrap(), Summary { timestamp: Timestamp(7), rows: 3, bytes: 18 });
        for index in 0..file.len() {
            assert!(verify(&file[..index]).is_err(), "cut at {index}");
            for bit in 0..8 {
                let mut damaged = file.clone();
                damaged[index] ^= 1 << bit;
                assert!(verify(&damaged).is_err(), "bit {bit} of byte {index}");
            }
        }
    }

    #[test]
    fn a_dropped_block_and_a_second_backup_at_the_end_are_refused() {
        let (file, ends) = sample();
        assert!(verify(&[&file[..ends[0]], &file[ends[1]..]].concat()).is_err());
        assert!(verify(&file.repeat(2)).is_err());
    }
}
