//! A published row shows for as long as its hold has it, and then goes in time.
//!
//! These keys are no transaction's in the history, so they are judged by the clock and by the feed's order.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;

use super::conditions::{Conditions, HANDOFF, OVERRUN};
use super::model::{Feed, History, Line, Moment, NEVER, Ts};
use super::report::{Findings, Kind};
use crate::history::{BasketStep, Micros, Trial};

#[derive(Default)]
pub struct Published {
    baskets: BTreeMap<String, Basket>,
    pub looks: Vec<Look>,
    /// Each with when its basket began.
    pub trials: Vec<(Micros, Moment, Trial)>,
    /// Each consumer's commits, in order.
    pub feeds: BTreeMap<String, Vec<(Moment, Ts, Writes)>>,
    /// What backups have restored of these keys, and to which timestamp.
    pub restores: Vec<(Moment, Ts, BTreeMap<String, String>)>,
}

type Writes = Vec<(String, Option<String>)>;

pub struct Look {
    pub asked: Micros,
    pub at: Moment,
    pub key: String,
    pub value: Option<String>,
    pub is_search: bool,
}

#[derive(Default)]
struct Basket {
    detaches: Vec<Detach>,
    /// When its sale or abort was asked for, and what a sale writes.
    ending: Option<(Micros, Option<String>)>,
    ended: Option<Micros>,
}

struct Detach {
    asked: Moment,
    answered: Option<Micros>,
    ttl: Micros,
    rows: BTreeMap<String, String>,
}

impl Published {
    pub fn step(&mut self, name: String, at: Moment, step: BasketStep) -> Result<()> {
        let basket = self.baskets.entry(name).or_default();
        match step {
            BasketStep::Publish { rows, ttl_ms } => {
                basket.detaches.push(Detach { asked: at, answered: None, ttl: Micros::from(ttl_ms) * 1000, rows })
            }
            BasketStep::Published => {
                basket.detaches.last_mut().context("it has not asked to publish")?.answered = Some(at.t)
            }
            BasketStep::End { sale } => basket.ending = Some((at.t, sale)),
            BasketStep::Ended => basket.ended = Some(at.t),
        }
        ensure!(!basket.detaches.is_empty(), "a basket's first step is to publish");
        Ok(())
    }
}

/// The life of one value of one key.
struct Row<'a> {
    basket: &'a Basket,
    value: &'a str,
    asked: Moment,
    /// From then on a search finds it.
    began: Micros,
    /// How much later a read may first show it.
    lag: Micros,
    may_end: Micros,
    /// When it was replaced, withdrawn, sold or aborted for certain.
    ended: Micros,
    /// When its time was up, if the nodes had a majority.
    lapsed: Micros,
}

impl Basket {
    fn rows(&self) -> impl Iterator<Item = (&str, Row<'_>)> {
        let deadlines = self.detaches.iter().map(|it| (it.asked.t + it.ttl).saturating_sub(OVERRUN));
        let may_end = deadlines.fold(self.ending.as_ref().map_or(NEVER, |it| it.0), Micros::min);
        let last = self.detaches.last().filter(|_| self.ending.is_none());
        let lapsed = last.and_then(|it| Some(it.answered? + it.ttl + OVERRUN)).unwrap_or(NEVER);
        self.detaches.iter().enumerate().flat_map(move |(index, detach)| {
            let is_new = move |&(key, value): &_| index == 0 || self.detaches[index - 1].rows.get(key) != Some(value);
            detach.rows.iter().filter(is_new).map(move |(key, value)| {
                let change = self.detaches[index..].iter().find(|it| it.rows.get(key) != Some(value));
                let row = Row {
                    basket: self,
                    value,
                    asked: detach.asked,
                    began: detach.answered.unwrap_or(NEVER),
                    lag: if index == 0 { 0 } else { HANDOFF },
                    may_end: may_end.min(change.map_or(NEVER, |it| it.asked.t)),
                    ended: change.and_then(|it| it.answered).or(self.ended).unwrap_or(NEVER),
                    lapsed,
                };
                (&key[..], row)
            })
        })
    }

    fn is_sold_as(&self, value: &str) -> bool {
        self.ending.as_ref().is_some_and(|(_, sale)| sale.as_deref() == Some(value))
    }
}

struct Judge<'a> {
    history: &'a History,
    conditions: &'a Conditions,
    rows: FxHashMap<&'a str, Vec<Row<'a>>>,
}

pub fn check(history: &History, conditions: &Conditions, findings: &mut Findings) {
    let mut judge = Judge { history, conditions, rows: FxHashMap::default() };
    for (key, row) in history.published.baskets.values().flat_map(Basket::rows) {
        judge.rows.entry(key).or_default().push(row);
    }
    history.published.looks.iter().for_each(|look| judge.look(look, findings));
    history.published.feeds.values().for_each(|commits| judge.feed(commits, findings));
    history.published.restores.iter().for_each(|(at, ts, rows)| judge.restore(at.line, *ts, rows, findings));
    // The recovery from lost disks may take back any step.
    for (_, at, told) in history.published.trials.iter().filter(|(asked, at, _)| conditions.majority(*asked, at.t)) {
        findings.judged.trials += 1;
        if !is_right(told) {
            wrong(findings, format!("a basket was told {told:?}"), [at.line; 2]);
        }
    }
}

fn is_right(told: &Trial) -> bool {
    match told {
        Trial::Order { shows_before, shows_after } => !shows_before && *shows_after,
        Trial::BlindWrite { was_read, conflicts } => was_read == conflicts,
        Trial::UnusedHandle { answer } => {
            !["resumed", "committed", "expired", "rolled_back", "invalid"].contains(&&**answer)
        }
        Trial::FreeAgain { conflicts } => !conflicts,
    }
}

fn wrong(findings: &mut Findings, message: String, lines: [Line; 2]) {
    findings.violation(Kind::WrongBasket, message, lines);
}

impl Judge<'_> {
    fn of(&self, key: &str) -> &[Row<'_>] {
        self.rows.get(key).map_or(&[], Vec::as_slice)
    }

    /// The recovery from lost disks may end any hold.
    fn is_kept(&self, row: &Row, until: Micros) -> bool {
        self.history.before(until, row.may_end) && self.conditions.majority(row.asked.t, until)
    }

    fn look(&self, &Look { asked, at, ref key, ref value, is_search }: &Look, findings: &mut Findings) {
        let (rows, history) = (self.of(key), self.history);
        let call = if is_search { "a search for" } else { "a read of" };
        findings.judged.published += 1;
        let is_explained = |value: &String| {
            rows.iter().any(|row| {
                row.value == value && !history.before(at.t, row.asked.t) || !is_search && row.basket.is_sold_as(value)
            })
        };
        if !value.iter().all(is_explained) {
            wrong(findings, format!("{call} {key:?} gave {value:?}, which nobody had published"), [at.line; 2]);
        }
        for row in rows {
            let lines = [row.asked.line, at.line];
            if value.as_deref() != Some(row.value) {
                if history.before(row.began + if is_search { 0 } else { row.lag }, asked) && self.is_kept(row, at.t) {
                    wrong(
                        findings,
                        format!("{call} {key:?} gave {value:?} while {:?} was published", row.value),
                        lines,
                    );
                }
                continue;
            }
            let is_timed = self.conditions.majority(row.asked.t, asked);
            let end = row.ended.min(if is_timed { row.lapsed } else { NEVER });
            if is_search && history.before(end, asked) {
                wrong(findings, format!("{call} {key:?} gave {value:?} after that had ended"), lines);
            } else if is_timed && history.before(end + HANDOFF, asked) {
                let message = format!("{key:?} still showed {value:?} {} ms after its end", (asked - end) / 1000);
                findings.violation(Kind::LateHandoff, message, lines);
            }
        }
    }

    /// It has what each consumer that was watching at `ts` had last got by then, and no value that came later.
    fn restore(&self, line: Line, ts: Ts, rows: &BTreeMap<String, String>, findings: &mut Findings) {
        // The others are counters, whose values repeat.
        let of_baskets = BTreeMap::from_iter(rows.iter().filter(|(key, _)| !self.of(key).is_empty()));
        for (&key, &value) in &of_baskets {
            if !self.of(key).iter().any(|row| row.value == value || row.basket.is_sold_as(value)) {
                wrong(findings, format!("{key:?} was restored as {value:?}, which nobody had published"), [line; 2]);
            }
        }
        let was_watching = |feed: &&Feed| feed.after <= ts && feed.through.is_some_and(|(through, _)| ts <= through);
        for feed in self.history.feeds.iter().filter(was_watching) {
            let mut last = BTreeMap::new();
            for (at, commit_ts, writes) in self.history.published.feeds.get(&feed.name).into_iter().flatten() {
                for (key, value) in writes {
                    if *commit_ts <= ts {
                        last.insert(key, (value.as_ref(), at.line));
                    } else if value.is_some() && value.as_ref() == of_baskets.get(key).copied() {
                        last.entry(key).or_insert((None, at.line));
                    }
                }
            }
            for (key, (value, shown)) in last {
                findings.judged.published += 1;
                if rows.get(key) != value {
                    let message = format!("{key:?} was {value:?} at {ts}, and was restored as {:?}", rows.get(key));
                    wrong(findings, message, [shown, line]);
                }
            }
        }
    }

    /// A row is followed only by its own basket's, or by a deletion. A sale replaces all its rows at once, for good.
    fn feed(&self, commits: &[(Moment, Ts, Writes)], findings: &mut Findings) {
        let (mut shown, mut sales) = (FxHashMap::<&str, Option<&Row>>::default(), FxHashMap::default());
        for (at, _, writes) in commits {
            for (key, value) in writes {
                findings.judged.published += 1;
                let next = self.of(key).iter().find(|row| Some(row.value) == value.as_deref());
                let sold = self.of(key).iter().find(|row| value.as_ref().is_some_and(|it| row.basket.is_sold_as(it)));
                let before = shown.insert(key, next);
                if let Some(row) = before.flatten() {
                    let (lines, was) = ([row.asked.line, at.line], row.value);
                    if value.is_some() && next.or(sold).is_none_or(|it| !std::ptr::eq(it.basket, row.basket)) {
                        wrong(findings, format!("{key:?} went straight from {was:?} to {value:?}"), lines);
                    } else if self.is_kept(row, at.t) {
                        wrong(findings, format!("{key:?} lost {was:?} while that was published"), lines);
                    }
                }
                if let Some(&sale) = sales.get(key) {
                    wrong(findings, format!("{key:?} became {value:?} after its sale"), [sale, at.line]);
                }
                let Some(Row { basket, asked, .. }) = sold else { continue };
                sales.insert(key, at.line);
                let last = basket.detaches.last().expect("it has a row");
                let is_whole = last.rows.keys().all(|key| writes.iter().any(|(written, _)| written == key));
                if !is_whole || before.is_some_and(|row| row.is_none()) {
                    wrong(
                        findings,
                        format!("the sale of {key:?} did not replace its basket's rows"),
                        [asked.line, at.line],
                    );
                }
            }
        }
    }
}
