//! What a driver must know of a folder before it lets the disk upgrade it.

use super::record::NodeRecord;
use leasehold_machine::rows::StoreError;

/// The addresses of the other nodes in the map of a node's record.
pub fn recorded_peers(record: &[u8]) -> Result<Vec<String>, StoreError> {
    let NodeRecord { id, map, .. } = NodeRecord::decode(record)?;
    Ok(map.nodes.into_iter().filter(|node| node.id != id).map(|node| node.address).collect())
}
