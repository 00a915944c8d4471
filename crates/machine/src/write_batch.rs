//! Writes for a store, end to end in one buffer that is used again. A write costs no allocation and no reference count.

use crate::rows::{Put, Space};
use bytes::Bytes;

/// A batch that has grown past this gives its memory back when it is cleared.
const KEPT_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct WriteBatch {
    bytes: Vec<u8>,
    /// Where each key starts, where its value starts, and where that ends.
    writes: Vec<(Space, [u32; 3])>,
}

/// A [`Put`] that lies in a batch.
#[derive(Clone, Copy)]
pub struct PutRef<'a> {
    pub space: Space,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl From<PutRef<'_>> for Put {
    fn from(PutRef { space, key, value }: PutRef) -> Put {
        Put { space, key: Bytes::copy_from_slice(key), value: Bytes::copy_from_slice(value) }
    }
}

impl WriteBatch {
    /// The value is `head` followed by `rest`.
    #[inline]
    pub fn push<const N: usize>(&mut self, space: Space, key: &[u8], head: &[u8; N], rest: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(head);
        // glibc's masked copy is slow for the dangling pointer of an empty slice.
        if !rest.is_empty() {
            self.bytes.extend_from_slice(rest);
        }
        let end = u32::try_from(self.bytes.len()).expect("a batch has one entry's writes");
        self.writes.push((space, [start as u32, (start + key.len()) as u32, end]));
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> PutRef<'_> {
        let (space, [start, middle, end]) = self.writes[index];
        let (key, value) = self.bytes[start as usize..end as usize].split_at((middle - start) as usize);
        PutRef { space, key, value }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PutRef<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    #[inline]
    pub fn clear(&mut self) {
        if self.bytes.capacity() > KEPT_BYTES {
            *self = WriteBatch::default();
        }
        self.bytes.clear();
        self.writes.clear();
    }
}

impl FromIterator<Put> for WriteBatch {
    fn from_iter<I: IntoIterator<Item = Put>>(puts: I) -> WriteBatch {
        let mut batch = WriteBatch::default();
        puts.into_iter().for_each(|put| batch.push(put.space, &put.key, &[], &put.value));
        batch
    }
}
