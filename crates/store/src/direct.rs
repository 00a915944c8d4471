//! Reads a file past the page cache, which neither answers such a read nor loses a page to it.

use crate::os;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A WAL sync may have to wait for one read of this size.
pub const PIECE_BYTES: usize = 256 << 10;

/// Of the buffer, the offset and the length.
const ALIGNMENT: usize = 4 << 10;

pub struct DirectFile {
    file: File,
    buffer: Vec<u8>,
}

impl DirectFile {
    pub fn open(path: &Path) -> io::Result<DirectFile> {
        Ok(DirectFile { file: os::open_direct(path)?, buffer: Vec::new() })
    }

    pub fn read_all(&mut self) -> io::Result<&[u8]> {
        self.read_at(0, self.file.metadata()?.len() as usize)
    }

    pub fn read_at(&mut self, offset: u64, bytes: usize) -> io::Result<&[u8]> {
        let skipped = (offset % ALIGNMENT as u64) as usize;
        let (start, wanted) = (offset - skipped as u64, skipped + bytes);
        let room = wanted.next_multiple_of(ALIGNMENT);
        self.buffer.resize(self.buffer.len().max(room + ALIGNMENT), 0);
        let aligned = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let (buffer, mut done) = (&mut self.buffer[aligned..][..room], 0);
        while done < wanted {
            let read = self.file.read_at(&mut buffer[done..], start + done as u64)?;
            done += read;
            if done < wanted && (read == 0 || done % ALIGNMENT != 0) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(&buffer[skipped..wanted])
    }
}
