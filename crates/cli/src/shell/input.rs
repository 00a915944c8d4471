//! Reads lines on a thread of its own, so that heartbeats go on while the shell waits for one.

use anyhow::{Context, Result, anyhow};
use leasehold::limits::MAX_VALUE_BYTES;
use rustyline::error::ReadlineError;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read, stdin};
use std::sync::mpsc;
use tokio::sync::oneshot;

/// Room for the largest value with every byte escaped.
const MAX_LINE_BYTES: usize = 8 * MAX_VALUE_BYTES;

pub enum Line {
    Text(String),
    /// It cannot be a statement, and has been skipped. With what can be read of it.
    Bad(anyhow::Error, String),
    End,
}

/// A pipe's lines come from the thread about this many bytes at a time, since waking it takes far longer than a `put`.
const BATCH_BYTES: usize = 64 << 10;

type Lines = VecDeque<Result<Line>>;

pub struct Input {
    prompts: mpsc::Sender<(&'static str, oneshot::Sender<Lines>)>,
    at_hand: RefCell<Lines>,
}

impl Input {
    /// History is kept in memory only, since lines hold values.
    pub fn start(terminal: bool) -> Result<Input> {
        let mut editor = terminal.then(rustyline::DefaultEditor::new).transpose()?;
        let (prompts, asked) = mpsc::channel::<(_, oneshot::Sender<_>)>();
        std::thread::spawn(move || {
            let (mut typed, mut pipe) = (VecDeque::new(), BufReader::with_capacity(BATCH_BYTES, stdin()));
            for (prompt, answer) in asked {
                _ = answer.send(match &mut editor {
                    Some(editor) => [from_terminal(editor, &mut typed, prompt)].into(),
                    None => from_pipe(&mut pipe),
                });
            }
        });
        Ok(Input { prompts, at_hand: RefCell::default() })
    }

    pub async fn line(&self, prompt: &'static str) -> Result<Line> {
        if self.at_hand.borrow().is_empty() {
            let (answer, lines) = oneshot::channel();
            self.prompts.send((prompt, answer)).ok().context("the input has closed")?;
            self.at_hand.replace(lines.await?);
        }
        self.at_hand.borrow_mut().pop_front().expect("at least one comes").context("cannot read the input")
    }
}

/// Waits for one line, and adds the whole ones that have come with it.
fn from_pipe(pipe: &mut BufReader<impl Read>) -> Lines {
    let mut lines = Lines::from([next_line(&mut *pipe)]);
    while pipe.buffer().iter().any(|byte| b"\r\n".contains(byte)) {
        lines.push_back(next_line(&mut *pipe));
    }
    lines
}

/// A paste comes as one entry with several lines, which wait in `typed`.
fn from_terminal(editor: &mut rustyline::DefaultEditor, typed: &mut VecDeque<u8>, prompt: &str) -> Result<Line> {
    if typed.is_empty() {
        match editor.readline(prompt) {
            Ok(entry) => {
                editor.add_history_entry(&entry)?;
                typed.extend(entry.bytes());
            }
            Err(ReadlineError::Interrupted) => {}
            Err(ReadlineError::Eof) => return Ok(Line::End),
            Err(error) => return Err(error.into()),
        }
        typed.push_back(b'\n');
    }
    next_line(typed)
}

/// A line ends at LF or CR, so CRLF ends one and adds a blank one.
fn next_line(input: impl BufRead) -> Result<Line> {
    let (mut bytes, mut line) = (input.bytes(), Vec::new());
    loop {
        match bytes.next().transpose()? {
            None if line.is_empty() => return Ok(Line::End),
            None | Some(b'\n' | b'\r') => break,
            Some(byte) if line.len() <= MAX_LINE_BYTES => line.push(byte),
            Some(_) => {}
        }
    }
    let bad = |error, line: &[u8]| Line::Bad(error, String::from_utf8_lossy(line).into());
    if line.len() > MAX_LINE_BYTES {
        return Ok(bad(anyhow!("the line is over the limit of {MAX_LINE_BYTES} bytes"), &line));
    }
    let not_text = |error: std::string::FromUtf8Error| {
        bad(anyhow!(r"the line is not UTF-8: save it as that, and write other bytes as \xNN"), error.as_bytes())
    };
    Ok(String::from_utf8(line).map_or_else(not_text, Line::Text))
}
