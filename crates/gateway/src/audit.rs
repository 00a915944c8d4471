//! What the audit trail says of each gRPC method. The nodes see only the gateway's certificate.
//!
//! A method is served only if its request is [`Asked`], so a new one does not compile until it has been judged.

use crate::api::{self, response::Kind};
use crate::encoded::Encoded;
use leasehold::{HoldHandle, Token};
use leasehold_service::audit::{Act, Entry, Who, is_anothers_name};
use std::sync::Arc;
use tonic::{Code, Status, Streaming};

pub const FORBIDDEN: &str = "forbidden";

pub trait Asked {
    const ACT: &str;

    /// `None` if only its refusal gets a line. It must add no value, handle or token.
    fn describe(&self, _: Act) -> Option<Act> {
        None
    }
}

pub trait Answered {
    fn error(&self) -> Option<&api::Error> {
        None
    }
}

/// One call on its way to its line, if it gets one.
pub struct Audit {
    who: Option<Arc<Who>>,
    name: &'static str,
    entry: Option<Entry>,
}

impl Audit {
    pub fn begin<T: Asked>(who: Option<&Arc<Who>>, request: &T) -> Audit {
        let entry =
            who.filter(|who| who.is_audited()).and_then(|who| Some(request.describe(Act::new(T::ACT))?.begin(who)));
        Audit { who: who.cloned(), name: T::ACT, entry }
    }

    /// The first answer is the call's result. A later one gets a line if it is a refusal.
    pub fn answer(&mut self, answer: Result<&impl Answered, &Status>) {
        let (result, message) = match answer.map(Answered::error) {
            Ok(None) => ("ok", ""),
            Ok(Some(error)) => (&*error.kind, &*error.message),
            Err(status) => (kind_of(status), status.message()),
        };
        end(self.who.as_ref(), self.entry.take(), self.name, result, message);
    }
}

/// An act that has no entry gets a line only if it was refused.
pub fn end(who: Option<&Arc<Who>>, entry: Option<Entry>, name: &'static str, result: &str, message: &str) {
    if result == FORBIDDEN || is_anothers_name(message) {
        entry.or_else(|| Some(Act::new(name).begin(who?))).into_iter().for_each(|entry| entry.refuse(message));
    } else {
        entry.into_iter().for_each(|entry| entry.end(result));
    }
}

fn kind_of(status: &Status) -> &'static str {
    match status.code() {
        Code::PermissionDenied => FORBIDDEN,
        Code::InvalidArgument => "invalid",
        Code::ResourceExhausted => "overloaded",
        Code::FailedPrecondition => "incompatible",
        _ => "unavailable",
    }
}

/// A transaction's id is no secret: listings of locks show it.
pub fn about_hold(act: Act, handle: &str) -> Act {
    handle.parse().into_iter().fold(act, |act, HoldHandle { txn, .. }| act.target(format_args!("transaction {txn}")))
}

fn about_transaction(act: Act, token: &str) -> Act {
    token.parse().into_iter().fold(act, |act, Token { txn, .. }| act.target(format_args!("transaction {txn}")))
}

macro_rules! asked {
    ($($request:ty => $name:literal $(, |$it:ident, $act:ident| $describe:expr)?;)*) => {$(
        impl Asked for $request {
            const ACT: &str = $name;
            $(fn describe(&self, $act: Act) -> Option<Act> {
                let $it = self;
                $describe
            })?
        }
    )*};
}

asked! {
    // Each of their calls is an act of its own.
    Streaming<Encoded> => "transaction";
    Streaming<api::GroupEcho> => "transaction";
    api::FinishRequest => "finish", |it, act| Some(about_transaction(act, &it.token));
    api::GetOutcomeRequest => "settle", |it, act| it.settle.then(|| about_transaction(act, &it.token));
    api::ExtendHoldRequest => "extend", |it, act| Some(about_hold(act, &it.handle));
    api::FindHoldRequest => "find_hold", |it, act| Some(act.keys([&it.key]));
    api::GetAvailableRequest => "available", |it, act| Some(act.keys([&it.key]));
    api::Empty => "list_snapshots";
    api::DropSnapshotRequest => "drop_snapshot", |it, act| Some(act.target(&it.name));
    api::Subscription => "watch", |it, act| Some(act.range(&it.start, it.end.as_deref()));
    api::WatchRequest => "watch", |it, act| Some(act.range(&it.start, it.end.as_deref()));
    api::AdvanceRequest => "watch";
    api::AcknowledgeRequest => "watch";
}

macro_rules! answered {
    ($($answer:ty $(: $error:ident)?),*) => {$(
        impl Answered for $answer {
            $(fn error(&self) -> Option<&api::Error> {
                self.$error.as_ref()
            })?
        }
    )*};
}

answered!(api::HoldExtended: error, api::FoundHold: error, api::Available: error, api::Advanced: error);
answered!(api::Acknowledged: error, api::Commits: ended, api::NamedSnapshots, api::SnapshotDropped, api::Outcome, ());

impl Answered for api::Response {
    fn error(&self) -> Option<&api::Error> {
        if let Some(Kind::Error(error) | Kind::Ended(error)) = &self.kind { Some(error) } else { None }
    }
}
