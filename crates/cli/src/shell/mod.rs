//! `leasehold shell`: reads statements from a terminal or a pipe, and answers each at once.

mod input;
mod session;
mod syntax;

use crate::data::{Common, LockWait};
use crate::output;
use crate::spelling::spell;
use anyhow::Result;
use input::{Input, Line};
use leasehold::{Client, ClientBuilder, Value};
use leasehold_flags as flags;
use leasehold_local::{Interrupt, Interrupts};
use serde_json::json;
use session::{Answer, Session};
use std::io::{IsTerminal, stdin};
use std::process::ExitCode;
use std::time::Duration;
use syntax::{Statement, row, word};
use tokio::time::timeout;

/// How long an interrupted commit or detach may still take to give its outcome.
const LAST_ANSWER: Duration = Duration::from_secs(2);

/// Run transactions from a terminal or a pipe. From a pipe, exits with 1 if any line failed or a transaction is left open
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
    /// Let a piped transaction commit after a failed lock or take, for a program that reads each answer
    #[arg(long)]
    commit_despite_errors: bool,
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
        let result = converse(&mut session, args.common.json, args.commit_despite_errors).await;
        if session.is_open() {
            output::note(format_args!("The open transaction was {}.", session.fate_if_dropped()));
        }
        result
    })
}

async fn converse(session: &mut Session, json: bool, despite_errors: bool) -> Result<ExitCode> {
    let terminal = stdin().is_terminal();
    let (input, mut interrupts) = (Input::start(terminal)?, Interrupts::catch()?);
    if terminal {
        output::note("Type help for the statements, and Ctrl-D to leave.");
    }
    let (mut failed, mut answered) = (false, false);
    loop {
        let line = tokio::select! {
            line = input.line(if session.in_transaction() { "leasehold*> " } else { "leasehold> " }) => line?,
            interrupt = interrupts.next() => return Ok(interrupt.exit_code()),
        };
        let (statement, text) = match line {
            Line::Text(text) => (syntax::parse(&text), text),
            Line::Bad(error, text) => (Err(error), text),
            Line::End => break,
        };
        let (answer, statement) = match statement {
            Ok(None) => continue,
            Ok(Some(Statement::Exit)) => break,
            Ok(Some(statement)) => {
                let (answer, interrupt) = execute(session, statement.clone(), &mut interrupts).await;
                if let Some(interrupt) = interrupt.filter(|&interrupt| !terminal || interrupt != Interrupt::CtrlC) {
                    print(&answer, json)?;
                    return Ok(interrupt.exit_code());
                }
                (answer, Some(statement))
            }
            Err(error) => {
                let is_unread = !terminal && !despite_errors;
                if syntax::resembles_begin(&text) || is_unread && !syntax::is_other_than_begin(&text) {
                    session.fail_begin();
                }
                (Err(error), None)
            }
        };
        if !terminal && let Err(error) = &answer {
            failed = true;
            let may_begin = match &statement {
                Some(statement) => matches!(statement, Statement::Begin { .. } | Statement::Resume(_)),
                None => syntax::resembles_begin(&text) || !syntax::is_other_than_begin(&text),
            };
            if may_begin && !despite_errors {
                session.mark_outlived();
            }
            // A script that locks takes itself to be in a transaction.
            if !despite_errors && matches!(statement, Some(Statement::Lock(_) | Statement::LockFirst(_))) {
                session.fail_begin();
            }
            match (error.downcast_ref(), statement) {
                (None | Some(leasehold::Error::Invalid(_)), _) => session.mark_incomplete(),
                _ if despite_errors => {}
                (_, Some(Statement::Lock(keys))) => session.mark_unlocked(keys),
                (_, Some(Statement::LockFirst(_) | Statement::Unlock(_))) => session.mark_incomplete(),
                (_, Some(statement)) if statement.writes() => session.mark_incomplete(),
                _ => {}
            }
        }
        if !terminal && !despite_errors && matches!(answer, Ok(Answer::Group(None, _))) {
            session.mark_incomplete();
        }
        print(&answer, json)?;
        answered = true;
    }
    if !terminal && !answered {
        output::note("The input had no statement to run.");
    }
    Ok(if failed || !terminal && session.in_transaction() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Also gives the signal that came meanwhile.
async fn execute(
    session: &mut Session,
    statement: Statement,
    interrupts: &mut Interrupts,
) -> (Result<Answer>, Option<Interrupt>) {
    let may_commit = statement == Statement::Commit || !session.in_transaction() && statement.writes();
    let detaches = matches!(statement, Statement::Detach(..));
    let next_handle = session.next_handle().filter(|_| detaches);
    let (answer, interrupt) = {
        let mut running = std::pin::pin!(session.execute(statement));
        tokio::select! {
            answer = &mut running => (Some(answer), None),
            interrupt = interrupts.next() => {
                let last = if may_commit || detaches { timeout(LAST_ANSWER, running).await.ok() } else { None };
                (last, Some(interrupt))
            }
        }
    };
    let answer = match answer {
        Some(answer) => answer,
        None => session.cut_short().await,
    };
    let explain = |error: anyhow::Error| match next_handle {
        Some(handle) => error.context(format!("if the hold was detached all the same, its handle is {handle}")),
        None => error,
    };
    (answer.map_err(explain), interrupt)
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
        Answer::Group(index, keys) => {
            json!({ "ok": true, "group": index, "keys": keys.iter().map(spell).collect::<Vec<_>>() })
        }
        Answer::Detached(handle) => json!({ "ok": true, "handle": handle.to_string() }),
        Answer::Extended(left) => json!({ "ok": true, "left_ms": left.as_millis() as u64 }),
        Answer::Available(amount) => json!({ "ok": true, "available": amount }),
        Answer::Found(None) => json!({ "ok": true, "value": null }),
        Answer::Found(Some(leasehold::FoundHold { value, left, handle })) => {
            let left_ms = left.as_millis() as u64;
            json!({ "ok": true, "value": spell(value), "left_ms": left_ms, "handle": handle.to_string() })
        }
        Answer::Help(text) => json!({ "ok": true, "value": text }),
    }
}

fn as_text(answer: &Answer) -> String {
    let shown = |value: &Option<Value>| value.as_deref().map_or("(absent)".into(), word);
    match answer {
        Answer::Done | Answer::Begun(_) => "ok".into(),
        Answer::Committed(_) => "committed".into(),
        Answer::Extended(left) => format!("extended, {:.1} s left", left.as_secs_f64()),
        Answer::Value(value) => shown(value),
        Answer::Rows(rows) if rows.is_empty() => "(no rows)".into(),
        Answer::Rows(rows) => rows.iter().map(|(key, value)| row(key, &shown(value))).collect::<Vec<_>>().join("\n"),
        Answer::Group(None, _) => "(no group is free)".into(),
        Answer::Keys(keys) if keys.is_empty() => "(no keys)".into(),
        Answer::Keys(keys) | Answer::Group(_, keys) => keys.iter().map(|key| word(key)).collect::<Vec<_>>().join("\n"),
        Answer::Detached(handle) => handle.to_string(),
        Answer::Available(amount) => amount.to_string(),
        Answer::Found(None) => "(no hold)".into(),
        Answer::Found(Some(hold)) => {
            format!("{}\t{:.1} s left\t{}", word(&hold.value), hold.left.as_secs_f64(), hold.handle)
        }
        Answer::Help(text) => (*text).into(),
    }
}
