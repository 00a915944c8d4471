//! One replica of a shard after another is away, long enough for the others to exchange receipts, while those lose power or stop.

use super::mix::pick;
use super::{Cue, Run};
use crate::check::Promise;
use crate::net::{Cut, Host};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::Trouble;
use crate::world::{Damage, Fault, Way};
use leasehold_proto::{GroupId, META, NodeId};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

/// An election, and a second of silence.
const RECEIPTS: Micros = 2 * SECOND;

/// From a boot until every shard serves again.
const REJOIN: Micros = 2 * SECOND;

/// For an orderly stop, which may wait for a peer that has only just fallen silent.
const STOP: Micros = 600 * MS;

/// A power cut or an orderly stop beside a node that stays away, which must need no operator if nothing else happens.
pub(super) struct PowerCut {
    away: NodeId,
    booted: NodeId,
    from: Micros,
    cut_at: Micros,
    stop_at: Option<Micros>,
    epoch: u64,
}

impl Run {
    /// It mostly stays with the `last` shard, since a receipt does harm only after several changes.
    pub(super) fn absence(&mut self, last: Option<GroupId>) {
        let (map, now) = (self.world.newest_map().clone(), self.world.now);
        let rng = &mut self.world.rng;
        let shard = last.filter(|_| rng.random_ratio(7, 8)).or(map.born().choose(rng)).expect("there are shards");
        let mut replicas = map.replicas(shard).to_vec();
        replicas.shuffle(rng);
        let [away, booted, other, ..] = replicas[..] else { return };
        let is_calm = self.world.nodes().all(|node| !self.world.timeline.has(Trouble::Node(node), now));
        let crash = |node, power, damage| Fault::Crash { node, power, damage };
        let (mut steps, mut stops) = (Vec::new(), Vec::new());
        let cuts_power = is_calm && self.world.rng.random();
        if is_calm && !cuts_power && now % 6 == 1 {
            let lasting = self.undo_a_restart([away, booted, other]);
            return self.cues.push(now + lasting, Cue::Absence(Some(shard)));
        }
        let lasting = if cuts_power || is_calm && now.is_multiple_of(3) {
            let (after, down) = (RECEIPTS + self.within(500 * MS), self.within(SECOND));
            let stop = (!cuts_power).then_some(after - RECEIPTS);
            let after = stop.map_or(after, |stop| stop + STOP);
            match stop {
                Some(stop) => stops.push((stop, Cue::Stop(booted, !down.is_multiple_of(4), down))),
                None => steps.push((after, crash(booted, true, None), down)),
            }
            let (cut_at, stop_at) = (now + after, stop.map(|stop| now + stop));
            let cut = PowerCut { away, booted, from: now, cut_at, stop_at, epoch: map.epoch };
            self.cues.push(now + after + down + REJOIN, Cue::Rejoined(cut));
            after + down + REJOIN + 1
        } else {
            use Damage::*;
            let lasting = pick(&mut self.world.rng, &[200 * MS, SECOND, SECOND]) + self.within(1_500 * MS);
            self.mislaid.take_if(|_| !self.world.has_bad_disk());
            for (node, chance) in [(booted, 0.5), (other, 0.1)] {
                let (after, down) = (self.within(1) * self.within(lasting), self.within(300 * MS));
                let moves = if self.world.has_moved(node) { MovedBack } else { Moved };
                let rng = &mut self.world.rng;
                let (power, damage) = pick(
                    rng,
                    &[(true, None), (true, Some(Old)), (true, Some(Old)), (false, None), (false, Some(moves))],
                );
                let strikes = rng.random_bool(chance);
                if strikes && damage.is_none() && down.is_multiple_of(2) {
                    stops.push((after, Cue::Stop(node, power, down)));
                } else if strikes {
                    steps.push((after, crash(node, power, damage), down));
                } else if rng.random_ratio(3, 4) {
                    self.world.back_up(node);
                }
            }
            lasting
        };
        let others = self.world.nodes().filter(|&node| node != away).map(Host::Node).collect();
        let (host, rng) = (Host::Node(away), &mut self.world.rng);
        let cut = Fault::Cut { host, others, way: Way::Both, cut: pick(rng, &[Cut::Drop, Cut::Hold]) };
        let ways = [cut.clone(), cut, Fault::Pause { host, suspend: false }, crash(away, rng.random(), None)];
        steps.push((0, pick(rng, &ways), lasting));
        let rest = pick(rng, &[0, 0, 0, 0, 20 * MS, 3 * SECOND]);
        self.pending += steps.len() + stops.len();
        stops.into_iter().for_each(|(after, stop)| self.cues.push(now + after, stop));
        for (after, fault, lasting) in steps {
            self.cues.push(now + after, Cue::Strike(fault, lasting));
        }
        self.cues.push(now + lasting + rest, Cue::Absence(Some(shard)));
    }

    /// A node stops while `third` is cut off, and restarts by its marker while `holder` is. Then `third` is cut off again, and the
    /// node boots on its disk as that was at the stop. Returns how long all that takes.
    fn undo_a_restart(&mut self, [third, node, holder]: [NodeId; 3]) -> Micros {
        let (now, stop_at) = (self.world.now, self.within(SECOND));
        let (turn_at, apart, alone) = (stop_at + STOP, SECOND + self.within(SECOND), SECOND + self.within(2 * SECOND));
        let isolate = |node| {
            let others = self.world.nodes().filter(|&other| other != node).map(Host::Node).collect();
            Fault::Cut { host: Host::Node(node), others, way: Way::Both, cut: Cut::Drop }
        };
        let steps = [
            (0, Cue::Strike(isolate(third), turn_at)),
            (stop_at, Cue::Stop(node, false, 10 * MS)),
            (turn_at, Cue::Strike(isolate(holder), apart)),
            (turn_at + apart, Cue::Strike(isolate(third), alone)),
            (turn_at + apart, Cue::Strike(Fault::Crash { node, power: true, damage: Some(Damage::Old) }, 10 * MS)),
        ];
        self.pending += steps.len();
        steps.into_iter().for_each(|(after, cue)| self.cues.push(now + after, cue));
        turn_at + apart + alone
    }

    pub(super) fn stop(&mut self, node: NodeId, power: bool, lasting: Micros) {
        if self.world.status(node).is_none() {
            return self.pending -= 1;
        }
        self.world.give_receipts(node);
        self.world.back_up_at_stop(node);
        self.cues.push(self.world.now + STOP, Cue::Strike(Fault::Crash { node, power, damage: None }, lasting));
    }

    pub(super) fn check_rejoined(&mut self, PowerCut { away, booted, from, cut_at, stop_at, epoch }: PowerCut) {
        let (map, timeline, now) = (self.world.newest_map().clone(), &self.world.timeline, self.world.now);
        let is_as_planned = |node| match node {
            _ if node == away => timeline.began(Trouble::Node(node), from, now).count() == 1,
            _ if node == booted => {
                timeline.began(Trouble::Node(node), from, now).eq(stop_at.into_iter().chain([cut_at]))
            }
            _ => timeline.never(Trouble::Node(node), from, now),
        };
        let is_promised = self.world.nodes().all(is_as_planned)
            && timeline.never(Trouble::Stopped(booted), now - REJOIN, now)
            && [Trouble::Noise, Trouble::Leap].into_iter().all(|trouble| timeline.never(trouble, from, now))
            && (map.epoch == epoch && map.moves.is_empty() && map.planned().is_none())
            && (stop_at.is_some() || !(map.meta.contains(&away) && map.meta.contains(&booted)));
        let has_both = |&shard: &GroupId| [away, booted].iter().all(|node| map.replicas(shard).contains(node));
        for shard in map.born().chain([META]).filter(has_both).filter(|_| is_promised) {
            self.world.findings.tally.count(match stop_at {
                Some(_) => "judged: orderly stops beside a dead replica",
                None => "judged: power cuts beside a dead replica",
            });
            if self.world.leader(shard).is_none() {
                let evidence = format!("shard {shard} does not serve at {}, after n{booted} has booted", At(now));
                self.world.findings.broken(Promise::Service, evidence);
            }
        }
    }
}
