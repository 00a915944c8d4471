//! `leasehold abort`.
//!
//! Invariant: no lock is cleared except by the verdict that the transaction's primary has logged.

use crate::data::Common;
use crate::output;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use leasehold::{AbortReason, Client, Error, Key, Portion};
use leasehold_proto::{GroupId, Request, Response, TxnId, Verdict};
use serde_json::json;
use std::process::ExitCode;
use std::time::Duration;
use tokio::time::timeout;

/// A shard that takes longer to hear the verdict asks for it by itself.
const DELIVERY: Duration = Duration::from_secs(1);

/// Roll back a transaction, however alive it is, and free its locks. With TLS this needs an operator's certificate
#[derive(clap::Args)]
pub struct Args {
    /// A key that it holds, or its id as `leasehold locks` shows it
    #[arg(value_name = "KEY|TRANSACTION")]
    holder: String,
    /// Take it for a key, although it looks like an id
    #[arg(long)]
    key: bool,
    #[command(flatten)]
    common: Common,
}

pub fn run(Args { holder, key, common }: Args) -> Result<ExitCode> {
    let aborted = common.target.with_client(Client::builder().name("leasehold abort"), async |db| {
        let (txn, primaries) = match TxnId::parse(holder.trim()).filter(|_| !key) {
            Some(txn) => (txn, db.map().born()),
            None => holder_of(db, spelling::parse(&holder)?).await.map(|(txn, primary)| (txn, primary..primary + 1))?,
        };
        let verdict = abort(db, txn, primaries).await?;
        if let Verdict::RolledBack { reason: AbortReason::Detached, .. } = verdict {
            bail!("{txn} was not aborted: it has detached, so its hold has its locks. Abort that by one of its keys");
        }
        let silent = deliver(db, txn, verdict).await;
        match verdict {
            Verdict::Committed(at) => Err(Error::Committed { at }).context(format!("{txn} was not aborted")),
            Verdict::RolledBack { reason, .. } => Ok((txn, reason == AbortReason::Aborted, silent)),
        }
    });
    match aborted {
        Ok((txn, aborted, silent)) if common.json => {
            let txn = txn.to_string();
            output::json(&json!({ "ok": true, "transaction": txn, "aborted": aborted, "unavailable_shards": silent }))?
        }
        Ok((txn, true, silent)) => output::line(format!("Aborted {txn}. {}", its_locks(&silent)))?,
        Ok((txn, false, silent)) => {
            output::line(format!("{txn} had been rolled back already. {}", its_locks(&silent)))?
        }
        Err(error) if common.json => return Ok(output::json(&output::failure(&error)).map(|()| ExitCode::FAILURE)?),
        Err(error) => return Err(error),
    }
    Ok(ExitCode::SUCCESS)
}

fn its_locks(silent: &[GroupId]) -> String {
    if silent.is_empty() {
        return "Its locks are free.".into();
    }
    let shards: Vec<_> = silent.iter().map(GroupId::to_string).collect();
    format!("Any locks on these shards, which did not answer, come free once they hear of it: {}.", shards.join(", "))
}

/// Tells the shards the verdict, and gives those that did not answer.
async fn deliver(db: &Client, txn: TxnId, verdict: Verdict) -> Vec<GroupId> {
    let tell = async |portion: Portion| {
        let told = db.call_portions(vec![portion], Request::Resolve { txn, verdict, carried: None });
        let heard = matches!(timeout(DELIVERY, told).await, Ok(Ok(all)) if all.iter().all(|it| *it == Response::Done));
        (!heard).then_some(portion.shard)
    };
    join_all(db.portions().into_iter().map(tell)).await.into_iter().flatten().collect()
}

/// The transaction that holds the key, and its primary.
async fn holder_of(db: &Client, key: Key) -> Result<(TxnId, GroupId)> {
    // No key that starts with it comes before it.
    let request = Request::Locks { prefix: key.clone(), limit: 2 };
    let mut locks = Vec::new();
    for response in db.call_portions(vec![db.portion_of(&key)], request).await? {
        let Response::Locks(found) = response else { bail!(Error::from(response)) };
        locks.extend(found.into_iter().filter(|lock| lock.key == key));
    }
    let lock = locks.pop().with_context(|| format!("nobody holds \"{}\": see `leasehold locks`", spell(&key)))?;
    if locks.iter().any(|other| other.holder != lock.holder) {
        bail!("several transactions have a share in \"{}\": name one from `leasehold locks`", spell(&key));
    }
    Ok((lock.holder, lock.primary))
}

/// The verdict, from whichever of these shards is the transaction's primary.
async fn abort(db: &Client, txn: TxnId, shards: impl Iterator<Item = GroupId>) -> Result<Verdict> {
    let mut answers: FuturesUnordered<_> = shards.map(|shard| db.call_leader(shard, Request::Abort { txn })).collect();
    let mut failure = None;
    while let Some(answer) = answers.next().await {
        match answer.map(|reply| reply.response) {
            Ok(Response::Decided(verdict)) => return Ok(verdict),
            Ok(Response::TooOld) => {}
            Ok(refusal) => failure = Some(refusal.into()),
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        Some(error) => Err(error).context(format!("cannot tell whether {txn} was aborted")),
        None => bail!("no shard has a record of {txn}: see `leasehold locks`"),
    }
}
