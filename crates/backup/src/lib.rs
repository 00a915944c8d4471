//! What a backup is made of, and where it is kept.
//!
//! Data is cut into *parts*, each compressed, checksummed and perhaps encrypted by itself, so that many processes can write
//! and read them at once. A *journal* lists parts once they are stored. A *base* is a journal of the rows at one timestamp. A
//! continuous backup has *generations*, each a base and a journal of the commits since, and its *manifest* says how far they go.
//!
//! ```text
//! a file or pipe    a folder                 a bucket
//! (one base)        manifest                 manifest
//!                   base,    base.2, ...     base/journal/*,    base/parts/*,    base.2/...
//!                   changes, changes.2, ...  changes/journal/*, changes/parts/*, changes/ends/*, changes.2/...
//! ```

mod archive;
mod base;
mod bucket;
mod changes;
pub mod clock;
mod contents;
mod draft;
mod failure;
mod frame;
mod journal;
mod link;
mod manifest;
mod marks;
mod mount;
mod probe;
pub mod restore;
mod store;
#[cfg(test)]
mod tests;

pub use archive::{Archive, Grant, Part};
pub use base::{Base, BaseEntry, Begun, Row, RowPart, Rows, Skipped, Summary, Unread, rows};
pub use changes::{ChangePart, LANES, Segment, Synced, Write, writes};
pub use contents::{Contents, Plan};
pub use failure::{Refused, Unreachable, is_damage};
pub use frame::{Frame, Seal, Secret};
pub use journal::{Entries, Journal, Position, Rival};
pub use manifest::{Followed, Generation, Kept, MANIFEST, Manifest};
pub use store::{Location, Store, create_private};

/// Runs work that takes a core or waits for a disk.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
