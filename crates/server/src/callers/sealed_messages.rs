//! Lets a limited certificate carry questions and answers about others' transactions or the time, between groups that are cut apart.
//!
//! Invariant: it can pass on only what a group has said, unread, unchanged and to the cluster and group that it is for.
//!
//! It can repeat or delay them, as any coordinator can. Shards take that into account.
//!
//! A node seals with a key that all nodes with its certificate have. One with another certificate sends the sealed message back
//! with its [card](super::pairs), and the first seals it again, with the key that the two have in common. Both remember that
//! key for the other's group, and their later sealed messages have a copy under it. So only the first takes three
//! trips, and a wrong guess costs no more than none.

use super::pairs::{Key, Pairs};
use leasehold_net::Tls;
use leasehold_proto::limits::MAX_FRAME_BYTES;
use leasehold_proto::{Errand, GroupId, Issued, Notice, Reply, Request, Response, format};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Contents<'a> {
    First { from: GroupId, sealed: &'a [u8], copy: Option<ForPair<'a>> },
    SentBack { to: GroupId, sealed: &'a [u8], card: &'a [u8] },
    Again(ForPair<'a>),
}

/// What its sender knows to be issued, and then a letter, under the key that it has in common with the receiver.
#[derive(Serialize, Deserialize)]
struct ForPair<'a> {
    sealed: &'a [u8],
    /// The sender's.
    card: &'a [u8],
}

/// A request, after the group that it is from.
type Letter = (GroupId, Box<Request>);

#[derive(Clone, Debug, PartialEq)]
pub struct SealedMessage {
    to: GroupId,
    bytes: Vec<u8>,
}

impl SealedMessage {
    pub fn errand(self, from: GroupId) -> Errand {
        Errand::new(from, self.to, Request::Sealed(self.bytes.into()))
    }
}

#[derive(Debug, PartialEq)]
pub enum Opened {
    /// With what the node that sealed it knew to be issued, if this one may not know that node's seal.
    Request(Box<Request>, Issued),
    /// The caller is to carry this in its place.
    Onward(SealedMessage),
}

/// A node, as it opens the sealed messages of one connection.
pub struct Opener<'a> {
    pub tls: &'a Tls,
    pub pairs: &'a mut Pairs,
    pub caller: u64,
    /// Other clusters may have the same authority, and even the same certificates.
    pub cluster: u64,
    /// The highest that the caller has been told.
    pub issued: Issued,
    pub now: u64,
}

/// Seals the notice's errand, if it has one. `issued` is the highest that the caller has been told.
pub fn seal(tls: &Tls, pairs: &mut Pairs, caller: u64, cluster: u64, issued: Issued, notice: &mut Notice) {
    let (Notice::Errand(errand) | Notice::Reply(Reply { response: Response::Errand(errand), .. })) = notice else {
        return;
    };
    let Errand { from, to, ref request } = *errand;
    let (address, letter) = (encode(&(cluster, to)), format::encode(&(from, request)));
    let copy =
        pairs.recall(tls, caller, to).map(|(key, card)| (encrypt_for_pair(&key, &address, issued, &letter), card));
    let copy = copy.as_ref().map(|(sealed, card)| ForPair { sealed, card });
    let sealed = encrypt(&tls.envelope_key(), &address, letter);
    *errand = Contents::First { from, sealed: &sealed, copy }.addressed(to).errand(from);
}

/// Its carrier cannot tell which of the group's replicas that is, so it is not at fault if this node cannot open it.
pub fn is_for_one_node(bytes: &[u8]) -> bool {
    matches!(postcard::from_bytes(bytes), Ok(Contents::SentBack { .. } | Contents::Again(_)))
}

impl Opener<'_> {
    pub fn open(self, group: GroupId, bytes: &[u8]) -> Option<Opened> {
        let Opener { tls, pairs, caller, cluster, issued, now } = self;
        let with_own_key = |to: GroupId, sealed| decrypt(&tls.envelope_key(), &encode(&(cluster, to)), sealed);
        let with_common_key = |pairs: &mut Pairs, ForPair { sealed, card }| {
            let key = pairs.key(tls, card, now)?;
            let plain = decrypt(&key, &encode(&(cluster, group)), sealed)?;
            let (issued, letter) = postcard::take_from_bytes(&plain).ok()?;
            let (from, request): Letter = format::decode(letter).ok()?;
            pairs.remember(caller, from, key);
            Some(Opened::Request(request, issued))
        };
        Some(match postcard::from_bytes(bytes).ok()? {
            Contents::First { from, sealed, copy } => match with_own_key(group, sealed) {
                Some(letter) => Opened::Request(format::decode::<Letter>(&letter).ok()?.1, Issued::default()),
                None if let Some(opened) = copy.and_then(|copy| with_common_key(pairs, copy)) => opened,
                None if !(NONCE_LEN + MAX_TAG_LEN..MAX_FRAME_BYTES / 2).contains(&sealed.len()) => return None,
                None if !pairs.may_send_back(now) => return None,
                None => {
                    Opened::Onward(Contents::SentBack { to: group, sealed, card: pairs.card(tls)? }.addressed(from))
                }
            },
            Contents::SentBack { to, sealed, card } => {
                let (letter, key) = (with_own_key(to, sealed)?, pairs.key(tls, card, now)?);
                pairs.remember(caller, to, key);
                let sealed = encrypt_for_pair(&key, &encode(&(cluster, to)), issued, &letter);
                Opened::Onward(Contents::Again(ForPair { sealed: &sealed, card: pairs.card(tls)? }).addressed(to))
            }
            Contents::Again(sealed) => with_common_key(pairs, sealed)?,
        })
    }
}

impl Contents<'_> {
    fn addressed(&self, to: GroupId) -> SealedMessage {
        SealedMessage { to, bytes: encode(self) }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

fn encrypt_for_pair(key: &Key, address: &[u8], issued: Issued, letter: &[u8]) -> Vec<u8> {
    encrypt(key, address, [&encode(&issued), letter].concat())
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
        caller: u64,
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
        Box::new(CarriedAnswer {
            shard: 1,
            primary: 0,
            number: 1,
            fates: vec![(TxnId { coordinator: 1, number: 1 }, fate)],
        })
    }

    impl Node {
        fn new(dir: &Path, role: &str, name: &str) -> Node {
            run_certs(dir, &["--role", role, "--name", name]);
            Node { tls: Tls::load(dir.join(name)).unwrap(), pairs: Pairs::default(), caller: 1, cluster: 1, now: 0 }
        }

        /// From shard 0 to shard 1.
        fn seal(&mut self) -> SealedMessage {
            self.seal_between(0, 1)
        }

        fn seal_between(&mut self, from: GroupId, to: GroupId) -> SealedMessage {
            let response = Response::Errand(Errand::new(from, to, Request::Answer(answer())));
            let mut notice = Notice::Reply(Reply {
                id: 1,
                group: from,
                term: 1,
                clock: 1,
                issued: ISSUED,
                recoveries: Default::default(),
                ways: None,
                response,
            });
            seal(&self.tls, &mut self.pairs, self.caller, self.cluster, ISSUED, &mut notice);
            let Some((to, Request::Sealed(bytes))) = notice.errand() else { panic!("{notice:?}") };
            SealedMessage { to, bytes: bytes.into() }
        }

        fn open(&mut self, SealedMessage { to, bytes }: &SealedMessage) -> Option<Opened> {
            assert!(!bytes.windows(SECRET.len()).any(|part| part == SECRET));
            let Node { tls, pairs, caller, cluster, now } = self;
            Opener { tls, pairs, caller: *caller, cluster: *cluster, issued: ISSUED, now: *now }.open(*to, bytes)
        }

        fn pass_on(&mut self, sealed_message: &SealedMessage) -> Option<SealedMessage> {
            if let Opened::Onward(next) = self.open(sealed_message)? { Some(next) } else { None }
        }

        fn takes(&mut self, sealed_message: &SealedMessage) -> bool {
            matches!(self.open(sealed_message), Some(Opened::Request(..)))
        }

        fn seal_for(&mut self, other: &mut Node) -> Option<SealedMessage> {
            let sealed_message = self.seal();
            match other.open(&sealed_message)? {
                Opened::Onward(back) => self.pass_on(&back),
                Opened::Request(..) => Some(sealed_message),
            }
        }

        /// Whatever it makes of the other's card.
        fn forge_for(&mut self, other: &mut Node) -> SealedMessage {
            let card = self.pairs.card(&self.tls).unwrap().to_vec();
            let key = self.pairs.agree(*other.pairs.card(&other.tls).unwrap().first_chunk().unwrap()).unwrap();
            let letter = [encode(&ISSUED), format::encode(&(0u32, Request::Answer(answer())))].concat();
            Contents::Again(ForPair { sealed: &encrypt(&key, &encode(&(1u64, 1u32)), letter), card: &card })
                .addressed(1)
        }
    }

    /// Each of these bytes, changed or cut off.
    fn damaged(sealed_message: &SealedMessage, range: std::ops::Range<usize>) -> impl Iterator<Item = SealedMessage> {
        range.flat_map(|at| {
            let mut changed = sealed_message.bytes.to_vec();
            changed[at] ^= 1;
            [changed, sealed_message.bytes[..at].to_vec()].map(|bytes| SealedMessage { bytes, ..*sealed_message })
        })
    }

    #[test]
    fn an_envelope_hides_its_request_and_opens_only_unchanged_at_its_shard() {
        let dir = tempfile::tempdir().unwrap();
        let mut node = Node::new(dir.path(), "node", "node");
        let sealed_message = node.seal();
        assert_eq!(
            node.open(&sealed_message),
            Some(Opened::Request(Request::Answer(answer()).into(), Issued::default()))
        );
        assert!(!node.takes(&SealedMessage { to: 2, ..sealed_message.clone() }));
        // The first two bytes say only where to send it back.
        assert!(!damaged(&sealed_message, 2..sealed_message.bytes.len()).any(|it| node.takes(&it)));
    }

    #[test]
    fn another_cluster_with_the_same_certificate_neither_opens_an_envelope_nor_seals_it_again() {
        let dir = tempfile::tempdir().unwrap();
        let [mut ours, mut renewed] = ["node", "renewed"].map(|name| Node::new(dir.path(), "node", name));
        let mut theirs = Node { tls: ours.tls.clone(), pairs: Pairs::default(), caller: 1, cluster: 2, now: 0 };
        let sealed_message = ours.seal();
        assert!(ours.takes(&sealed_message) && !theirs.takes(&sealed_message));
        let back = renewed.pass_on(&sealed_message).unwrap();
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
        assert!(!new.takes(&SealedMessage { to: 2, ..again.clone() }));

        for sealed_message in damaged(&again, 0..again.bytes.len()) {
            (new.pairs, new.now) = (Pairs::default(), 0);
            assert!(!new.takes(&sealed_message));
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

    #[test]
    fn an_envelope_takes_one_trip_between_nodes_that_have_agreed_on_a_key() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut other] = ["node", "other"].map(|name| Node::new(dir.path(), "node", name));
        let first = node.seal_for(&mut other).unwrap();
        assert!(other.takes(&first));
        assert!(matches!(other.open(&node.seal()).unwrap(), Opened::Request(..)), "it was sent back");
    }

    #[test]
    fn the_first_answer_takes_one_trip_and_a_new_leader_is_learnt_in_three() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut old, mut new] = ["node", "old", "new"].map(|name| Node::new(dir.path(), "node", name));
        let first = node.seal_for(&mut old).unwrap();
        assert!(old.takes(&first) && node.takes(&old.seal_between(1, 0)));

        let for_old = node.seal();
        assert!(node.takes(&for_old), "the group may have moved to a node with the sender's certificate");
        let again = node.pass_on(&new.pass_on(&for_old).unwrap()).unwrap();
        assert!(new.takes(&again) && new.takes(&node.seal()));
    }

    #[test]
    fn one_caller_cannot_make_a_node_forget_the_key_that_another_has_brought() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut peer, mut third] = ["node", "peer", "third"].map(|name| Node::new(dir.path(), "node", name));
        node.seal_for(&mut peer).unwrap();
        node.caller = 2;
        assert!(peer.takes(&node.seal()), "a new caller begins with what the others have brought");
        node.seal_for(&mut third).unwrap();
        node.caller = 1;
        assert!(peer.takes(&node.seal()), "it was sent back");
    }

    #[test]
    fn the_copy_for_an_agreed_key_opens_only_unchanged_at_its_shard_and_cluster() {
        let dir = tempfile::tempdir().unwrap();
        let [mut node, mut other] = ["node", "other"].map(|name| Node::new(dir.path(), "node", name));
        node.seal_for(&mut other).unwrap();
        let (sealed_message, true_one) = (node.seal(), Opened::Request(Request::Answer(answer()).into(), ISSUED));
        assert_eq!(other.open(&sealed_message).as_ref(), Some(&true_one));
        let Ok(Contents::First { copy: Some(copy), .. }) = postcard::from_bytes(&sealed_message.bytes) else {
            panic!("it has no copy")
        };
        let start = copy.sealed.as_ptr().addr() - sealed_message.bytes.as_ptr().addr();
        assert!(!damaged(&sealed_message, start..start + copy.sealed.len()).any(|it| other.takes(&it)));
        assert!(!other.takes(&SealedMessage { to: 2, ..sealed_message.clone() }));
        other.cluster = 2;
        assert!(!other.takes(&sealed_message));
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

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("envelope", |samples| samples.add::<Contents>());
}
