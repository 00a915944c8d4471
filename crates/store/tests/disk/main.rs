//! The data folder, used only as a node uses it.

mod folder;
mod harness;
mod log;
mod stores;
