//! Loads a few parts. This runs in a node, or in the command if the nodes cannot reach the backup.
//!
//! Invariant: a task replaces no write that was made after its deadline.
//!
//! A node that was paused goes on with a task that has long been given to another. The shards refuse it.

use super::marker;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::{Bytes, Client};
use leasehold_backup::{Archive, Part, Plan, is_damage};
use leasehold_proto::format::Since;
use leasehold_proto::{PackedRow, PackedRows, SLOTS, Timestamp, Ttl, limits, slot};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const READ_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Form {
    Rows,
    /// Those above the first timestamp and up to the second count.
    Writes(Timestamp, Timestamp),
    Packed,
}

/// Nothing else marks a published row. Among other rows a restore takes it for absent, in the backup and in the cluster: it
/// would replace a later sale, and then expire.
pub fn may_be_published(ttl: Option<Ttl>) -> bool {
    ttl == Some(limits::PUBLISHED_TTL)
}

impl Form {
    pub fn writes_of(plan: &Plan) -> Form {
        Form::Writes(plan.base.summary.timestamp, plan.until)
    }
}

/// Some of a backup's rows or writes.
pub struct Chunk {
    pub form: Form,
    pub body: Bytes,
    pub is_base: bool,
}

impl Chunk {
    pub fn of_part(form: Form, body: Bytes) -> Chunk {
        Chunk { form, body, is_base: matches!(form, Form::Rows) }
    }

    pub fn packed<'a>(rows: impl Iterator<Item = PackedRow<'a>>, is_base: bool) -> Chunk {
        Chunk { form: Form::Packed, body: PackedRows::from_iter(rows).0, is_base }
    }

    /// Those that are restored. A key's writes are in the order of their commits.
    pub fn rows(&self) -> Result<Vec<PackedRow<'_>>> {
        let mut rows = self.rows_and_markers()?;
        rows.retain(|row| !marker::KEYS.iter().any(|key| row.key.starts_with(key)));
        Ok(rows)
    }

    pub fn rows_and_markers(&self) -> Result<Vec<PackedRow<'_>>> {
        Ok(match self.form {
            Form::Rows => leasehold_backup::rows(&self.body)
                .map(|row| row.map(|(key, value, ttl)| PackedRow { key, value: Some(value), ttl }))
                .collect::<Result<_>>()?,
            Form::Writes(after, until) => leasehold_backup::writes(&self.body)
                .filter(|write| !matches!(write, Ok((at, ..)) if *at <= after || *at > until))
                .map(|write| write.map(|(_, key, value, ttl)| PackedRow { key, value, ttl }))
                .collect::<Result<_>>()?,
            Form::Packed => PackedRow::all_in(&self.body).collect(),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub form: Form,
    pub parts: Vec<Part>,
    /// Other keys are for other tasks.
    pub slots: Range<usize>,
    pub deadline: Timestamp,
    pub bytes_per_sec: Option<u64>,
    pub closed_by: Since<8, Option<Timestamp>>,
}

impl Task {
    /// Past its deadline it fails with [`leasehold::Error::TooOld`].
    pub async fn run(self, db: &Client, archive: &Archive) -> Result<()> {
        let Task { form, parts, slots, deadline, bytes_per_sec, closed_by } = self;
        let read = |part: Part| async move { anyhow::Ok(Chunk::of_part(form, archive.read(&part).await?)) };
        let chunks: Vec<_> = stream::iter(parts).map(read).buffered(READ_AT_ONCE).try_collect().await?;
        let mut rows = Vec::new();
        for chunk in &chunks {
            rows.extend(chunk.rows()?.into_iter().filter(|row| slots.len() == SLOTS || slots.contains(&slot(row.key))));
        }
        if let Form::Writes(..) = form {
            // A row that changes often is written once.
            rows.reverse();
            rows.sort_by_key(|row| row.key);
            rows.dedup_by_key(|row| row.key);
        }
        rows.retain(|row| closed_by.0.is_some() || !may_be_published(row.ttl));
        let mut loader = db.loader().rate_limit(bytes_per_sec).deadline(deadline).closed_by(closed_by.0);
        for row in rows {
            loader.write(row).await?;
        }
        Ok(loader.flush().await?)
    }
}

/// The first that cannot be read, and why.
pub async fn check(archive: &Archive, parts: Vec<Part>) -> Result<Option<(Part, String)>> {
    let read = |part: Part| async move { (archive.read(&part).await.err(), part) };
    let mut outcomes = stream::iter(parts).map(read).buffered(READ_AT_ONCE);
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            (Some(error), _) if !is_damage(&error) => return Err(error),
            (Some(damage), part) => return Ok(Some((part, crate::output::message(&damage)))),
            (None, _) => {}
        }
    }
    Ok(None)
}
