//! The certificate that a caller has shown, which rustls forgets if it refuses it.

use crate::CertificateName;
use rustls::pki_types::CertificateDer;
use std::sync::{Arc, OnceLock};

/// Of one connection. Nobody has vouched for it.
#[derive(Clone, Debug, Default)]
pub struct Shown(pub(super) Arc<OnceLock<CertificateDer<'static>>>);

impl Shown {
    pub fn name(&self) -> Option<CertificateName> {
        CertificateName::read(self.0.get()?).ok()
    }
}
