use super::*;
use leasehold_machine::timing::MS;

/// Nodes 1 and 2 each send the other some work in every millisecond, and node 3 can relay it.
struct Talk {
    map: ClusterMap,
    nodes: [Transport; 3],
    now: u64,
    on_the_way: Vec<(Lane, PeerMessage)>,
}

impl Talk {
    fn new() -> Talk {
        let map = ClusterMap::new(1, (1..=3).map(|id| (format!("n{id}:1"), String::new())).collect(), 1, 3, 0).unwrap();
        Talk { map, nodes: [1, 2, 3].map(|id| Transport::new(id << 56, 0)), now: 0, on_the_way: Vec::new() }
    }

    /// Returns how many messages went to the helper from each of the two. Only node 1 knows of it by itself.
    fn relayed_in(&mut self, ms: u64, is_cut: bool) -> [usize; 2] {
        let mut relayed = [0; 2];
        for _ in 0..ms {
            self.now += MS;
            for (_, message) in std::mem::take(&mut self.on_the_way) {
                if message.to == 3 && message.relay.is_some() {
                    relayed[message.from as usize - 1] += 1;
                } else if is_cut && message.from != 3 && message.to != 3 {
                    continue;
                }
                let node = &mut self.nodes[message.to as usize - 1];
                if let Some(delivery) = node.receive(self.now, &mut Default::default(), &self.map, message) {
                    node.accept(self.now, &delivery);
                }
            }
            self.nodes[0].send(self.now, 2, Part::AskTerm { id: 0 }, false, [3].into_iter());
            self.nodes[1].send(self.now, 1, Part::AskTerm { id: 0 }, false, [].into_iter());
            for (id, node) in (1..).zip(&mut self.nodes) {
                node.tick(self.now, Default::default());
                node.flush(self.now, id, &self.map, Issued::default(), &mut self.on_the_way);
            }
        }
        relayed
    }
}

#[test]
fn one_urgent_message_leaves_no_relaying_behind() {
    let mut talk = Talk::new();
    talk.nodes[0].send(0, 2, Part::AskTerm { id: 0 }, true, [3].into_iter());
    assert_ne!(talk.relayed_in(10, false), [0, 0]);
    assert_eq!(talk.relayed_in(5_000, false), [0, 0]);
}

#[test]
fn answers_go_round_a_cut_link_until_it_heals() {
    let mut talk = Talk::new();
    talk.relayed_in(500, true);
    assert_eq!(talk.relayed_in(5_000, true), [5_000, 5_000]);
    talk.relayed_in(10, false);
    assert_eq!(talk.relayed_in(5_000, false), [0, 0]);
}
