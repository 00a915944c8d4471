//! Finds a table's blocks for point reads and scans.
//!
//! The library's own reader spends most of its time waiting for memory, a line at a time. This one finds a block by
//! [`Fences`], and fetches all of it before the library searches it. It gives up at the first damage.

use super::fences::Fences;
use super::table::Caches;
use crate::os;
use lsm_tree::table::block::BlockType;
use lsm_tree::table::data_block::{DataBlockParsedItem, Iter};
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock};
use lsm_tree::{CompressionType, GlobalTableId, InternalValue, Result, Slice};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

pub struct Blocks {
    /// The last key under each handle.
    fences: Fences,
    /// Of the data blocks, or of the partitions of the index.
    handles: Box<[BlockHandle]>,
    caches: Arc<Caches>,
    id: GlobalTableId,
    path: PathBuf,
}

/// A handle, and a place among those of its partition.
#[derive(Clone, Copy)]
struct Position(usize, usize);

impl Blocks {
    pub fn read(path: PathBuf, id: GlobalTableId, caches: Arc<Caches>, top: BlockHandle) -> Result<Blocks> {
        let index = IndexBlock::new(Block::from_file(&File::open(&path)?, top, CompressionType::None)?);
        let fences = Fences::new(index.iter().map(|item| &index.as_slice()[item.end_key.0..item.end_key.1]));
        let handles = index.iter().map(|item| BlockHandle::new(item.offset, item.size)).collect();
        Ok(Blocks { fences, handles, caches, id, path })
    }

    /// The key's first entry, if its version is `below` this.
    pub fn get(&self, key: &[u8], below: u64) -> Result<Option<InternalValue>> {
        let block = self.next_block(&mut Position(self.fences.rank(key), 0), key)?;
        Ok(block.and_then(|block| block.point_read(key, below)))
    }

    pub fn seek(self: Arc<Self>, start: Slice) -> Seek {
        Seek { next: Position(self.fences.rank(&start), 0), blocks: self, start, block: None }
    }

    /// Within a partition, the position counts from the first block that reaches `start`.
    fn next_block(&self, Position(outer, inner): &mut Position, start: &[u8]) -> Result<Option<DataBlock>> {
        while let Some(&handle) = self.handles.get(*outer) {
            let block = self.load(handle)?;
            if block.header.block_type == BlockType::Data {
                *outer += 1;
                return Ok(Some(DataBlock::new(block)));
            }
            let partition = IndexBlock::new(of_type(block, BlockType::Index)?);
            let mut handles = partition.iter();
            if let Some(item) = handles.seek(start, u64::MAX).then(|| handles.nth(*inner)).flatten() {
                *inner += 1;
                let block = self.load(BlockHandle::new(item.offset, item.size))?;
                return Ok(Some(DataBlock::new(of_type(block, BlockType::Data)?)));
            }
            (*outer, *inner) = (*outer + 1, 0);
        }
        Ok(None)
    }

    fn load(&self, handle: BlockHandle) -> Result<Block> {
        if let Some(block) = self.caches.blocks.get_block(self.id, handle.offset()) {
            os::prefetch(&*block.data);
            return Ok(block);
        }
        let block = Block::from_file(&*self.descriptor()?, handle, CompressionType::None)?;
        self.caches.blocks.insert_block(self.id, handle.offset(), block.clone());
        Ok(block)
    }

    fn descriptor(&self) -> Result<Arc<File>> {
        if let Some(file) = self.caches.files.access_for_table(&self.id) {
            return Ok(file);
        }
        let file = Arc::new(File::open(&self.path)?);
        self.caches.files.insert_for_table(self.id, file.clone());
        Ok(file)
    }
}

fn of_type(block: Block, wanted: BlockType) -> Result<Block> {
    let found = block.header.block_type;
    if found == wanted { Ok(block) } else { Err(lsm_tree::Error::InvalidTag(("BlockType", found.into()))) }
}

/// The two, one after the other.
pub fn joined(first: &[u8], second: &[u8]) -> Slice {
    // Most keys fit, and then cost no allocation of ours.
    let mut short = [0; 64];
    let Some(room) = short.get_mut(..first.len() + second.len()) else { return Slice::new(&[first, second].concat()) };
    room[..first.len()].copy_from_slice(first);
    room[first.len()..].copy_from_slice(second);
    Slice::new(room)
}

/// The library keeps its own way of doing this private.
pub fn entry(block: &DataBlock, item: DataBlockParsedItem) -> InternalValue {
    let bytes: &[u8] = block.as_slice();
    let key = joined(item.prefix.map_or(&[], |at| &bytes[at.0..at.1]), &bytes[item.key.0..item.key.1]);
    let value = Slice::new(item.value.map_or(&[], |at| &bytes[at.0..at.1]));
    InternalValue::from_components(key, value, item.seqno, item.value_type)
}

self_cell::self_cell! {
    struct OpenBlock {
        owner: DataBlock,
        #[covariant]
        dependent: Iter,
    }
}

/// A table's entries from some key on.
pub struct Seek {
    blocks: Arc<Blocks>,
    start: Slice,
    next: Position,
    block: Option<OpenBlock>,
}

impl Iterator for Seek {
    type Item = Result<InternalValue>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let next = |open: &mut OpenBlock| open.with_dependent_mut(|block, items| Some(entry(block, items.next()?)));
            if let Some(entry) = self.block.as_mut().and_then(next) {
                return Some(Ok(entry));
            }
            let mut open = match self.blocks.next_block(&mut self.next, &self.start).transpose()? {
                Ok(block) => OpenBlock::new(block, DataBlock::iter),
                Err(error) => return Some(Err(error)),
            };
            if self.block.is_none() {
                open.with_dependent_mut(|_, items| items.seek(&self.start));
            }
            self.block = Some(open);
        }
    }
}
