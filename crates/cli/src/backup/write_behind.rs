//! Sends a large file to the disk as it is written.
//!
//! Left to itself, the system gathers gigabytes and writes them all at the final sync. A node on the same disk then has its
//! own syncs wait behind them.

use std::fs::File;
use std::io::{self, Write};

const PIECE_BYTES: usize = 1 << 20;

pub struct WriteBehind<'a> {
    file: &'a File,
    /// Written since the last piece went to the disk.
    gathered: usize,
}

impl WriteBehind<'_> {
    pub fn new(file: &File) -> WriteBehind<'_> {
        WriteBehind { file, gathered: 0 }
    }
}

impl Write for WriteBehind<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.gathered == PIECE_BYTES {
            leasehold_store::write_back(self.file)?;
            self.gathered = 0;
        }
        let written = self.file.write(&bytes[..bytes.len().min(PIECE_BYTES - self.gathered)])?;
        self.gathered += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_span_pieces_arrive_whole() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let bytes: Vec<u8> = (0..3 * PIECE_BYTES).map(|at| (at % 251) as u8).collect();
        let mut out = WriteBehind::new(file.as_file());
        bytes.chunks(PIECE_BYTES / 3 * 4).for_each(|chunk| out.write_all(chunk).unwrap());
        assert!(std::fs::read(file.path()).unwrap() == bytes);
    }
}
