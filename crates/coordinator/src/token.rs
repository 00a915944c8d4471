//! The name under which any coordinator can ask what became of a transaction.

use crate::Error;
use leasehold_proto::{GroupId, Timestamp, TxnId};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Mutex;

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
    #[doc(hidden)]
    pub doubt: Doubt,
}

/// Why the outcome is unknown, for the message of an [`Error::Unknown`]. Applications match that error by its one field, and
/// copy tokens, so this is in the token and its text is interned. It is no part of the token's identity.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Doubt(&'static str);

impl Doubt {
    /// Only for what shuts a client out, of which a process meets few.
    pub(crate) fn of(cause: &Error) -> Doubt {
        static TEXTS: Mutex<Vec<&str>> = Mutex::new(Vec::new());
        let (text, mut texts) = (format!(" ({cause})"), TEXTS.lock().expect("nothing panics under this lock"));
        Doubt(texts.iter().copied().find(|known| **known == text).unwrap_or_else(|| *texts.push_mut(text.leak())))
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl PartialEq for Doubt {
    fn eq(&self, _: &Doubt) -> bool {
        true
    }
}

impl Eq for Doubt {}

impl Hash for Doubt {
    fn hash<H: Hasher>(&self, _: &mut H) {}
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
        doubt: Doubt::default(),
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
            let token = Token {
                cluster,
                txn,
                primary: 3,
                start_ts: Timestamp(1 << 50),
                opened,
                hold,
                doubt: Doubt::of(&Error::TooOld),
            };
            let text = token.to_string();
            assert_eq!(text.parse(), Ok(token));
            assert!((0..text.len()).all(|cut| text[..cut].parse::<Token>().is_err()));
        }
    }
}
