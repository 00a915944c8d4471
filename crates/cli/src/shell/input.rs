//! Reads lines on a thread of its own, so that heartbeats go on while the shell waits for one.

use anyhow::{Context, Result, anyhow};
use leasehold::limits::MAX_VALUE_BYTES;
use rustyline::error::ReadlineError;
use std::io::{BufRead, Read, stdin};
use std::sync::mpsc;
use tokio::sync::oneshot;

/// Room for the largest value with every byte escaped.
const MAX_LINE_BYTES: usize = 8 * MAX_VALUE_BYTES;

pub enum Line {
    Text(String),
    /// It cannot be a statement, and has been skipped.
    Bad(anyhow::Error),
    End,
}

pub struct Input(mpsc::Sender<(&'static str, oneshot::Sender<Result<Line>>)>);

impl Input {
    /// History is kept in memory only, since lines hold values.
    pub fn start(terminal: bool) -> Result<Input> {
        let mut editor = terminal.then(rustyline::DefaultEditor::new).transpose()?;
        let (input, prompts) = mpsc::channel::<(_, oneshot::Sender<_>)>();
        std::thread::spawn(move || {
            for (prompt, answer) in prompts {
                _ = answer.send(editor.as_mut().map_or_else(from_pipe, |editor| from_terminal(editor, prompt)));
            }
        });
        Ok(Input(input))
    }

    pub async fn line(&self, prompt: &'static str) -> Result<Line> {
        let (answer, line) = oneshot::channel();
        self.0.send((prompt, answer)).ok().context("the input has closed")?;
        line.await?.context("cannot read the input")
    }
}

fn from_terminal(editor: &mut rustyline::DefaultEditor, prompt: &str) -> Result<Line> {
    match editor.readline(prompt) {
        Ok(line) => {
            editor.add_history_entry(&line)?;
            Ok(Line::Text(line))
        }
        Err(ReadlineError::Interrupted) => Ok(Line::Text(String::new())),
        Err(ReadlineError::Eof) => Ok(Line::End),
        Err(error) => Err(error.into()),
    }
}

fn from_pipe() -> Result<Line> {
    let (mut input, mut line) = (stdin().lock(), Vec::new());
    if (&mut input).take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
        return Ok(Line::End);
    }
    if line.len() == MAX_LINE_BYTES && !line.ends_with(b"\n") {
        input.skip_until(b'\n')?;
        return Ok(Line::Bad(anyhow!("the line is over the limit of {MAX_LINE_BYTES} bytes")));
    }
    Ok(String::from_utf8(line)
        .map_or_else(|_| Line::Bad(anyhow!(r"the line is not UTF-8: write bytes as \xNN")), Line::Text))
}
