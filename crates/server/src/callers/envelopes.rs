//! Lets a limited certificate carry questions and answers about others' transactions or the time, between groups that are cut apart.
//!
//! Invariant: it can pass on only what a group has said, unread, unchanged and to the cluster and group that it is for.
//!
//! It can repeat or delay them, as any coordinator can. Shards take that into account.
//!
//! A node seals with a key that all nodes with its certificate have. One with another certificate sends the envelope back
//! with its [card](super::pairs), and the first seals it again, with the key that the two have in common.

use super::pairs::{Key, Pairs};
use leasehold_net::Tls;
use leasehold_proto::limits::MAX_FRAME_BYTES;
use leasehold_proto::{Envelope, GroupId, Issued, Notice, Permissions, Reply, Request, Response};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Contents<'a> {
    First { from: GroupId, sealed: &'a [u8] },
    SentBack { to: GroupId, sealed: &'a [u8], card: &'a [u8] },
    Again { sealed: &'a [u8], card: &'a [u8] },
}

#[derive(Debug, PartialEq)]
pub enum Opened {
    /// With what the node that sealed it knew to be issued, if this one may not know that node's seal.
    Request(Box<Request>, Issued),
    /// The caller is to carry this in its place.
    Onward(Envelope),
}

/// A node, as it opens the envelopes of one connection.
pub struct Opener<'a> {
    pub tls: &'a Tls,
    pub pairs: &'a mut Pairs,
    /// Other clusters may have the same authority, and even the same certificates.
    pub cluster: u64,
    /// The highest that the caller has been told.
    pub issued: Issued,
    pub now: u64,
}

/// Seals a notice that asks for a request which these permissions do not cover.
pub fn seal(tls: &Tls, cluster: u64, permissions: &Permissions, notice: &mut Notice) {
    let Some((to, request)) = notice.errand().filter(|(_, request)| permissions.check(request).is_err()) else {
        return;
    };
    let from = match *notice {
        Notice::Reply(Reply { group, .. }) | Notice::Unanswered { group, .. } => group,
        Notice::Unstamped(ticket) => ticket.shard,
        _ => return,
    };
    let sealed = encrypt(&tls.envelope_key(), &encode(&(cluster, to)), encode(&request));
    let envelope = Contents::First { from, sealed: &sealed }.addressed(to);
    match notice {
        Notice::Reply(Reply { response, .. }) => *response = Response::Sealed(envelope),
        _ => *notice = Notice::Sealed(envelope),
    }
}

impl Opener<'_> {
    pub fn open(self, group: GroupId, bytes: &[u8]) -> Option<Opened> {
        let Opener { tls, pairs, cluster, issued, now } = self;
        let with_own_key = |to: GroupId, sealed| decrypt(&tls.envelope_key(), &encode(&(cluster, to)), sealed);
        Some(match postcard::from_bytes(bytes).ok()? {
            Contents::First { from, sealed } => match with_own_key(group, sealed) {
                Some(request) => Opened::Request(postcard::from_bytes(&request).ok()?, Issued::default()),
                None if !(NONCE_LEN + MAX_TAG_LEN..MAX_FRAME_BYTES / 2).contains(&sealed.len()) => return None,
                None if !pairs.may_send_back(now) => return None,
                None => {
                    Opened::Onward(Contents::SentBack { to: group, sealed, card: pairs.card(tls)? }.addressed(from))
                }
            },
            Contents::SentBack { to, sealed, card } => {
                let letter = [encode(&issued), with_own_key(to, sealed)?].concat();
                let sealed = encrypt(&pairs.key(tls, card, now)?, &encode(&(cluster, to)), letter);
                Opened::Onward(Contents::Again { sealed: &sealed, card: pairs.card(tls)? }.addressed(to))
            }
            Contents::Again { sealed, card } => {
                let letter = decrypt(&pairs.key(tls, card, now)?, &encode(&(cluster, group)), sealed)?;
                let (issued, request) = postcard::from_bytes(&letter).ok()?;
                Opened::Request(request, issued)
            }
        })
    }
}

impl Contents<'_> {
    fn addressed(&self, to: GroupId) -> Envelope {
        Envelope { to, bytes: encode(self).into() }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

fn encrypt(key: &Key, address: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    let nonce = rand::random();
    cipher(key)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(address), &mut bytes)
        .expect("it is short enough");
    bytes.extend(nonce);
    bytes
}

fn decrypt(key: &Key, address: &[u8], bytes: &[u8]) -> Option<Vec<u8>> {
    let (sealed, &nonce) = bytes.split_last_chunk::<NONCE_LEN>()?;
    let (nonce, mut bytes) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
    let length = cipher(key).open_in_place(nonce, Aad::from(address), &mut bytes).ok()?.len();
    bytes.truncate(length);
    Some(bytes)
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("it has the right length"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::certs;
    use clap::{Args, FromArgMatches};
    use leasehold_proto::{CarriedAnswer, Fate, Mutation, Timestamp, TxnId, Verdict};
    use std::path::Path;

    const SECRET: &[u8] = b"account/ann";
    const SECOND: u64 = 1_000_000;
    const ISSUED: Issued = Issued { tick: 7, checksum: [7; 4], seal: None };

    struct Node {
        tls: Tls,
        pairs: Pairs,
        cluster: u64,
        now: u64,
    }

    fn run_certs(dir: &Path, flags: &[&str]) {
        let words = [&["certs", "--dir", dir.to_str().unwrap()], flags].concat();
        let matches = certs::Args::augment_args(clap::Command::new("certs")).get_matches_from(words);
        certs::run(certs::Args::from_arg_matches(&matches).unwrap()).unwrap();
    }

    fn answer() -> Box<CarriedAnswer> {
        let values = vec![Mutation { key: SECRET.into(), value: None, delta: None, held: true, ttl: None }];
        let fate = Fate::Decided(Verdict::Committed(Timestamp(1)), values);
        Box::new(CarriedAnswer { shard: 1, txn: TxnId { coordinator: 1, number: 1 }, fate })
    }

    impl Node {
        fn new(dir: &Path, role: &str, name: &str) -> Node {
            run_certs(dir, &["--role", role, "--name", name]);
            Node { tls: Tls::load(dir.join(name)).unwrap(), pairs: Pairs::default(), cluster: 1, now: 0 }
        }

        /// From shard 0 to shard 1.
        fn seal(&self) -> Envelope {
            let response = Response::Answer(answer());
            let mut notice =
                Notice::Reply(Reply { id: 1, group: 0, term: 1, clock: 1, issued: ISSUED, ways: None, response });
            seal(&self.tls, self.cluster, &Permissions::new(false, vec!["seat/".into()]), &mut notice);
            let Notice::Reply(Reply { response: Response::Sealed(envelope), .. }) = notice else {
                panic!("{notice:?}")
            };
            envelope
        }

        fn open(&mut self, Envelope { to, bytes }: &Envelope) -> Option<Opened> {
            assert!(!bytes.windows(SECRET.len()).any(|part| part == SECRET));
            let Node { tls, pairs, cluster, now } = self;
            Opener { tls, pairs, cluster: *cluster, issued: ISSUED, now: *now }.open(*to, bytes)
        }

        fn pass_on(&mut self, envelope: &Envelope) -> Option<Envelope> {
            if let Opened::Onward(next) = self.open(envelope)? { Some(next) } else { None }
        }

        fn takes(&mut self, envelope: &Envelope) -> bool {
            matches!(self.open(envelope), Some(Opened::Request(..)))
        }

        fn seal_for(&mut self, other: &mut Node) -> Option<Envelope> {
            self.pass_on(&other.pass_on(&self.seal())?)
        }

        /// Whatever it makes of the other's card.
        fn forge_for(&mut self, other: &mut Node) -> Envelope {
            let card = self.pairs.card(&self.tls).unwrap().to_vec();
            let key = self.pairs.agree(*other.pairs.card(&other.tls).unwrap().first_chunk().unwrap()).unwrap();
            let letter = encode(&(ISSUED, Request::Answer(answer())));
            Contents::Again { sealed: &encrypt(&key, &encode(&(1u64, 1u32)), letter), card: &card }.addressed(1)
        }
    }

    /// Each of these bytes, changed or cut off.
    fn damaged(envelope: &Envelope, range: std::ops::Range<usize>) -> impl Iterator<Item = Envelope> {
        range.flat_map(|at| {
            let mut changed = envelope.bytes.to_vec();
            changed[at] ^= 1;
            [changed.into(), envelope.bytes.slice(..at)].map(|bytes| Envelope { bytes, ..*envelope })
        })
    }

    #[test]
    fn an_envelope_hides_its_request_and_opens_only_unchanged_at_its_shard() {
        let dir = tempfile::tempdir().unwrap();
        let mut node = Node::new(dir.path(), "node", "node");
        let envelope = node.seal();
        assert_eq!(node.open(&envelope), Some(Opened::Request(Request::Answer(answer()).into(), Issued::default())));
        assert!(!node.takes(&Envelope { to: 2, ..envelope.clone() }));
        // The first two bytes say only where to send it back.
        assert!(!damaged(&envelope, 2..envelope.bytes.len()).any(|it| node.takes(&it)));
    }

    #[test]
    fn another_cluster_with_the_same_certificate_neither_opens_an_envelope_nor_seals_it_again() {
        let dir = tempfile::tempdir().unwrap();
        let [mut ours, mut renewed] = ["node", "renewed"].map(|name| Node::new(dir.path(), "node", name));
        let mut theirs = Node { tls: ours.tls.clone(), pairs: Pairs::default(), cluster: 2, now: 0 };
        let envelope = ours.seal();
        assert!(ours.takes(&envelope) && !theirs.takes(&envelope));
        let back = renewed.pass_on(&envelope).unwrap();
        assert!(ours.pass_on(&back).is_some() && theirs.pass_on(&back).is_none());
    }

    #[test]
    fn an_envelope_for_another_certificate_opens_only_unchanged_at_its_shard_and_node() {
        let dir = tempfile::tempdir().unwrap();
        let [mut old, mut new, mut third] = ["old", "new", "third"].map(|name| Node::new(dir.path(), "node", name));
        let back = new.pass_on(&old.seal()).unwrap();
        let again = old.pass_on(&back).unwrap();
        assert_eq!((back.to, again.to, third.open(&back), third.open(&again)), (0, 1, None, None));
        assert_eq!(new.open(&again), Some(Opened::Request(Request::Answer(answer()).into(), ISSUED)));
        assert!(!new.takes(&Envelope { to: 2, ..again.clone() }));

        for envelope in damaged(&again, 0..again.bytes.len()) {
            (new.pairs, new.now) = (Pairs::default(), 0);
            assert!(!new.takes(&envelope));
        }
        (new.pairs, new.cluster) = (Pairs::default(), 2);
        assert!(!new.takes(&again));
    }

    #[test]
    fn only_a_node_that_could_connect_can_read_or_make_an_envelope() {
        let dir = tempfile::tempdir().unwrap();
        let (ours, theirs) = (dir.path().join("ours"), dir.path().join("theirs"));
        let [mut node, mut revoked] = ["node", "revoked"].map(|name| Node::new(&ours, "node", name));
        let mut is_trusted = |other: &mut Node, reloads| {
            assert_eq!(node.tls.reload().unwrap(), reloads);
            let forged = other.forge_for(&mut node);
            node.now += SECOND;
            let is_taken = node.takes(&forged);
            node.now += SECOND;
            (is_taken, node.seal_for(other).is_some())
        };
        assert_eq!(is_trusted(&mut revoked, false), (true, true));
        run_certs(&ours, &["--revoke", "revoked"]);
        std::fs::copy(ours.join(Tls::REVOKED_FILE), ours.join("node").join(Tls::REVOKED_FILE)).unwrap();
        assert_eq!(is_trusted(&mut revoked, true), (false, false));
        let others = ["client", "gateway", "operator"].map(|role| Node::new(&ours, role, role));
        for mut other in others.into_iter().chain([Node::new(&theirs, "node", "node")]) {
            assert_eq!(is_trusted(&mut other, false), (false, false));
        }
    }

    #[test]
    fn a_node_sends_back_only_so_many_envelopes_and_opens_any_number() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut other] = ["node", "other"].map(|name| Node::new(dir.path(), "node", name));
        let (own, foreign, again) = (node.seal(), other.seal(), other.seal_for(&mut node).unwrap());
        // Refused ones use up nothing, and a long quiet saves up no more.
        for (micros, expected) in [(SECOND, 2_048), (SECOND / 10, 500), (60 * SECOND, 2_048)] {
            node.now += micros;
            assert_eq!((0..5_000).filter_map(|_| node.pass_on(&foreign)).count(), expected);
            assert!(node.takes(&own) && node.takes(&again));
        }
    }

    /// See journal/envelopes-during-renewal.md.
    #[test]
    #[should_panic(expected = "it was sent back")]
    fn an_envelope_takes_one_trip_between_nodes_that_have_agreed_on_a_key() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut other] = ["node", "other"].map(|name| Node::new(dir.path(), "node", name));
        let first = node.seal_for(&mut other).unwrap();
        assert!(other.takes(&first));
        assert!(matches!(other.open(&node.seal()).unwrap(), Opened::Request(..)), "it was sent back");
    }

    #[test]
    fn a_bad_card_stops_all_checks_for_a_moment_and_a_known_card_needs_none() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut known, mut new] = ["node", "known", "new"].map(|name| Node::new(dir.path(), "node", name));
        assert!(node.seal_for(&mut known).is_some());
        assert!(node.seal_for(&mut Node::new(dir.path(), "client", "client")).is_none());
        assert!(node.seal_for(&mut known).is_some() && node.seal_for(&mut new).is_none());
        node.now += SECOND;
        assert!(node.seal_for(&mut new).is_some());
    }
}
