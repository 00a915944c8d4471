//! Tells failures of the storage from damage to a backup.

use anyhow::Error;
use std::{fmt, io};

/// The storage failed in a way that may pass.
#[derive(Debug)]
pub struct Unreachable(pub String);

/// The storage has served these credentials, and now refuses them. That may pass, or it may take new ones.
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
