//! Turns each call into the client's, and its result into an answer.

use crate::answer::Answer;
use crate::api::response::Kind;
use crate::api::{self, Empty, Response, lock_key, request::Call};
use crate::kept::Kept;
use crate::outbox::Speaker;
use crate::reads::Source;
use crate::scans::Scans;
use leasehold::{Client, Error, Expect, Holder, Key, Result, Retry, Token, Transaction, Value, Waited};
use std::time::Duration;

/// The last message of the call's answer. Those before it go to the `speaker`.
pub async fn execute(
    db: &Client,
    txn: &mut Transaction,
    call: Call,
    speaker: &Speaker,
    kept: &mut Kept,
    scans: &mut Scans,
) -> Result<Response> {
    let mut rows = Answer::new(speaker);
    Ok(match call {
        Call::Get(call) => scans.reader(Source::Transaction(txn)).get(call, speaker).await?,
        Call::Scan(call) => scans.reader(Source::Transaction(txn)).scan(call, speaker).await?,
        Call::NextPage(id) => scans.next_page(id, Source::Transaction(txn), speaker).await?,
        Call::Lock(call) => {
            kept.begin_lock(&call.keys)?;
            let taken = lock(txn, call, &mut rows.group).await;
            kept.end_lock(taken.iter().flatten().map(|(key, _)| key));
            let (taken, waited) = (taken?, waited(txn));
            // With a lock held, the token costs no round trip, and saves the application one.
            // It fails if the transaction was rolled back as the grant came.
            let token = if taken.is_empty() { String::new() } else { txn.token().await?.to_string() };
            rows.extend(taken).await;
            Response { token, waited, ..rows.finish() }
        }
        Call::Unlock(api::Unlock { keys }) => {
            txn.unlock(&keys).await?;
            kept.unlock(&keys);
            Kind::Done(Empty {}).into()
        }
        Call::Take(api::Take { key, amount, wait_ms }) => {
            kept.begin_lock(&[api::LockKey { key: key.clone(), expect: None }])?;
            let taken = match wait_ms {
                Some(wait) => txn.take_within(&key, amount, Duration::from_millis(wait.into())).await,
                None => txn.take(&key, amount).await,
            };
            kept.end_lock(taken.iter().map(|()| &key));
            taken?;
            let waited = waited(txn);
            Response { waited, token: token_after_take(txn.token().await)?, ..Kind::Done(Empty {}).into() }
        }
        Call::Held(call) => scans.reader(Source::Transaction(txn)).held(db, call, speaker).await?,
        Call::Detach(api::Detach { ttl_ms, publish }) => {
            let rows = publish.into_iter().map(|row| Some((row.key, row.value?))).collect::<Option<Vec<_>>>();
            let rows = rows.ok_or_else(|| Error::Invalid("a published row needs a value".into()))?;
            let (handle, left) = txn.detach_with_time_left(Duration::from_millis(ttl_ms.into()), rows).await?;
            detached(handle.to_string(), left)
        }
        Call::Resume(_) => return Err(Error::Invalid("a resume belongs in a stream's first message".into())),
        Call::Rerun(_) => return Err(Error::Invalid("a rerun must be a stream's first call, with no writes".into())),
        Call::Snapshot(_) => {
            return Err(Error::Invalid("a snapshot must be a stream's first call, with no writes".into()));
        }
        Call::Keep(_) => return Err(Error::Invalid("only a snapshot can be kept".into())),
        Call::StartTs(_) => Kind::StartTs(txn.take_start_ts().await?.0).into(),
        Call::Token(_) => Response { token: txn.token().await?.to_string(), ..Kind::Done(Empty {}).into() },
        Call::Commit(_) | Call::Rollback(_) | Call::GiveBack(_) => unreachable!("the stream runs those that end it"),
    })
}

pub fn detached(handle: String, left: Duration) -> Response {
    Response { left_ms: left.as_millis().try_into().unwrap_or(u32::MAX), ..Kind::Handle(handle).into() }
}

/// `retry` becomes what the earlier attempts have learnt.
pub async fn rerun(
    txn: &mut Transaction,
    call: api::Rerun,
    run: Option<u64>,
    retry: &mut Retry,
    kept: &mut Kept,
) -> Result<Response> {
    *retry = Retry::decode(&call.state, run)?;
    let last = (!call.token.is_empty()).then(|| call.token.parse()).transpose()?;
    let keys = Vec::from_iter(retry.contested().map(|key| api::LockKey { key: key.clone(), expect: None }));
    kept.begin_lock(&keys)?;
    let token = txn.follow(retry, last).await?.map_or(String::new(), |token| token.to_string());
    kept.end_lock(retry.contested());
    Ok(Response { token, waited: waited(txn), ..Kind::Done(Empty {}).into() })
}

/// With the advice for the next attempt, if there may be one.
pub fn advised(db: &Client, error: Error, run: Option<u64>, retry: &Retry) -> api::Error {
    let mut next = retry.clone();
    let pause = db.pause_after(&error, &mut next);
    let retry =
        pause.map(|micros| api::Retry { after_ms: micros.div_ceil(1_000) as u32, state: next.encode(run).into() });
    api::Error { retry, ..error.into() }
}

/// A take from the transaction's own write asks no shard, so its token may have to. The take stands if that fails, unless
/// the transaction has ended.
fn token_after_take(token: Result<Token>) -> Result<String> {
    match token {
        Ok(token) => Ok(token.to_string()),
        Err(error @ Error::RolledBack(_)) => Err(error),
        Err(_) => Ok(String::new()),
    }
}

async fn lock(txn: &mut Transaction, call: api::Lock, group: &mut Option<u32>) -> Result<Vec<(Key, Option<Value>)>> {
    let keys = call.keys.iter().map(|api::LockKey { key, expect }| {
        let expect = match expect {
            None => Expect::Any,
            Some(lock_key::Expect::Absent(_)) => Expect::Absent,
            Some(lock_key::Expect::Equals(value)) => Expect::Equals(value.clone()),
        };
        (key, expect)
    });
    let keys: Vec<_> = keys.collect();
    if !call.group_sizes.is_empty() {
        let groups = groups(&keys, &call)?;
        let Some(index) = txn.lock_first(groups.iter().map(|group| group.iter().cloned())).await? else {
            return Ok(Vec::new());
        };
        let taken = groups[index].iter().map(|&(key, _)| key.clone());
        *group = Some(index as u32);
        return Ok(taken.clone().zip(txn.batch_get(taken).await?).collect());
    }
    let values = match (call.skip_locked, call.wait_ms) {
        (Some(limit), _) => return txn.skip_locked(keys, limit as usize).await,
        (None, Some(wait)) => txn.lock_if(keys).wait(Duration::from_millis(wait.into())).await?,
        (None, None) => txn.lock_if(keys).await?,
    };
    Ok(call.keys.into_iter().map(|asked| asked.key).zip(values).collect())
}

fn groups<'a, T>(mut keys: &'a [T], call: &api::Lock) -> Result<Vec<&'a [T]>> {
    if call.skip_locked.is_some() {
        return Err(Error::Invalid("a lock call has `group_sizes` or `skip_locked`, not both".into()));
    }
    let groups = call.group_sizes.iter().map(|&size| keys.split_off(..size as usize)).collect::<Option<_>>();
    let wrong = || Error::Invalid("`group_sizes` must add up to the number of `keys`".into());
    groups.filter(|_| keys.is_empty()).ok_or_else(wrong)
}

/// Of the transaction's last call, so ask before taking a token.
pub fn waited(txn: &Transaction) -> Option<Box<api::Waited>> {
    let Waited { time, key, holder, .. } = txn.waited()?;
    let ms = time.as_micros().div_ceil(1_000).try_into().unwrap_or(u32::MAX);
    Some(Box::new(api::Waited { ms, key: key.clone(), holder: Some(holder.into()) }))
}

impl From<&Holder> for api::Holder {
    fn from(holder: &Holder) -> api::Holder {
        api::Holder { transaction: holder.txn.to_string(), name: holder.name.clone() }
    }
}

impl From<Error> for api::Error {
    fn from(error: Error) -> api::Error {
        /// A conflict's keys are a hint, so a long list may be cut to fit a message.
        const MAX_KEYS: usize = 256;
        let keys = match &error {
            Error::Locked { key, .. }
            | Error::LockTimeout { key, .. }
            | Error::Unexpected { key }
            | Error::StaleWrite { key }
            | Error::Insufficient { key } => vec![key.clone()],
            Error::Damaged { key, .. } => key.iter().cloned().collect(),
            Error::Conflict { keys } => keys.iter().take(MAX_KEYS).cloned().collect(),
            _ => Vec::new(),
        };
        api::Error {
            holder: error.holder().map(api::Holder::from),
            kind: error.kind().into(),
            message: error.to_string(),
            transient: error.is_transient(),
            keys,
            retry: None,
            try_another_gateway: matches!(error, Error::Unavailable(_) | Error::Forbidden(_) | Error::Incompatible(_)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold::AbortReason;

    #[test]
    fn groups_use_every_key_once() {
        let split = |sizes: &[u32]| groups(&[1, 2, 3], &api::Lock { group_sizes: sizes.into(), ..Default::default() });
        assert_eq!(split(&[2, 1]), Ok(vec![&[1, 2][..], &[3]]));
        assert!(split(&[2]).is_err() && split(&[2, 2]).is_err() && split(&[u32::MAX, 4]).is_err());
    }

    #[test]
    fn a_take_that_has_been_applied_fails_only_with_its_transaction() {
        for error in
            [Error::TooOld, Error::from(leasehold::Overload::ClientMemory), Error::Unavailable("silent".into())]
        {
            assert_eq!(token_after_take(Err(error)), Ok(String::new()));
        }
        let ended = Error::RolledBack(AbortReason::Expired);
        assert_eq!(token_after_take(Err(ended.clone())), Err(ended));
    }
}
