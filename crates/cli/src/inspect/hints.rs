//! What `status` says of splits that would help. The cluster is healthy without them.

use super::health::{Group, Problem};
use crate::output::count;
use leasehold_proto::ClusterMap;

/// A shard with fewer calls a second is no load for any node.
const BUSY: u64 = 2_000;

pub fn of(map: &ClusterMap, shards: &[Group]) -> Vec<Problem> {
    if map.planned().is_some() {
        return Vec::new();
    }
    too_few_shards(map).into_iter().chain(hot_tags(map, shards)).collect()
}

fn too_few_shards(map: &ClusterMap) -> Option<Problem> {
    let (shards, wanted) = (map.shards.len(), map.shards_wanted());
    let nodes = count(map.nodes.iter().filter(|node| !node.draining).count(), "node");
    (wanted as usize > shards).then(|| Problem {
        what: format!(
            "With {}, the work cannot spread evenly over {nodes}, above all if one fails.",
            count(shards, "shard")
        ),
        advice: format!("`leasehold split --to {wanted}` gives each node at least two to lead."),
    })
}

/// A tag that has nearly all of its shard's calls would be as busy alone.
fn hot_tags(map: &ClusterMap, shards: &[Group]) -> Vec<Problem> {
    let (all, widths) = (shards.iter().map(|it| it.calls_per_sec).sum::<u64>(), map.widths());
    let hint = |shard: &Group| {
        let (id, calls, hottest) = (shard.id?, shard.calls_per_sec, shard.hot_tags.first()?);
        let others = (all - calls) / (shards.len() as u64 - 1).max(1);
        let percent = 100 * hottest.calls_per_sec / calls.max(1);
        let helps = calls >= BUSY.max(3 * others / 2) && (30..=90).contains(&percent) && widths[id as usize] > 1;
        // The command reads the escape, and a shell would end its quotes there.
        let (tag, typed) = (&hottest.tag, hottest.tag.replace('\'', r"\x27"));
        helps.then(|| Problem {
            what: format!("Shard {id} is much busier than the others, and {{{tag}}} has {percent}% of its calls."),
            advice: format!("`leasehold split --tag '{{{typed}}}'` lets another node serve the rest."),
        })
    };
    shards.iter().filter_map(hint).collect()
}

#[test]
fn only_a_tag_that_crowds_other_keys_on_a_busy_shard_is_named() {
    let map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 2, 1, 0).unwrap();
    let advice = |(calls, of_tag, others)| {
        let hot_tags = vec![super::health::HotTag { tag: "ann's show".into(), calls_per_sec: of_tag }];
        let hot = Group { id: Some(0), calls_per_sec: calls, hot_tags, ..Group::default() };
        let hints = of(&map, &[hot, Group { id: Some(1), calls_per_sec: others, ..Group::default() }]);
        Vec::from_iter(hints.into_iter().map(|it| it.advice)).concat()
    };
    assert!(advice((9_000, 5_000, 4_000)).starts_with(r"`leasehold split --tag '{ann\x27s show}'`"));
    let needless = [(900, 500, 400), (9_000, 5_000, 8_000), (9_000, 1_000, 400), (9_000, 8_900, 400)];
    assert_eq!(needless.map(advice), [""; 4]);
}
