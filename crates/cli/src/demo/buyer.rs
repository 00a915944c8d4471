//! A buyer in a process of her own, so that she can really be cut off or frozen. It is `leasehold shell`.

use super::sale::{self, account};
use anyhow::{Context, Result, ensure};
use leasehold_local::{Cluster, Links, Process};
use serde_json::Value;
use std::process::{Command, Stdio};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout};

pub struct Buyer {
    name: &'static str,
    pub process: Process,
    /// All her connections pass through these.
    pub network: Links,
    input: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Buyer {
    pub fn start(cluster: &Cluster, name: &'static str) -> Result<Buyer> {
        let network = cluster.links()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["shell", "--json", "--name", name, "--endpoints", &cluster.endpoints().join(",")]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        network.attach(&mut command);
        let mut process = Process::spawn(command)?;
        let input = ChildStdin::from_std(process.child.stdin.take().expect("it is piped"))?;
        let answers = BufReader::new(ChildStdout::from_std(process.child.stdout.take().expect("it is piped"))?).lines();
        Ok(Buyer { name, process, network, input, answers })
    }

    /// Locks the seat and her account, and gets the purchase ready, all but the commit.
    pub async fn hold(&mut self, seat: &str, order: u64) -> Result<()> {
        self.expect_ok("begin").await?;
        let locked = self.expect_ok(&format!("lock {seat} {}", account(self.name))).await?;
        ensure!(locked["values"][0].is_null(), "{seat} is sold already");
        for (key, value) in sale::purchase(self.name, order, seat, locked["values"][1].as_str().map(str::as_bytes))? {
            self.expect_ok(&format!("put {key} {value}")).await?;
        }
        Ok(())
    }

    pub async fn commit(&mut self) -> Result<()> {
        self.expect_ok("commit").await.map(drop)
    }

    /// Fails unless the store refuses her commit because of her lease. Returns the store's words.
    pub async fn fail_to_commit(&mut self) -> Result<String> {
        let answer = self.ask("commit").await?;
        ensure!(answer["kind"] == "expired", "{}'s commit should have expired, but got {answer}", self.name);
        Ok(answer["error"].as_str().unwrap_or_default().into())
    }

    async fn expect_ok(&mut self, line: &str) -> Result<Value> {
        let answer = self.ask(line).await?;
        ensure!(answer["ok"] == true, "{}: {line}: {}", self.name, answer["error"]);
        Ok(answer)
    }

    async fn ask(&mut self, line: &str) -> Result<Value> {
        self.input.write_all(format!("{line}\n").as_bytes()).await?;
        let answer = self.answers.next_line().await?.with_context(|| format!("{}'s process has ended", self.name))?;
        Ok(serde_json::from_str(&answer)?)
    }
}
