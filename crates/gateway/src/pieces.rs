//! Sends an answer in small frames, so that other streams' pings can pass it.
//!
//! Streams take turns a frame at a time, and gRPC's libraries allow frames of megabytes.

use http_body::Frame;
use prost::bytes::Bytes;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Response;

/// HTTP/2's default limit for a frame.
const PIECE_BYTES: usize = 16 << 10;

pub fn cut(response: Response<Body>) -> Response<Pieces> {
    response.map(|body| Pieces { body, rest: Bytes::new() })
}

pub struct Pieces {
    body: Body,
    rest: Bytes,
}

impl http_body::Body for Pieces {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?.map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        let length = self.rest.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }
}
