//! The data folder, used only as a node uses it.

mod damage;
mod deleted;
mod early_lookups;
mod export;
mod feed;
mod folder;
mod forks;
mod frozen;
mod harness;
mod holes;
mod model;
mod purges;
mod read_ahead;
mod sales;
mod small_disks;
mod stores;
mod values;
mod wal;
