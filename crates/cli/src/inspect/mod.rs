//! What operators see. Everything here asks nodes directly, so it works when part of the cluster does not.

mod certificates;
mod consumers;
pub mod damage;
mod disks;
pub mod formats;
mod growth;
pub mod health;
mod hints;
pub mod locks;
pub mod restore;
pub mod status;
pub mod survey;
pub mod zones;
