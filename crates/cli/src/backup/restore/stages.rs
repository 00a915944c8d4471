//! Divides a restore into stages that follow each other, and each into lanes that run side by side.
//!
//! Invariant: within a stage, all of a key's writes are in one lane, in order. The same plan is always divided in the same way.

use super::task::Form;
use leasehold::Loader;
use leasehold_backup::{ChangePart, LANES, Part, Plan, RowPart};
use leasehold_proto::{SLOTS, slot};
use std::ops::Range;

/// So many segments in a row decide together into how many lanes they are divided.
const SEGMENTS_AT_ONCE: usize = 64;

pub struct Stage<'a> {
    pub form: Form,
    pub lanes: Vec<Lane<'a>>,
}

pub struct Lane<'a> {
    pub slots: Range<usize>,
    pub steps: Vec<Step<'a>>,
}

pub struct Step<'a> {
    pub part: &'a Part,
    /// Once it is read, and about how much of that is the lane's.
    pub bytes: u64,
    pub share: u64,
    /// In that share.
    pub rows: u64,
    /// One that its rows are likely to have.
    pub slot: usize,
}

impl Step<'_> {
    /// What its share counts as under a rate. The loader reckons by batch, and so may come to twice as much.
    pub fn paced_bytes(&self) -> u64 {
        Loader::paced_bytes(self.rows as usize, self.share as usize) as u64
    }
}

pub fn of<'a>(plan: &Plan<'a>, base_lanes: usize) -> Vec<Stage<'a>> {
    let changes = changes(&plan.changes).map(|lanes| Stage { form: Form::writes_of(plan), lanes });
    [Stage { form: Form::Rows, lanes: base(&plan.base.parts, base_lanes) }].into_iter().chain(changes).collect()
}

/// A lane has neighbouring keys of one shard, as far as that goes. A store then gets them in order, and merges least.
fn base(parts: &[RowPart], lanes: usize) -> Vec<Lane<'_>> {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|it| (it.source, it.keys.start()));
    let mut divided = Vec::new();
    for parts in parts.chunks(parts.len().div_ceil(lanes).max(1)) {
        let steps = parts.iter().map(|&it| Step {
            part: &it.part,
            bytes: it.bytes,
            share: it.bytes,
            rows: it.rows,
            slot: slot(it.keys.start()),
        });
        divided.push(Lane { slots: 0..SLOTS, steps: steps.collect() });
    }
    divided
}

/// A quiet hour has one small part for each segment, which every lane would have to fetch. So a stage has about as many lanes
/// as its segments have parts.
fn changes<'a>(parts: &[&'a ChangePart]) -> impl Iterator<Item = Vec<Lane<'a>>> + use<'a> {
    let segments = Vec::from_iter(parts.chunk_by(|one, next| one.slots.end <= next.slots.start));
    let mut stages = Vec::<Vec<Lane>>::new();
    for segments in segments.chunks(SEGMENTS_AT_ONCE) {
        let parts = segments.concat();
        let count = (parts.len() / segments.len()).next_power_of_two().min(LANES);
        let width = SLOTS / count;
        if stages.last().is_none_or(|lanes| lanes.len() != count) {
            stages.push((0..count).map(|at| Lane { slots: at * width..(at + 1) * width, steps: Vec::new() }).collect());
        }
        for &ChangePart { ref part, ref slots, bytes, writes, .. } in parts {
            let lanes = &mut stages.last_mut().expect("it has one")[slots.start / width..slots.end.div_ceil(width)];
            let [share, rows] = [bytes, writes].map(|all| all / lanes.len() as u64);
            for Lane { slots, steps } in lanes {
                // Neighbouring slots are of different shards, so the lanes go round the nodes.
                let slot = slots.start + (slots.start / width + steps.len()) % width;
                steps.push(Step { part, bytes, share, rows, slot });
            }
        }
    }
    stages.into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold::Timestamp;

    #[test]
    fn each_slot_meets_its_parts_once_and_in_order_and_few_are_read_twice() {
        let mut parts = Vec::new();
        for segment in 0..1_000 {
            let count = if (300..500).contains(&segment) { LANES >> (segment % 2) } else { 1 };
            // A part with no write is left out.
            for lane in (0..count).filter(|lane| (segment + lane) % 11 != 0) {
                let named = postcard::to_stdvec(&("part", parts.len() as u64, 1u64, 0u128)).unwrap();
                let (part, at) = (postcard::from_bytes(&named).unwrap(), Timestamp(segment as u64));
                let slots = lane * SLOTS / count..(lane + 1) * SLOTS / count;
                parts.push(ChangePart { part, slots, after: at, last: at, writes: 1, deletes: 0, bytes: 1 });
            }
        }
        let stages = Vec::from_iter(changes(&Vec::from_iter(&parts)));
        for slot in (0..SLOTS).step_by(63) {
            let met = stages.iter().flatten().filter(|lane| lane.slots.contains(&slot)).flat_map(|lane| &lane.steps);
            let met = met.map(|step| &parts[step.part.offset as usize]);
            let has_it = |it: &&ChangePart| it.slots.contains(&slot);
            assert!(met.filter(has_it).eq(parts.iter().filter(has_it)));
        }
        assert_eq!(stages.iter().map(Vec::len).max(), Some(LANES));
        assert!(stages.iter().flatten().map(|lane| lane.steps.len()).sum::<usize>() < 2 * parts.len());
    }
}
