//! `leasehold dashboard`: a read-only web page with no outside assets.
//!
//! One thread surveys the cluster each second, so the load on it does not grow with the viewers. Searches
//! take turns.

mod sampler;

use crate::inspect::locks;
use crate::target::{Dialler, Target, runtime};
use crate::{output, spelling};
use anyhow::{Result, ensure};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use leasehold_service::http::{self, Page, StatusCode};
use sampler::Sampler;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

const PERIOD: Duration = Duration::from_secs(1);
const SEARCH_ROWS: u32 = 50;

/// Serve a read-only web page with the cluster's health, rate, queues and handoffs
#[derive(clap::Args)]
pub struct Args {
    /// IP address and port to listen on
    #[arg(long, default_value = "127.0.0.1:7600", value_name = "ADDRESS", value_parser = flags::listen_address)]
    listen: SocketAddr,
    /// Allow listening beyond loopback. Anyone who can connect can then read keys and names, but no values
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(
        args.insecure || args.listen.ip().to_canonical().is_loopback(),
        "refusing to listen on {}, since the page has no TLS: reach it through a tunnel, or give --insecure",
        args.listen
    );
    let (dialler, runtime) = (args.target.dialler()?, runtime(1)?);
    let mut interrupts = runtime.block_on(async { Interrupts::for_service() })?;
    leasehold_service::security::watch(dialler.tls.clone())?;
    output::line(format!("The page is at http://{}/", serve(dialler, args.listen)?))?;
    runtime.block_on(interrupts.next());
    Ok(ExitCode::SUCCESS)
}

/// Serves until the process ends. Returns the address that it listens on.
pub fn serve(dialler: Dialler, listen: SocketAddr) -> Result<SocketAddr> {
    let (publish, latest) = tokio::sync::watch::channel((Instant::now(), "null".to_owned()));
    let searcher = Arc::new(Mutex::new(dialler.clone()));
    let bound = http::serve(listen, None, move |path, _| {
        let (latest, searcher) = (latest.clone(), searcher.clone());
        let page = |content_type, body: &str| Page { status: StatusCode::OK, content_type, body: body.into() };
        async move {
            match path.as_str() {
                "/" => page("text/html; charset=utf-8", include_str!("page.html")),
                "/page.css" => page("text/css; charset=utf-8", include_str!("page.css")),
                "/page.js" => page("text/javascript; charset=utf-8", include_str!("page.js")),
                "/state.json" => {
                    let (at, state) = &*latest.borrow();
                    page("application/json", &format!(r#"{{"age_ms":{},"state":{state}}}"#, at.elapsed().as_millis()))
                }
                _ => match path.strip_prefix("/locks/prefix=") {
                    Some(prefix) => {
                        let found = search(&searcher, prefix).await.unwrap_or_else(|error| output::failure(&error));
                        page("application/json", &output::json_text(&found))
                    }
                    None => Page::text(StatusCode::NOT_FOUND, "there is no such page"),
                },
            }
        }
    })?;
    std::thread::spawn(move || {
        let mut sampler = Sampler::default();
        loop {
            let next = Instant::now() + PERIOD;
            let state = sampler.sample(&dialler).unwrap_or_else(|error| output::failure(&error));
            publish.send_replace((Instant::now(), output::json_text(&state)));
            std::thread::sleep(next.saturating_duration_since(Instant::now()));
        }
    });
    Ok(bound)
}

async fn search(dialler: &Arc<Mutex<Dialler>>, prefix: &str) -> Result<serde_json::Value> {
    let prefix = spelling::parse(&percent_encoding::percent_decode_str(prefix).decode_utf8()?)?;
    let dialler = dialler.clone().lock_owned().await;
    let found = tokio::task::spawn_blocking(move || locks::list(&dialler, prefix, SEARCH_ROWS)).await??;
    Ok(serde_json::to_value(found)?)
}
