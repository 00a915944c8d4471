//! The cryptography behind TLS.
//!
//! Invariant: this library neither installs rustls's provider for the process, nor enables a feature that selects one.
//!
//! Cargo unifies features, and with both `ring` and `aws-lc-rs` on, an application's own `ClientConfig::builder()`
//! panics. Graviola comes in a crate of its own, and so selects nothing.

use rustls::crypto::CryptoProvider;
use std::sync::Arc;

/// The application's provider if it has installed one, and otherwise our own.
pub fn provider() -> Result<Arc<CryptoProvider>, &'static str> {
    let installed = CryptoProvider::get_default().cloned();
    installed.or_else(|| graviola().map(Arc::new)).ok_or(
        "this processor is not supported by the built-in cryptography: call rustls's `CryptoProvider::install_default` first",
    )
}

/// Graviola panics on a processor without these.
#[cfg(target_arch = "x86_64")]
fn graviola() -> Option<CryptoProvider> {
    use std::arch::is_x86_feature_detected as has;
    (has!("aes") && has!("pclmulqdq") && has!("adx") && has!("avx2") && has!("bmi2"))
        .then(rustls_graviola::default_provider)
}

#[cfg(target_arch = "aarch64")]
fn graviola() -> Option<CryptoProvider> {
    use std::arch::is_aarch64_feature_detected as has;
    (has!("neon") && has!("aes") && has!("sha2")).then(rustls_graviola::default_provider)
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn graviola() -> Option<CryptoProvider> {
    None
}
