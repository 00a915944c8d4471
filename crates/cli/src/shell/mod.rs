//! `leasehold shell`: reads statements from a terminal or a pipe, and answers each at once.

mod input;
mod session;
mod syntax;

use crate::data::{Common, LockWait};
use crate::output;
use crate::spelling::spell;
use anyhow::{Result, anyhow};
use input::{Input, Line};
use leasehold::{Client, ClientBuilder, Value};
use leasehold_flags as flags;
use leasehold_local::{Interrupt, Interrupts};
use serde_json::json;
use session::{Answer, Session};
use std::io::{IsTerminal, stdin};
use std::process::ExitCode;
use std::time::Duration;
use syntax::{Statement, word};

/// How long an interrupted commit may still take to give its outcome.
const LAST_ANSWER: Duration = Duration::from_secs(2);

/// Run transactions from a terminal or a pipe. From a pipe, exits with 1 if any line failed
#[derive(clap::Args)]
#[command(after_help = syntax::HELP)]
pub struct Args {
    /// How long locks outlive this shell's last sign of life
    #[arg(long, default_value = "5s", value_parser = flags::duration, value_name = "TIME")]
    lease: Duration,
    #[command(flatten)]
    wait: LockWait,
    /// Roll a transaction back this long after its first lock, even if this shell is alive [default: never]
    #[arg(long, value_parser = flags::duration, value_name = "TIME")]
    max_hold: Option<Duration>,
    /// The name that `leasehold locks` shows
    #[arg(long, default_value = "leasehold shell")]
    name: String,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let builder = Client::builder().name(args.name).lease(args.lease).lock_wait(args.wait.lock_wait);
    let builder = args.max_hold.into_iter().fold(builder, ClientBuilder::max_hold);
    args.common.target.with_client(builder, async |db| {
        let mut session = Session::new(db.clone());
        let result = converse(&mut session, args.common.json).await;
        if session.is_open() {
            eprintln!("The open transaction was {}.", session.fate_if_dropped());
        }
        result
    })
}

async fn converse(session: &mut Session, json: bool) -> Result<ExitCode> {
    let terminal = stdin().is_terminal();
    let (input, mut interrupts) = (Input::start(terminal)?, Interrupts::catch()?);
    if terminal {
        eprintln!("Type help for the statements, and Ctrl-D to leave.");
    }
    let (mut failed, mut answered) = (false, false);
    loop {
        let line = tokio::select! {
            line = input.line(if session.in_transaction() { "leasehold*> " } else { "leasehold> " }) => line?,
            interrupt = interrupts.next() => return Ok(interrupt.exit_code()),
        };
        let statement = match line {
            Line::Text(text) => syntax::parse(&text).inspect_err(|_| {
                if syntax::resembles_begin(&text) {
                    session.fail_begin();
                }
            }),
            Line::Bad(error) => Err(error),
            Line::End => break,
        };
        let answer = match statement {
            Ok(None) => continue,
            Ok(Some(Statement::Exit)) => break,
            Ok(Some(statement)) => {
                let may_commit = statement == Statement::Commit || !session.in_transaction() && statement.writes();
                let mut running = std::pin::pin!(session.execute(statement));
                tokio::select! {
                    answer = &mut running => answer,
                    interrupt = interrupts.next() => {
                        let answer = if may_commit {
                            tokio::time::timeout(LAST_ANSWER, running).await.unwrap_or(Err(output::CutShort.into()))
                        } else {
                            Err(anyhow!("interrupted"))
                        };
                        if !terminal || interrupt != Interrupt::CtrlC {
                            print(&answer, json)?;
                            return Ok(interrupt.exit_code());
                        }
                        answer
                    }
                }
            }
            Err(error) => Err(error),
        };
        if !terminal && let Err(error) = &answer {
            failed = true;
            if matches!(error.downcast_ref(), None | Some(leasehold::Error::Invalid(_))) {
                session.mark_incomplete();
            }
        }
        print(&answer, json)?;
        answered = true;
    }
    if !terminal && !answered {
        eprintln!("The input had no statement to run.");
    }
    Ok(if failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn print(answer: &Result<Answer>, json: bool) -> std::io::Result<()> {
    match answer {
        Ok(answer) if json => output::json(&as_json(answer)),
        Ok(answer) => output::line(as_text(answer)),
        Err(error) if json => output::json(&output::failure(error)),
        Err(error) => output::line(format!("error: {}", output::message(error))),
    }
}

fn as_json(answer: &Answer) -> serde_json::Value {
    match answer {
        Answer::Done => json!({ "ok": true }),
        Answer::Begun(at) => json!({ "ok": true, "start_ts": at }),
        Answer::Committed(at) => json!({ "ok": true, "commit_ts": at }),
        Answer::Value(value) => json!({ "ok": true, "value": value.as_ref().map(spell) }),
        Answer::Rows(rows) => {
            let (keys, values): (Vec<_>, Vec<_>) =
                rows.iter().map(|(key, value)| (spell(key), value.as_ref().map(spell))).unzip();
            json!({ "ok": true, "keys": keys, "values": values })
        }
        Answer::Keys(keys) => json!({ "ok": true, "keys": keys.iter().map(spell).collect::<Vec<_>>() }),
        Answer::Detached(handle) => json!({ "ok": true, "handle": handle.to_string() }),
        Answer::Help(text) => json!({ "ok": true, "value": text }),
    }
}

fn as_text(answer: &Answer) -> String {
    let shown = |value: &Option<Value>| value.as_deref().map_or("(absent)".into(), word);
    match answer {
        Answer::Done | Answer::Begun(_) => "ok".into(),
        Answer::Committed(_) => "committed".into(),
        Answer::Value(value) => shown(value),
        Answer::Rows(rows) if rows.is_empty() => "(no rows)".into(),
        Answer::Rows(rows) => {
            rows.iter().map(|(key, value)| format!("{} {}", word(key), shown(value))).collect::<Vec<_>>().join("\n")
        }
        Answer::Keys(keys) if keys.is_empty() => "(no keys)".into(),
        Answer::Keys(keys) => keys.iter().map(|key| word(key)).collect::<Vec<_>>().join("\n"),
        Answer::Detached(handle) => handle.to_string(),
        Answer::Help(text) => (*text).into(),
    }
}
