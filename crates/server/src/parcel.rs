//! The calls or notices that one reactor has for another after a round, as they are on the wire.
//!
//! A decoded message is several allocations, each of which the other core would have to fetch, and then free for a thread
//! that did not make it. Frames lie end to end. So the reactor that serves a call also decodes it, and encodes its replies.

use leasehold_core::prefetch::{MOST_BYTES, prefetch};
use leasehold_proto::wire;
use serde::Serialize;

/// What a frame counts for beyond its length, so that a bound on bytes also bounds the work.
pub const FRAME_OVERHEAD: usize = 256;

/// A parcel keeps its buffers for the next round unless they have grown past this.
const KEPT_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Parcel<Label> {
    bytes: Vec<u8>,
    /// With where each frame ends.
    labels: Vec<(Label, usize)>,
}

impl<Label> Default for Parcel<Label> {
    fn default() -> Self {
        Parcel { bytes: Vec::new(), labels: Vec::new() }
    }
}

impl<Label: Copy> Parcel<Label> {
    pub fn push_frame(&mut self, label: Label, frame: &[u8]) {
        self.bytes.extend_from_slice(frame);
        self.labels.push((label, self.bytes.len()));
    }

    pub fn push(&mut self, label: Label, message: &impl Serialize) {
        wire::encode(message, &mut self.bytes);
        self.labels.push((label, self.bytes.len()));
    }

    /// What it holds, if anything.
    pub fn take(&mut self) -> Option<Self> {
        if self.labels.is_empty() {
            return None;
        }
        let taken = if self.bytes.capacity() > KEPT_BYTES { std::mem::take(self) } else { self.clone() };
        self.bytes.clear();
        self.labels.clear();
        Some(taken)
    }

    /// Starts to fetch its beginning from the core that wrote it. [`Parcel::frames`] keeps as far ahead.
    pub fn prefetch(&self) {
        prefetch(&self.labels[..]);
        prefetch(&self.bytes[..]);
    }

    pub fn frames(&self) -> impl Iterator<Item = (Label, &[u8])> {
        let mut next = 0;
        self.labels.iter().map(move |&(label, end)| {
            let start = std::mem::replace(&mut next, end);
            let ahead = |at: usize| (at + MOST_BYTES).min(self.bytes.len());
            prefetch(&self.bytes[ahead(start)..ahead(end)]);
            (label, &self.bytes[start..end])
        })
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + self.labels.len() * FRAME_OVERHEAD
    }
}
