//! Merges a tree's runs, and so drops what no read needs and empties value files.
//!
//! Invariant: no read that [`Retention`] allows gets another answer because of it.
//!
//! A compaction goes one output table at a time. After each, the keys done so far belong to the output
//! run and no longer to the inputs. So a compaction of any size needs little spare disk, lets
//! smaller ones go in between, and leaves a valid list of runs wherever it is interrupted.
//!
//! It moves pointers, not values. Only a compaction of a whole part has *victims*: value files with much garbage, whose
//! remaining values it writes anew. A value thus lives exactly as long as its entry, and needs no rule of its own.

use super::cursor::Merge;
use super::fitting::{Fitting, Plan, Victims, Wish};
use super::fork::is_foreign;
use super::garbage;
use super::part::Part;
use super::quarantine::Holes;
use super::ranges::{Ranges, spanning};
use super::run::Run;
use super::table::{Residence, Summary, Table};
use super::tree::Tree;
use super::value_writer::Tail;
use super::values::{Pointer, ValueReader};
use super::version::Version;
use super::writer::RunWriter;
use super::{policy, purge};
use crate::error::{Result, unless_damaged};
use crate::purge::Schedule;
use crate::space::{Claim, Share};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::expired;
use leasehold_proto::Timestamp;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

/// Runs of up to this many tables' worth keep their filters and indexes in memory.
const PINNED_TABLES: u64 = 8;

/// Nor of more than this many times the room that is left for those. They take a sixteenth of a run, so its whole tier
/// would fit, and the smaller runs that most reads find their rows in are the last to be left out.
const PINNED_FOR_ROOM: u64 = 2;

/// A compaction under way. Runs are counted from the oldest, because new ones arrive meanwhile.
struct Compaction {
    /// How many runs are older than the inputs.
    below: usize,
    /// The output run is just newer than these.
    inputs: usize,
    merge: Merge,
    residence: Residence,
    victims: Victims,
    /// If it is of the whole part: when the last purge before it began.
    sweeps: Option<SystemTime>,
    _claims: Vec<Claim>,
}

/// Of one part of a tree.
pub struct Compactor {
    part: Part,
    /// The bytes of compaction that scans have earned.
    pub earned: u64,
    flushed_width: u64,
    /// A later one works on newer runs than an earlier one, and ends first.
    compactions: Vec<Compaction>,
    /// Values that have outlived their file go to files of their own, since they are likely to stay.
    tail: Tail,
    purges: Schedule,
    /// Of the last compaction of the whole part.
    swept: Option<SystemTime>,
}

impl Compactor {
    pub fn new(part: Part, purges: Schedule) -> Compactor {
        let flushed_width = rand::random_range(policy::FLUSHED_WIDTHS);
        Compactor {
            part,
            earned: 0,
            flushed_width,
            compactions: Vec::new(),
            tail: Tail::default(),
            purges,
            swept: None,
        }
    }

    /// After work that met damage, and before others change the runs. What has been merged stays merged.
    pub fn abandon(&mut self, tree: &Tree) {
        self.compactions.clear();
        tree.amend(|version| version.runs[self.part as usize].retain(|run| run.bytes() > 0));
    }

    /// Does one bounded piece of work, for as long as it `may_go_on`. Returns whether there was any to do.
    pub fn work(&mut self, tree: &Tree, retention: &Retention, may_go_on: &dyn Fn() -> bool) -> Result<bool> {
        let part = self.part as usize;
        let space = &*tree.site.space;
        if space.is_spent() && !self.compactions.is_empty() {
            self.abandon(tree);
        }
        let version = tree.version();
        let (runs, holes) = (&version.runs[part], &version.holes[part]);
        if self.compactions.is_empty() {
            let may_go = |run: &Run| uncovers_nothing(self.part, holes, &run.span());
            if drop_expired(&mut runs.clone(), self.part, retention, may_go) {
                tree.commit(None, |version| _ = drop_expired(&mut version.runs[part], self.part, retention, may_go))?;
                return Ok(true);
            } else if space.is_spent() {
                return Ok(false);
            }
            let fitting = |budget| Fitting { runs, table_bytes: tree.site.table_bytes, budget };
            let plan = |budget| self.collection(&version, retention, space.is_low(), fitting(budget));
            if let Some(plan) = space.budgets(Share::Collection).into_iter().find_map(plan)
                // While a reader holds what the last has emptied, another would only take more room.
                && !(space.is_low() && tree.remove_unused()?)
                && let Some(claim) = space.claim(Share::Collection, plan.bytes)
            {
                self.start(tree, runs, plan, vec![claim])?;
                // The runs have changed.
                return Ok(true);
            } else if version.passes.purge.is_pending[part] && self.purge(tree, &version, retention)? {
                return Ok(true);
            }
        }
        let taken = self.compactions.last().map_or(0, |compaction| compaction.below + compaction.inputs + 1);
        let sizes: Vec<u64> = runs[..runs.len().saturating_sub(taken)].iter().map(Run::bytes).collect();
        let count = policy::due(self.part, &sizes, tree.site.table_bytes, self.flushed_width);
        if let Some(count) = count.or(policy::for_scans(&sizes, self.earned))
            && let [budget, _] = space.budgets(Share::Merge)
            && let Some(plan) = (Fitting { runs, table_bytes: tree.site.table_bytes, budget }).newest(count)
            && let Some(claim) = space.claim(Share::Merge, plan.bytes)
        {
            self.earned = self.earned.saturating_sub(sizes[plan.inputs.clone()].iter().sum());
            self.start(tree, runs, plan, vec![claim])?;
        }
        drop(version);
        let Some(compaction) = self.compactions.pop() else { return Ok(false) };
        self.step(tree, compaction, retention, &|| may_go_on() && !space.is_spent())?;
        Ok(true)
    }

    /// A compaction that is wanted for what it drops.
    fn collection(&self, version: &Version, retention: &Retention, is_low: bool, fitting: Fitting) -> Option<Plan> {
        if let Some(plan) = fitting.unfinished().filter(|_| is_low) {
            return Some(plan);
        }
        let (runs, mut files) = (fitting.runs, garbage::usage(fitting.runs, &version.values));
        let foreign = Vec::from_iter(runs.iter().flat_map(Run::tables).filter(|table| has_foreign_rows(table)));
        if !foreign.is_empty() && version.owned.is_some() {
            files.retain(|file| foreign.iter().any(|table| table.summary.values.contains_key(&file.number)));
            return fitting.collection(Wish { files, moved_bytes: u64::MAX });
        }
        let settled = (retention.safe_point, retention.expiry(self.part.space()));
        fitting.collection(garbage::worth_collecting(runs, files, settled, is_low, fitting.most_live())?)
    }

    /// Starts the pass's next compaction, or notes that it needs none. Returns whether it has done either.
    fn purge(&mut self, tree: &Tree, version: &Version, retention: &Retention) -> Result<bool> {
        let (pass, site, runs) = (&version.passes.purge, &tree.site, &version.runs[self.part as usize]);
        let stands_back = self.purges.may_wait(pass.began) && site.pacer.as_ref().is_some_and(|pacer| pacer.is_busy());
        // After a start it has yet to hear what has expired.
        if stands_back || retention.safe_point < pass.safe_point {
            return Ok(false);
        }
        let Some(wish) = purge::wish(version, self.part, retention.safe_point, self.swept == Some(pass.began)) else {
            return tree.commit(None, |version| version.passes.purge.end(self.part, pass)).map(|()| true);
        };
        let plan = |budget| Fitting { runs, table_bytes: site.table_bytes, budget }.collection(wish.clone());
        if let Some(turn) = site.space.turn_to_purge()
            && let Some(plan) = site.space.budgets(Share::Collection).into_iter().find_map(plan)
            && let Some(claim) = site.space.claim(Share::Collection, plan.bytes)
        {
            return self.start(tree, runs, plan, vec![turn, claim]).map(|()| true);
        }
        Ok(false)
    }

    fn start(&mut self, tree: &Tree, runs: &[Run], plan: Plan, _claims: Vec<Claim>) -> Result<()> {
        let (below, inputs, victims) = (runs.len() - plan.inputs.end, &runs[plan.inputs], plan.victims);
        if self.tail.is_in(|file| victims.contains(&file)) {
            self.tail = Tail::default();
        }
        let bytes: u64 = inputs.iter().map(Run::bytes).sum();
        let most_pinned = (PINNED_TABLES * tree.site.table_bytes).min(PINNED_FOR_ROOM * tree.site.caches.room_to_pin());
        let residence = if bytes <= most_pinned { Residence::Pinned } else { Residence::Cached };
        let merge = Merge::new(inputs.iter().flat_map(Run::stream))?;
        let sweeps = (inputs.len() == runs.len()).then(|| tree.version().passes.purge.began);
        self.compactions.push(Compaction { below, inputs: inputs.len(), merge, residence, victims, sweeps, _claims });
        let output = Run { stamp: inputs.iter().map(|run| run.stamp).min().unwrap_or_default(), ..Run::default() };
        tree.amend(|version| {
            let runs = &mut version.runs[self.part as usize];
            runs.insert(runs.len() - below - inputs.len(), output);
        });
        Ok(())
    }

    fn step(
        &mut self,
        tree: &Tree,
        mut compaction: Compaction,
        retention: &Retention,
        may_go_on: &dyn Fn() -> bool,
    ) -> Result<()> {
        let Compaction { below, inputs, ref mut merge, residence, ref victims, sweeps, .. } = compaction;
        // An expired entry may go only if no older run is left for it to uncover.
        let [settled, expiry, lone_expiry] = match (below, self.part.space()) {
            (0, space) => [retention.safe_point, retention.expiry(space), retention.lone_expiry(space)],
            _ => [Timestamp::NONE; 3],
        };
        // The present key's deletions that stay only if an older version does.
        let mut hiding = Vec::new();
        let (version, table_bytes) = (tree.version(), tree.site.table_bytes);
        let (runs, holes) = (&version.runs[self.part as usize], &version.holes[self.part as usize]);
        let mut writer = RunWriter::new(&tree.site, self.part, residence, std::mem::take(&mut self.tail))
            .above(&runs[runs.len() - below..], &version.values);
        let (mut values, mut kept, mut read) = (ValueReader::new(version.values.clone()), Vec::new(), 0);
        // Where much is garbage it reads on for a while, so as not to leave tiny tables.
        while !hiding.is_empty() || !writer.is_full() && read < 2 * table_bytes && may_go_on() {
            let keeps = |table: &&Arc<Table>| {
                let Summary { bytes, first_expiry, values, .. } = &table.summary;
                *bytes >= table_bytes / 2
                    && *first_expiry >= settled
                    && !(version.owned.is_some() && has_foreign_rows(table))
                    && !values.keys().any(|file| victims.contains(file))
            };
            if let Some(table) = merge.whole_table().filter(keeps) {
                kept.push(table.clone());
                merge.skip_table()?;
                continue;
            }
            if !kept.is_empty() {
                break;
            }
            let Some(entry) = merge.advance()? else { break };
            read += entry.bytes();
            if is_foreign(&version.owned, self.part.space(), entry.key()) {
                continue;
            }
            let is_over = |expiry| {
                expired(&entry.value, expiry)
                    && (holes.0.is_empty()
                        || uncovers_nothing(self.part, holes, &spanning(entry.key(), entry.key()).into()))
            };
            let is_needed = entry.replaced.is_none_or(|at| retention.needs(entry.version, at)) && !is_over(expiry);
            if is_needed && is_over(lone_expiry) {
                hiding.push(entry);
            } else if is_needed {
                hiding.drain(..).try_for_each(|deletion| writer.add(deletion))?;
                // A damaged value stays where it is, until its key has gone to a hole.
                if !victims.is_empty()
                    && Pointer::of(&entry)?.is_some_and(|pointer| victims.contains(&pointer.file))
                    && let Some(value) = unless_damaged(values.value(&entry))?
                {
                    writer.add_with(entry.clone(), value)?;
                } else {
                    writer.add(entry)?;
                }
            }
            hiding.retain(|deletion| merge.key() == Some(deletion.key()));
        }
        let mut written = Run::default();
        let extent = writer.end_tables(&mut written)?;
        self.tail = writer.into_tail();

        let owned = &version.owned;
        tree.commit(None, |version| {
            let has_dropped_foreign_rows = owned.is_some() && *owned == version.owned;
            extent.into_iter().for_each(|extent| version.add_values(extent));
            let runs = &mut version.runs[self.part as usize];
            let output = runs.len() - below - inputs - 1;
            let inputs = output + 1..=output + inputs;
            let marks = runs[inputs.clone()].iter().flat_map(Run::tables).map(|table| table.marks());
            let [is_due, is_foreign] = marks.fold([false; 2], |any, marks| [any[0] | marks[0], any[1] | marks[1]]);
            for table in written.tables() {
                table.set_marks([is_due && !table.summary.values.is_empty(), is_foreign && !has_dropped_foreign_rows]);
            }
            runs[output].newest.extend(written.newest.into_iter().chain(kept));
            runs[output].older.extend(written.older);
            if let Some(key) = merge.key() {
                runs[inputs].iter_mut().for_each(|run| *run = run.rest_from(key));
            } else {
                runs.drain(inputs);
                if runs[output].bytes() == 0 {
                    runs.remove(output);
                }
            }
        })?;
        self.swept = sweeps.filter(|_| merge.key().is_none()).or(self.swept);
        self.compactions.extend(merge.key().is_some().then_some(compaction));
        Ok(())
    }
}

fn has_foreign_rows(table: &Table) -> bool {
    table.has_foreign_rows.load(SeqCst)
}

/// Whether what has expired in these ranges may go, although holes lie under the runs. A deletion must hide what is in the
/// remains, and is an answer where a miss would fail. A verdict has to outlast only the remains, which expire too.
fn uncovers_nothing(part: Part, holes: &Holes, ranges: &Ranges) -> bool {
    let mut below = holes.0.iter().filter(|hole| ranges.overlaps(&hole.range));
    below.all(|hole| part == Part::Verdicts && hole.remains.is_empty())
}

/// Drops the tables of old versions that have expired whole, and then the oldest runs that have and `may_go`. Returns whether
/// there were any.
pub fn drop_expired(runs: &mut Vec<Run>, part: Part, retention: &Retention, may_go: impl Fn(&Run) -> bool) -> bool {
    let expiry = retention.expiry(part.space());
    let is_unseen = |table: &mut Arc<Table>| !retention.needs(table.summary.first_version, table.summary.last_expiry);
    let mut dropped = runs.iter_mut().flat_map(|run| run.older.extract_if(.., is_unseen)).count() > 0;
    let is_over =
        |Summary { expiring, entries, last_expiry, .. }: &Summary| expiring == entries && *last_expiry < expiry;
    while runs.pop_if(|oldest| oldest.tables().all(|table| is_over(&table.summary)) && may_go(oldest)).is_some() {
        dropped = true;
    }
    dropped
}
