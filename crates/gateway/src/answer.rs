//! Cuts an answer's rows into pieces, between which pings can pass.

use crate::api::response::Kind;
use crate::api::{Response, Row, Rows};
use crate::outbox::Speaker;
use crate::window::PIECE_BYTES;
use leasehold::{Key, Value};

/// Rows of up to this size stay for an answer's last message, which needs no echo.
const SMALL_BYTES: usize = 8 << 10;

pub struct Answer<'a> {
    speaker: &'a Speaker,
    rows: Vec<Row>,
    bytes: usize,
    pub group: Option<u32>,
}

impl Answer<'_> {
    pub fn new(speaker: &Speaker) -> Answer<'_> {
        Answer { speaker, rows: Vec::new(), bytes: 0, group: None }
    }

    /// Unless they are few, all have been sent when it returns: one that stayed would keep the whole reply that it came in.
    pub async fn extend(&mut self, rows: impl IntoIterator<Item = (Key, Option<Value>)>) {
        let mut has_sent = false;
        for (key, mut value) in rows {
            while let Some(value) = value.as_mut().filter(|it| self.speaker.splits_values && it.len() > PIECE_BYTES) {
                self.push(Row { key: key.clone(), value: Some(value.split_to(PIECE_BYTES)) });
                self.send(true).await;
                has_sent = true;
            }
            self.push(Row { key, value });
            if self.bytes >= PIECE_BYTES {
                self.send(false).await;
                has_sent = true;
            }
        }
        if self.bytes > if has_sent { 0 } else { SMALL_BYTES } {
            self.send(false).await;
        }
    }

    fn push(&mut self, row: Row) {
        self.bytes += prost::encoding::message::encoded_len(1, &row);
        self.rows.push(row);
    }

    async fn send(&mut self, more_of_value: bool) {
        let rows = Rows { rows: std::mem::take(&mut self.rows), more: true, more_of_value, ..Rows::default() };
        // Boxed, or every transaction's task would have room for it.
        Box::pin(self.speaker.send_piece(rows, std::mem::take(&mut self.bytes))).await;
    }

    pub fn finish(self) -> Response {
        Kind::Rows(self.last()).into()
    }

    pub fn last(self) -> Rows {
        Rows { rows: self.rows, group: self.group, ..Rows::default() }
    }
}
