//! Bytes that are added at one end and taken from the other.

#[derive(Default)]
pub struct Buffer {
    pub bytes: Vec<u8>,
    pub taken: usize,
}

impl Buffer {
    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    /// Drops what has been taken, once that costs no more than taking it did.
    pub fn compact(&mut self) {
        if self.taken >= self.rest().len() {
            self.bytes.drain(..std::mem::take(&mut self.taken));
        }
    }

    pub fn shrink(&mut self) {
        self.compact();
        shrink(&mut self.bytes);
    }
}

/// Gives back the memory that a burst took.
pub fn shrink(bytes: &mut Vec<u8>) {
    bytes.shrink_to((2 * bytes.len()).max(4 << 10));
}
