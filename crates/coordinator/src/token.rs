//! The name under which any coordinator can ask what became of a transaction.

use crate::Error;
use leasehold_proto::{GroupId, Timestamp, TxnId};
use std::fmt;
use std::str::FromStr;

/// Prints as one word, and parses back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token {
    /// The cluster that ran the transaction. Tokens saved before wire format 4 name none.
    pub cluster: Option<u64>,
    pub txn: TxnId,
    pub primary: GroupId,
    pub start_ts: Timestamp,
    /// The record was once durable. If not, the commit request may still be on its way, and only
    /// a rollback can settle the outcome.
    pub opened: bool,
    /// The hold that the transaction has resumed. If it detaches that again, the outcome is the hold's.
    pub hold: Option<TxnId>,
}

impl Token {
    pub(crate) fn txns(&self) -> impl Iterator<Item = TxnId> {
        self.hold.into_iter().chain([self.txn])
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(hold) = self.hold {
            write!(f, "{hold}_")?;
        }
        if let Some(cluster) = self.cluster {
            write!(f, "{cluster:016x}-")?;
        }
        write!(f, "{}-{}-{}-{}", self.txn, self.primary, self.start_ts, if self.opened { "r" } else { "s" })
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Token, Error> {
        parse(text).ok_or_else(|| Error::Invalid(format!("{text:?} is not a transaction's token")))
    }
}

fn parse(text: &str) -> Option<Token> {
    let (hold, text) = match text.split_once('_') {
        Some((hold, text)) => (Some(TxnId::parse(hold)?), text),
        None => (None, text),
    };
    let fields: Vec<_> = text.split('-').collect();
    let (cluster, &[coordinator, number, primary, start_ts, kind @ ("r" | "s")]) = fields.split_last_chunk()? else {
        return None;
    };
    Some(Token {
        cluster: match cluster {
            [] => None,
            [cluster] => Some(u64::from_str_radix(cluster, 16).ok()?),
            _ => return None,
        },
        txn: TxnId { coordinator: u64::from_str_radix(coordinator, 16).ok()?, number: number.parse().ok()? },
        primary: primary.parse().ok()?,
        start_ts: Timestamp(start_ts.parse().ok()?),
        opened: kind == "r",
        hold,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_parses_back_and_a_cut_one_does_not() {
        for (cluster, opened, resumes) in [(Some(9), true, true), (Some(u64::MAX), false, false), (None, true, false)] {
            let txn = TxnId { coordinator: 0xab, number: 7 };
            let hold = resumes.then_some(TxnId { coordinator: 0xcd, number: 5 });
            let token = Token { cluster, txn, primary: 3, start_ts: Timestamp(1 << 50), opened, hold };
            let text = token.to_string();
            assert_eq!(text.parse(), Ok(token));
            assert!((0..text.len()).all(|cut| text[..cut].parse::<Token>().is_err()));
        }
    }
}
