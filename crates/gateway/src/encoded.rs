//! A request that has been received and not yet decoded.
//!
//! Invariant: a request is decoded only if there is room for it. Two bytes on the wire can take forty times as much.

use crate::api::Request;
use crate::backlog::{ITEM_BYTES, has_room};
use prost::bytes::{Buf, BufMut, Bytes};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{DecodeError, Message};
use tokio::sync::Semaphore;
use tonic::Status;

#[derive(Debug, Default)]
pub struct Encoded(pub Bytes);

impl Encoded {
    /// Fails with `RESOURCE_EXHAUSTED` if its writes and keys alone would not fit in a backlog.
    pub fn decode_within(self, room: &Semaphore) -> Result<Request, Status> {
        let malformed = |error: DecodeError| Status::internal(error.to_string());
        if !has_room(room, self.items().map_err(malformed)? * ITEM_BYTES) {
            return Err(Status::resource_exhausted("too many writes or keys"));
        }
        Request::decode(self.0).map_err(malformed)
    }

    /// How many writes and keys it has.
    fn items(&self) -> Result<usize, DecodeError> {
        const WRITES: u32 = 3;
        const GET: u32 = 4;
        const LOCK: u32 = 6;
        const UNLOCK: u32 = 21;
        const KEYS: u32 = 1;
        sum_over_parts(&self.0, |number, part| match number {
            WRITES => Ok(1),
            GET | LOCK | UNLOCK => sum_over_parts(part, |number, _| Ok((number == KEYS).into())),
            _ => Ok(0),
        })
    }
}

/// Over a message's length-delimited fields, each with its number.
fn sum_over_parts(
    mut message: &[u8],
    count: impl Fn(u32, &[u8]) -> Result<usize, DecodeError>,
) -> Result<usize, DecodeError> {
    let mut sum = 0;
    while !message.is_empty() {
        let ((number, kind), mut part) = (decode_key(&mut message)?, message);
        skip_field(kind, number, &mut message, DecodeContext::default())?;
        if kind == WireType::LengthDelimited {
            let length = decode_varint(&mut part)? as usize;
            sum += count(number, &part[..length])?;
        }
    }
    Ok(sum)
}

impl Message for Encoded {
    fn merge(&mut self, mut buf: impl Buf) -> Result<(), DecodeError> {
        self.0 = buf.copy_to_bytes(buf.remaining());
        Ok(())
    }

    fn merge_field(&mut self, _: u32, _: WireType, _: &mut impl Buf, _: DecodeContext) -> Result<(), DecodeError> {
        unreachable!("`merge` takes the whole message")
    }

    fn encode_raw(&self, buf: &mut impl BufMut) {
        buf.put_slice(&self.0);
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Get, Lock, LockKey, Write, request::Call};

    #[test]
    fn writes_and_keys_are_counted_before_they_are_decoded() {
        let get = Call::Get(Get { keys: vec![Bytes::new(); 1_000] });
        let lock = Call::Lock(Lock { keys: vec![LockKey::default(); 1_000], wait_ms: Some(1), ..Lock::default() });
        for call in [get, lock] {
            let request =
                Request { writes: vec![Write::default(); 7], call: Some(call), pong: 1, ..Request::default() };
            let encoded = || Encoded(request.encode_to_vec().into());
            assert_eq!(encoded().items().unwrap(), 1_007);
            let refusal = encoded().decode_within(&Semaphore::new(0)).unwrap_err();
            assert_eq!(refusal.code(), tonic::Code::ResourceExhausted);
            assert_eq!(encoded().decode_within(&Semaphore::new(1 << 20)).unwrap(), request);
        }
    }

    #[test]
    fn a_request_that_is_cut_short_is_refused() {
        assert!(Encoded(Bytes::from_static(&[0x22, 5, 0x0a])).decode_within(&Semaphore::new(0)).is_err());
    }
}
