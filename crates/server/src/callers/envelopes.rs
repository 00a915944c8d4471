//! Lets a limited certificate carry questions and answers about others' transactions or the time, between groups that are cut apart.
//!
//! Invariant: it can pass on only what a group has said, unread, unchanged and to the group that it is for.
//!
//! It can repeat or delay them, as any coordinator can. Shards take that into account.

use leasehold_net::Tls;
use leasehold_proto::{Envelope, GroupId, Notice, Permissions, Reply, Request, Response};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// Seals a notice that asks for a request which these permissions do not cover.
pub fn seal(tls: &Tls, permissions: &Permissions, notice: &mut Notice) {
    let Some((to, request)) = notice.errand().filter(|(_, request)| permissions.check(request).is_err()) else {
        return;
    };
    let envelope = envelope(&tls.envelope_key(), to, &request);
    match notice {
        Notice::Reply(Reply { response, .. }) => *response = Response::Sealed(envelope),
        _ => *notice = Notice::Sealed(envelope),
    }
}

fn envelope(key: &[u8; 32], to: GroupId, request: &Request) -> Envelope {
    let (nonce, mut bytes) = (rand::random(), postcard::to_stdvec(request).expect("writing to memory cannot fail"));
    cipher(key)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(to.to_le_bytes()), &mut bytes)
        .expect("it is short enough");
    bytes.extend(nonce);
    Envelope { to, bytes: bytes.into() }
}

pub fn open(key: &[u8; 32], group: GroupId, bytes: &[u8]) -> Option<Request> {
    let (sealed, &nonce) = bytes.split_last_chunk::<NONCE_LEN>()?;
    let (nonce, mut sealed) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
    postcard::from_bytes(cipher(key).open_in_place(nonce, Aad::from(group.to_le_bytes()), &mut sealed).ok()?).ok()
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("it has the right length"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_hides_its_request_and_opens_only_unchanged_at_its_shard() {
        let (key, secret) = ([7; 32], b"account/ann");
        let request = Request::Echo(secret[..].into());
        let Envelope { bytes, .. } = envelope(&key, 1, &request);
        assert!(!bytes.windows(secret.len()).any(|part| part == secret));
        assert_eq!(open(&key, 1, &bytes), Some(request));
        assert_eq!((open(&key, 2, &bytes), open(&[8; 32], 1, &bytes)), (None, None));
        for at in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[at] ^= 1;
            assert_eq!((open(&key, 1, &changed), open(&key, 1, &bytes[..at])), (None, None));
        }
    }
}
