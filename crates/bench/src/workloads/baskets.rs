//! Detached holds that stand beside the sale night, as baskets do whose buyers have gone to pay, or have just gone.

use crate::clock::{Micros, SECOND, in_secs};
use crate::leader::Leader;
use crate::messages::{Answer, Detach, Task};
use crate::retry::patiently;
use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use leasehold::HoldHandle;

/// On all workers together. A hold takes 50 ms or more between machines, and a night may want a million.
const AT_ONCE: u32 = 4_096;
/// A task has this many times as many holds as it detaches at once.
const ROUNDS_IN_TASK: u32 = 16;
const AUDITED: u32 = 1_000;
const AUDITED_AT_ONCE: usize = 64;
/// Long enough for every periodic job of a shard to come round.
const IDLE: Micros = 10 * SECOND;

/// Those that are audited, each with a time before which it must not end.
#[derive(Default)]
pub struct Baskets(Vec<(HoldHandle, Micros)>);

impl Baskets {
    /// Also reports what they cost a local cluster that has nothing else to do.
    pub async fn detach(leader: &Leader, count: u32) -> Result<Baskets> {
        leader.set("holds", count);
        if count == 0 {
            return Ok(Baskets::default());
        }
        leader.say(format!("detaching {count} holds"));
        let (began, memory) = (leader.clock.now(), leader.server_memory().await);
        let (at_once, audit_every) = (AT_ONCE.div_ceil(leader.lanes() as u32), count.div_ceil(AUDITED));
        let (each, mut baskets) = (ROUNDS_IN_TASK * at_once, Vec::new());
        let task = |first: u32| Task::Detach(Detach { numbers: first..count.min(first + each), at_once, audit_every });
        let take = |answer| {
            let Answer::Holds(holds) = answer else { bail!("a worker answered out of turn") };
            for (handle, end) in holds {
                baskets.push((handle.parse()?, end));
            }
            Ok(())
        };
        leader.share_out("detaching holds", (0..count).step_by(each as usize).map(task).collect(), take).await?;
        let done = leader.clock.now();
        leader.set("holds_per_sec", f64::from(count) / in_secs(done - began));
        let idle = match memory {
            Some(_) => leader.cpu_between(done + IDLE / 2, done + IDLE / 2 + IDLE).await?.servers,
            None => None,
        };
        leader.set("holds_idle_cores", idle.map(|cpu| cpu as f64 / IDLE as f64));
        let grown = leader.server_memory().await.zip(memory).map(|(now, before)| now.saturating_sub(before));
        leader.set("holds_bytes_each", grown.map(|bytes| bytes / u64::from(count)));
        Ok(Baskets(baskets))
    }

    /// Those whose time is not up must still be there.
    pub async fn audit(self, leader: &Leader) {
        let check = async |(handle, end): (HoldHandle, Micros)| {
            let resumed = patiently(async || leader.db.resume(handle).await?.rollback().await).await;
            if let Some(error) = resumed.err().filter(|_| leader.clock.now() < end) {
                leader.violation(format!("a hold was lost before its time: {error}"));
            }
        };
        stream::iter(self.0).for_each_concurrent(AUDITED_AT_ONCE, check).await;
    }
}
