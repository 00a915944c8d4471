//! The row that says that a cluster's restore is unfinished.
//!
//! Invariant: it is there from before the first row until after the last.
//!
//! It is among the rows so that a backup which is taken meanwhile has it, and never passes for whole. It names the moment, so
//! that the restore can begin again if the meta group has lost its record.

use anyhow::{Context, Result};
use leasehold_proto::restore::Moment;

pub const KEY: &[u8] = leasehold_proto::RESTORE_MARKER;
/// What 0.4.0 made of that row when it restored a backup that had it.
const SOURCES_KEY: &[u8] = b"\x00leasehold/unfinished-source";
/// A backup that has either lacks rows.
pub const KEYS: [&[u8]; 2] = [KEY, SOURCES_KEY];

/// That of 0.4.0 and 0.4.1 has more fields.
pub fn parse(row: &[u8]) -> Result<Moment> {
    serde_json::from_slice(row).with_context(|| format!("the row {} is not a restore's", crate::spelling::spell(KEY)))
}

#[test]
fn the_format_samples_hold() {
    use leasehold::Timestamp;

    #[derive(serde::Serialize, serde::Deserialize)]
    struct Marker {
        backup: u128,
        base: Timestamp,
        until: Timestamp,
        owner: Timestamp,
        deadline: Timestamp,
        base_lanes: usize,
        stage: usize,
        done: Vec<usize>,
    }

    leasehold_samples::check("restore-marker", |samples| {
        let keys = samples.add_bytes("its key", KEY).add_bytes("its key in a backup", SOURCES_KEY);
        keys.add_with(|released @ &Marker { backup, base, until, .. }| {
            let row = serde_json::to_vec(released).unwrap();
            assert_eq!(parse(&row).unwrap(), Moment { backup, base, until });
            row
        })
    });
}
