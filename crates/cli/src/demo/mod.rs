//! `leasehold demo`: a small sale night on a real cluster, told in plain words.
//!
//! Invariant: however it ends, short of SIGKILL, it leaves no process and no folder.

mod buyer;
mod crowd;
mod sale;
mod story;

use crate::dashboard;
use crate::output;
use crate::target::Dialler;
use anyhow::Result;
use leasehold_local::Interrupts;
use leasehold_local::{Cluster, Options};
use std::process::ExitCode;
use story::Story;

/// Run a small sale night on a local cluster: a cut-off buyer, a zombie, and the books
#[derive(clap::Args)]
pub struct Args {
    /// Keep the sale running until interrupted, and serve a web page that shows it
    #[arg(long)]
    watch: bool,
    /// The web page's port [default: any free one]
    #[arg(long, requires = "watch")]
    port: Option<u16>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut interrupts = runtime.block_on(async { Interrupts::catch() })?;

    let folder = tempfile::Builder::new().prefix("leasehold-demo-").tempdir()?;
    let options = Options::new(folder.path());
    output::line(format!(
        "Starting a cluster on this machine: {} node processes, {} shards, {} copies of every row.",
        options.nodes, options.shards, options.replicas
    ))?;
    let cluster = Cluster::start(options);
    let page = match &cluster {
        Ok(cluster) if args.watch => {
            let listen = ([127, 0, 0, 1], args.port.unwrap_or(0)).into();
            Some(dashboard::serve(Dialler::plain(cluster.endpoints()), listen)?)
        }
        _ => None,
    };

    let show = async {
        let cluster = cluster?;
        let story = Story::open(&cluster).await?;
        if let Some(page) = page {
            output::line(format!("Watch it at http://{page}/ and press Ctrl-C to stop."))?;
        }
        story.tell().await?;
        if args.watch { story.go_on().await } else { Ok(()) }
    };
    let code = runtime.block_on(async {
        tokio::select! {
            // Ctrl-C reaches the nodes too, and what fails because of that is not worth telling.
            biased;
            interrupt = interrupts.next() => Ok(if args.watch { ExitCode::SUCCESS } else { interrupt.exit_code() }),
            result = show => result.map(|()| ExitCode::SUCCESS),
        }
    })?;
    folder.close()?;
    output::line("\nStopped the cluster and removed its files.")?;
    Ok(code)
}
