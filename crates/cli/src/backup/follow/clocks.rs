//! Gathers what `restore --until` needs for a time of day: readings of both clocks, and the stretches that are [`Undated`].
//!
//! Invariant: a commit is handed on within a second of its timestamp, or with any stretch that it is in.
//!
//! So a backup that keeps up asks no shard, and stores what it has read even if the cluster is lost just then.

use crate::backup::patience::Outage;
use anyhow::Result;
use leasehold::{Client, Committed, Timestamp, Watch};
use leasehold_backup::clock::{MAX_ROUND_TRIP, Reading};
use leasehold_proto::{META, Reply, Request, Response, Undated};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

const BETWEEN_READINGS: Duration = Duration::from_millis(200);
/// A commit that comes within so many microseconds of its timestamp has been made within them.
const PROMPT: i64 = 1_000_000;

fn now() -> i64 {
    jiff::Timestamp::now().as_microsecond()
}

pub struct Dates {
    db: Client,
    /// The last three readings, oldest first.
    latest: watch::Receiver<[Option<Reading>; 3]>,
    /// The shards have told of all stretches up to here.
    asked_through: Option<Timestamp>,
}

impl Dates {
    pub fn start(db: &Client) -> (Dates, mpsc::Receiver<Reading>) {
        let ((sender, readings), (noted, latest)) = (mpsc::channel(64), watch::channel([None; 3]));
        tokio::spawn(read_clocks(db.clone(), sender, noted));
        (Dates { db: db.clone(), latest, asked_through: None }, readings)
    }

    /// The first also has the stretches of the commits before it, which may be in a base.
    pub async fn next_batch(&mut self, watch: &mut Watch) -> Result<(Vec<Committed>, Vec<Undated>)> {
        let (after, batch) = (watch.cursor().complete_through(), watch.next_batch().await?);
        let is_in_doubt = self.asked_through.is_none_or(|asked| {
            let first_unasked = batch.iter().map(|committed| committed.commit_ts).find(|&at| at > asked);
            first_unasked.is_some_and(|at| !self.is_recent(at))
        });
        if !is_in_doubt {
            return Ok((batch, Vec::new()));
        }
        let ask = || async {
            let at = self.db.timestamp().await?;
            Ok((at, self.db.undated(at).await?))
        };
        let (at, mut undated) = Outage::Wait.repeat(ask).await?;
        undated.retain(|stretch| stretch.until > after);
        self.asked_through = Some(at);
        Ok((batch, undated))
    }

    fn is_recent(&self, at: Timestamp) -> bool {
        self.latest.borrow().iter().flatten().any(|it| it.at < at && (0..PROMPT).contains(&(now() - it.micros)))
    }
}

/// A task of its own, so that no write to the disk comes between the two halves of a reading.
async fn read_clocks(db: Client, readings: mpsc::Sender<Reading>, latest: watch::Sender<[Option<Reading>; 3]>) {
    while !readings.is_closed() {
        let (asked, answer, answered) = (now(), db.call_leader(META, Request::OracleClock).await, now());
        if let Ok(Reply { response: Response::OracleClock { at, steady_after }, .. }) = answer
            && (0..=MAX_ROUND_TRIP).contains(&(answered - asked))
        {
            let reading = Reading { micros: asked.midpoint(answered), at, steady_after };
            latest.send_modify(|it| *it = [it[1], it[2], Some(reading)]);
            _ = readings.try_send(reading);
        }
        sleep(BETWEEN_READINGS).await;
    }
}
