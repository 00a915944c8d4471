//! The secret in a hold's handle, and the two things that are derived from it.
//!
//! Invariant: what a node is given of a secret that seals does not open what was sealed with it.
//!
//! A hold may outlast rows that it has read, whose keys must then leave the nodes' files. So its reads are saved encrypted,
//! under a key that only the handle gives.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};

/// What sealing adds.
pub const SEAL_BYTES: usize = size_of::<u32>() + MAX_TAG_LEN;

const FITS: &str = "HKDF gives that much";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Secret {
    pub bits: u128,
    /// Otherwise its hold was first detached before format 8, and nodes have the bits themselves.
    pub seals: bool,
    /// The bits are only a node's proof, which opens nothing that was sealed.
    pub is_proof: bool,
}

fn nonce(number: [u8; 4]) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..number.len()].copy_from_slice(&number);
    Nonce::assume_unique_for_key(bytes)
}

impl Secret {
    pub fn new(bits: u128, seals: bool) -> Secret {
        Secret { bits, seals, is_proof: false }
    }

    /// For whoever has found the hold. The secret of its next detach seals.
    pub fn of_proof(bits: u128) -> Secret {
        Secret { bits, seals: true, is_proof: true }
    }

    /// Whether its bits are more than the nodes have.
    pub fn opens(self) -> bool {
        self.seals && !self.is_proof
    }

    fn root(self) -> Prk {
        Salt::new(HKDF_SHA256, b"leasehold hold").extract(&self.bits.to_be_bytes())
    }

    /// By which a node knows the handle.
    pub fn proof(self) -> u128 {
        if !self.opens() {
            return self.bits;
        }
        let mut hash = [0; 32];
        self.root().expand(&[b"proof"], HKDF_SHA256).and_then(|output| output.fill(&mut hash)).expect(FITS);
        u128::from_be_bytes(*hash.first_chunk().expect("it is longer"))
    }

    fn key(self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::from(self.root().expand(&[b"reads"], &CHACHA20_POLY1305).expect(FITS)))
    }

    /// No `number` may be used twice with one secret.
    pub fn seal(self, number: u32, mut bytes: Vec<u8>) -> Vec<u8> {
        let number = number.to_be_bytes();
        self.key().seal_in_place_append_tag(nonce(number), Aad::empty(), &mut bytes).expect("a hold is not that large");
        bytes.extend(number);
        bytes
    }

    pub fn open(self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (bytes, &number) = sealed.split_last_chunk()?;
        Some(self.key().open_in_place(nonce(number), Aad::empty(), &mut bytes.to_vec()).ok()?.to_vec())
    }
}

#[test]
fn only_the_secret_itself_opens_what_it_has_sealed() {
    let secret = Secret::new(7, true);
    let sealed = secret.seal(1, b"passport".into());
    assert_eq!((secret.open(&sealed).unwrap(), sealed.len()), (b"passport".into(), 8 + SEAL_BYTES));
    assert_eq!(Secret { bits: secret.proof(), ..secret }.open(&sealed), None);
    assert_eq!(secret.open(&sealed[1..]), None);
    assert_ne!(secret.seal(2, b"passport".into())[..8], sealed[..8]);
}

/// Holds outlast an upgrade. These values are from another library.
#[test]
fn what_is_derived_never_changes() {
    let secret = Secret::new(7, true);
    assert_eq!(secret.proof(), 0x7460499c18dd073121ee0da1f782a380);
    let sealed = String::from_iter(secret.seal(1, b"seat".into()).iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(sealed, "52f6b45289296c018250a37a0bd37b9de617a52c00000001");
}
