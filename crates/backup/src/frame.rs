//! How every part, journal entry and manifest is stored.
//!
//! Invariant: a frame that opens holds the bytes that were sealed under its id, for this backup.
//!
//! A frame is a header, a body compressed with zstd, and a checksum of both. With a key file the body is also encrypted, by
//! AES-256-GCM. HKDF derives the backup's key from the file and the backup's id, and the frame's from that and the frame's
//! random id. So no key is used twice, and a node that is given one backup's key can read no other.

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 16] = b"leasehold-backup";
const VERSION: u32 = 2;
pub const HEADER_BYTES: usize = 58;
const CHECKSUM_BYTES: usize = 8;
/// Twice the writes of the largest transaction.
const MAX_BODY_BYTES: usize = 256 << 20;
const ZSTD_LEVEL: i32 = 1;
const KEY_FILE_BYTES: std::ops::RangeInclusive<usize> = 32..=4096;

pub const ENDS_EARLY: &str = "it is incomplete or damaged: it ends early";

/// What a key file holds.
#[derive(Clone)]
pub struct Secret(Vec<u8>);

impl Secret {
    /// Space around a text does not count, since editors and secret stores add and drop it.
    pub fn read(path: &Path) -> Result<Secret> {
        let (mut bytes, (least, most)) = (Vec::new(), KEY_FILE_BYTES.into_inner());
        let read = std::fs::File::open(path).and_then(|file| file.take(most as u64 + 1).read_to_end(&mut bytes));
        read.with_context(|| format!("cannot read the key file {}", path.display()))?;
        let key = if bytes.is_ascii() && bytes.len() <= most { bytes.trim_ascii() } else { &bytes };
        ensure!(
            KEY_FILE_BYTES.contains(&key.len()),
            "the key file {} must have {least} to {most} bytes: make one with `openssl rand -hex 32`",
            path.display()
        );
        Ok(Secret(key.to_vec()))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Part,
    Entry,
    Manifest,
}

pub struct Header {
    pub kind: Kind,
    is_encrypted: bool,
    pub backup: u128,
    pub id: u128,
    /// Of the whole frame.
    pub length: usize,
}

impl Header {
    pub fn parse(mut bytes: &[u8]) -> Result<Header> {
        ensure!(bytes.iter().zip(MAGIC).all(|(a, b)| a == b), "it is damaged, or not a Leasehold backup");
        ensure!(bytes.len() >= HEADER_BYTES, ENDS_EARLY);
        bytes.advance(MAGIC.len());
        let version = bytes.get_u32_le();
        ensure!(version == VERSION, "it is damaged, or has format {version} where this program reads {VERSION}");
        let kind = [Kind::Part, Kind::Entry, Kind::Manifest].get(usize::from(bytes.get_u8()));
        let header = Header {
            kind: *kind.context("it is damaged")?,
            is_encrypted: bytes.get_u8() != 0,
            backup: bytes.get_u128_le(),
            id: bytes.get_u128_le(),
            length: bytes.get_u32_le() as usize,
        };
        ensure!((HEADER_BYTES + CHECKSUM_BYTES..=2 * MAX_BODY_BYTES).contains(&header.length), "it is damaged");
        Ok(header)
    }

    /// Of a whole frame, whose checksum is right.
    pub fn verified(frame: &[u8]) -> Result<Header> {
        let header = Header::parse(frame)?;
        ensure!(frame.len() >= header.length, ENDS_EARLY);
        let (covered, checksum) = frame.split_last_chunk().expect("it has a header");
        ensure!(xxh3_64(covered) == u64::from_le_bytes(*checksum), "it is damaged: its checksum is wrong");
        Ok(header)
    }

    fn write(&self, mut out: &mut [u8]) {
        out.put_slice(MAGIC);
        out.put_u32_le(VERSION);
        out.put_slice(&[self.kind as u8, self.is_encrypted.into()]);
        out.put_u128_le(self.backup);
        out.put_u128_le(self.id);
        out.put_u32_le(self.length as u32);
    }
}

/// Ready to be stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) id: u128,
    pub(crate) bytes: Bytes,
}

/// Makes and opens the frames of one backup.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seal {
    pub backup: u128,
    key: Option<[u8; 32]>,
}

impl Seal {
    pub fn new(backup: u128, secret: Option<&Secret>) -> Seal {
        let derive = |secret: &Secret| {
            let (mut key, extracted) = ([0; 32], Salt::new(HKDF_SHA256, &backup.to_le_bytes()).extract(&secret.0));
            extracted.expand(&[MAGIC], HKDF_SHA256).and_then(|it| it.fill(&mut key)).expect("it is one hash long");
            key
        };
        Seal { backup, key: secret.map(derive) }
    }

    fn cipher(&self, id: u128) -> Option<(LessSafeKey, Nonce)> {
        let (backup, id) = (Prk::new_less_safe(HKDF_SHA256, &self.key?), id.to_le_bytes());
        let key = LessSafeKey::new(backup.expand(&[&id], &AES_256_GCM).expect("it is one hash long").into());
        Some((key, Nonce::assume_unique_for_key([0; 12])))
    }

    pub fn close(&self, kind: Kind, body: &[u8]) -> Result<Frame> {
        ensure!(body.len() <= MAX_BODY_BYTES, "a part of {} bytes is too large", body.len());
        let trailer = self.key.map_or(0, |_| AES_256_GCM.tag_len()) + CHECKSUM_BYTES;
        let mut bytes = Vec::with_capacity(HEADER_BYTES + zstd::zstd_safe::compress_bound(body.len()) + trailer);
        bytes.resize(HEADER_BYTES, 0);
        let mut after_header = std::io::Cursor::new(&mut bytes);
        after_header.set_position(HEADER_BYTES as u64);
        zstd::bulk::Compressor::new(ZSTD_LEVEL)?.compress_to_buffer(body, &mut after_header)?;

        let (id, length) = (rand::random(), bytes.len() + trailer);
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        Header { kind, is_encrypted: self.key.is_some(), backup: self.backup, id, length }.write(header);
        if let Some((key, nonce)) = self.cipher(id) {
            let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), body).expect("it is within GCM's limit");
            bytes.put_slice(tag.as_ref());
        }
        bytes.put_u64_le(xxh3_64(&bytes));
        Ok(Frame { id, bytes: bytes.into() })
    }

    /// The frame's id and body.
    pub fn open(&self, kind: Kind, frame: &[u8]) -> Result<(u128, Vec<u8>)> {
        let header = Header::verified(frame)?;
        ensure!(header.backup == self.backup, "it belongs to another backup");
        ensure!(header.kind == kind, "it belongs elsewhere in this backup");
        let (head, body) = frame[..frame.len() - CHECKSUM_BYTES].split_at(HEADER_BYTES);
        let mut decrypted;
        let compressed = match (self.cipher(header.id), header.is_encrypted) {
            (None, false) => body,
            (None, true) => bail!("it is encrypted: give its --key-file"),
            (Some(_), false) => bail!("it is not encrypted: leave out --key-file"),
            (Some((key, nonce)), true) => {
                decrypted = body.to_vec();
                let opened = key.open_in_place(nonce, Aad::from(head), &mut decrypted);
                opened.map_err(|_| anyhow!("it was encrypted with another key, or has been altered"))?
            }
        };
        let length = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
        let length = length.filter(|&length| length <= MAX_BODY_BYTES as u64).context("it is damaged")?;
        Ok((header.id, zstd::bulk::decompress(compressed, length as usize).context("it is damaged")?))
    }
}
