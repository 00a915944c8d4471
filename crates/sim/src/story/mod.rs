//! Runs a script on the simulator, and writes down what its characters hear.
//!
//! A script is blocks of commands, each followed by `---`, its output and an empty line. The cluster
//! has the shards `seat`, `account` and `order`, and `meta`. Each has three nodes of its own, such as
//! `seat1` to `seat3`, and the first leads at the start. A key's first word is its shard, as a tag in `seat/A1` and without one in `account.ann`.
//! `box` and `balcony` are further tags on the seats' shard, and `wallet` and `voucher` on the accounts', for splitting off.
//! Unless a script says `own machines`, each shard's leader shares a zone with a follower of each other, so a failover makes
//! the load uneven. Every character has a coordinator, which never checks a lease itself, and one transaction at a time.
//! After each command 50 ms pass, unless it ends in `&`.
//!
//! The commands are listed in [`cast`], [`cost`], [`stage`], [`operator`] and [`regions`]. The checks that judge a seed also
//! judge a story.

mod cast;
mod cost;
mod operator;
mod regions;
mod stage;
mod words;

use crate::check::Violation;
use crate::time::{MS, Micros, SECOND};
use crate::world::{Fault, Happening, Setup, TxnIndex, Upgrade, World};
use leasehold_node::{Event, Tuning};
use leasehold_proto::{DEFAULT_HISTORY_MS, GroupId, NodeId, slot};
use std::collections::BTreeSet;
use words::Words;

pub struct Telling {
    /// The script, with the output that it really gave.
    pub script: String,
    pub violations: Vec<Violation>,
    pub trace: String,
}

struct Story {
    world: World,
    cast: Vec<cast::Character>,
    /// Those in force, each with the name of whom it struck.
    faults: Vec<(String, Fault)>,
    /// When each remote application gives its next sign of life.
    signs: BTreeSet<(Micros, TxnIndex)>,
    counted: stage::Counts,
    /// What the nodes have logged.
    log: Vec<(NodeId, Event)>,
    output: Vec<String>,
}

/// Panics at a command that makes no sense.
pub fn tell(script: &str, trace: bool) -> Telling {
    let history = script.lines().find_map(|line| line.strip_prefix("history "));
    let history_ms = history.map_or(DEFAULT_HISTORY_MS, |it| words::duration(it) / MS);
    let mut setup = Setup { nodes: 12, shards: 3, history_ms, ..Setup::default() };
    if script.lines().any(|line| line == "short logs") {
        setup.tuning = Tuning { checkpoint_bytes: 200, retained_bytes: 0, snapshot_chunk_bytes: 256, ..setup.tuning };
    }
    if script.lines().any(|line| line == "small slices") {
        setup.tuning.lock_table.step_bytes = 256;
    }
    setup.tuning.shuffles_coordinators = script.lines().any(|line| line == "shuffled coordinators");
    if script.lines().any(|line| line == "large cluster") {
        setup.tuning = Tuning { mesh_nodes: 0, oracle_askers: 2, ..setup.tuning };
    }
    if script.lines().any(|line| line == "few broadcasts") {
        setup.tuning.broadcasts_per_sec = 1;
    }
    if script.lines().any(|line| line == "cold rows") {
        (setup.row_read, setup.tuning.calls_in_order) = (20 * MS, 0);
    }
    if script.lines().any(|line| line == "old builds") {
        setup.upgrade = Upgrade::Planned;
    }
    if script.lines().any(|line| line == "instant disks") {
        setup.sync = (1, 1);
    }
    if script.lines().any(|line| line == "sluggish disks") {
        setup.sync = (200 * MS, 200 * MS);
    }
    if let Some(time) = script.lines().find_map(|line| line.strip_prefix("dead after ")) {
        setup.tuning.dead_after_ms = words::duration(time) / MS;
    }
    regions::set_up(&mut setup, script);
    let own_machines = setup.zones > 0 || script.lines().any(|line| line == "own machines");
    let mut story = Story::new(setup, own_machines, trace);
    story.advance(if script.lines().any(|line| line == "new cluster") { 100 * MS } else { 2 * SECOND });
    let (mut retold, mut lines) = (String::new(), script.lines());
    while let Some(line) = lines.next() {
        retold += &format!("{line}\n");
        if line == "---" {
            retold.extend(words::collapse(story.output.drain(..)).map(|line| line + "\n"));
            retold.extend(lines.any(str::is_empty).then_some("\n"));
        } else if !line.is_empty() && !line.starts_with('#') {
            story.perform(line);
        }
    }
    assert!(story.output.is_empty(), "the story ends without showing {:?}", story.output);
    story.world.judge();
    Telling {
        script: retold,
        violations: story.world.findings.violations,
        trace: story.world.trace.unwrap_or_default(),
    }
}

impl Story {
    fn new(setup: Setup, own_machines: bool, trace: bool) -> Story {
        let mut map = setup.map();
        map.shards = vec![vec![1, 2, 3], vec![4, 5, 6], vec![7, 8, 9]];
        map.meta = vec![10, 11, 12];
        for (at, node) in map.nodes.iter_mut().enumerate().take(if own_machines { 0 } else { 9 }) {
            node.zone = format!("machine{}", (at + at / 3) % 3);
        }
        words::first_words().for_each(|(tag, shard)| map.slots[slot(tag.as_bytes())] = shard);
        let world = World::new(0, setup, map, trace);
        let (cast, faults, signs, counted, log, output) = Default::default();
        Story { world, cast, faults, signs, counted, log, output }
    }

    fn group(&self, name: &str) -> Option<GroupId> {
        words::group(self.world.newest_map(), name)
    }

    fn perform(&mut self, line: &str) {
        self.world.note(format_args!("> {line}"));
        if let Some((times, commands)) = line.split_once(" times: ") {
            let times = times.parse().expect("a number of times");
            let rounds = (0..times).map(|round: u32| commands.replace('@', &round.to_string()));
            return rounds.for_each(|commands| commands.split("; ").for_each(|command| self.perform(command)));
        }
        let command = line.trim_end_matches(" &");
        match command.split_once(": ") {
            Some((who, what))
                if let Some((limit, who)) = who.strip_prefix("within ").and_then(|it| it.split_once(' ')) =>
            {
                self.time(words::duration(limit), who, what)
            }
            Some((who, what)) => match who.strip_prefix("measure under ").and_then(|rest| rest.split_once(' ')) {
                Some((limit, who)) => self.measure(limit.parse().expect("a number of messages"), who, what),
                None => self.act(who, what),
            },
            None => self.direct(&Words::new(command)),
        }
        if command == line && !["advance", "await", "measure", "watch"].iter().any(|verb| line.starts_with(verb)) {
            let first = self.output.len();
            self.advance(50 * MS);
            // No promise says who hears first of two things that happen together.
            self.output[first..]
                .sort_by_key(|line| line.split(':').next().filter(|&who| who != "verdict").map(String::from));
        }
    }

    fn advance(&mut self, by: Micros) {
        let until = self.world.now + by;
        while let Some(&(at, txn)) = self.signs.first().filter(|(at, _)| *at <= until) {
            self.signs.pop_first();
            self.run_until(at);
            self.give_sign(txn);
        }
        self.run_until(until);
    }

    fn run_until(&mut self, until: Micros) {
        while let Some(happening) = self.world.next(until) {
            match happening {
                Happening::Done(txn, result) => self.hear(txn, result),
                Happening::Stopped(txn) => self.say(txn, "stops".into()),
                Happening::Decided(id, verdict) => self.announce(id, verdict),
                Happening::Fed(app, fed) => self.fed(app, fed),
                Happening::Logged(node, event) => self.log.push((node, event)),
            }
        }
    }
}
