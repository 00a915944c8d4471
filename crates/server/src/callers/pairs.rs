//! The keys that this node has in common with nodes whose certificates have another private key.
//!
//! Invariant: whatever clients send, a set of sockets checks one good card for each such certificate, and one bad card in [`PAUSE_MICROS`].
//!
//! A *card* has an X25519 key that is derived from a certificate's private key, and is signed with that. Two cards give
//! both nodes the same key. All is forgotten when the TLS files change, since they may revoke a card.

use leasehold_net::Tls;
use leasehold_net::rustls::ServerConfig;
use leasehold_net::rustls::pki_types::CertificateDer;
use leasehold_proto::{GroupId, MAX_NODES};
use ring::hmac;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;
use x25519_dalek::{PublicKey, StaticSecret};

pub type Key = [u8; 32];

const PURPOSE: &[u8] = b"leasehold card";
const PAUSE_MICROS: u64 = 100_000;
/// As much as a handshake allows for certificates.
const MAX_CARD_BYTES: usize = 64 << 10;
/// A set of sockets sends back one sealed message in this time, on average, and so many at once. Each costs two more calls with a card.
const SEND_BACK_MICROS: u64 = 200;
const SEND_BACK_AT_ONCE: u64 = 2_048;

#[derive(Serialize, Deserialize)]
struct Card<'a> {
    key: Key,
    chain: Vec<&'a [u8]>,
    scheme: u16,
    signature: &'a [u8],
}

#[derive(Default)]
pub struct Pairs {
    own: Option<Own>,
    /// By the key on the other's card.
    shared: HashMap<Key, Key>,
    /// The one in common with the node that last spoke for each group.
    of_group: HashMap<GroupId, Key>,
    /// The same, by what each connection has carried. A caller can mislead the node, but not about another's own.
    of_caller: HashMap<u64, HashMap<GroupId, Key>>,
    next_check: u64,
    /// When those that were sent back will have had their time.
    sent_back_until: u64,
}

struct Own {
    /// Stands for the files that it was made from.
    files: Arc<ServerConfig>,
    secret: StaticSecret,
    card: Vec<u8>,
}

impl Pairs {
    pub fn card(&mut self, tls: &Tls) -> Option<&[u8]> {
        let files = tls.server_config();
        if !self.own.as_ref().is_some_and(|own| Arc::ptr_eq(&own.files, &files)) {
            let secret = StaticSecret::from(derive(&tls.envelope_key()));
            let key = PublicKey::from(&secret).to_bytes();
            let (chain, scheme, signature) = tls.sign(&[PURPOSE, &key].concat())?;
            let chain = chain.iter().map(|it| &**it).collect();
            let card = postcard::to_stdvec(&Card { key, chain, scheme: scheme.into(), signature: &signature }).ok()?;
            self.own = Some(Own { files, secret, card });
            (self.shared, self.of_group, self.of_caller) = Default::default();
        }
        self.own.as_ref().map(|own| &own.card[..])
    }

    /// `key` is from [`Pairs::key`], and a node has named the group.
    pub fn remember(&mut self, caller: u64, group: GroupId, key: Key) {
        self.of_group.insert(group, key);
        self.of_caller.entry(caller).or_default().insert(group, key);
    }

    pub fn forget(&mut self, caller: u64) {
        self.of_caller.remove(&caller);
    }

    /// The key that the group's leader probably has, and this node's card.
    pub fn recall(&mut self, tls: &Tls, caller: u64, group: GroupId) -> Option<(Key, &[u8])> {
        self.of_group.get(&group)?;
        // That forgets it if the files have changed.
        self.card(tls)?;
        let carried = self.of_caller.get(&caller).and_then(|keys| keys.get(&group));
        Some((*carried.or(self.of_group.get(&group))?, &self.own.as_ref()?.card))
    }

    /// Counts one more sealed message as sent back, unless there have been too many. A shard repeats what stays unanswered.
    pub fn may_send_back(&mut self, now: u64) -> bool {
        let until = self.sent_back_until.max(now) + SEND_BACK_MICROS;
        let has_room = until <= now + SEND_BACK_AT_ONCE * SEND_BACK_MICROS;
        if has_room {
            self.sent_back_until = until;
        }
        has_room
    }

    /// The key in common with the card's owner, if that is a node.
    pub fn key(&mut self, tls: &Tls, card: &[u8], now: u64) -> Option<Key> {
        self.card(tls)?;
        if let Some(&shared) = self.shared.get(card.first_chunk::<32>()?) {
            return Some(shared);
        } else if now < self.next_check || card.len() > MAX_CARD_BYTES {
            return None;
        }
        let Some(key) = check(tls, card) else {
            self.next_check = now + PAUSE_MICROS;
            return None;
        };
        let shared = self.agree(key)?;
        // Each may be in the middle of a renewal.
        if self.shared.len() >= 2 * MAX_NODES {
            self.shared.clear();
        }
        self.shared.insert(key, shared);
        Some(shared)
    }

    /// After [`Pairs::card`]. It says nothing of whose key that is.
    pub fn agree(&self, key: Key) -> Option<Key> {
        Some(derive(self.own.as_ref()?.secret.diffie_hellman(&key.into()).as_bytes()))
    }
}

/// The card's key, if a node has signed it.
fn check(tls: &Tls, card: &[u8]) -> Option<Key> {
    let Card { key, chain, scheme, signature } = postcard::from_bytes(card).ok()?;
    let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
    let signer = webpki::EndEntityCert::try_from(chain.first().filter(|_| tls.is_node(&chain))?).ok()?;
    let schemes = tls.server_config().crypto_provider().signature_verification_algorithms.mapping;
    let (_, algorithms) = schemes.iter().find(|(known, _)| u16::from(*known) == scheme)?;
    signer.verify_signature(*algorithms.first()?, &[PURPOSE, &key].concat(), signature).ok().map(|()| key)
}

fn derive(secret: &Key) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, PURPOSE), secret);
    tag.as_ref().try_into().expect("it is as long as the hash")
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("card", |samples| samples.add::<Card>().add_bytes("a derived key", &derive(&[1; 32])));
}
