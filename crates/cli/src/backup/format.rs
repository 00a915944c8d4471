//! The backup file.
//!
//! Invariant: a reader that reaches the end without an error has seen exactly the rows that were written.
//!
//! After the magic and the version come blocks: a length, a body, and a checksum. Each checksum is
//! seeded with the one before, so a block that is changed, dropped or moved breaks the chain. The
//! last block says that it is the last, so a file cut between two blocks is refused too.

use anyhow::{Context, Result, bail, ensure};
use leasehold_proto::limits::{CHUNK_BYTES, MAX_FRAME_BYTES};
use leasehold_proto::{Key, Value};
use serde::{Deserialize, Serialize};
use std::io::{ErrorKind, Read, Write};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: [u8; 16] = *b"leasehold-backup";
const VERSION: u32 = 1;
/// A block is restored as one transaction.
const BLOCK_ROWS: usize = 2_000;

#[derive(Serialize, Deserialize)]
enum Block {
    Rows(Vec<(Key, Value)>),
    End(Summary),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The snapshot's timestamp in the cluster that it came from.
    pub timestamp: u64,
    pub rows: u64,
    /// Of keys and values.
    pub bytes: u64,
}

pub struct Writer<W> {
    file: W,
    checksum: u64,
    block: Vec<(Key, Value)>,
    block_bytes: usize,
    pub summary: Summary,
}

impl<W: Write> Writer<W> {
    pub fn new(mut file: W, timestamp: u64) -> Result<Self> {
        file.write_all(&MAGIC)?;
        file.write_all(&VERSION.to_le_bytes())?;
        Ok(Writer {
            file,
            checksum: 0,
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
        self.write(&Block::End(self.summary))?;
        self.file.flush()?;
        Ok(self.summary)
    }

    fn flush_rows(&mut self) -> Result<()> {
        self.block_bytes = 0;
        let rows = std::mem::take(&mut self.block);
        if rows.is_empty() { Ok(()) } else { self.write(&Block::Rows(rows)) }
    }

    fn write(&mut self, block: &Block) -> Result<()> {
        let body = postcard::to_stdvec(block)?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        self.file.write_all(&(body.len() as u32).to_le_bytes())?;
        self.file.write_all(&body)?;
        Ok(self.file.write_all(&self.checksum.to_le_bytes())?)
    }
}

pub struct Reader<R> {
    file: R,
    checksum: u64,
    offset: u64,
    /// Known once the last block has been read.
    summary: Option<Summary>,
}

impl<R: Read> Reader<R> {
    pub fn new(file: R) -> Result<Self> {
        let mut reader = Reader { file, checksum: 0, offset: 0, summary: None };
        ensure!(reader.array()? == MAGIC, "it is not a Leasehold backup");
        let version = u32::from_le_bytes(reader.array()?);
        ensure!(version == VERSION, "its format is version {version}, and this program reads version {VERSION}");
        Ok(reader)
    }

    /// The next block's rows, or `None` after the last.
    pub fn next_rows(&mut self) -> Result<Option<Vec<(Key, Value)>>> {
        if self.summary.is_some() {
            return Ok(None);
        }
        let start = self.offset;
        let damaged = || format!("it is damaged in the block at byte {start}");
        let length = u32::from_le_bytes(self.array()?) as usize;
        ensure!(length <= MAX_FRAME_BYTES, damaged());
        let mut body = vec![0; length];
        self.fill(&mut body)?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        ensure!(u64::from_le_bytes(self.array()?) == self.checksum, damaged());
        match postcard::from_bytes(&body).with_context(damaged)? {
            Block::Rows(rows) => Ok(Some(rows)),
            Block::End(summary) => {
                ensure!(self.file.read(&mut [0])? == 0, "it is damaged: there are bytes after its end");
                self.summary = Some(summary);
                Ok(None)
            }
        }
    }

    /// Reads to the end, and so checks every byte. `progress` hears how many have been read.
    pub fn verify(mut self, mut progress: impl FnMut(u64)) -> Result<Summary> {
        loop {
            self.next_rows()?;
            progress(self.offset);
            if let Some(summary) = self.summary {
                return Ok(summary);
            }
        }
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes)?;
        Ok(bytes)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.offset += buffer.len() as u64;
        match self.file.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("it is incomplete or damaged: it ends early")
            }
            result => Ok(result?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file with a block for each of three rows, and where each of those blocks ends.
    fn sample() -> (Vec<u8>, Vec<usize>) {
        let (mut file, mut ends) = (vec![], vec![]);
        let mut writer = Writer::new(&mut file, 7).unwrap();
        for key in ["a", "b", "c"] {
            writer.push(key.into(), "value".into()).unwrap();
            writer.flush_rows().unwrap();
            ends.push(writer.file.len());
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
        assert_eq!(verify(&file).unwrap(), Summary { timestamp: 7, rows: 3, bytes: 18 });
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
