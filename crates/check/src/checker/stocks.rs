//! `available` shows a stock less what its baskets have reserved or bought, and a basket reserves only its net debit.
//!
//! These counters are no transaction's in the history, so they are judged by the clock.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use super::conditions::{Conditions, HANDOFF, OVERRUN};
use super::model::{History, Moment, NEVER};
use super::report::{Findings, Kind};
use crate::history::{Micros, SECOND, StockStep};

/// A call that is quicker than this cannot have given up asking a resumer's primary.
const PATIENCE: Micros = SECOND / 5;

#[derive(Default)]
pub struct Stocks(BTreeMap<String, Stock>);

struct Stock {
    filled: Moment,
    amount: u64,
    baskets: BTreeMap<u32, Basket>,
    /// When each call was made and answered, and the answer.
    looks: Vec<(Micros, Moment, u64)>,
}

#[derive(Default)]
struct Basket {
    detaches: Vec<Detach>,
    /// When its end was asked for, and whether that is a sale.
    ending: Option<(Micros, bool)>,
    has_ended: bool,
}

struct Detach {
    asked: Micros,
    answered: Micros,
    ttl: Micros,
    most: u64,
    net: u64,
}

impl Stocks {
    pub fn step(&mut self, key: String, at: Moment, step: StockStep) -> Result<()> {
        if let StockStep::Fill { amount } = step {
            self.0.insert(key, Stock { filled: at, amount, baskets: BTreeMap::new(), looks: Vec::new() });
            return Ok(());
        }
        let Stock { baskets, looks, .. } = self.0.get_mut(&key).context("a stock's first step is to fill it")?;
        const EARLY: &str = "a basket's first step is to reserve";
        match step {
            StockStep::Fill { .. } => {}
            StockStep::Available { asked, left } => looks.push((asked, at, left)),
            StockStep::Reserve { basket, most, net, ttl_ms } => {
                let detach = Detach { asked: at.t, answered: NEVER, ttl: Micros::from(ttl_ms) * 1000, most, net };
                baskets.entry(basket).or_default().detaches.push(detach);
            }
            StockStep::Reserved { basket } => {
                baskets.get_mut(&basket).and_then(|it| it.detaches.last_mut()).context(EARLY)?.answered = at.t;
            }
            StockStep::End { basket, sale } => baskets.get_mut(&basket).context(EARLY)?.ending = Some((at.t, sale)),
            StockStep::Ended { basket } => baskets.get_mut(&basket).context(EARLY)?.has_ended = true,
        }
        Ok(())
    }
}

impl Basket {
    /// The least and the most that it can have had at a moment of this call.
    fn had(&self, history: &History, asked: Micros, answered: Micros) -> (u64, u64) {
        let is_past = |at: Micros, lag| at != NEVER && history.before(at + lag, asked);
        let has_begun = |at| !history.before(answered, at);
        let begun = &self.detaches[..self.detaches.partition_point(|it| has_begun(it.asked))];
        let is_sale = self.ending.is_some_and(|(_, is_sale)| is_sale);

        let is_kept =
            |it: &Detach| is_sale && self.has_ended || !has_begun((it.asked + it.ttl).saturating_sub(OVERRUN));
        let is_given_up = !is_sale && self.ending.is_some_and(|(at, _)| has_begun(at));
        let sure = begun.iter().rposition(|it| is_past(it.answered, 0)).filter(|_| !is_given_up);
        let least = sure.and_then(|last| begun[last..].iter().map(|it| if is_kept(it) { it.net } else { 0 }).min());

        let lag = |index| if index == 0 || answered < asked + PATIENCE { 0 } else { HANDOFF };
        let shrunk = (0..begun.len()).rfind(|&index| is_past(begun[index].answered, lag(index)));
        let later = begun[shrunk.map_or(0, |last| last + 1)..].iter().map(|it| it.most);
        let most = later.chain(shrunk.map(|last| begun[last].net)).max();
        // A resumer without an answer may keep it for its lease.
        let is_left_alone = self.ending.is_none() || !is_sale && self.has_ended;
        let has_lapsed = self.detaches.iter().all(|it| is_past(it.answered, it.ttl + OVERRUN + HANDOFF));
        (least.unwrap_or(0), most.filter(|_| !(is_left_alone && has_lapsed)).unwrap_or(0))
    }
}

pub fn check(history: &History, conditions: &Conditions, findings: &mut Findings) {
    for (key, Stock { filled, amount, baskets, looks }) in &history.stocks.0 {
        // The recovery from lost disks may end any hold, and undo any commit.
        for &(asked, at, left) in looks.iter().filter(|(_, at, _)| conditions.majority(filled.t, at.t)) {
            let had = baskets.values().map(|basket| basket.had(history, asked, at.t));
            let (least, most) =
                had.fold((0u64, 0u64), |sum, it| (sum.0.saturating_add(it.0), sum.1.saturating_add(it.1)));
            let possible = amount.saturating_sub(most)..=amount.saturating_sub(least);
            findings.judged.available += 1;
            findings.judged.exact_available += u64::from(least == most && least > 0);
            if !possible.contains(&left) {
                let message = format!("{left} of {key:?} were available, where its baskets leave {possible:?}");
                findings.violation(Kind::WrongCount, message, [filled.line, at.line]);
            }
        }
    }
}
