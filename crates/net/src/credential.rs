//! What a verified certificate says about its holder.

use crate::Access;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Debug)]
pub struct Credential {
    pub access: Access,
    withdrawn: AtomicBool,
}

impl Credential {
    pub(crate) fn new(access: Access) -> Credential {
        Credential { access, withdrawn: AtomicBool::new(false) }
    }

    /// Whether it has been revoked, or its authority dropped, since it was verified. Its connections must then close.
    pub fn is_withdrawn(&self) -> bool {
        self.withdrawn.load(Relaxed)
    }
}
