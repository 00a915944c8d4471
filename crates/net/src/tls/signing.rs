//! Lets a node vouch for something to another with which it has no connection.

use super::{Chain, Tls};
use crate::{Credential, Role};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};

impl Tls {
    /// This process's certificates, and its signature by a scheme that the nodes accept in a handshake. The message must not
    /// begin with a space, as a handshake's does.
    pub fn sign(&self, message: &[u8]) -> Option<(Chain, SignatureScheme, Vec<u8>)> {
        let loaded = self.loaded();
        let key = loaded.server.crypto_provider().key_provider.load_private_key(loaded.files.key.clone_key()).ok()?;
        let signer = key.choose_scheme(&loaded.verifier.supported_verify_schemes())?;
        Some((loaded.files.chain.clone(), signer.scheme(), signer.sign(message).ok()?))
    }

    /// Whether these certificates are a node's, with which it could connect now.
    pub fn is_node(&self, chain: &[CertificateDer]) -> bool {
        let Some((own, rest)) = chain.split_first() else { return false };
        self.loaded().verifier.verify_client_cert(own, rest, UnixTime::now()).is_ok()
            && Credential::read(own).is_ok_and(|it| it.access.role == Role::Node)
    }
}
