//! `leasehold locks`: joins each row's lock with its holder's lease, which another shard may keep.

use super::survey::Survey;
use crate::output;
use crate::spelling::{self, spell};
use crate::target::{Dialler, Target};
use anyhow::{Result, bail, ensure};
use leasehold_proto::limits::MAX_ITEMS;
use leasehold_proto::{GroupId, Key, LeaseInfo, LockInfo, Request, Response, TxnId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

pub const MAX_LISTED: u32 = 100_000;

/// Show who holds which rows, since when and from where, who waits, and how much of each lease is left
#[derive(clap::Args)]
pub struct Args {
    /// Only keys that start with this
    #[arg(value_parser = spelling::parse)]
    prefix: Option<Key>,
    /// The same as PREFIX
    #[arg(long = "prefix", value_parser = spelling::parse, conflicts_with = "prefix", hide = true)]
    prefix_flag: Option<Key>,
    /// Show at most this many, in key order
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..=MAX_LISTED.into()))]
    limit: u32,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
pub struct Report {
    pub locks: Vec<Lock>,
    /// There are more than the limit.
    pub truncated: bool,
    /// Their locks are missing from the list.
    pub unavailable_shards: Vec<GroupId>,
}

#[derive(Serialize)]
pub struct Lock {
    pub key: String,
    pub shard: GroupId,
    pub holder: String,
    /// This and the lease are `None` once the holder has a verdict, or if its primary does not answer.
    pub name: Option<String>,
    pub primary: GroupId,
    pub lease_ms: Option<u32>,
    pub lease_left_ms: Option<u64>,
    /// Since the holder's first lock request.
    pub age_ms: Option<u64>,
    /// Of the application.
    pub address: Option<SocketAddr>,
    pub detached: bool,
    pub committing: bool,
    /// `Some` for a share in a counter.
    pub reserved: Option<u64>,
    pub waiting: u32,
    /// The first few in line.
    pub waiters: Vec<Waiter>,
}

#[derive(Serialize)]
pub struct Waiter {
    pub id: String,
    pub name: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let report = list(&args.target.dialler()?, args.prefix.or(args.prefix_flag).unwrap_or_default(), args.limit)?;
    if args.json {
        output::json(&report)?;
    } else {
        print(&report)?;
    }
    let missing = &report.unavailable_shards;
    ensure!(
        missing.is_empty(),
        "shards {missing:?} did not answer, so their locks are missing: see `leasehold status`"
    );
    Ok(ExitCode::SUCCESS)
}

/// The first `limit` locks under the prefix.
pub fn list(dialler: &Dialler, prefix: Key, limit: u32) -> Result<Report> {
    let mut survey = Survey::take(dialler)?;
    let shards = survey.map.born();
    let request = Request::Locks { prefix: prefix.clone(), limit: limit + 1 };
    let mut answers = survey.ask_leaders(shards.clone().map(|shard| (shard, request.clone())));

    let (mut found, mut unavailable_shards) = (Vec::new(), Vec::new());
    for shard in shards {
        match answers.remove(&shard) {
            Some(Response::Locks(locks)) => found.extend(locks),
            Some(Response::Invalid(why)) => bail!(why),
            Some(Response::Forbidden(why)) => bail!(leasehold::Error::Forbidden(why.0)),
            Some(Response::Moved { .. }) => return list(dialler, prefix, limit),
            _ => unavailable_shards.push(shard),
        }
    }
    found.sort_by(|one, other| one.key.cmp(&other.key));
    let truncated = found.len() > limit as usize;
    found.truncate(limit as usize);

    Ok(Report { locks: describe(&mut survey, found), truncated, unavailable_shards })
}

/// Adds names and leases. A waiter's primary is not known, so every shard is asked about the waiters.
pub fn describe(survey: &mut Survey, locks: Vec<LockInfo>) -> Vec<Lock> {
    const NAMED_WAITERS: usize = 1_000;
    let waiters: BTreeSet<TxnId> = locks.iter().flat_map(|lock| &lock.waiters).copied().take(NAMED_WAITERS).collect();
    let mut asked = vec![waiters; survey.map.shards.len()];
    for lock in &locks {
        if let Some(txns) = asked.get_mut(lock.primary as usize) {
            txns.insert(lock.holder);
        }
    }
    let mut asked = Vec::from_iter(asked.into_iter().map(BTreeSet::into_iter));
    let mut leases = BTreeMap::<TxnId, LeaseInfo>::new();
    while asked.iter().any(|txns| txns.len() > 0) {
        let requests = (0..).zip(&mut asked).filter(|(_, txns)| txns.len() > 0);
        let requests = requests.map(|(shard, txns)| (shard, Request::Leases { txns: txns.take(MAX_ITEMS).collect() }));
        for answer in survey.ask_leaders(requests).into_values() {
            let Response::Leases(found) = answer else { continue };
            leases.extend(found.into_iter().map(|lease| (lease.txn, lease)));
        }
    }

    let name = |txn: &TxnId| leases.get(txn).map(|lease| spell(&lease.name));
    let describe = |lock: LockInfo| Lock {
        key: spell(&lock.key),
        shard: survey.map.shard_of(&lock.key),
        holder: lock.holder.to_string(),
        name: name(&lock.holder),
        primary: lock.primary,
        lease_ms: leases.get(&lock.holder).map(|lease| lease.lease_ms),
        lease_left_ms: leases.get(&lock.holder).map(|lease| lease.left_ms),
        age_ms: leases.get(&lock.holder).map(|lease| lease.age_ms),
        address: leases.get(&lock.holder).and_then(|lease| lease.address),
        detached: leases.get(&lock.holder).is_some_and(|lease| lease.detached),
        committing: lock.prewritten,
        reserved: lock.reserved,
        waiting: lock.waiting,
        waiters: lock.waiters.iter().map(|txn| Waiter { id: txn.to_string(), name: name(txn) }).collect(),
    };
    locks.into_iter().map(describe).collect()
}

fn print(report: &Report) -> Result<()> {
    if report.locks.is_empty() {
        return Ok(output::line("No locks.")?);
    }
    let rows = report.locks.iter().map(|lock| {
        let left = lock.lease_left_ms.map_or("-".into(), |ms| format!("{:.1}s", ms as f64 / 1e3));
        let first = lock.waiters.iter().map(|one| one.name.as_ref().filter(|name| !name.is_empty()).unwrap_or(&one.id));
        let mut line: Vec<&str> = first.map(String::as_str).take(3).collect();
        line.extend((lock.waiting as usize > line.len()).then_some("..."));
        let waiters = if lock.waiting == 0 { "0".into() } else { format!("{} ({})", lock.waiting, line.join(", ")) };
        let (name, primary) = (lock.name.clone().unwrap_or_default(), format!("shard {}", lock.primary));
        let age = lock.age_ms.map_or("-".into(), |ms| {
            humantime::format_duration(Duration::from_secs(ms / 1000)).to_string().replace(' ', "")
        });
        let address =
            if lock.detached { "(detached)".into() } else { lock.address.map_or("-".into(), |it| it.to_string()) };
        let key = lock.reserved.map_or(lock.key.clone(), |reserved| format!("{} ({reserved} reserved)", lock.key));
        [key, name, lock.holder.clone(), primary, left, age, address, waiters]
    });
    output::table(["KEY", "HOLDER", "TRANSACTION", "PRIMARY", "LEASE LEFT", "AGE", "ADDRESS", "WAITERS"], rows)?;
    if report.truncated {
        output::line(format!("These are the first {}. Give a prefix, or raise --limit.", report.locks.len()))?;
    }
    Ok(())
}
