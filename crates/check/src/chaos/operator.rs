//! The commands that an operator would type, run as processes.

use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::Value;

pub struct Operator {
    /// The `leasehold` program.
    pub binary: PathBuf,
    pub endpoints: Vec<String>,
}

impl Operator {
    /// Returns whether the command succeeded.
    pub fn run(&self, args: &[&str]) -> Result<bool> {
        Ok(self.output(args)?.status.success())
    }

    /// What the command says, if it fails.
    pub fn refusal(&self, args: &[&str]) -> Result<Option<String>> {
        let output = self.output(args)?;
        Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).trim().to_owned()))
    }

    /// What `status --json` prints, or null.
    pub fn status(&self) -> Result<Value> {
        Ok(serde_json::from_slice(&self.output(&["status", "--json"])?.stdout).unwrap_or_default())
    }

    /// How many shards there are, if a node answers.
    pub fn shards(&self) -> Result<Option<usize>> {
        Ok(self.status()?["shards"].as_array().map(Vec::len))
    }

    /// Waits until every replica has caught up. If that takes too long, returns what is still wrong.
    pub fn wait_until_healthy(&self, patience: Duration) -> Result<Option<String>> {
        self.wait_until(patience, |status| status["healthy"] == true)
    }

    /// Likewise for any other status.
    pub fn wait_until(&self, patience: Duration, holds: impl Fn(&Value) -> bool) -> Result<Option<String>> {
        let start = Instant::now();
        loop {
            let status = self.status()?;
            if holds(&status) {
                return Ok(None);
            } else if start.elapsed() > patience {
                return Ok(Some(status["problems"].to_string()));
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Runs `scrub`, and returns its report unless all damage has been mended.
    pub fn scrub(&self, patience: Duration) -> Result<Option<String>> {
        let output = self.output(&["scrub", "--json", "--wait", &format!("{}s", patience.as_secs())])?;
        Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned()))
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(args).args(["--endpoints", &self.endpoints.join(",")]).stdin(Stdio::null());
        command
    }

    fn output(&self, args: &[&str]) -> Result<Output> {
        self.command(args).output().with_context(|| format!("cannot run {}", self.binary.display()))
    }
}
