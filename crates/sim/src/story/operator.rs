//! What a story's operator does to the cluster, and reads in its logs.
//!
//! | Command | Does |
//! |---|---|
//! | `add spare`, `drain NODE` | The first spare is `spare1`, node 13 |
//! | `stop NODE` | It hands over, as at SIGTERM |
//! | `await NODE WORDS..` | Lets time pass until the node logs these words |
//! | `leaders GROUP` | Who has led it, in order |
//! | `gaps GROUP under 200ms` | The longest time from one leader's end to the next one's start |

use super::Story;
use super::words::{self, Words};
use crate::time::{MS, SECOND};
use crate::world::address;
use leasehold_core::node::Event;
use leasehold_proto::{Command, GroupId, META, NodeId, Request};

impl Story {
    pub(super) fn operate(&mut self, words: &Words) {
        match words.plain[..] {
            ["add", "spare"] => {
                let address = address(self.world.add_machine());
                self.command(Command::AddNode { address, zone: String::new() });
            }
            ["drain", who] => {
                let node = self.node(who);
                self.command(Command::Drain { node });
            }
            ["stop", who] => {
                let node = self.node(who);
                self.world.hand_over(node);
            }
            ["await", who, ref text @ ..] => {
                let node = self.node(who);
                self.await_line(node, &text.join(" "));
            }
            ["leaders", name] => {
                let terms = self.terms(words::group(name).expect("a group")).filter(|(.., begins)| *begins);
                let leaders: Vec<_> = terms.map(|(_, node, _)| words::node_name(node)).collect();
                self.output.push(format!("{name}: led by {}", leaders.join(", then ")));
            }
            ["gaps", name, "under", limit] => {
                let changes: Vec<_> = self.terms(words::group(name).expect("a group")).collect();
                let gaps = changes.iter().enumerate().filter(|(_, (.., begins))| !begins).map(|(at, (from, ..))| {
                    changes[at..].iter().find(|(.., begins)| *begins).map_or(self.world.now, |next| next.0) - from
                });
                let longest = gaps.max().unwrap_or(0);
                let gap = if longest < words::duration(limit) {
                    format!("under {limit}")
                } else {
                    format!("{}ms", longest / MS)
                };
                self.output.push(format!("{name}: leaderless for {gap}"));
            }
            _ => panic!("no such command: {:?}", words.plain),
        }
    }

    fn command(&mut self, command: Command) {
        let leader = self.world.leader(META).expect("a meta leader");
        self.world.ask(leader, 0, META, Request::Command(command.into()));
    }

    fn await_line(&mut self, node: NodeId, text: &str) {
        let (first, deadline) = (self.log.len(), self.world.now + 10 * SECOND);
        while !self.log[first..].iter().any(|(_, from, event)| *from == node && event.to_string().contains(text)) {
            assert!(self.world.now < deadline, "n{node} never logged {text:?}");
            self.advance(MS / 10);
        }
    }

    /// When a node began to serve the group, or else stopped leading it.
    fn terms(&self, of: GroupId) -> impl Iterator<Item = (u64, NodeId, bool)> {
        self.log.iter().filter_map(move |(at, node, event)| match *event {
            Event::Leading { group, .. } if group == of => Some((*at, *node, true)),
            Event::SteppedDown { group, .. } if group == of => Some((*at, *node, false)),
            _ => None,
        })
    }
}
