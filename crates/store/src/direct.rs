//! Reads and writes past the page cache, which neither answers such a read nor loses a page to it.

use crate::os;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A WAL sync may have to wait for one read of this size.
pub const PIECE_BYTES: usize = 256 << 10;

/// Of the buffer, the offset and the length.
const ALIGNMENT: usize = 4 << 10;

/// Bytes that begin at an address which the disk can use.
#[derive(Default)]
pub struct Aligned {
    memory: Vec<u8>,
    start: usize,
}

impl Aligned {
    pub fn resize(&mut self, bytes: usize) {
        self.reserve(bytes.saturating_sub(self.len()));
        self.memory.resize(self.start + bytes, 0);
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    pub fn remove_first(&mut self, bytes: usize) {
        self.memory.drain(self.start..self.start + bytes);
    }

    pub fn shrink_to(&mut self, room: usize) {
        if self.memory.capacity() > room + ALIGNMENT {
            self.move_to(room.max(self.len()));
        }
    }

    fn reserve(&mut self, more: usize) {
        if self.memory.capacity() - self.memory.len() < more {
            self.move_to((self.len() + more).next_power_of_two());
        }
    }

    fn move_to(&mut self, room: usize) {
        let mut memory = Vec::<u8>::with_capacity(room + ALIGNMENT);
        let start = memory.as_ptr().align_offset(ALIGNMENT);
        memory.resize(start, 0);
        memory.extend_from_slice(self);
        *self = Aligned { memory, start };
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl io::Write for Aligned {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.push(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct DirectFile {
    file: File,
    buffer: Aligned,
}

impl DirectFile {
    pub fn open(path: &Path) -> io::Result<DirectFile> {
        Ok(DirectFile { file: os::open_direct(path, File::options().read(true))?, buffer: Aligned::default() })
    }

    pub fn read_all(&mut self) -> io::Result<&[u8]> {
        self.read_at(0, self.file.metadata()?.len() as usize)
    }

    pub fn read_at(&mut self, offset: u64, bytes: usize) -> io::Result<&[u8]> {
        let skipped = (offset % ALIGNMENT as u64) as usize;
        let (start, wanted) = (offset - skipped as u64, skipped + bytes);
        let room = wanted.next_multiple_of(ALIGNMENT);
        self.buffer.resize(self.buffer.len().max(room));
        let (buffer, mut done) = (&mut self.buffer[..room], 0);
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
