//! The framing of every file of a released backup.
//!
//! Invariant: a block that is read without an error is the one that was written in that place.
//!
//! A block is a length, a body and a checksum. Each checksum is seeded with the one before, so a block that is
//! changed, dropped or moved breaks the chain.

use anyhow::{Context, Result, bail, ensure};
use leasehold_proto::limits::MAX_FRAME_BYTES;
use serde::Deserialize;
use std::io::{ErrorKind, Read};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const VERSION: u32 = 1;

/// A place between two blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct Position {
    pub offset: u64,
    pub checksum: u64,
}

pub struct Blocks<F> {
    pub file: F,
    pub position: Position,
}

impl<R: Read> Blocks<R> {
    pub fn open(file: R, magic: &[u8; 16]) -> Result<Self> {
        let mut blocks = Blocks { file, position: Position::default() };
        ensure!(blocks.array()? == *magic, "it is not a Leasehold backup");
        let version = u32::from_le_bytes(blocks.array()?);
        ensure!(version == VERSION, "its format is version {version}, and this program reads version {VERSION}");
        Ok(blocks)
    }

    /// The result may borrow from `body`.
    pub fn read<'a, T: Deserialize<'a>>(&mut self, body: &'a mut Vec<u8>) -> Result<T> {
        let start = self.position.offset;
        let damaged = || format!("it is damaged in the block at byte {start}");
        let length = u32::from_le_bytes(self.array()?) as usize;
        ensure!(length <= MAX_FRAME_BYTES, damaged());
        body.resize(length, 0);
        self.fill(body)?;
        self.position.checksum = xxh3_64_with_seed(body, self.position.checksum);
        ensure!(u64::from_le_bytes(self.array()?) == self.position.checksum, damaged());
        postcard::from_bytes(body).with_context(damaged)
    }

    pub fn expect_end(&mut self) -> Result<()> {
        ensure!(self.file.read(&mut [0])? == 0, "it is damaged: there are bytes after its end");
        Ok(())
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes)?;
        Ok(bytes)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.position.offset += buffer.len() as u64;
        match self.file.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("it is incomplete or damaged: it ends early")
            }
            result => Ok(result?),
        }
    }
}
