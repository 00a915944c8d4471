//! A coordinator process, as its worker holds it.

use crate::link::{Caller, Ticks};
use crate::messages::{self, Answer, Cut, Order};
use anyhow::{Context, Result, bail};
use leasehold_local::{Flow, Links, Process, usage};
use parking_lot::Mutex;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

/// Dropping it kills the process.
pub struct Member {
    pub orders: Caller<Order>,
    /// A file without a name, so nothing is left behind.
    pub journal: File,
    process: Mutex<Process>,
    /// The proxies in front of the nodes, and those nodes' addresses. Any other node is reached directly.
    links: Option<(Links, Vec<String>)>,
    /// The most processor time that it has been seen to have used.
    cpu: Mutex<Duration>,
}

impl Member {
    /// Given the nodes' addresses, the process reaches them through proxies.
    pub fn spawn(nodes: Option<Vec<String>>, ticks: Ticks) -> Result<Member> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let journal = tempfile::tempfile().context("cannot create a coordinator's journal")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "coordinator"]).stdin(OwnedFd::from(theirs)).stdout(journal.try_clone()?);
        let links = nodes.map(|nodes| Links::new(&nodes).map(|links| (links, nodes))).transpose()?;
        links.iter().for_each(|(links, _)| links.attach(&mut command));
        let process = Mutex::new(Process::spawn(command).context("cannot start a coordinator")?);
        let orders = Caller::new(tokio::net::UnixStream::from_std(ours)?, move |tick| {
            let ticks = ticks.clone();
            async move { ticks.send(tick).await }
        });
        Ok(Member { orders, journal, process, links, cpu: Mutex::default() })
    }

    pub fn cut(&self, cut: Cut) -> Result<()> {
        match cut {
            Cut::Kill => {
                self.cpu();
                self.process.lock().kill();
            }
            Cut::Pause => self.process.lock().pause(),
            Cut::Links { node, sends, hears } => {
                let (links, nodes) = self.links.as_ref().context("the coordinator has no proxies")?;
                let chosen = (0..nodes.len()).filter(|&link| node.is_none_or(|node| node as usize == link));
                chosen.for_each(|link| links.to(link).set(flow(sends), flow(hears)));
            }
        }
        Ok(())
    }

    /// Whether every node that it knows is behind a proxy. While all those are cut, it learns of no other.
    pub async fn is_behind_proxies(&self) -> Result<bool> {
        let Answer::Nodes(known) = self.orders.call(Order::Nodes).await? else {
            bail!("a coordinator answered out of turn")
        };
        Ok(self.links.as_ref().is_some_and(|(_, proxied)| known.iter().all(|node| proxied.contains(node))))
    }

    pub fn mend(&self) {
        self.links.iter().for_each(|(links, _)| links.heal());
        self.process.lock().resume();
    }

    pub fn cpu(&self) -> Duration {
        let (mut process, mut cpu) = (self.process.lock(), self.cpu.lock());
        if process.exit_status().is_none() {
            *cpu = usage(process.pid()).cpu.max(*cpu);
        }
        *cpu
    }
}

fn flow(flow: messages::Flow) -> Flow {
    match flow {
        messages::Flow::Pass => Flow::Pass,
        messages::Flow::Hold => Flow::Hold,
        messages::Flow::Drop => Flow::Drop,
    }
}
