//! `leasehold delete --prefix`.

use super::Scanner;
use crate::backup::Progress;
use crate::output;
use anyhow::{Context, Result, ensure};
use leasehold::{Client, Key, Range};
use serde_json::json;

pub async fn run(db: &Client, prefix: Key, rate_mib: Option<u64>, json: bool) -> Result<()> {
    ensure!(!prefix.is_empty(), "--prefix cannot be empty");
    let (rate, mut rows, mut progress) = (super::rate(db, rate_mib, false), 0, Progress::start());
    let (mut scanner, mut loader) = (Scanner::new(db, Range::prefix(prefix), rate), db.loader().rate_limit(rate));
    let delete = async {
        while let Some(page) = scanner.next().await? {
            for (key, _) in &page {
                loader.delete(key).await?;
            }
            rows += page.len();
            progress.note(|| format!("{rows} rows so far"));
        }
        anyhow::Ok(loader.flush().await?)
    };
    delete.await.context("some of the rows are left")?;
    if json {
        output::json(&json!({ "ok": true, "deleted": rows }))?;
    } else {
        output::line(format!("Deleted {}.", output::count(rows, "row")))?;
    }
    Ok(())
}
