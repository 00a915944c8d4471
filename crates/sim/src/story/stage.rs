//! What a story can do to the cluster, and ask of it.
//!
//! `WHO` is a character, a node (`seat2`, `spare1`), a group's nodes (`seat`), or its leader (`seat.leader`).
//!
//! | Command | Does |
//! |---|---|
//! | `advance 2s`, `3 times: COMMAND; COMMAND`, `history 3s`, `short logs`, `small slices`, `dead after 2s` | `@` is the round's number. The last four set the cluster up |
//! | `cold rows` | Every call goes through its reactor's queue, and waits for up to 20 ms while its rows are read |
//! | `new cluster` | The story begins 0.1 s after the nodes, and not 2 s |
//! | `large cluster` | The nodes spare messages as hundreds would |
//! | `few broadcasts` | A reactor's budget is one message a second to all of a shard's replicas |
//! | `watch questions for 5s` | Tells how many nodes carry shards' questions and answers |
//! | `shuffled coordinators` | Leaders send coordinators to their followers at random |
//! | `pause WHO`, `suspend WHO`, `stall [stores of] WHO`, `resume WHO` | A suspended clock stands still. `stall` stops fsync |
//! | `stall sockets of WHO` | Until `resume`, one of its I/O threads stands still |
//! | `overload WHO` | Until `resume`, it refuses all the new work that it may |
//! | `fill up WHO`, `exhaust WHO`, `use up WHO` | Until `resume`, its disk has only its reserve left, or half of that, or nothing |
//! | `backlog at WHO` | From then on it finds that calls have waited for 1.5 s |
//! | `backlog of 300ms at WHO` | From then on it reads other nodes' work so much later, and knows that |
//! | `kill WHO`, `power off WHO`, `restart WHO` | |
//! | `back up WHO`, `wipe WHO`, `restore WHO` | The last two kill it, and leave an empty or the old disk |
//! | `move WHO`, `move back WHO` | Each kills it. It restarts on a copy on a new machine, or on what it left on the last |
//! | `replace WHO` | Kills it. It restarts empty on a new machine, and can `move back` |
//! | `reimage WHO` | Like `restore`, and its machine boots |
//! | `cut WHO [from WHO..]`, `deafen ..`, `mute ..`, `heal WHO` | Both ways, inward, or outward |
//! | `slow PART of WHO`, `lose large packets of WHO [over 1000]` | Until `heal`. `PART` is `processor`, `disk`, `network`, `link` for one whose queue grows to 0.6 s, `sending` for one of 50 kB/s, `leaders` for the processor while it leads, `cores` if its own load does that, or `host` for a noisy one |
//! | `congest WHO to 4000 behind 100ms` | Until `heal`, it sends so many bytes a second, behind a queue of others' traffic |
//! | `starve WHO` | Until `heal`, it runs only every 0.3 to 0.7 s |
//! | `stutter WHO` | Until `heal`, it stands still for 0.2 s in each 0.3 s |
//! | `damage KEY on WHO`, `damage records of SHARD on WHO` | The store loses the row, or all verdicts and change records, when next read |
//! | `reset WHO` | Its peers see its connections close |
//! | `jump ann 1h` | Moves her clock |
//! | `hold ann's KIND to SHARD`, `copy ..`, `hold replies to ann` | `KIND` is a request's name, or `requests` |
//! | `hold snapshots to NODE`, `copy ..`, `hold snapshots of SHARD`, `hold entries to NODE` | |
//! | `hold messages of SHARD`, `hold replication of SHARD` | Those to other groups, or those between its replicas |
//! | `hold receipts of WHO`, `copy ..`, `hold cancellations of WHO`, `hold boots of NODE`, `hold map deltas to WHO` | The meta group logs no boot that is held, and no use of a receipt |
//! | `stall fork of SHARD`, `finish fork of SHARD` | A planned child's stores never become durable, unless they are forked after the second |
//! | `let through`, `deliver [first]`, `lose` | Each stops holding. The last two dispose of what was kept |
//! | `locks`, `rows SHARD`, `status GROUP` | |
//! | `count COUNTER.. at SHARD [under N]` | Starts counting, after checking the last count against `N` |

use super::Story;
use super::words::{self, Words, plain};
use crate::disk::Rot;
use crate::net::{Cut, Host};
use crate::time::MS;
use crate::world::{Damage, Fault, Filter, Message, Packet, Sickness, Way};
use leasehold_machine::rows::{Hole, Part, Space};
use leasehold_proto::wire::Lane;
use leasehold_proto::{Counters, FreeSpace, GroupId, Key, NodeId, NodeStatus, Role};
use std::collections::BTreeMap;

pub(super) type Counts = BTreeMap<(GroupId, String), u64>;

impl Story {
    pub(super) fn node(&mut self, who: &str) -> NodeId {
        node(self.hosts(who)[0])
    }

    pub(super) fn nodes(&mut self, who: &str) -> Vec<NodeId> {
        self.hosts(who).into_iter().map(node).collect()
    }

    fn hosts(&mut self, who: &str) -> Vec<Host> {
        if let Some(number) = who.strip_prefix("spare") {
            return vec![Host::Node(self.world.map.last_node + number.parse::<u64>().expect("a spare's number"))];
        }
        if let Some(nodes) = self.zone(who) {
            return nodes;
        }
        let name = who.trim_end_matches(".leader").trim_end_matches(['1', '2', '3']);
        let Some(group) = self.group(name) else { return vec![Host::App(self.character(who))] };
        let replicas = self.world.map.replicas(self.founder(group));
        match &who[name.len()..] {
            "" => replicas.iter().copied().map(Host::Node).collect(),
            ".leader" => vec![Host::Node(self.world.leader(group).expect("a leader"))],
            place => vec![Host::Node(replicas[place.parse::<usize>().expect("a replica's number") - 1])],
        }
    }

    /// A child's nodes are named after its parent's.
    fn founder(&self, group: GroupId) -> GroupId {
        self.world.newest_map().ancestor(group, 0)
    }

    fn strike(&mut self, who: &str, fault: impl Fn(Host) -> Fault) {
        for fault in self.hosts(who).into_iter().map(fault) {
            self.world.inflict(&fault);
            self.faults.push((who.into(), fault));
        }
    }

    fn crash(&mut self, who: &str, power: bool, damage: Option<Damage>) {
        match self.hosts(who)[..] {
            [Host::App(app)] => self.world.kill_app(app, !power),
            _ => self.strike(who, |host| Fault::Crash { node: node(host), power, damage }),
        }
    }

    pub(super) fn direct(&mut self, words: &Words) {
        match words.plain[..] {
            ["history", _]
            | ["short", "logs"]
            | ["small", "slices"]
            | ["cold", "rows"]
            | ["instant" | "sluggish", "disks"]
            | ["shuffled", "coordinators"]
            | ["own", "machines"]
            | ["new" | "large", "cluster"]
            | ["few", "broadcasts"]
            | ["dead", "after", _] => {}
            ["watch", "questions", "for", time] => self.watch_questions(words::duration(time)),
            ["advance", time] => self.advance(words::duration(time)),
            [verb @ ("pause" | "suspend"), who] => {
                self.strike(who, |host| Fault::Pause { host, suspend: verb != "pause" })
            }
            ["backlog", "at", who] => {
                self.hosts(who).into_iter().for_each(|it| self.world.let_calls_wait(node(it), 1_500 * MS))
            }
            ["backlog", "of", wait, "at", who] => {
                self.nodes(who).into_iter().for_each(|it| self.world.let_peers_wait(it, words::duration(wait)))
            }
            ["overload", who] => self.strike(who, |host| Fault::Overload(node(host))),
            ["fill", "up", who] => self.strike(who, |host| Fault::FullDisk(node(host), FreeSpace::Full)),
            ["exhaust", who] => self.strike(who, |host| Fault::FullDisk(node(host), FreeSpace::Exhausted)),
            ["use", "up", who] => self.strike(who, |host| Fault::SpentDisk(node(host))),
            ["stall", who] => self.strike(who, |host| Fault::StallLog(node(host))),
            ["stall", "stores", "of", who] => self.strike(who, |host| Fault::StallStores(node(host))),
            ["stall", "sockets", "of", who] => self.strike(who, |host| Fault::StallIoThread(node(host))),
            ["starve", who] => self.strike(who, |host| Fault::Sick(node(host), Sickness::Starved)),
            ["stutter", who] => self.strike(who, |host| Fault::Sick(node(host), Sickness::Stuttering)),
            [how @ ("steal" | "cap"), share, "of", who] => {
                let percent = share.trim_end_matches('%').parse().expect("a percentage");
                let sickness = if how == "cap" { Sickness::Capped(percent) } else { Sickness::FullHost(percent) };
                self.strike(who, |host| Fault::Sick(node(host), sickness));
            }
            ["slow", part, "of", who] => {
                let sickness = match part {
                    "processor" => Sickness::SlowProcessor,
                    "leaders" => Sickness::SlowWhenBusy,
                    "cores" => Sickness::Contended,
                    "host" => Sickness::NoisyHost,
                    "disk" => Sickness::SlowDisk,
                    "link" => Sickness::Congested { bytes: 20_000, foreign: 600 * MS, until: crate::time::NEVER },
                    "sending" => Sickness::Congested { bytes: 50_000, foreign: 0, until: crate::time::NEVER },
                    "network" => Sickness::SlowNetwork,
                    _ => panic!("a node has no {part}"),
                };
                self.strike(who, |host| Fault::Sick(node(host), sickness));
            }
            ["congest", who, "to", bytes, "behind", queue] => {
                let (bytes, foreign) = (bytes.parse().expect("bytes a second"), words::duration(queue));
                let sickness = Sickness::Congested { bytes, foreign, until: crate::time::NEVER };
                self.strike(who, |host| Fault::Sick(node(host), sickness));
            }
            ["lose", "large", "packets", "of", who, ref limit @ ..] => {
                let bytes = if let ["over", bytes] = limit { bytes.parse().expect("a number") } else { 1_000 };
                self.strike(who, |host| Fault::Sick(node(host), Sickness::LosesPacketsOver(bytes)))
            }
            ["kill", who] => self.crash(who, false, None),
            ["power", "off", who] => self.crash(who, true, None),
            ["wipe", who] => self.crash(who, false, Some(Damage::Empty)),
            ["restore", who] => self.crash(who, false, Some(Damage::Old)),
            ["reimage", who] => self.crash(who, true, Some(Damage::Old)),
            ["move", who] => self.crash(who, false, Some(Damage::Moved)),
            ["replace", who] => self.crash(who, false, Some(Damage::Replaced)),
            ["move", "back", who] => self.crash(who, false, Some(Damage::MovedBack)),
            ["damage", key, "on", who] => {
                let key = words::key(key);
                self.damage(self.world.map.shard_of(&key), Hole::of_key(Space::Rows, &key), who);
            }
            ["damage", "records", "of", shard, "on", who] => {
                let all = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
                self.damage(self.group(shard).expect("a shard"), all, who);
            }
            ["back", "up", who] => self.hosts(who).into_iter().for_each(|host| self.world.back_up(node(host))),
            [verb @ ("cut" | "deafen" | "mute"), who, ref rest @ ..] => self.cut(verb, who, rest),
            [verb @ ("resume" | "restart" | "heal"), who] => {
                let over: Vec<_> =
                    self.faults.extract_if(.., |(struck, fault)| struck == who && cure(fault) == verb).collect();
                assert!(!over.is_empty(), "nothing ails {who}");
                over.iter().for_each(|(_, fault)| self.world.relieve(fault));
            }
            ["reset", who] => self.hosts(who).into_iter().for_each(|host| self.world.reset_peers(node(host))),
            ["jump", who, time] => {
                self.hosts(who).into_iter().for_each(|host| self.world.jump_clock(host, words::duration(time)));
            }
            ["hold", "replies", "to", who] => {
                let to = Host::App(self.character(who));
                self.world.catch(Filter { picks: Box::new(move |packet| packet.to == to), copies: false });
            }
            [verb @ ("hold" | "copy"), what @ ("snapshots" | "entries"), "to", who] => {
                let (to, lane) = (Host::Node(self.node(who)), if what == "entries" { Lane::Work } else { Lane::Bulk });
                let picks = Box::new(move |packet: &Packet| (packet.to, packet.lane) == (to, lane));
                self.world.catch(Filter { picks, copies: verb == "copy" });
            }
            ["hold", "map", "deltas", "to", who] => {
                let to = self.hosts(who);
                let picks = Box::new(move |packet: &Packet| {
                    to.contains(&packet.to) && format!("{:?}", packet.message).contains("MapDeltas(")
                });
                self.world.catch(Filter { picks, copies: false });
            }
            [verb @ ("hold" | "copy"), what @ ("receipts" | "cancellations"), "of", who] => {
                let (givers, cancels) = (self.hosts(who), what == "cancellations");
                let picks = Box::new(move |packet: &Packet| {
                    let text = format!("{:?}", packet.message);
                    // A peer may be relaying it.
                    let is_named = |&giver: &Host| text.contains(&format!("giver: {},", node(giver)));
                    match cancels {
                        // For the holder, or for a client to carry.
                        true if text.contains(": CancelBond(") && givers.contains(&packet.from) => true,
                        true => text.contains("wish: Cancel") && givers.iter().any(is_named),
                        false => text.contains("body: Receipt(") && givers.contains(&packet.from),
                    }
                });
                self.world.catch(Filter { picks, copies: verb == "copy" });
            }
            ["hold", "boots", "of", who] => {
                let giver = format!("giver: {},", self.node(who));
                let picks = Box::new(move |packet: &Packet| {
                    let text = format!("{:?}", packet.message);
                    text.contains("wish: Use") && text.contains(&giver)
                });
                self.world.catch(Filter { picks, copies: false });
            }
            [verb @ ("hold" | "copy"), whose, kind, "to", shard] => self.catch(verb == "copy", whose, kind, shard),
            ["hold", what @ ("messages" | "replication" | "snapshots"), "of", shard] => {
                let lane = (what == "snapshots").then_some(Lane::Bulk);
                let part = if what == "messages" { "Message(Leadership" } else { "Replica" };
                let sender = format!("{part} {{ group: {},", self.group(shard).expect("a shard"));
                let picks = Box::new(move |packet: &Packet| {
                    lane.is_none_or(|it| it == packet.lane) && format!("{:?}", packet.message).contains(&sender)
                });
                self.world.catch(Filter { picks, copies: false });
            }
            [verb @ ("stall" | "finish"), "fork", "of", shard] => {
                let stalled = self.group(shard).filter(|_| verb == "stall");
                self.world.nodes().for_each(|node| self.world.medium(node).stalled_checkpoints = stalled);
            }
            ["let", "through"] => self.world.stop_catching(),
            [verb @ ("deliver" | "lose"), ref only @ ..] => {
                self.world.stop_catching();
                let mut caught = self.world.take_caught();
                caught.truncate(if only == ["first"] { 1 } else { usize::MAX });
                assert!(!caught.is_empty(), "nothing was kept");
                caught.into_iter().filter(|_| verb == "deliver").for_each(|packet| self.world.deliver(packet));
            }
            ["locks"] => self.show_locks(),
            ["rows", shard] => self.show_rows(shard),
            ["status", group] => self.show_status(group),
            ["count", ref counters @ .., "at", shard] => counters.iter().for_each(|it| _ = self.count(it, shard)),
            ["count", ref counters @ .., "at", shard, "under", limit] => {
                for counter in counters {
                    let count = self.count(counter, shard);
                    let few = count < limit.parse().expect("a number");
                    let count = if few { format!("under {limit}") } else { count.to_string() };
                    self.output.push(format!("{shard}: {count} {counter}"));
                }
            }
            _ => self.operate(words),
        }
    }

    fn damage(&mut self, shard: GroupId, range: Hole, who: &str) {
        for node in self.hosts(who).into_iter().map(node) {
            self.world
                .medium(node)
                .damage_range(shard, Rot { range: range.clone(), spared: 0, found_at: crate::time::NEVER });
        }
    }

    fn cut(&mut self, verb: &str, who: &str, rest: &[&str]) {
        let others: Vec<_> = match rest {
            ["from", others @ ..] => others.iter().flat_map(|other| self.hosts(other)).collect(),
            _ => self.world.nodes().map(Host::Node).chain(self.world.apps().map(Host::App)).collect(),
        };
        let way = match verb {
            "deafen" => Way::In,
            "mute" => Way::Out,
            _ => Way::Both,
        };
        self.strike(who, |host| {
            let others = others.iter().copied().filter(|&other| other != host).collect();
            Fault::Cut { host, others, way, cut: Cut::Drop }
        });
    }

    fn catch(&mut self, copies: bool, whose: &str, kind: &str, shard: &str) {
        let from = Host::App(self.character(whose.trim_end_matches("'s")));
        let (group, kind) = (self.group(shard).expect("a shard"), kind.replace("requests", ""));
        let picks = move |packet: &Packet| match &packet.message {
            Message::Call(_, call) if packet.from == from && call.group == group => {
                format!("{:?}", call.request).to_lowercase().starts_with(&kind)
            }
            _ => false,
        };
        self.world.catch(Filter { picks: Box::new(picks), copies });
    }

    fn show_locks(&mut self) {
        let first = self.world.history.inspections.len();
        self.world.inspect();
        self.advance(20 * MS);
        let mut lines = Vec::new();
        for inspection in &self.world.history.inspections[first..] {
            let mut names = words::first_words().map(|(name, _)| name);
            let shard = names.find(|name| self.group(name) == Some(inspection.shard)).expect("a shard has a name");
            lines.extend(inspection.locks.is_none().then(|| format!("{shard}: no answer")));
            for lock in inspection.locks.iter().flatten() {
                let held = lock.reserved.map_or("held".into(), |reserved| format!("{reserved} reserved"));
                let how = if lock.prewritten { "prewritten" } else { &held };
                let mut names: Vec<_> = lock.waiters.iter().map(|&id| self.name_of(id)).collect();
                names.dedup();
                let line = if names.is_empty() { String::new() } else { format!("; {} waiting: ", lock.waiting) };
                lines.push(format!(
                    "{}: {how} by {}{line}{}",
                    plain(&lock.key),
                    self.name_of(lock.holder),
                    names.join(" ")
                ));
            }
        }
        lines.extend(lines.is_empty().then(|| "no locks".into()));
        self.output.extend(lines);
    }

    /// By a scan of the simulator's own.
    fn show_rows(&mut self, shard: &str) {
        self.world.scan(self.group(shard).expect("a shard"));
        self.advance(500 * MS);
        let rows =
            self.world.scanned.take().map(|rows| words::rows(rows.iter().map(|(key, value)| (key, Some(value)))));
        self.output.push(format!("{shard}: {}", rows.as_deref().unwrap_or("no answer")));
    }

    /// Does not say which replica leads, since no promise does.
    fn show_status(&mut self, name: &str) {
        let group = self.group(name).expect("a group");
        let state = |(place, host)| {
            let role = |status: NodeStatus| Some(status.replicas.into_iter().find(|it| it.group == group)?.role);
            let state = match self.world.status(node(host)).map(role) {
                None => "is down",
                Some(Some(Role::Leader | Role::Follower | Role::Candidate)) => "is a member",
                Some(_) => "is not yet a member",
            };
            format!("{name}{place} {state}")
        };
        let hosts = self.world.map.replicas(self.founder(group)).iter().copied().map(Host::Node);
        self.output.push((1..).zip(hosts).map(state).collect::<Vec<_>>().join(", "));
    }

    /// How much the counter has grown since it was last counted.
    fn count(&mut self, counter: &str, shard: &str) -> u64 {
        let read = |counters: Counters| match counter {
            "demotions" => counters.demotions,
            "entries" => counters.entries,
            "heartbeats" => counters.heartbeats,
            "watches" => counters.watch_messages,
            _ => panic!("no such counter: {counter}"),
        };
        let replicas = self.hosts(shard).into_iter().filter_map(|host| self.world.status(node(host))?.replicas.pop());
        let total: u64 = replicas.map(|replica| read(replica.activity.counters)).sum();
        total - self.counted.insert((self.group(shard).expect("a shard"), counter.into()), total).unwrap_or(0)
    }
}

fn cure(fault: &Fault) -> &'static str {
    match fault {
        Fault::Crash { .. } => "restart",
        Fault::Cut { .. } | Fault::Sick(..) => "heal",
        _ => "resume",
    }
}

fn node(host: Host) -> NodeId {
    let Host::Node(node) = host else { panic!("{host} is not a node") };
    node
}
