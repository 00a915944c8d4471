//! The ttls of a transaction's writes.
//!
//! Invariant: a ttl belongs to the last put of its key. An add in the same transaction changes only that put's value.

use super::Transaction;
use crate::Error;
use leasehold_proto::limits::MAX_ROW_TTL_DAYS;
use leasehold_proto::*;
use std::time::Duration;

impl Transaction {
    pub fn put(&mut self, key: Key, value: Option<Value>, ttl: Option<Duration>) -> Result<(), Error> {
        if ttl.is_none() && self.ttls.is_empty() {
            return self.write(key, value);
        }
        let ttl = ttl.map(in_seconds).transpose()?;
        self.write(key.clone(), value)?;
        self.set_ttl(key, ttl);
        Ok(())
    }

    pub(super) fn set_ttl(&mut self, key: Key, ttl: Option<Ttl>) {
        match ttl {
            Some(ttl) => self.ttls.insert(key, ttl),
            None => self.ttls.remove(&key),
        };
    }

    /// One for each write, in order, or none at all. So a hold saves no more keys for them.
    pub(super) fn saved_ttls(&self) -> Vec<Option<Ttl>> {
        self.writes.keys().take_while(|_| !self.ttls.is_empty()).map(|key| self.ttls.get(key).copied()).collect()
    }

    pub(super) fn restore_ttls(&mut self, saved: Vec<Option<Ttl>>) {
        self.ttls = self.writes.keys().zip(saved).filter_map(|(key, ttl)| Some((key.clone(), ttl?))).collect();
    }
}

fn in_seconds(ttl: Duration) -> Result<Ttl, Error> {
    let seconds =
        u32::try_from(ttl.as_nanos().div_ceil(1_000_000_000)).ok().filter(|&it| it <= MAX_ROW_TTL_DAYS * 86_400);
    let refusal = || Error::Invalid(format!("a row's ttl must be above zero, and at most {MAX_ROW_TTL_DAYS} days"));
    seconds.and_then(Ttl::new).ok_or_else(refusal)
}
