//! Clients in a closed loop: each starts its next transaction when the last has an answer.

use super::Coordinator;
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::messages::{Clients, End, Kind, Mix, Sample, Window};
use crate::plan::{self, Plan};
use crate::rows::{self, Table};
use anyhow::Context;
use rand::{Rng, rngs::SmallRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const GIVE_UP: Micros = 30 * SECOND;
const LONGEST_BACKOFF: Micros = 20 * MILLISECOND;

pub fn start(coordinator: &Arc<Coordinator>, clients: Clients, window: Window) {
    let next_block = Arc::new(AtomicU32::new(clients.first));
    for client in (clients.first..clients.total).step_by(clients.step.max(1) as usize) {
        coordinator.tasks.spawn(run(coordinator.clone(), clients, client, next_block.clone(), window));
    }
}

async fn run(coordinator: Arc<Coordinator>, clients: Clients, client: u32, next_block: Arc<AtomicU32>, window: Window) {
    let Clients { mix, accounts, step, .. } = clients;
    let mut rng = coordinator.fork_rng();
    if mix == Mix::OnSale {
        let plan = Plan::on_sale(client, accounts, &mut rng);
        // Timers that are due together fire in the order in which they were set, so shuffle that.
        clock::sleep(rng.random_range(0..(window.opens - coordinator.clock.now()).max(2) / 2)).await;
        coordinator.clock.sleep_until(window.opens).await;
        return coordinator.answer(&plan, window.opens, &mut rng).await;
    }
    let ranks = plan::zipf(accounts, if let Mix::Payment { skew } | Mix::Reads { skew } = mix { skew } else { 0.0 });
    coordinator.clock.sleep_until(window.opens).await;
    while coordinator.clock.now() < window.to {
        let plan = match mix {
            Mix::Payment { .. } => Plan::payment(&ranks, accounts, &mut rng),
            Mix::Checkout => {
                // One buyer in 20 leaves her block to the next as well, and the two race.
                let block = next_block.fetch_add(if rng.random_ratio(19, 20) { step } else { 0 }, Relaxed);
                Plan::block_purchase(block, accounts, &mut rng)
            }
            Mix::HotRow if coordinator.variant.counter.is_some() => Plan::increment(&[]),
            Mix::HotRow | Mix::OnSale => Plan::increment(&[0]),
            Mix::HotAndPrivateRow => Plan::increment(&[0, 1 + u64::from(client)]),
            Mix::Reads { .. } => {
                coordinator.read(plan::scatter(rng.sample(ranks) as u64, accounts)).await;
                continue;
            }
        };
        coordinator.answer(&plan, coordinator.clock.now(), &mut rng).await;
    }
}

impl Coordinator {
    async fn read(&self, account: u64) {
        let began = self.clock.now();
        let read = async {
            let value = self.db.snapshot().await?.get(Table::Accounts.key(account)).await?;
            rows::number(&value.with_context(|| format!("account {account} is missing"))?)
        };
        let end =
            read.await.map_err(|error| self.note_failure(began, error, [])).map_or(End::Refused, |_| End::Committed);
        self.tick.lock().samples.push(Sample::plain(Kind::Read, end, began, self.clock.now()));
    }

    /// The sample includes retries.
    async fn answer(&self, plan: &Plan, began: Micros, rng: &mut SmallRng) {
        let mut backoff = MILLISECOND;
        loop {
            let mut attempt = self.attempt(plan, GIVE_UP).await;
            let now = self.clock.now();
            if !attempt.may_retry || now - began > GIVE_UP {
                attempt.held = 0;
                if attempt.end == End::GaveUp {
                    attempt.end = End::Refused;
                }
                return self.tick.lock().samples.push(attempt.sample(Kind::Main, plan, began, now));
            }
            clock::sleep(rng.random_range(0..backoff)).await;
            backoff = (2 * backoff).min(LONGEST_BACKOFF);
        }
    }
}
