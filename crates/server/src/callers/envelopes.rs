//! Lets a limited certificate carry questions and answers between groups that are cut apart.
//!
//! Invariant: it can pass on only what a node of this cluster has said, unchanged and to the group that it is for. It cannot
//! read an answer.
//!
//! It can repeat or delay them, as any coordinator can. Shards take that into account.
//!
//! The two nodes need have nothing in common but their authority. Each signs with its certificate. A question names only a
//! transaction or a ticket, and has a public key of the asker's, to which the answer is encrypted with HPKE.

use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use leasehold_net::Tls;
use leasehold_net::rustls::pki_types::CertificateDer;
use leasehold_proto::{Call, Envelope, GroupId, Issued, Notice, Reply, Request, Response, Ticket};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;
type Key = [u8; 32];

/// Nothing that TLS signs begins so.
const PURPOSE: &[u8] = b"leasehold envelope";
/// As much as a handshake allows for certificates.
const MAX_SIGNATURE_BYTES: usize = 64 << 10;

/// An envelope is this, and then a [`Letter`].
#[derive(Serialize, Deserialize)]
struct Signature<'a> {
    #[serde(borrow)]
    chain: Vec<&'a [u8]>,
    scheme: u16,
    bytes: &'a [u8],
}

#[derive(Serialize, Deserialize)]
struct Letter<'a> {
    /// The other node may not know this one's seal.
    issued: Issued,
    #[serde(borrow)]
    contents: Contents<'a>,
}

#[derive(Serialize, Deserialize)]
enum Contents<'a> {
    Question { request: &'a [u8], answer_to: Key },
    Answer { encapsulated: Key, encrypted: &'a [u8] },
}

/// For one connection.
#[derive(Default)]
pub struct Envelopes {
    pub cluster: u64,
    /// The highest in a reply.
    pub issued: Issued,
    /// Each shard's, from the last of its questions.
    askers: FxHashMap<GroupId, Key>,
}

impl Envelopes {
    /// Seals a notice that asks for an errand.
    pub fn seal(&self, tls: &Tls, notice: &mut Notice) {
        let Some((to, request)) = notice.errand() else { return };
        let (request, own_key) = (encode(&request), || Kem::derive_keypair(&tls.envelope_key()).1.to_bytes().into());
        if let Notice::Reply(Reply { response, .. }) = notice {
            let sealed = encrypt(&self.askers.get(&to).copied().unwrap_or_else(own_key), &request).and_then(
                |(encapsulated, encrypted)| {
                    self.sign(tls, to, Contents::Answer { encapsulated, encrypted: &encrypted })
                },
            );
            *response =
                sealed.map_or_else(|| Response::Invalid("the answer cannot be sealed".into()), Response::Sealed);
        } else if let Some(envelope) =
            self.sign(tls, to, Contents::Question { request: &request, answer_to: own_key() })
        {
            *notice = Notice::Sealed(envelope);
        }
    }

    /// The request in the call's envelope, and what its node knew to be issued.
    pub fn open(&mut self, tls: &Tls, call: &Call) -> Option<(Request, Issued)> {
        let Request::Sealed(bytes) = &call.request else { return None };
        let Letter { issued, contents } = postcard::from_bytes(self.verify(tls, call.group, bytes)?).ok()?;
        let request = match contents {
            Contents::Question { request, answer_to } => {
                let request = postcard::from_bytes(request).ok()?;
                if let Request::Question { shard, .. } | Request::Stamp(Ticket { shard, .. }) = request {
                    self.askers.insert(shard, answer_to);
                }
                request
            }
            Contents::Answer { encapsulated, encrypted } => {
                postcard::from_bytes(&decrypt(tls, &encapsulated, encrypted)?).ok()?
            }
        };
        Some((request, issued))
    }

    fn signed(&self, to: GroupId, letter: &[u8]) -> Vec<u8> {
        [PURPOSE, &self.cluster.to_le_bytes(), &to.to_le_bytes(), letter].concat()
    }

    fn sign(&self, tls: &Tls, to: GroupId, contents: Contents) -> Option<Envelope> {
        let letter = encode(&Letter { issued: self.issued, contents });
        let (chain, scheme, bytes) = tls.sign(&self.signed(to, &letter))?;
        let signature =
            Signature { chain: chain.iter().map(|it| &**it).collect(), scheme: scheme.into(), bytes: &bytes };
        Some(Envelope { to, bytes: [encode(&signature), letter].concat().into() })
    }

    /// The letter, if a node has signed it for this group.
    fn verify<'a>(&self, tls: &Tls, group: GroupId, envelope: &'a [u8]) -> Option<&'a [u8]> {
        let front = &envelope[..envelope.len().min(MAX_SIGNATURE_BYTES)];
        let (Signature { chain, scheme, bytes }, rest) = postcard::take_from_bytes(front).ok()?;
        let letter = &envelope[front.len() - rest.len()..];
        let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
        let signer = webpki::EndEntityCert::try_from(chain.first().filter(|_| tls.is_node(&chain))?).ok()?;
        let schemes = tls.server_config().crypto_provider().signature_verification_algorithms.mapping;
        let (_, algorithms) = schemes.iter().find(|(known, _)| u16::from(*known) == scheme)?;
        signer.verify_signature(*algorithms.first()?, &self.signed(group, letter), bytes).ok().map(|()| letter)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

fn encrypt(to: &Key, plain: &[u8]) -> Option<(Key, Vec<u8>)> {
    let to = Deserializable::from_bytes(to).ok()?;
    let sealed = hpke::single_shot_seal::<Aead, Kdf, Kem>(&OpModeS::Base, &to, PURPOSE, plain, &[]);
    sealed.ok().map(|(encapsulated, encrypted)| (encapsulated.to_bytes().into(), encrypted))
}

fn decrypt(tls: &Tls, encapsulated: &Key, encrypted: &[u8]) -> Option<Vec<u8>> {
    let (key, encapsulated) =
        (Kem::derive_keypair(&tls.envelope_key()).0, Deserializable::from_bytes(encapsulated).ok()?);
    hpke::single_shot_open::<Aead, Kdf, Kem>(&OpModeR::Base, &key, &encapsulated, PURPOSE, encrypted, &[]).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::certs;
    use clap::{Args, FromArgMatches};
    use leasehold_proto::{CarriedAnswer, Fate, Mutation, Timestamp, TxnId, Verdict};
    use std::path::Path;

    const TXN: TxnId = TxnId { coordinator: 1, number: 1 };

    fn run_certs(dir: &Path, flags: &[&str]) {
        let words = [&["certs", "--dir", dir.to_str().unwrap()], flags].concat();
        let matches = certs::Args::augment_args(clap::Command::new("certs")).get_matches_from(words);
        certs::run(certs::Args::from_arg_matches(&matches).unwrap()).unwrap();
    }

    fn issue(dir: &Path, role: &str, name: &str) -> Tls {
        run_certs(dir, &["--role", role, "--name", name]);
        Tls::load(dir.join(name)).unwrap()
    }

    fn carried(envelopes: &Envelopes, tls: &Tls, mut notice: Notice) -> Call {
        envelopes.seal(tls, &mut notice);
        let (to, request) = notice.errand().unwrap();
        Call::new(1, to, request)
    }

    fn question(tls: &Tls) -> Call {
        carried(&Envelopes::default(), tls, Notice::Unanswered { group: 1, txn: TXN, primary: 0 })
    }

    #[test]
    fn an_answer_is_hidden_and_opens_only_unchanged_at_the_node_that_asked() {
        let dir = tempfile::tempdir().unwrap();
        let [asker, primary] = ["old", "renewed"].map(|name| issue(dir.path(), "node", name));
        let issued = Issued { tick: 7, ..Issued::default() };
        let mut envelopes = Envelopes { issued, ..Envelopes::default() };
        assert_eq!(envelopes.open(&primary, &question(&asker)).unwrap().0, Request::Question { txn: TXN, shard: 1 });

        let secret = b"account/ann";
        let values = vec![Mutation { key: secret[..].into(), value: None, delta: None, held: true }];
        let fate = Fate::Decided(Verdict::Committed(Timestamp(1)), values);
        let answer = Box::new(CarriedAnswer { shard: 1, txn: TXN, fate });
        let response = Response::Answer(answer.clone());
        let reply = Reply { id: 1, group: 0, term: 1, clock: 1, issued, ways: None, response };
        let call = carried(&envelopes, &primary, Notice::Reply(reply));
        let Request::Sealed(bytes) = &call.request else { panic!("{call:?}") };
        assert!(!bytes.windows(secret.len()).any(|part| part == secret));

        let open = |tls, call: &Call| Envelopes::default().open(tls, call);
        assert_eq!(open(&asker, &call), Some((Request::Answer(answer), issued)));
        assert_eq!((open(&primary, &call), open(&asker, &Call { group: 2, ..call.clone() })), (None, None));
        assert_eq!(Envelopes { cluster: 2, ..Envelopes::default() }.open(&asker, &call), None);
        for at in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[at] ^= 1;
            for bytes in [changed.into(), bytes.slice(..at)] {
                assert_eq!(open(&asker, &Call::new(1, 1, Request::Sealed(bytes))), None);
            }
        }
    }

    #[test]
    fn only_a_node_that_could_connect_can_sign_an_envelope() {
        let dir = tempfile::tempdir().unwrap();
        let (ours, theirs) = (dir.path().join("ours"), dir.path().join("theirs"));
        let [node, revoked] = ["node", "revoked"].map(|name| issue(&ours, "node", name));
        let opens = |signer: &Tls| Envelopes::default().open(&node, &question(signer)).is_some();
        assert!(opens(&node) && opens(&revoked));
        run_certs(&ours, &["--revoke", "revoked"]);
        std::fs::copy(ours.join(Tls::REVOKED_FILE), ours.join("node").join(Tls::REVOKED_FILE)).unwrap();
        node.reload().unwrap();
        let others = ["client", "gateway", "operator"].map(|role| issue(&ours, role, role));
        assert!(!others.iter().chain([&revoked, &issue(&theirs, "node", "node")]).any(opens));
    }
}
