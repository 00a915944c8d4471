//! The name under which any coordinator can resume a detached transaction.

use crate::Error;
use crate::secret::Secret;
use leasehold_proto::{ClusterMap, GroupId, TxnId};
use std::fmt;
use std::str::FromStr;

/// Comes before a secret that seals.
const SEALS: &str = "s";
/// Comes before the proof of one.
const PROOF: &str = "p";

/// Prints as one word, and parses back. Whoever has it can commit the transaction, so keep it as a session cookie is kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct HoldHandle {
    #[doc(hidden)]
    pub cluster: u64,
    pub txn: TxnId,
    pub primary: GroupId,
    pub(crate) secret: Secret,
}

impl HoldHandle {
    /// The handle that the same hold has after a detach with this secret.
    #[doc(hidden)]
    pub fn with_secret(self, bits: u128) -> HoldHandle {
        HoldHandle { secret: Secret::new(bits, self.secret.seals), ..self }
    }

    /// What nodes have of its secret.
    #[doc(hidden)]
    pub fn proof(&self) -> u128 {
        self.secret.proof()
    }

    /// This cluster may have been restored from the handle's, with or without the sale. Only the rows can tell.
    pub(crate) fn check(&self, map: &ClusterMap) -> Result<(), Error> {
        if self.cluster != map.cluster {
            return Err(Error::TooOld);
        } else if self.primary as usize >= map.shards.len() {
            return Err(Error::Invalid("the handle names a shard that this cluster does not have".into()));
        }
        Ok(())
    }
}

/// A checksum comes first. A damaged handle would otherwise pass for one that has been replaced.
impl fmt::Display for HoldHandle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seals = if self.secret.is_proof {
            PROOF
        } else if self.secret.seals {
            SEALS
        } else {
            ""
        };
        let text = format!("{:016x}-{}-{}{seals}-{:032x}", self.cluster, self.txn, self.primary, self.secret.bits);
        write!(f, "{}_{text}", checksum(&text))
    }
}

fn checksum(text: &str) -> String {
    format!("{:08x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32)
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
        parse(text.trim())
            .ok_or_else(|| Error::Invalid("that is not a whole and undamaged handle from `detach`".into()))
    }
}

fn parse(text: &str) -> Option<HoldHandle> {
    // Release 0.2.0 wrote no checksum.
    let text = text.split_once('_').map_or(Some(text), |(sum, text)| (sum == checksum(text)).then_some(text))?;
    let (cluster, rest) = text.split_once('-')?;
    let (rest, secret) = rest.rsplit_once('-').filter(|(_, secret)| secret.len() == 32)?;
    let (rest, seals) = rest.strip_suffix(SEALS).map_or((rest, false), |rest| (rest, true));
    let bits = u128::from_str_radix(secret, 16).ok()?;
    let found = rest.strip_suffix(PROOF).filter(|_| !seals);
    let (rest, secret) = found.map_or((rest, Secret::new(bits, seals)), |rest| (rest, Secret::of_proof(bits)));
    let (txn, primary) = rest.rsplit_once('-')?;
    Some(HoldHandle {
        cluster: u64::from_str_radix(cluster, 16).ok()?,
        txn: TxnId::parse(txn)?,
        primary: primary.parse().ok()?,
        secret,
    })
}

#[test]
fn a_handle_parses_back_and_a_cut_or_changed_one_does_not() {
    let (txn, secret) = (TxnId { coordinator: 0xab, number: 7 }, Secret::new(0xfeed, false));
    let handle = HoldHandle { cluster: 9, txn, primary: 3, secret };
    for secret in [secret, Secret { seals: true, ..secret }, Secret::of_proof(secret.bits)] {
        let handle = HoldHandle { secret, ..handle };
        let text = handle.to_string();
        assert_eq!(format!("{text}\n").parse(), Ok(handle));
        assert!((0..text.len()).all(|cut| text[..cut].parse::<HoldHandle>().is_err()));
        assert!(text.replace("feed", "feef").parse::<HoldHandle>().is_err());
    }
    assert_eq!("0000000000000009-00000000000000ab-7-3-0000000000000000000000000000feed".parse(), Ok(handle));
    let sealing = HoldHandle { secret: Secret { seals: true, ..secret }, ..handle }.to_string();
    assert!(sealing.ends_with("_0000000000000009-00000000000000ab-7-3s-0000000000000000000000000000feed"), "{sealing}");
    assert!(!format!("{handle:?}").contains("feed"));
}
