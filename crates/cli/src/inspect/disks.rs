//! What `status` says of disks that are full, or hang.

use super::health::{Node, Problem, names};
use super::survey::Survey;
use crate::output::size;
use leasehold_proto::FreeSpace;

const ADVICE: &str = "Enlarge the disk, add nodes or delete rows. Old versions and deleted rows free their space after the \
                      history window.";

pub fn problems(survey: &Survey, nodes: &[Node]) -> Vec<Problem> {
    let of_shards =
        [(FreeSpace::Full, "new writes"), (FreeSpace::Exhausted, "new writes, and perhaps locks and deletions")].map(
            |(room, refused)| {
                let shards =
                    survey.map.born().filter(|&shard| survey.leader(shard).is_some_and(|(_, it)| it.room == room));
                let shards = Some(Vec::from_iter(shards.map(Some))).filter(|shards| !shards.is_empty())?;
                Some(Problem {
                    what: format!("{}: refusing {refused}, because disks are full.", names(shards)),
                    advice: "Writes resume by themselves once most replicas are up and have room.".into(),
                })
            },
        );
    let of_node = |node: &Node| {
        let state = match node.room? {
            FreeSpace::Ample | FreeSpace::Low => return None,
            FreeSpace::Full => "but for its reserve",
            FreeSpace::Exhausted => "and its reserve is used up",
        };
        let what = format!("The disk of {} is full, {state}: {} is free.", node.address, size(node.free_bytes?));
        Some(Problem { what, advice: ADVICE.into() })
    };
    let hung = nodes.iter().filter(|node| node.disk_hung_secs > 0).map(|node| Problem {
        what: format!("The disk of {} hangs: it has synced nothing for {} s.", node.address, node.disk_hung_secs),
        advice: "Mend the disk, or start the node on an empty one. Meanwhile its replicas count as down, and after \
                 --dead-after they are rebuilt where a node is spare."
            .into(),
    });
    hung.chain(of_shards.into_iter().flatten()).chain(nodes.iter().filter_map(of_node)).collect()
}
