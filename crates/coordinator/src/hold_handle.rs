//! The name under which any coordinator can resume a detached transaction.

use crate::Error;
use leasehold_proto::{GroupId, TxnId};
use std::fmt;
use std::str::FromStr;

/// Prints as one word, and parses back. Whoever has it can commit the transaction, so keep it as a session cookie is kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct HoldHandle {
    pub(crate) cluster: u64,
    pub txn: TxnId,
    pub primary: GroupId,
    pub(crate) secret: u128,
}

impl fmt::Display for HoldHandle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}-{}-{:032x}", self.cluster, self.txn, self.primary, self.secret)
    }
}

/// Leaves the secret out, since this ends up in logs.
impl fmt::Debug for HoldHandle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HoldHandle({})", self.txn)
    }
}

impl FromStr for HoldHandle {
    type Err = Error;

    fn from_str(text: &str) -> Result<HoldHandle, Error> {
        parse(text.trim()).ok_or_else(|| Error::Invalid("that is not a whole handle from `detach`".into()))
    }
}

fn parse(text: &str) -> Option<HoldHandle> {
    let (cluster, rest) = text.split_once('-')?;
    let (rest, secret) = rest.rsplit_once('-').filter(|(_, secret)| secret.len() == 32)?;
    let (txn, primary) = rest.rsplit_once('-')?;
    Some(HoldHandle {
        cluster: u64::from_str_radix(cluster, 16).ok()?,
        txn: TxnId::parse(txn)?,
        primary: primary.parse().ok()?,
        secret: u128::from_str_radix(secret, 16).ok()?,
    })
}

#[test]
fn a_handle_parses_back_and_a_cut_one_does_not() {
    let handle = HoldHandle { cluster: 9, txn: TxnId { coordinator: 0xab, number: 7 }, primary: 3, secret: 0xfeed };
    let text = handle.to_string();
    assert_eq!(format!("{text}\n").parse(), Ok(handle));
    assert!((0..text.len()).all(|cut| text[..cut].parse::<HoldHandle>().is_err()));
    assert!(!format!("{handle:?}").contains("feed"));
}
