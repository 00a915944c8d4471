//! What a story's operator does to the cluster, and reads in its logs.
//!
//! | Command | Does |
//! |---|---|
//! | `add spare`, `drain NODE`, `accept risk at NODE [intact]` | The first spare is `spare1`, node 13 |
//! | `new machine for NODE`, `admit NODE` | Once wiped, it knows of no cluster. The second is `add-node` at its address |
//! | `acknowledge NAME as another` | Another program says that this consumer has handled all commits |
//! | `abandon SHARD` | As `abandon-shard` does, once no replica waits for `accept risk` |
//! | `abandon row KEY` | As `scrub` and then `abandon-range` do |
//! | `reopen SHARD` | The rows that it has given up read as absent from now on |
//! | `split box`, `plan box` | Gives that tag a shard of its own. Time passes until the first replica is born, or the map has the plan |
//! | `skip 48h` | Sets the oracle forward to there, as a restore does |
//! | `fill NODE` | Its disk is nearly full |
//! | `stop NODE` | It transfers its groups, as at SIGTERM on a machine |
//! | `shut down NODE` | It also gives receipts, as at SIGUSR1, or at SIGTERM in a container |
//! | `old builds`, `upgrade WHO..`, `downgrade WHO..` | The first sets the cluster up. The others restart running nodes in turn |
//! | `finalize`, `formats GROUP` | The first makes none of the command's checks. The second tells of each node's build and folder |
//! | `await NODE WORDS..`, `await end of split` | Lets time pass until the node logs these words, or no split is planned |
//! | `leaders GROUP` | Who has led it, in order |
//! | `watch GROUP for 2s gaps under 200ms` | Lets time pass, and tells the longest that no replica served |
//! | `watch GROUP for 2s voters` | The same, and tells the fewest voters that it had |

use super::Story;
use super::words::{self, Words};
use crate::time::{MS, Micros, NEVER, SECOND};
use crate::world::{Fault, Upgrade, address};
use leasehold_machine::rows::{Hole, Space};
use leasehold_node::Event;
use leasehold_proto::format::NEWEST;
use leasehold_proto::{Command, Cut, GroupId, META, NodeId, Request, Timestamp, slot};

impl Story {
    pub(super) fn operate(&mut self, words: &Words) {
        match words.plain[..] {
            ["add", "spare"] => {
                let node = self.world.add_machine();
                self.world.admit(node);
                self.command(Command::AddNode { address: address(node), zone: String::new() });
            }
            ["new", "machine", "for", who] => {
                let node = self.node(who);
                self.world.forget_cluster(node);
            }
            ["admit", who] => {
                let node = self.node(who);
                self.world.admit(node);
            }
            ["acknowledge", name, "as", "another"] => self.world.acknowledge_as_another(name),
            ["drain", who] => {
                let node = self.node(who);
                self.command(Command::Drain { node });
            }
            ["accept", "risk", "at", who, ref word @ ..] => {
                let node = self.node(who);
                self.world.accept_risk(node, None, word == ["intact"]);
            }
            ["abandon", name] => self.world.abandon_shard(self.group(name).expect("a shard")),
            ["abandon", "row", key] => self.abandon_row(&words::key(key)),
            ["reopen", name] => {
                assert!(self.world.reopen(self.group(name).expect("a shard")), "{name} waits for no restore");
                self.advance(100 * MS);
            }
            [verb @ ("split" | "plan"), tag] => self.split(tag, verb == "split"),
            ["skip", time] => {
                let (leader, past) = (self.world.leader(META).expect("a meta leader"), words::duration(time));
                self.world.ask(leader, 0, META, Request::SkipPast(Timestamp::from_tick(past)));
            }
            ["fill", who] => {
                let node = self.node(who);
                self.world.fill_disk(node);
            }
            ["stop", who] => {
                let node = self.node(who);
                self.world.transfer_leaders(node);
            }
            ["shut", "down", who] => {
                let node = self.node(who);
                self.world.transfer_leaders(node);
                self.advance(100 * MS);
                self.world.give_receipts(node);
            }
            ["old", "builds"] => {}
            [verb @ ("upgrade" | "downgrade"), ref whom @ ..] => {
                *self.world.upgrade() = Upgrade::Rolling.max(*self.world.upgrade());
                for node in Vec::from_iter(whom.iter().flat_map(|who| self.nodes(who))) {
                    self.world.go_back(node, if verb == "upgrade" { 0 } else { NEVER });
                    if self.world.status(node).is_some() {
                        self.restart(node);
                    }
                }
            }
            ["finalize"] => {
                *self.world.upgrade() = Upgrade::Finalizing;
                self.command(Command::Finalize(NEWEST));
            }
            ["formats", name] => {
                for status in self.nodes(name).into_iter().filter_map(|node| self.world.status(node)) {
                    let [build, folder] =
                        [status.build.format, status.format].map(|it| if it < NEWEST { "old" } else { "new" });
                    self.output.push(format!("{}: {build} build, {folder} folder", words::node_name(status.node)));
                }
            }
            ["await", "end", "of", "split"] => {
                let has_ended = |_| {
                    self.advance(MS);
                    self.world.newest_map().planned().is_none()
                };
                assert!((0..15_000).any(has_ended), "the split never ends");
            }
            ["await", who, ref text @ ..] => {
                let node = self.node(who);
                self.await_line(node, &text.join(" "));
            }
            ["leaders", name] => {
                let of = self.group(name).expect("a group");
                let terms =
                    self.log.iter().filter(|(_, event)| matches!(event, Event::Leading { group, .. } if *group == of));
                let leaders: Vec<_> = terms.map(|&(node, _)| words::node_name(node)).collect();
                self.output.push(format!("{name}: led by {}", leaders.join(", then ")));
            }
            ["watch", name, "for", time, "gaps", "under", limit] => {
                let gap = self.longest_gap(self.group(name).expect("a group"), words::duration(time));
                let gap =
                    if gap < words::duration(limit) { format!("under {limit}") } else { format!("{}ms", gap / MS) };
                self.output.push(format!("{name}: leaderless for {gap}"));
            }
            ["watch", name, "for", time, "voters"] => {
                let fewest = self.fewest_voters(self.group(name).expect("a group"), words::duration(time));
                self.output.push(format!("{name}: never fewer than {fewest} voters"));
            }
            _ => self.direct_regions(words),
        }
    }

    fn restart(&mut self, node: NodeId) {
        self.world.transfer_leaders(node);
        self.advance(50 * MS);
        let crash = Fault::Crash { node, power: false, damage: None };
        self.world.inflict(&crash);
        self.world.relieve(&crash);
        self.advance(300 * MS);
    }

    fn abandon_row(&mut self, key: &[u8]) {
        let shard = self.world.map.shard_of(key);
        for command in [Command::Scrub, Command::GiveUp((&Hole::of_key(Space::Rows, key)).into())] {
            let leader = self.world.leader(shard).expect("a leader");
            self.world.ask(leader, 0, shard, Request::Command(command.into()));
            self.advance(2 * SECOND);
        }
    }

    pub(super) fn command(&mut self, command: Command) {
        let leader = self.world.leader(META).expect("a meta leader");
        self.world.ask(leader, 0, META, Request::Command(command.into()));
    }

    fn split(&mut self, tag: &str, until_born: bool) {
        let (child, deadline) = (self.world.layout, self.world.now + 15 * SECOND);
        self.command(Command::Split(Cut::Slot(slot(tag.as_bytes()) as u16)));
        let is_born = |story: &Story| story.log.iter().rev().any(|(_, event)| *event == Event::Born { group: child });
        while !if until_born { is_born(self) } else { self.group(tag) == Some(child) } {
            assert!(self.world.now < deadline, "{tag} was not split off");
            self.advance(MS / 10);
        }
    }

    fn await_line(&mut self, node: NodeId, text: &str) {
        let (first, deadline) = (self.log.len(), self.world.now + 10 * SECOND);
        while !self.log[first..].iter().any(|(from, event)| *from == node && event.to_string().contains(text)) {
            assert!(self.world.now < deadline, "n{node} never logged {text:?}");
            self.advance(MS / 10);
        }
    }

    fn fewest_voters(&mut self, group: GroupId, within: Micros) -> usize {
        let voters = |_| {
            self.advance(MS);
            let mut replicas = self.world.status(self.world.leader(group)?)?.replicas.into_iter();
            Some(replicas.find(|replica| replica.group == group)?.voters.len())
        };
        (0..within / MS).filter_map(voters).min().expect("a leader")
    }

    fn longest_gap(&mut self, group: GroupId, within: Micros) -> Micros {
        let (mut gap, mut longest) = (0, 0);
        for _ in 0..within / MS {
            self.advance(MS);
            gap = if self.world.leader(group).is_some() { 0 } else { gap + MS };
            longest = longest.max(gap);
        }
        longest
    }
}
