//! Splits shards under the load.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;

use super::node_faults::Nemesis;

/// How long a split may take once every node is up.
const PATIENCE: Duration = Duration::from_secs(60);

impl Nemesis<'_> {
    /// Splits twice in a row. `victim` may be killed during the first, and is then still catching up at the second.
    pub(super) fn split(&mut self, victim: usize) -> Result<()> {
        self.split_while(|it| {
            it.sleep(0..200);
            if it.rng.random_bool(0.5) { it.kill(&[victim]) } else { Ok(()) }
        })?;
        self.split_while(|_| Ok(()))
    }

    /// A refusal is no incident, since an earlier fault may have left a replica behind.
    fn split_while(&mut self, meanwhile: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let Some(shards) = self.operator.shards()? else { return Ok(()) };
        let to = (shards + 1).to_string();
        let mut command = self.operator.command(&["split", "--to", &to]).stdout(Stdio::null()).spawn()?;
        self.stage.say(&format!("split to {to} shards"));
        let killed = meanwhile(self);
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
