//! The backup file of 0.3.0 and earlier.
//!
//! Invariant: a reader that reaches the end without an error has seen exactly the rows that were written.
//!
//! It is made of [blocks](super::blocks). The last says that it is the last, so a file cut between two is refused too.

use super::blocks::Blocks;
use anyhow::Result;
pub use leasehold_backup::Summary;
use serde::Deserialize;
use std::io::Read;

const MAGIC: &[u8; 16] = b"leasehold-backup";

type Row<'a> = (&'a [u8], &'a [u8]);

#[derive(Deserialize)]
enum Block<B> {
    Rows(Vec<(B, B)>),
    End(Summary),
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
    use leasehold::Timestamp;

    /// A file with a block for each of three rows, and where each of those blocks ends.
    fn sample() -> (Vec<u8>, Vec<usize>) {
        let (mut file, mut ends, mut checksum) = ([&MAGIC[..], &[1, 0, 0, 0]].concat(), vec![], 0);
        for body in [&b"\0\x01\x01a\x05value"[..], b"\0\x01\x01b\x05value", b"\0\x01\x01c\x05value", &[1, 7, 3, 18]] {
            checksum = xxhash_rust::xxh3::xxh3_64_with_seed(body, checksum);
            file.extend([&(body.len() as u32).to_le_bytes(), body, &checksum.to_le_bytes()].concat());
            ends.push(file.len());
        }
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
