//! The data folder, used only as a node uses it.

mod damage;
mod deleted;
mod export;
mod folder;
mod harness;
mod model;
mod stores;
mod wal;
