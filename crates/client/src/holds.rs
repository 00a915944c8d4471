//! Extends holds, and tells what an application can learn of other transactions' locks.

use crate::driver::micros;
use crate::session::{Session, ask};
use crate::{Called, Client, Error, HoldHandle, Holder, Key, Portion, Range, Result, Token, Value};
use leasehold_coordinator::Op;
use leasehold_net::BootInstant;
use leasehold_proto::{AbortReason, Request, Response};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;

/// An error waits no longer than this for its holder's name.
const NAME_PATIENCE: Duration = Duration::from_millis(200);

/// An open hold, as [`Client::find_hold`] gives it.
#[derive(Clone, Debug, PartialEq)]
pub struct FoundHold {
    /// What it publishes under the key.
    pub value: Value,
    /// The time that is sure to be left. Zero if only a resumer keeps it.
    pub left: Duration,
    /// It works for as long as the one that the detach gave, but is not equal to that.
    pub handle: HoldHandle,
}

impl Client {
    /// The open hold that [publishes](crate::Transaction::detach_publishing) this key. `None` for a row that has shown means
    /// that the hold has ended, or has withdrawn the row.
    pub async fn find_hold(&self, key: impl AsRef<[u8]>) -> Result<Option<FoundHold>> {
        let began = BootInstant::now();
        let found = ask!(self.session()?, Op::FindHold(Key::copy_from_slice(key.as_ref())), Found)?;
        let left = |said| Duration::from_micros(said).saturating_sub(began.elapsed());
        Ok(found.map(|it| FoundHold { left: left(it.left), handle: it.handle, value: it.value }))
    }

    /// Keeps a detached transaction for at least `ttl` from now, at most a day, under the same handle. It never shortens the
    /// time, and works while a resumer has the hold. Fails as [`Client::resume`] does once the hold has ended.
    ///
    /// Gives the time that is left. That is well under `ttl` only if the transaction's `max_hold` ends sooner.
    pub async fn extend(&self, handle: HoldHandle, ttl: Duration) -> Result<Duration> {
        self.before_refusing(Some(handle.cluster)).await?;
        Client::prolong(self.session()?, || Op::Extend { handle, ttl: micros(ttl) }).await
    }

    /// Starts the ttl of the hold's last detach again, for a caller that has only now heard of that detach.
    #[doc(hidden)]
    pub async fn restart_ttl(&self, handle: HoldHandle) -> Result<Duration> {
        self.before_refusing(Some(handle.cluster)).await?;
        // A restart counts from the coordinator's last reading of the shard's clock, and this one's answer renews that.
        let mut session = self.session()?;
        session.run(Op::Restart(handle)).await?;
        Client::prolong(session, || Op::Restart(handle)).await
    }

    /// Asks once more if half of the time that the answer gives has gone when it is read.
    async fn prolong(mut session: Session, op: impl Fn() -> Op) -> Result<Duration> {
        for is_last in [false, true] {
            let said = Duration::from_micros(ask!(session, op(), Extended)?);
            let left = session.left_of(said);
            if left >= said / 2 || (is_last && !left.is_zero()) {
                return Ok(left);
            }
        }
        Err(Error::Unavailable("this process reads its answers later than the hold has left".into()))
    }

    /// For a detach whose answer was read late. `findable` is the token of a first one that publishes.
    pub(crate) async fn restart_detached(&self, handle: HoldHandle, findable: Option<Token>) -> Result<Duration> {
        let late = |why: &str| Error::Unavailable(format!("the detach was answered too late for its ttl: {why}"));
        let error = match self.restart_ttl(handle).await {
            Ok(Duration::ZERO) => late("it may have run out"),
            Ok(left) => return Ok(left),
            // Somebody has found it, or had its handle beforehand.
            Err(Error::Committed { .. } | Error::HandleReplaced) => return Ok(Duration::ZERO),
            Err(ended @ Error::RolledBack(AbortReason::MaxHold)) => ended,
            Err(why) => late(&why.to_string()),
        };
        Err(findable.map_or(error, |token| Error::Unknown { token }))
    }

    /// No commit that this process has been told of is higher, nor any row that it has published with a first detach.
    #[doc(hidden)]
    pub fn last_commit(&self) -> leasehold_proto::Timestamp {
        crate::pool::last_commit(self.map().cluster).timestamp()
    }

    /// What a new transaction could [take](crate::Transaction::take) from a counter now: its value, less all that is reserved
    /// or being subtracted. It counts every commit that has been acknowledged, and is no part of any snapshot.
    pub async fn available(&self, key: impl AsRef<[u8]>) -> Result<u64> {
        ask!(self.session()?, Op::Available(Key::copy_from_slice(key.as_ref())), Available)
    }

    /// The first `limit` keys of the range that are locked, in key order. A range inside one `{tag}` costs one round trip.
    ///
    /// This is advice, and not part of any snapshot. For a seat map, ask this first and scan afterwards: a seat that is sold
    /// in between then shows in one of the two.
    pub async fn held(&self, range: impl Into<Range>, limit: usize) -> Result<Vec<Key>> {
        let (Range { start, end }, bytes) = (range.into(), Arc::new(AtomicUsize::new(0)));
        let mut keys = match self.map().shard_of_range(&start, end.as_deref()) {
            Some(_) => self.clone().held_in(self.portion_of(&start), Range { start, end }, limit, bytes).await?,
            None => {
                let range = Range { start, end };
                let asking = self
                    .portions()
                    .into_iter()
                    .map(|portion| self.clone().held_in(portion, range.clone(), limit, bytes.clone()));
                JoinSet::from_iter(asking).join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat()
            }
        };
        keys.sort_unstable();
        keys.truncate(limit);
        Ok(keys)
    }

    /// At least the first `limit`, in no order. `bytes` counts those of all portions.
    async fn held_in(
        self,
        portion: Portion,
        Range { start, end }: Range,
        limit: usize,
        bytes: Arc<AtomicUsize>,
    ) -> Result<Vec<Key>> {
        let (mut held, mut cursors) = (Vec::new(), vec![(portion, start, limit)]);
        while let Some((portion, start, left)) = cursors.pop().filter(|&(.., left)| left > 0) {
            let request =
                Request::Held { start: start.clone(), end: end.clone(), limit: left.try_into().unwrap_or(u32::MAX) };
            match self.call_portion(portion, request).await? {
                Called::Divided(heirs) => cursors.extend(heirs.into_iter().map(|heir| (heir, start.clone(), left))),
                Called::Answered(response) => {
                    let Response::Held { keys, resume } = *response else { return Err((*response).into()) };
                    let more = keys.iter().map(|key| key.len() + 2 * size_of::<Key>()).sum::<usize>();
                    if self.room.as_ref().is_some_and(|room| !room.fits(bytes.fetch_add(more, Relaxed) + more)) {
                        return Err(crate::Overload::ClientMemory.into());
                    }
                    cursors.extend(resume.filter(|_| keys.len() < left).map(|next| (portion, next, left - keys.len())));
                    held.extend(keys);
                }
            }
        }
        Ok(held)
    }

    pub(crate) async fn name_holder<T>(&self, mut result: Result<T>) -> Result<T> {
        if let Err(Error::Locked { holder: Some(holder), .. } | Error::LockTimeout { holder: Some(holder), .. }) =
            &mut result
        {
            // Boxed, so that the futures of calls that succeed stay small.
            Box::pin(self.name(holder, Duration::ZERO)).await;
        }
        result
    }

    /// A row's shard knows a holder's name only if it is that one's primary, so that is asked after `delay`. The nodes hide
    /// names by the certificate that they see, which behind a gateway is not the application's.
    pub(crate) async fn name(&self, holder: &mut Holder, delay: Duration) {
        let is_hidden = self.permissions.as_ref().is_some_and(|it| it.observe(holder.txn).is_err());
        holder.name.take_if(|_| is_hidden);
        if is_hidden || holder.name.is_some() {
            return;
        } else if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let asking = self.call_leader(holder.primary, Request::Leases { txns: vec![holder.txn] });
        if let Ok(Ok(reply)) = tokio::time::timeout(NAME_PATIENCE, asking).await
            && let Response::Leases(mut leases) = reply.response
        {
            holder.name = leases.pop().map(|lease| lease.name);
        }
    }
}
