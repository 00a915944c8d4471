//! A node or a gateway: a process that can be started again with the same command.

use crate::{Links, Process, Usage, usage};
use anyhow::{Context, Result, bail};
use leasehold_net::TLS_VARIABLE;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

/// One of the `nodes` in `cluster.json`, or its `gateway`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub address: String,
    pub pid: u32,
    /// A node's data. A gateway keeps none, and has the cluster's folder here.
    pub dir: PathBuf,
    /// The command that starts the node again.
    pub argv: Vec<String>,
    /// Where its standard error goes.
    pub log: PathBuf,
}

#[derive(Debug)]
pub struct Service {
    pub entry: NodeEntry,
    pub process: Option<Process>,
    pub links: Option<Links>,
    /// Used by its earlier processes.
    past_cpu: Duration,
}

impl Service {
    pub fn start(entry: NodeEntry, links: Option<Links>) -> Result<Service> {
        let mut service = Service { entry, process: None, links, past_cpu: Duration::ZERO };
        service.spawn()?;
        Ok(service)
    }

    pub fn spawn(&mut self) -> Result<()> {
        let mut command = Command::new(&self.entry.argv[0]);
        let log = File::options().create(true).append(true).open(&self.entry.log)?;
        command.args(&self.entry.argv[1..]).env_remove(TLS_VARIABLE);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        if let Some(links) = &self.links {
            links.attach(&mut command);
        }
        let process = Process::spawn(command).with_context(|| format!("cannot run {}", self.entry.argv[0]))?;
        self.entry.pid = process.pid();
        self.process = Some(process);
        Ok(())
    }

    /// It prints one line once it has its port and its folder. Before that, the port may be another program's.
    pub fn await_listening(&mut self) -> Result<()> {
        let stdout = self.process.as_mut().and_then(|process| process.child.stdout.take());
        if BufReader::new(stdout.expect("it was just spawned")).read_line(&mut String::new())? == 0 {
            self.process = None;
            bail!("{} {} did not start: {}", self.entry.argv[1], self.entry.address, self.last_words());
        }
        Ok(())
    }

    /// Takes the process, to end it.
    pub fn retire(&mut self) -> Option<Process> {
        self.past_cpu = self.usage().cpu;
        self.process.take()
    }

    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.exit_status()?;
        self.process = None;
        Some(status)
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.entry.log).unwrap_or_default();
        log.lines().next_back().unwrap_or("its log is empty").trim_start_matches("error: ").to_owned()
    }

    pub fn usage(&self) -> Usage {
        let now = self.process.as_ref().map(|process| usage(process.pid())).unwrap_or_default();
        Usage { cpu: self.past_cpu + now.cpu, ..now }
    }
}
