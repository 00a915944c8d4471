use crate::harness::*;
use rand::prelude::*;

#[test]
fn the_log_returns_what_was_written_across_restarts() {
    for seed in 0..4 {
        let root = tempfile::tempdir().unwrap();
        let (mut rng, mut model, mut sequence) = (SmallRng::seed_from_u64(seed), LogModel::default(), 0);
        for _ in 0..8 {
            let mut node = Node::open(root.path());
            assert_eq!(node.sequence, sequence);
            model.check_recovered(&node).unwrap();
            for _ in 0..rng.random_range(1..60) {
                for _ in 0..rng.random_range(1..30) {
                    node.write(model.draw(&mut rng));
                }
                node.sync().unwrap();
                model.check_entries(&node.disk).unwrap();
            }
            sequence = node.sequence;
        }
    }
}
