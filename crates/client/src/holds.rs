//! Extends holds, and tells what an application can learn of other transactions' locks.

use crate::driver::micros;
use crate::session::ask;
use crate::{Client, Error, HoldHandle, Key, Range, Result};
use leasehold_coordinator::Op;
use leasehold_proto::{GroupId, Request, Response};
use std::time::Duration;
use tokio::task::JoinSet;

/// An error waits no longer than this for its holder's name.
const NAME_PATIENCE: Duration = Duration::from_millis(200);

impl Client {
    /// Keeps a detached transaction for at least `ttl` from now, at most a day, under the same handle. It never shortens the
    /// time, and works while a resumer has the hold. Fails as [`Client::resume`] does once the hold has ended.
    ///
    /// Gives the time that is left. That is well under `ttl` only if the transaction's `max_hold` ends sooner.
    pub async fn extend(&self, handle: HoldHandle, ttl: Duration) -> Result<Duration> {
        self.before_refusing(Some(handle.cluster)).await?;
        ask!(self.session()?, Op::Extend { handle, ttl: micros(ttl) }, Extended).map(Duration::from_micros)
    }

    /// The first `limit` keys of the range that are locked, in key order. A range inside one `{tag}` costs one round trip.
    ///
    /// This is advice, and not part of any snapshot. For a seat map, ask this first and scan afterwards: a seat that is sold
    /// in between then shows in one of the two.
    pub async fn held(&self, range: impl Into<Range>, limit: usize) -> Result<Vec<Key>> {
        let (range, map) = (range.into(), self.map());
        if let Some(shard) = map.shard_of_range(&range.start, range.end.as_deref()) {
            return self.clone().held_on(shard, range, limit).await;
        }
        let shards = 0..map.shards.len() as GroupId;
        let asking: JoinSet<_> = shards.map(|shard| self.clone().held_on(shard, range.clone(), limit)).collect();
        let mut keys = asking.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        keys.sort_unstable();
        keys.truncate(limit);
        Ok(keys)
    }

    async fn held_on(self, shard: GroupId, Range { start, end }: Range, limit: usize) -> Result<Vec<Key>> {
        let (mut held, mut next) = (Vec::new(), Some(start));
        while let Some(start) = next.filter(|_| held.len() < limit) {
            let request =
                Request::Held { start, end: end.clone(), limit: (limit - held.len()).try_into().unwrap_or(u32::MAX) };
            match self.call_leader(shard, request).await?.response {
                Response::Held { keys, resume } => {
                    held.extend(keys);
                    next = resume;
                }
                refusal => return Err(refusal.into()),
            }
        }
        Ok(held)
    }

    /// A row's shard knows a holder's name only if it is that one's primary. The nodes hide names by the certificate that
    /// they see, which behind a gateway is not the application's.
    pub(crate) async fn name_holder<T>(&self, mut result: Result<T>) -> Result<T> {
        if let Err(Error::Locked { holder: Some(holder), .. } | Error::LockTimeout { holder: Some(holder), .. }) =
            &mut result
        {
            let is_hidden = self.permissions.as_ref().is_some_and(|it| it.observe(holder.txn).is_err());
            holder.name.take_if(|_| is_hidden);
            if is_hidden || holder.name.is_some() {
                return result;
            }
            // Boxed, so that the futures of calls that succeed stay small.
            let asking = Box::pin(self.call_leader(holder.primary, Request::Leases { txns: vec![holder.txn] }));
            if let Ok(Ok(reply)) = tokio::time::timeout(NAME_PATIENCE, asking).await
                && let Response::Leases(mut leases) = reply.response
            {
                holder.name = leases.pop().map(|lease| lease.name);
            }
        }
        result
    }
}
