//! Splits shards under the load.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;

use super::node_faults::Nemesis;

/// How long a split may take once every node is up.
const PATIENCE: Duration = Duration::from_secs(60);

impl Nemesis<'_> {
    /// `victim` may be killed meanwhile. A refusal is no incident, since an earlier fault may have left a replica behind.
    pub(super) fn split(&mut self, victim: usize) -> Result<()> {
        let Some(shards) = self.operator.shards()? else { return Ok(()) };
        let to = (shards + 1).to_string();
        let mut command = self.operator.command(&["split", "--to", &to]).stdout(Stdio::null()).spawn()?;
        self.stage.say(&format!("split to {to} shards"));
        self.sleep(0..200);
        let killed = if self.rng.random_bool(0.5) { self.kill(&[victim]) } else { Ok(()) };
        let start = Instant::now();
        while command.try_wait()?.is_none() {
            if start.elapsed() > PATIENCE {
                self.stage.incident(format!("the split to {to} shards has not ended after {PATIENCE:?}"));
            }
            if start.elapsed() > PATIENCE || killed.is_err() || self.stage.is_aborted() {
                command.kill()?;
                command.wait()?;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        killed
    }
}
