//! Writes a node's events to the operator's log.

use leasehold_node::Event;
use leasehold_proto::AbortReason;
use leasehold_service::limited;

pub(crate) fn log(event: &Event) {
    match event {
        // The name is the application's text, so it is quoted and escaped.
        Event::Ended { group, txn, name, lease_ms, reason } => match reason {
            AbortReason::Aborted => tracing::warn!(shard = group, %txn, ?name, "aborted by an operator"),
            AbortReason::MaxHold => limited!(info, shard = group, %txn, ?name, "held past its max_hold"),
            AbortReason::Rebooted(_) => {
                limited!(info, shard = group, %txn, ?name, "hold ended by a reboot of all replicas")
            }
            // Each line has a limit of its own, so abandoned baskets hide no dead holder.
            _ if lease_ms.is_none() => limited!(info, shard = group, %txn, ?name, "hold lapsed"),
            _ => limited!(info, shard = group, %txn, ?name, lease_ms, "lease expired"),
        },
        Event::Damaged { .. } => tracing::error!("{event}"),
        Event::Uninvited { .. } => tracing::warn!("{event}"),
        Event::Disk(room) if *room > leasehold_proto::FreeSpace::Ample => tracing::warn!("{event}"),
        _ => tracing::info!("{event}"),
    }
}
