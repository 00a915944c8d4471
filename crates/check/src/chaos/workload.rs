//! The transactions of a chaos run: a few shapes from real use, and arbitrary ones, all on so few
//! rows that they meet.
//!
//! Many also take rows under `own/` that nobody else wants. Only on such a row can a late handoff be
//! told from waiting behind somebody else.

pub mod baskets;
mod shows;
mod stocks;
mod trials;

use std::time::Duration;

use anyhow::Result;
use leasehold::Expect;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::audit::lock_and_release;
use super::handles::Handles;
use super::recorded::{Mode, Recorded, Rows, Session, Start};
use crate::history::Outcome;

/// The longest lease in use.
pub const LEASE: Duration = Duration::from_secs(5);
/// The folder of the rows that only one transaction wants.
pub const OWN: &str = "own/";

/// A folder of shared rows, and how many it has.
type Table = (&'static str, u32);
const ACCOUNTS: Table = ("account/", 64);
const HOT: Table = ("hot/", 3);
const NOTES: Table = ("note/", 24);
const SHOWS: [Table; 2] = [("seat/{a}/", 24), ("seat/{b}/", 24)];
/// Held for seconds, so the short transactions only read them.
const ROOMS: Table = ("room/", 40);
/// Written and read by the megabyte, so that one call takes several messages.
const ARCHIVE: [Table; 2] = [("archive/", 1_500), ("archive{c}/", 1_500)];
/// Only added to and taken from, and now and then locked.
const COUNTERS: Table = ("counter/", 3);
/// Locked and never written. Whoever has one may change the tickets of its number.
const GUARDS: Table = ("guard/", 4);
const TICKETS: Table = ("ticket/", 16);
/// Mostly written with a ttl, and deleted by no client.
const REQUESTS: Table = ("request/", 200);
/// Read in fours by serializable transactions, which then write one of those.
const ROTAS: [Table; 2] = [("rota/", 8), ("rota{r}/", 8)];
const BUSY: [Table; 5] = [ACCOUNTS, HOT, NOTES, SHOWS[0], SHOWS[1]];

/// All the keys of a run start with this.
pub fn prefix(seed: u64) -> String {
    format!("chaos{seed}/")
}

/// One task's source of transactions.
pub struct Workload<'a> {
    session: &'a Session,
    handles: &'a Handles,
    prefix: String,
    rng: SmallRng,
    values: u64,
    stopped: watch::Receiver<bool>,
}

impl<'a> Workload<'a> {
    pub fn new(
        session: &'a Session,
        handles: &'a Handles,
        seed: u64,
        rng: SmallRng,
        stopped: watch::Receiver<bool>,
    ) -> Self {
        Self { session, handles, prefix: prefix(seed), rng, values: 0, stopped }
    }

    /// Pauses between two transactions, and returns whether to go on.
    pub async fn think(&mut self, mean: Duration) -> bool {
        let pause = mean.mul_f64(self.rng.random_range(0.0..2.0));
        self.pause(pause).await
    }

    /// Ends early, with `false`, when the load stops.
    async fn pause(&mut self, length: Duration) -> bool {
        timeout(length, self.stopped.wait_for(|&stopped| stopped)).await.is_err()
    }

    /// Runs the cases that chance may leave out of a short run, on rows that nobody else wants.
    pub async fn rare(&mut self) -> Result<()> {
        self.show().await?;

        let Some(mut txn) = self.session.begin(LEASE, Start::Serializable).await? else { return Ok(()) };
        let rows = [self.own(&txn, 0), self.own(&txn, 1)];
        txn.get(&rows).await?;
        txn.lock_first(&rows, vec![vec![0, 1]], true).await?;
        txn.put_with_ttl(&rows[0], txn.name().to_owned(), self.millis(1..100))?;
        txn.commit(true, None).await?;

        let Some(mut txn) = self.session.begin(LEASE, Start::Usual).await? else { return Ok(()) };
        txn.lock(&[self.own(&txn, 0)], Mode::Wait(LEASE)).await?;
        if let Some(identity) = txn.identity()? {
            self.session.abort(txn.name(), identity).await?;
        }
        let row = self.own(&txn, 0);
        self.finish(txn, Some(vec![row])).await?;

        let Some(mut txn) = self.session.begin(LEASE, Start::Usual).await? else { return Ok(()) };
        let (name, rows) = (txn.name().to_owned(), vec![self.own(&txn, 0)]);
        txn.lock(&rows, Mode::Wait(LEASE)).await?;
        let Some(handle) = txn.detach(LEASE).await? else { return Ok(()) };
        let Some(txn) = self.session.resume(name, handle).await? else { return Ok(()) };
        self.finish(txn, Some(rows)).await
    }

    /// Runs one transaction that holds nothing for long.
    pub async fn short(&mut self) -> Result<()> {
        if self.chance(0.06) {
            self.on_call().await?;
        }
        if self.chance(0.01) {
            self.show().await?;
        }
        if self.chance(0.03) {
            let (table, count) = (self.pick(&BUSY), self.pick(&[1, 2, 5]));
            self.session.load(self.keys(table, count).into_iter().collect(), self.millis(0..50)).await?;
        }
        let shape = self.rng.random_range(0..100);
        if shape < 3 {
            return self.webhook().await;
        }
        if shape < 5 {
            return self.repeated().await;
        }
        if shape < 15 {
            return self.snapshot(Duration::ZERO).await;
        }
        let Some(mut txn) = self.begin().await? else { return Ok(()) };
        if self.chance(0.1) {
            self.count(&mut txn).await?;
            return self.finish(txn, Some(Vec::new())).await;
        }
        let to_write = match shape {
            _ if self.chance(0.08) => self.idempotent(&mut txn).await?,
            ..34 => self.payment(&mut txn).await?,
            34..40 => self.guarded(&mut txn).await?,
            40..47 => self.basket(&mut txn).await?,
            47..55 => self.checkout(&mut txn).await?,
            55..63 => Some(self.some_keys()),
            63..70 => txn.get(&self.some_keys()).await?.map(keys_of),
            70..77 => self.browse(&mut txn).await?,
            _ => Some(self.arbitrary(&mut txn).await?),
        };
        if self.chance(0.3) {
            self.count(&mut txn).await?;
        }
        match (self.rng.random_range(0..50), to_write) {
            (0, Some(keys)) => self.detach(txn, keys).await,
            (1, keys) => self.finish_while_aborted(txn, keys).await,
            (_, keys) => self.finish(txn, keys).await,
        }
    }

    /// Two serializable transactions read the same rows, write different ones, and commit at once.
    async fn on_call(&mut self) -> Result<()> {
        let (rota, from) = (self.pick(&ROTAS), self.pick(&[0, 4]));
        let (rows, mut txns) = (Vec::from_iter((from..=from + 4).map(|row| self.key(rota, row))), Vec::new());
        for own in rand::seq::index::sample(&mut self.rng, 4, 2) {
            let Some(mut txn) = self.session.begin(LEASE, Start::Serializable).await? else { continue };
            if self.chance(0.5) {
                txn.scan(&rows[0], &rows[4], 100).await?
            } else {
                txn.get(&rows[..4]).await?
            };
            if self.chance(0.3) {
                txn.lock(&rows[own..=own], self.mode()).await?;
            }
            let value = self.chance(0.5).then(|| txn.name().to_owned());
            txn.write(&rows[own], value)?;
            txns.push(txn);
        }
        let commit = async |txn: Option<Recorded<'_>>, with_token| match txn {
            Some(txn) => txn.commit(with_token, None).await.map(drop),
            None => Ok(()),
        };
        tokio::try_join!(commit(txns.pop(), true), commit(txns.pop(), self.chance(0.7))).map(drop)
    }

    /// An attempt is lost with its rows, and the next asks for the same.
    async fn repeated(&mut self) -> Result<()> {
        let run = self.rng.random();
        let Some(mut first) = self.session.begin(LEASE, Start::Attempt(run, 0)).await? else { return Ok(()) };
        let keys = [self.keys(ACCOUNTS, 2), self.keys(NOTES, 1)].concat();
        let (Some(_), Some(earlier)) = (first.lock(&keys, self.mode()).await?, first.identity()?) else {
            return first.rollback(false).await;
        };
        let _lost = first.lose()?;
        let Some(mut second) = self.session.begin(LEASE, Start::Attempt(run, 1)).await? else { return Ok(()) };
        let to_write = second.lock_again(&keys[1..], earlier).await?.map(keys_of);
        self.finish(second, to_write).await
    }

    /// Tries the latest handle that any coordinator has published, as others do.
    async fn webhook(&mut self) -> Result<()> {
        let Some((of, handle)) = self.handles.latest()? else { return Ok(()) };
        let Some(mut txn) = self.session.resume(of, handle).await? else { return Ok(()) };
        let keys = if self.chance(0.5) { self.arbitrary(&mut txn).await? } else { Vec::new() };
        // It does not know what the hold has.
        let table = self.pick(&BUSY);
        if self.chance(0.4) && !txn.unlock(&self.keys(table, table.1 / 2)).await? {
            return txn.rollback(false).await;
        }
        if self.chance(0.3) { self.detach(txn, keys).await } else { self.finish(txn, Some(keys)).await }
    }

    /// The time is short, since a handle may be replaced before anybody has tried it.
    async fn detach(&mut self, mut txn: Recorded<'_>, keys: Vec<String>) -> Result<()> {
        keys.iter().try_for_each(|key| self.write(&mut txn, key))?;
        let name = txn.name().to_owned();
        txn.detach(self.millis(1..200)).await?.map_or(Ok(()), |handle| self.handles.publish(&name, handle))
    }

    /// Detaches for seconds, and then resumes in time or too late, or waits in line for the row.
    async fn park(&mut self, mut txn: Recorded<'_>, keys: Vec<String>) -> Result<()> {
        keys.iter().try_for_each(|key| self.write(&mut txn, key))?;
        let (name, own, ttl) = (txn.name().to_owned(), self.own(&txn, 1), self.millis(500..7_000));
        // Some get their time in two parts.
        let first = if self.chance(0.3) { ttl / 4 } else { ttl };
        let Some(handle) = txn.detach(first).await? else { return Ok(()) };
        if first < ttl {
            self.session.extend(&name, handle, ttl).await?;
        }
        if self.chance(0.3) {
            return lock_and_release(self.session, &[own], ttl + LEASE).await.map(drop);
        }
        let away = self.millis(0..ttl.as_millis() as u64 + 3_000);
        self.pause(away).await;
        // Handlers that fail, some in the middle of their commit, leave it to the next.
        while self.chance(0.5) {
            let Some(mut txn) = self.session.resume(name.clone(), handle).await? else { break };
            keys.iter().try_for_each(|key| self.write(&mut txn, key))?;
            match self.chance(0.5) {
                true => txn.rollback(false).await?,
                false => drop(txn.commit(true, Some(Duration::ZERO)).await?),
            }
            let retry = self.millis(5..300);
            self.pause(retry).await;
        }
        let Some(mut txn) = self.session.resume(name, handle).await? else { return Ok(()) };
        let hold = self.millis(0..6_000);
        self.pause(hold).await;
        self.read(&mut txn).await?;
        self.finish(txn, Some(Vec::new())).await
    }

    /// An operator's abort races the commit.
    async fn finish_while_aborted(&mut self, mut txn: Recorded<'_>, keys: Option<Vec<String>>) -> Result<()> {
        let (session, name, identity, delay) =
            (self.session, txn.name().to_owned(), txn.identity()?, self.millis(0..3));
        let Some(identity) = identity else { return self.finish(txn, keys).await };
        let finish = async {
            sleep(delay).await;
            self.finish(txn, keys).await
        };
        tokio::try_join!(finish, session.abort(&name, identity)).map(drop)
    }

    /// Runs one transaction that is big or outlasts its lease, or one snapshot that outlasts the history window.
    pub async fn long(&mut self) -> Result<()> {
        if self.chance(0.1) {
            let hold = self.millis(1_000..14_000);
            return self.snapshot(hold).await;
        }
        let Some(mut txn) = self.begin().await? else { return Ok(()) };
        if self.chance(0.08) {
            return self.big(txn).await;
        }
        let mut held = Vec::new();
        for keys in [vec![self.own(&txn, 0)], vec![self.own(&txn, 1), self.own(&txn, 2)], self.keys(ROOMS, 1)] {
            held.extend(txn.lock(&keys, Mode::Wait(self.millis(300..3_000))).await?.into_iter().flat_map(keys_of));
        }
        if self.chance(0.3) {
            self.read(&mut txn).await?;
        }
        if self.chance(0.3) {
            // A share in a row of its own shows a late handoff, as a lock on one does.
            txn.take(&self.own(&txn, 3), 0, self.mode()).await?;
            txn.take(&self.key(COUNTERS, 0), 2, self.mode()).await?;
        }
        let hold = self.millis(100..8_000);
        self.pause(hold).await;
        match self.rng.random_range(0..4) {
            0 => self.read(&mut txn).await?,
            1 => held.extend(txn.lock(&self.some_keys(), self.mode()).await?.into_iter().flat_map(keys_of)),
            _ => {}
        }
        if self.chance(0.25) { self.park(txn, held).await } else { self.finish(txn, Some(held)).await }
    }

    async fn begin(&mut self) -> Result<Option<Recorded<'a>>> {
        let lease = self.pick(&[Duration::from_secs(2), Duration::from_secs(3), LEASE, LEASE]);
        let start = match self.rng.random_range(0..20) {
            0 => Start::Pinned,
            1 => Start::Now,
            2 => Start::Limited,
            _ => Start::Usual,
        };
        self.session.begin(lease, start).await
    }

    /// Comes back to a timestamp that nobody has open meanwhile. Without a name it may be too old by then.
    async fn look_back(&mut self, away: Duration) -> Result<()> {
        let (session, by_name) = (self.session, !away.is_zero() && self.chance(0.7));
        let at = if by_name { session.keep(away + LEASE).await } else { session.db().timestamp().await.ok() };
        let Some(mut at) = at else { return Ok(()) };
        if !by_name {
            // One that the oracle never issued will do too.
            at.0 -= self.rng.random_range(0..at.0.min(leasehold::Timestamp::from_tick(1_000_000).0));
        }
        self.pause(away).await;
        let Some(mut snapshot) = session.snapshot_at(at, by_name).await? else { return Ok(()) };
        self.read(&mut snapshot).await?;
        snapshot.rollback(false).await
    }

    async fn snapshot(&mut self, hold: Duration) -> Result<()> {
        if self.chance(0.3) {
            self.look_back(hold).await?;
        }
        let ago = Duration::from_millis(self.rng.random_range(0..10_000));
        if self.chance(0.1)
            && let Some(mut earlier) = self.session.snapshot_from(ago).await?
        {
            self.read(&mut earlier).await?;
            earlier.rollback(false).await?;
        }
        let Some(mut snapshot) = self.session.snapshot().await? else { return Ok(()) };
        self.read(&mut snapshot).await?;
        self.pause(hold).await;
        self.read(&mut snapshot).await?;
        snapshot.rollback(false).await
    }

    async fn big(&mut self, mut txn: Recorded<'_>) -> Result<()> {
        let (table, count) = (self.pick(&ARCHIVE), self.rng.random_range(100..1_500));
        let keys = [self.keys(table, count), vec![self.own(&txn, 0)]].concat();
        let (from, to) = (self.key(table, 0), self.key(table, table.1));
        let to_write = match self.rng.random_range(0..4) {
            0 => txn.scan(&from, &to, table.1).await?.and(None),
            1 => txn.get(&keys).await?.map(keys_of),
            2 => txn.lock(&keys, self.mode()).await?.map(keys_of),
            _ => Some(keys),
        };
        self.finish(txn, to_write).await
    }

    async fn payment(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        let mut keys = self.keys(ACCOUNTS, 2);
        if self.chance(0.2) {
            keys.extend(self.keys(HOT, 1));
        }
        if self.chance(0.5) {
            keys.push(self.own(txn, 0));
        }
        Ok(txn.lock(&keys, self.mode()).await?.map(keys_of))
    }

    /// A payment under an idempotency key, with a look at other such keys.
    async fn idempotent(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        let Some(request) = txn.lock(&self.keys(REQUESTS, 1), self.mode()).await? else { return Ok(None) };
        let Some(paid) = self.payment(txn).await? else { return Ok(None) };
        txn.get(&self.keys(REQUESTS, 10)).await?;
        Ok(Some([keys_of(request), paid].concat()))
    }

    async fn checkout(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        let show = self.pick(&SHOWS);
        let (count, mode) = if self.chance(0.4) { (8, Mode::SkipLocked(2)) } else { (2, self.mode()) };
        let seats = self.keys(show, count).into_iter().map(|seat| (seat, Expect::Absent));
        let Some(seats) = txn.lock_if(seats.collect(), mode).await? else { return Ok(None) };
        let Some(account) = txn.lock(&self.keys(ACCOUNTS, 1), self.mode()).await? else { return Ok(None) };
        sleep(self.millis(0..20)).await;
        Ok(Some(keys_of([seats, account].concat())))
    }

    /// Takes the first free group, which may span shards, and then changes its mind about a row. Only it wants the last group.
    async fn basket(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        let (table, size) = (self.pick(&[SHOWS[0], SHOWS[1], NOTES]), self.rng.random_range(1..4));
        let from = self.rng.random_range(0..table.1 - 10);
        let mut keys = Vec::from_iter((from..from + 10).map(|row| self.key(table, row)));
        let mut groups = Vec::from_iter((0..=keys.len() - size).map(|first| Vec::from_iter(first..first + size)));
        groups.push(vec![keys.len(), keys.len() + 1]);
        keys.extend([self.own(txn, 5), self.own(txn, 6)]);
        let Some(mut held) = txn.lock_first(&keys, groups, self.chance(0.6)).await?.map(keys_of) else {
            return Ok(None);
        };
        if self.chance(0.6) {
            let unwanted = [held.swap_remove(self.rng.random_range(0..held.len()))];
            if self.chance(0.5) {
                self.write(txn, &unwanted[0])?;
            }
            if !txn.unlock(&unwanted).await? {
                return Ok(None);
            }
            sleep(self.millis(0..20)).await;
            let next = if self.chance(0.3) { unwanted.to_vec() } else { self.keys(HOT, 1) };
            held.extend(txn.lock(&next, self.mode()).await?.into_iter().flat_map(keys_of));
        }
        Ok(Some(held))
    }

    /// Keeps a rule about a range by locking one agreed key.
    async fn guarded(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        if self.chance(0.3) {
            self.read(txn).await?;
        }
        let (guard, each) = (self.rng.random_range(0..GUARDS.1), TICKETS.1 / GUARDS.1);
        let mode = if self.chance(0.2) { Mode::SkipLocked(1) } else { self.mode() };
        if txn.lock(&[self.key(GUARDS, guard)], mode).await?.is_none_or(|rows| rows.is_empty()) {
            return Ok(None);
        }
        let tickets = txn.scan(&self.key(TICKETS, guard * each), &self.key(TICKETS, (guard + 1) * each), each).await?;
        let ticket = guard * each + self.rng.random_range(0..each);
        Ok(tickets.map(|_| vec![self.key(TICKETS, ticket)]))
    }

    /// Reads without locks, and later locks a row that has most likely changed, so that the reads are refreshed.
    async fn browse(&mut self, txn: &mut Recorded<'_>) -> Result<Option<Vec<String>>> {
        self.read(txn).await?;
        sleep(self.millis(0..50)).await;
        Ok(txn.lock(&self.keys(HOT, 1), self.mode()).await?.map(keys_of))
    }

    /// A little more is taken than added, so the counters are often empty.
    async fn count(&mut self, txn: &mut Recorded<'_>) -> Result<()> {
        for key in self.keys(COUNTERS, 2) {
            match self.rng.random_range(0..40) {
                0 => txn.lock(&[key], Mode::Wait(self.millis(0..30))).await.map(drop)?,
                1..4 => txn.get(&[key]).await.map(drop)?,
                4..20 => txn.add(&key, self.rng.random_range(-1..6))?,
                _ => txn.take(&key, self.rng.random_range(1..5), self.mode()).await.map(drop)?,
            }
        }
        Ok(())
    }

    /// Any calls in any order, going on after failures. Returns the rows that it locked.
    async fn arbitrary(&mut self, txn: &mut Recorded<'_>) -> Result<Vec<String>> {
        let mut held = Vec::new();
        for step in 0..self.rng.random_range(1..6) {
            let mut keys = self.some_keys();
            let granted = match self.rng.random_range(0..12) {
                0..4 => txn.lock(&keys, self.mode()).await?,
                4 => txn.lock(&keys, Mode::SkipLocked(2)).await?,
                5 => {
                    keys.extend(held.first().filter(|key| !keys.contains(key)).cloned());
                    keys.push(self.own(txn, step));
                    txn.lock(&keys, self.mode()).await?
                }
                6 => match self.as_last_seen(&keys).await? {
                    Some(expected) => txn.lock_if(expected, self.mode()).await?,
                    None => None,
                },
                7 if !held.is_empty() => txn.get(&held).await?.and(None),
                7 | 8 => self.read(txn).await.map(|()| None)?,
                9 => self.write(txn, &keys[0]).map(|()| None)?,
                _ => txn.lock(&self.keys(HOT, 1), self.mode()).await?,
            };
            held.extend(granted.into_iter().flat_map(keys_of));
            held.sort();
            held.dedup();
        }
        Ok(held)
    }

    /// Expects each row to be as a snapshot has just shown it.
    async fn as_last_seen(&mut self, keys: &[String]) -> Result<Option<Vec<(String, Expect)>>> {
        let Some(mut snapshot) = self.session.snapshot().await? else { return Ok(None) };
        let rows = snapshot.get(keys).await?;
        snapshot.rollback(false).await?;
        let expect = |value: Option<String>| match value {
            None => Expect::Absent,
            Some(padded) if padded.contains('+') => Expect::Any,
            Some(value) => Expect::Equals(value.into()),
        };
        Ok(rows.map(|rows| rows.into_iter().map(|(key, value)| (key, expect(value))).collect()))
    }

    async fn read(&mut self, txn: &mut Recorded<'_>) -> Result<()> {
        let table = if self.chance(0.3) { self.pick(&[ROOMS, COUNTERS]) } else { self.pick(&BUSY) };
        if self.chance(0.5) {
            // No transaction writes the last row, so the store is always asked.
            let keys = [self.keys(table, 4), self.some_keys(), vec![self.key(table, table.1)]].concat();
            txn.get(&keys).await?;
        } else {
            let from = self.pick(&[0, 0, table.1 / 3]);
            let (from, to) = (self.key(table, from), self.key(table, table.1));
            txn.scan_either_way(&from, &to, self.pick(&[3, 100, 100]), self.chance(0.3)).await?;
        }
        Ok(())
    }

    /// Writes most of the keys and commits, or ends the transaction some other way.
    async fn finish(&mut self, mut txn: Recorded<'_>, keys: Option<Vec<String>>) -> Result<()> {
        let Some(keys) = keys else { return txn.rollback(self.chance(0.5)).await };
        for key in &keys {
            if self.chance(0.9) {
                self.write(&mut txn, key)?;
            }
        }
        if self.chance(0.4) {
            let order = self.own(&txn, 9);
            self.write(&mut txn, &order)?;
        }
        if self.chance(0.1) {
            return txn.rollback(self.chance(0.5)).await;
        }
        let (name, cancel) = (txn.name().to_owned(), self.chance(0.02).then(|| self.millis(0..4)));
        if let (Outcome::Committed | Outcome::RolledBack | Outcome::Expired, Some(token)) =
            txn.commit(self.chance(0.7), cancel).await?
            && self.chance(0.1)
        {
            self.session.ask(&name, token, self.chance(0.5)).await?;
        }
        Ok(())
    }

    fn write(&mut self, txn: &mut Recorded<'_>, key: &str) -> Result<()> {
        self.values += 1;
        let padded = self.chance(if key.contains("/archive") { 0.3 } else { 0.05 });
        let padding = if padded { self.rng.random_range(1..30_000) } else { 0 };
        let value = format!("{}.{}{}", txn.name(), self.values, " ".repeat(padding));
        if key.contains(REQUESTS.0) {
            return if self.chance(0.9) {
                txn.put_with_ttl(key, value, self.millis(1..5_000))
            } else {
                txn.write(key, Some(value))
            };
        }
        let delete = self.chance(if key.contains("/seat/") { 0.6 } else { 0.05 });
        txn.write(key, (!delete).then_some(value))
    }

    fn mode(&mut self) -> Mode {
        match self.rng.random_range(0..20) {
            0..3 => Mode::Wait(Duration::ZERO),
            3 | 4 => Mode::Cancel(self.millis(0..10)),
            5 if self.chance(0.1) => Mode::Wait(self.millis(1_000..8_000)),
            _ => Mode::Wait(self.millis(1..100)),
        }
    }

    fn some_keys(&mut self) -> Vec<String> {
        let (table, count) = (self.pick(&BUSY), self.rng.random_range(1..4));
        self.keys(table, count)
    }

    fn keys(&mut self, table: Table, count: u32) -> Vec<String> {
        let rows = rand::seq::index::sample(&mut self.rng, table.1 as usize, count.min(table.1) as usize);
        rows.iter().map(|row| self.key(table, row as u32)).collect()
    }

    fn key(&self, table: Table, row: u32) -> String {
        format!("{}{}{row:04}", self.prefix, table.0)
    }

    fn own(&self, txn: &Recorded<'_>, row: u32) -> String {
        format!("{}{OWN}{}/{row}", self.prefix, txn.name())
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("there are options")
    }

    fn chance(&mut self, p: f64) -> bool {
        self.rng.random_bool(p)
    }

    fn millis(&mut self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.rng.random_range(range))
    }
}

fn keys_of(rows: Rows) -> Vec<String> {
    rows.into_iter().map(|(key, _)| key).collect()
}
