//! Transactions that go as far as the leader says, and then wait for its word.

use super::Coordinator;
use crate::messages::{Calls, Outcomes, Until};
use crate::retry::patiently;
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::testing::{Control, Step};
use leasehold::{Client, Error, Key, Outcome, Transaction};
use leasehold_proto::Txn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// How many transactions open or commit at once.
const AT_ONCE: usize = 32;
const WAIT: Duration = Duration::from_secs(120);

pub type Scenes = Mutex<FxHashMap<u32, Vec<Staged>>>;

pub struct Staged {
    holder: Option<Txn>,
    control: Control,
    go_on: CancellationToken,
    ending: JoinHandle<Result<(), Error>>,
}

impl Coordinator {
    pub(super) async fn stage(&self, scene: u32, txns: Vec<Calls>, until: Until) -> Result<Vec<Txn>> {
        let open = |calls: Calls| {
            let keys = |rows: Vec<u32>| rows.into_iter().map(|row| self.run.prop(scene, row)).collect();
            let calls: Vec<Vec<Key>> = calls.into_iter().map(keys).collect();
            async move { patiently(|| open(&self.db, calls.clone(), until)).await }
        };
        let staged: Vec<Staged> = stream::iter(txns).map(open).buffer_unordered(AT_ONCE).try_collect().await?;
        let holders = staged.iter().filter_map(|staged| staged.holder).collect();
        self.scenes.lock().entry(scene).or_default().extend(staged);
        Ok(holders)
    }

    pub(super) async fn commit_scene(&self, scene: u32) -> Result<Outcomes> {
        let staged = self.scenes.lock().remove(&scene).context("no such scene")?;
        let commit = |staged: Staged| async move {
            staged.go_on.cancel();
            staged.control.thaw();
            anyhow::Ok(match staged.ending.await? {
                Err(Error::Unknown { token }) => {
                    matches!(patiently(|| self.db.settle(token)).await?, Outcome::Committed(_))
                }
                ending => ending.is_ok(),
            })
        };
        let endings: Vec<bool> = stream::iter(staged).map(commit).buffer_unordered(AT_ONCE).try_collect().await?;
        let committed = endings.iter().filter(|&&committed| committed).count() as u64;
        Ok(Outcomes { committed, rolled_back: endings.len() as u64 - committed })
    }
}

async fn open(db: &Client, calls: Vec<Vec<Key>>, until: Until) -> Result<Staged, Error> {
    let txn = db.begin().await?;
    let (control, go_on, (holding, holds)) = (txn.control(), CancellationToken::new(), oneshot::channel());
    if let Until::Step(step) = until {
        control.stop_at(*Step::ALL.get(usize::from(step)).ok_or_else(|| Error::Invalid("no such step".into()))?);
        go_on.cancel();
    }
    let mut ending = tokio::spawn(act(txn, calls, holding, go_on.clone()));
    let holder = tokio::select! {
        biased;
        () = async {}, if until == Until::Begun => None,
        Ok(holder) = holds, if until == Until::Holding => holder,
        _ = control.stopped(), if until != Until::Holding => None,
        ending = &mut ending => {
            ending.expect("a staged transaction does not panic")?;
            return Err(Error::Invalid("a transaction committed without passing its step".into()));
        }
    };
    Ok(Staged { holder, control, go_on, ending })
}

async fn act(
    mut txn: Transaction,
    calls: Vec<Vec<Key>>,
    holding: oneshot::Sender<Option<Txn>>,
    go_on: CancellationToken,
) -> Result<(), Error> {
    for keys in &calls {
        txn.lock(keys).wait(WAIT).await?;
    }
    let _ = holding.send(txn.identity());
    go_on.cancelled().await;
    calls.iter().flatten().for_each(|key| txn.put(key, crate::rows::STAGED));
    txn.commit().await.map(drop)
}
