//! Tells failures of the storage from damage to a backup, and its outages from its refusals.
//!
//! Invariant: only what is known to pass by itself is an outage. A continuous backup waits for ever for those.

use anyhow::Error;
use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use std::{fmt, io};

/// The storage failed in a way that may pass.
#[derive(Debug)]
pub struct Unreachable(pub String);

/// The storage has served the command, and now says no. That may pass, or it may take new credentials or settings.
#[derive(Debug)]
pub struct Refused(pub String);

impl fmt::Display for Unreachable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Unreachable {}
impl std::error::Error for Refused {}

/// Whether a failed read says anything about the backup.
pub fn is_damage(error: &Error) -> bool {
    !(error.is::<Unreachable>() || error.is::<Refused>() || lacks_permission(error))
}

pub(crate) fn lacks_permission(error: &Error) -> bool {
    error.chain().filter_map(|it| it.downcast_ref::<io::Error>()).any(|it| it.kind() == io::ErrorKind::PermissionDenied)
}

/// Whether a request to S3 has got no whole answer, or one that says to try again.
pub(crate) fn is_outage(error: &Error) -> bool {
    let answer = error.chain().find_map(|it| it.downcast_ref::<RetryError>());
    match answer.and_then(|it| Some((it.status()?.as_u16(), it.body().unwrap_or_default()))) {
        Some((status, body)) => says_try_again(status, body),
        // `reqwest` gives the certificate's error only as text.
        None => {
            error.chain().any(|it| it.is::<HttpError>()) && !format!("{error:#}").contains("invalid peer certificate")
        }
    }
}

fn says_try_again(status: u16, body: &str) -> bool {
    let codes = ["InternalError", "SlowDown", "ServiceUnavailable", "RequestTimeout", "IncompleteBody"];
    match status {
        // Not implemented, and out of space.
        501 | 507 => false,
        408 | 429 | 499.. => true,
        _ => codes.iter().any(|code| body.contains(&format!("<Code>{code}</Code>"))),
    }
}

pub(crate) fn has_http_error(error: &Error, kind: HttpErrorKind) -> bool {
    error.chain().filter_map(|it| it.downcast_ref::<HttpError>()).any(|it| it.kind() == kind)
}

#[test]
fn a_conflict_is_no_outage_since_it_may_last() {
    assert!(!says_try_again(409, "<Code>InvalidBucketState</Code>") && says_try_again(503, ""));
}
