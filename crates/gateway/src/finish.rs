//! Ends a transaction whose own stream cannot.
//!
//! Invariant: the answer is what the call would have got on that stream, and a repeat through any gateway gets the same.
//!
//! It first settles the transaction, so a copy of the call that is still on its way can change nothing afterwards.

use crate::api::finish_request::Call;
use crate::api::response::Kind;
use crate::api::{self, Empty, FinishRequest};
use crate::calls;
use leasehold::proto::{Request, Response, Turn, Verdict};
use leasehold::{AbortReason, Client, Error, Outcome, Result, Timestamp, Token};

/// An error means that the cluster has not said, and the call is to be repeated.
pub async fn finish(
    db: &Client,
    token: Token,
    FinishRequest { call, resumed, .. }: FinishRequest,
) -> Result<api::Response> {
    let call = call.ok_or_else(|| Error::Invalid("say which call to finish".into()))?;
    if token.hold.is_some() != resumed.is_some() {
        return Err(Error::Invalid("`resumed` goes with a resumer's token, and with no other".into()));
    }
    let refusal = |error: Error| Ok(Kind::Error(error.into()).into());
    // With its hold, the token of a resumer that has detached would settle the hold.
    let reason = match (db.settle(Token { hold: None, ..token }).await, call) {
        (Ok(Outcome::Committed(at)), Call::Commit(_)) => {
            return Ok(Kind::Committed(api::Committed { timestamp: at.0 }).into());
        }
        (Ok(Outcome::Committed(at)), _) => return refusal(Error::Committed { at }),
        (Ok(Outcome::RolledBack(reason)), _) => reason,
        (Ok(Outcome::Undecided), _) => return Err(Error::Unknown { token }),
        // A hold can outlast its resumer's verdict, and its turn shows whether it is still this one's to end.
        (Err(Error::TooOld), Call::Rollback(_)) if resumed.is_some() => AbortReason::Requested,
        (Err(Error::TooOld | Error::ForeignToken { .. }), Call::Commit(_)) => return refusal(Error::Unknown { token }),
        (Err(Error::TooOld | Error::ForeignToken { .. }), _) => return refusal(Error::TooOld),
        (Err(error), _) => return Err(error),
    };
    match (call, resumed.zip(token.hold)) {
        (Call::Detach(_), Some((resumed, _))) if reason == AbortReason::Detached => {
            finish_detach(db, resumed.next_handle).await
        }
        _ if reason == AbortReason::Detached => refusal(Error::Detached),
        (Call::Rollback(_), Some((resumed, hold))) => {
            end_hold(db, token, Turn { hold, number: resumed.turn, floor: Timestamp::NONE }).await.map(Into::into)
        }
        (Call::Rollback(_) | Call::GiveBack(_), _) => Ok(Kind::Done(Empty {}).into()),
        (_, Some(_)) if Error::RolledBack(reason).is_transient() => refusal(Error::given_back()),
        (Call::Commit(_) | Call::Detach(_), _) => refusal(Error::RolledBack(reason)),
    }
}

/// Its ttl has been running for as long as the application waited for the first answer.
async fn finish_detach(db: &Client, handle: String) -> Result<api::Response> {
    let unreadable = |_| Error::Invalid("`next_handle` is not a handle".into());
    match db.restart_ttl(handle.parse().map_err(unreadable)?).await {
        Ok(left) => Ok(calls::detached(handle, left)),
        // The application had the handle beforehand, and may have used it.
        Err(Error::Committed { .. } | Error::HandleReplaced) => Ok(Kind::Handle(handle).into()),
        Err(ended @ (Error::RolledBack(_) | Error::TooOld)) => Ok(Kind::Error(ended.into()).into()),
        Err(error) => Err(error),
    }
}

async fn end_hold(db: &Client, token: Token, turn: Turn) -> Result<Kind> {
    Ok(match db.call_leader(token.primary, Request::EndHold(turn)).await?.response {
        Response::Decided(verdict @ Verdict::RolledBack { .. }) => {
            // Only the stream knew which other shards have its rows, and they would not ask for seconds.
            for portion in db.portions() {
                let (db, resolve) =
                    (db.clone(), Request::Resolve { txn: turn.hold, verdict, carried: Some(Vec::new()) });
                tokio::spawn(async move { db.call_portions(vec![portion], resolve).await });
            }
            Kind::Done(Empty {})
        }
        Response::Undecided => Kind::Error(Error::AlreadyResumed.into()),
        refusal => Kind::Error(Error::from(refusal).into()),
    })
}
